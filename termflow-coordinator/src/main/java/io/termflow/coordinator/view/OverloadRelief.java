package io.termflow.coordinator.view;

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
 * Moves tasks off workers that stay much busier than the average, or spill, while others have room.
 *
 * <p>A move for load leaves both of its workers less busy than the source was, so moves end once
 * the load is even. Busy time is elapsed time, and can differ on the target; a view that has moved
 * therefore stays for {@link CoordinatorTiming#LOAD_MOVE_INTERVAL}.
 */
final class OverloadRelief {
  /** Above this, a worker catches up too slowly after a delay. */
  private static final double MAX_BUSY_FRACTION = 0.6;

  /** Applies once a view of the worker commits slowly. Checkpoints and reads need time as well. */
  private static final double MAX_BUSY_FRACTION_WITH_SLOW_VIEW = 0.4;

  private static final double MAX_RATIO_TO_MEAN = 1.25;

  /** A smaller difference between two workers is noise. */
  private static final double BUSY_FRACTION_MARGIN = 0.1;

  private static final double MIN_MOVED_BUSY_FRACTION = 0.03;

  /** The distance from 1 keeps a task from moving again when its size varies. */
  private static final double MAX_TARGET_MEMORY_UTILIZATION = 0.8;

  private static final double MIN_MOVED_MEMORY_UTILIZATION = 0.05;

  /**
   * {@code benefit} orders the moves. The placer chooses among the workers that are not avoided.
   */
  record Move(ViewSupervisor supervisor, List<String> avoidedIds, String cause, double benefit) {}

  private final Map<String, Long> overloadStartMillis = new HashMap<>();
  private final Map<Long, Long> moveMillisByView = new HashMap<>();

  /** Called once a second. A general overload inflates the busy times unevenly. */
  void observeWorkers(
      List<ViewSupervisor> runningViews, Placer placer, boolean isGeneralOverload, long nowMillis) {
    Set<String> slowWorkerIds =
        runningViews.stream()
            .filter(supervisor -> supervisor.getMeter().isSlow())
            .flatMap(supervisor -> supervisor.getView().getMemberIds().stream())
            .collect(Collectors.toSet());
    Set<String> overloadedIds =
        placer.getTaskCounts().keySet().stream()
            .filter(
                nodeId ->
                    !isGeneralOverload
                        && (isSpilling(placer, nodeId)
                            || (isBusy(placer, nodeId)
                                && (placer.getBusyFraction(nodeId) > MAX_BUSY_FRACTION
                                    || slowWorkerIds.contains(nodeId)
                                    || overloadStartMillis.containsKey(nodeId)))))
            .collect(Collectors.toSet());
    overloadStartMillis.keySet().retainAll(overloadedIds);
    overloadedIds.forEach(nodeId -> overloadStartMillis.putIfAbsent(nodeId, nowMillis));
    moveMillisByView
        .values()
        .removeIf(millis -> nowMillis - millis >= CoordinatorTiming.LOAD_MOVE_INTERVAL.getMillis());
  }

  boolean hasOverloadedWorker() {
    return !overloadStartMillis.isEmpty();
  }

  /** Returns the most useful move. {@code placer} must include the moves that have started. */
  @Nullable Move pollMove(List<ViewSupervisor> runningViews, Placer placer, long nowMillis) {
    List<Move> moves = new ArrayList<>();
    for (ViewSupervisor supervisor : runningViews) {
      if (supervisor.isRunning()
          && !moveMillisByView.containsKey(supervisor.getView().viewId())
          && supervisor.getMeter().getAgeMillis(nowMillis)
              >= CoordinatorTiming.MIN_TERM_AGE.getMillis()) {
        supervisor.forEachPlannedTask(
            (nodeId, load) -> {
              if (nowMillis - overloadStartMillis.getOrDefault(nodeId, nowMillis)
                      >= CoordinatorTiming.OVERLOAD_PERSISTENCE.getMillis()
                  && planMove(supervisor, nodeId, load, placer) instanceof Move move) {
                moves.add(move);
              }
            });
      }
    }
    Move best = moves.stream().max(Comparator.comparingDouble(Move::benefit)).orElse(null);
    if (best != null) {
      moveMillisByView.put(best.supervisor.getView().viewId(), nowMillis);
    }
    return best;
  }

  private static @Nullable Move planMove(
      ViewSupervisor supervisor, String sourceId, TaskLoad load, Placer placer) {
    double freedMemory =
        placer.getMemoryUtilization(sourceId, load.stateBytes())
            - placer.getMemoryUtilization(sourceId, 0);
    boolean relievesMemory =
        isSpilling(placer, sourceId) && freedMemory >= MIN_MOVED_MEMORY_UTILIZATION;
    if (!relievesMemory
        && !(isBusy(placer, sourceId) && load.busyFraction() >= MIN_MOVED_BUSY_FRACTION)) {
      return null;
    }
    double sourceBusyFraction = placer.getBusyFraction(sourceId);
    double busyLimit =
        (relievesMemory ? Math.max(MAX_BUSY_FRACTION, sourceBusyFraction) : sourceBusyFraction)
            - BUSY_FRACTION_MARGIN
            - load.busyFraction();
    List<String> memberIds = supervisor.getView().getMemberIds();
    List<String> avoidedIds = new ArrayList<>(placer.getTaskCounts().keySet());
    avoidedIds.removeAll(memberIds);
    List<String> targetIds =
        avoidedIds.stream()
            .filter(
                nodeId ->
                    placer.getBusyFraction(nodeId) <= busyLimit
                        && placer.getMemoryUtilization(nodeId, load.stateBytes())
                            <= MAX_TARGET_MEMORY_UTILIZATION)
            .sorted(Comparator.comparingDouble(placer::getBusyFraction))
            .toList();
    if (targetIds.isEmpty()) {
      return null;
    }
    double targetBusyFraction = placer.getBusyFraction(targetIds.getFirst());
    avoidedIds.removeAll(
        targetIds.stream()
            .takeWhile(
                nodeId ->
                    placer.getBusyFraction(nodeId) <= targetBusyFraction + BUSY_FRACTION_MARGIN)
            .collect(Collectors.toSet()));
    avoidedIds.add(sourceId);
    return new Move(
        supervisor,
        avoidedIds,
        "rebalance: worker " + sourceId + " is overloaded",
        relievesMemory
            ? freedMemory
            // Half of the decrease in the sum of the workers' squared loads.
            : load.busyFraction()
                * (sourceBusyFraction - targetBusyFraction - load.busyFraction()));
  }

  private static boolean isSpilling(Placer placer, String nodeId) {
    return placer.getMemoryUtilization(nodeId, 0) > 1;
  }

  private static boolean isBusy(Placer placer, String nodeId) {
    double mean = placer.getMeanBusyFraction();
    return mean <= ClusterLoad.MAX_MEAN_BUSY_FRACTION
        && placer.getBusyFraction(nodeId)
            > Math.max(MAX_BUSY_FRACTION_WITH_SLOW_VIEW, MAX_RATIO_TO_MEAN * mean);
  }
}
