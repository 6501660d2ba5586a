package io.termflow.coordinator.view;

import io.termflow.coordinator.placement.Placer;
import io.termflow.coordinator.placement.TaskLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The sums of the loads of each worker's planned tasks. A placement visits only the views whose
 * load has changed since the previous one.
 */
final class WorkerLoads {
  /** Busy fractions are summed as integers, so that a subtraction undoes its addition exactly. */
  private static final double UNITS_PER_BUSY_FRACTION = 1L << 40;

  private record Task(String nodeId, long busyUnits, long stateBytes) {}

  private static final class Total {
    int taskCount;
    long busyUnits;
    long stateBytes;
  }

  private final Map<ViewSupervisor, List<Task>> tasksByView = new HashMap<>();
  private final Map<String, Total> totalsByNodeId = new HashMap<>();
  private Set<ViewSupervisor> outdatedViews = new LinkedHashSet<>();

  /** Call it when the result of {@link ViewSupervisor#forEachPlannedTask} may have changed. */
  void invalidateView(ViewSupervisor view) {
    outdatedViews.add(view);
  }

  void removeView(ViewSupervisor view) {
    outdatedViews.remove(view);
    subtractView(view);
  }

  void addTasksTo(Placer placer) {
    Set<ViewSupervisor> views = outdatedViews;
    outdatedViews = new LinkedHashSet<>();
    for (ViewSupervisor view : views) {
      subtractView(view);
      List<Task> tasks = new ArrayList<>(2);
      view.forEachPlannedTask(
          (nodeId, load) ->
              tasks.add(
                  new Task(
                      nodeId,
                      Math.round(load.busyFraction() * UNITS_PER_BUSY_FRACTION),
                      load.stateBytes())));
      tasksByView.put(view, tasks);
      changeTotals(tasks, 1);
      if (view.hasExpiringLoad()) {
        outdatedViews.add(view);
      }
    }
    totalsByNodeId.forEach(
        (nodeId, total) ->
            placer.addTasks(
                nodeId,
                total.taskCount,
                new TaskLoad(total.busyUnits / UNITS_PER_BUSY_FRACTION, total.stateBytes)));
  }

  private void subtractView(ViewSupervisor view) {
    List<Task> tasks = tasksByView.remove(view);
    if (tasks != null) {
      changeTotals(tasks, -1);
    }
  }

  private void changeTotals(List<Task> tasks, int sign) {
    for (Task task : tasks) {
      Total total = totalsByNodeId.computeIfAbsent(task.nodeId(), _ -> new Total());
      total.taskCount += sign;
      total.busyUnits += sign * task.busyUnits();
      total.stateBytes += sign * task.stateBytes();
    }
  }
}
