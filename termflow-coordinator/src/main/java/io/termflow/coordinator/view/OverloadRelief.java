package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.placement.Placer;
import io.termflow.coordinator.placement.TaskLoad;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves tasks off a worker that stays too busy or spills while others have room, one at a time. A
 * move needs a target that stays within its limits. A general overload inflates the busy times, and
 * moves nothing.
 */
final class OverloadRelief {

  /** The distance from 1 keeps a task from moving again when the load varies. */
  private static final double MAX_TARGET_UTILIZATION = 0.8;

  private static final double MIN_RELIEF = 0.05;
  private static final TaskLoad NO_LOAD = new TaskLoad(0, 0);

  record Move(ViewSupervisor supervisor, List<String> avoidedIds, String cause) {}

  private record PlacedTask(
      ViewSupervisor supervisor, String nodeId, TaskLoad load, double relief) {}

  private final Map<String, Long> overloadStartMillis = new HashMap<>();

  /** Called once a second while the cluster is stable and no view is moving. */
  @Nullable Move chooseMove(
      List<ViewSupervisor> runningViews, Placer placer, ClusterLoad load, long nowMillis) {
    Set<String> workerIds = placer.getTaskCounts().keySet();
    List<String> overloadedIds =
        load.isOverloaded()
            ? List.of()
            : workerIds.stream()
                .filter(
                    nodeId ->
                        placer.getUtilization(nodeId, NO_LOAD) > 1 && !load.hasLagElsewhere(nodeId))
                .toList();
    overloadStartMillis.keySet().retainAll(overloadedIds);
    overloadedIds.forEach(nodeId -> overloadStartMillis.putIfAbsent(nodeId, nowMillis));
    for (PlacedTask task : listMovableTasks(runningViews, placer, nowMillis)) {
      List<String> memberIds = task.supervisor.getView().getMemberIds();
      Map<Boolean, List<String>> idsByFit =
          workerIds.stream()
              .filter(nodeId -> !memberIds.contains(nodeId))
              .collect(
                  Collectors.partitioningBy(
                      nodeId ->
                          placer.getUtilization(nodeId, task.load) <= MAX_TARGET_UTILIZATION));
      if (!requireNonNull(idsByFit.get(true)).isEmpty()) {
        List<String> avoidedIds = new ArrayList<>(requireNonNull(idsByFit.get(false)));
        avoidedIds.add(task.nodeId);
        return new Move(
            task.supervisor, avoidedIds, "rebalance: worker " + task.nodeId + " is overloaded");
      }
    }
    return null;
  }

  /** Returns the tasks of the overloaded workers, those that relieve them most first. */
  private List<PlacedTask> listMovableTasks(
      List<ViewSupervisor> runningViews, Placer placer, long nowMillis) {
    List<PlacedTask> tasks = new ArrayList<>();
    for (ViewSupervisor supervisor : runningViews) {
      supervisor.forEachPlannedTask(
          (nodeId, load) -> {
            if (nowMillis - overloadStartMillis.getOrDefault(nodeId, nowMillis)
                    >= CoordinatorTiming.OVERLOAD_PERSISTENCE.getMillis()
                && supervisor.getMeter().getAgeMillis(nowMillis)
                    >= CoordinatorTiming.MIN_TERM_AGE.getMillis()) {
              double relief =
                  placer.getUtilization(nodeId, NO_LOAD)
                      - placer.getUtilization(
                          nodeId, new TaskLoad(-load.busyFraction(), -load.stateBytes()));
              if (relief >= MIN_RELIEF) {
                tasks.add(new PlacedTask(supervisor, nodeId, load, relief));
              }
            }
          });
    }
    tasks.sort(Comparator.comparingDouble(PlacedTask::relief).reversed());
    return tasks;
  }
}
