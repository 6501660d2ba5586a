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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves tasks off workers that stay much busier than the average, or cannot keep up, or spill.
 *
 * <p>A move for load leaves both of its workers less busy than the source was, so moves end once
 * the load is even. Busy time is elapsed time, and can differ on the target; a view that has moved
 * therefore stays for {@link CoordinatorTiming#LOAD_MOVE_INTERVAL}, unless its new worker is
 * saturated.
 */
final class OverloadRelief {
  /** Above this, a worker catches up too slowly after a delay. */
  private static final double MAX_BUSY_FRACTION = 0.6;

  /** Applies once a view of the worker commits slowly. Checkpoints and reads need time as well. */
  private static final double MAX_BUSY_FRACTION_WITH_SLOW_VIEW = 0.4;

  private static final double MAX_RATIO_TO_MEAN = 1.25;

  /** A worker with a backlog and a higher load falls behind, or barely catches up. */
  private static final double SATURATED_BUSY_FRACTION = 0.9;

  private static final double MAX_SATURATED_RATIO_TO_MEAN = 1.15;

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
  private final Map<String, Long> saturationStartMillis = new HashMap<>();
  private final Map<Long, Long> moveMillisByView = new HashMap<>();
  private Set<String> backloggedWorkerIds = Set.of();

  /** Called once a second. A general overload inflates the busy times unevenly. */
  void observeWorkers(
      List<ViewSupervisor> runningViews, Placer placer, boolean isGeneralOverload, long nowMillis) {
    Set<String> slowWorkerIds = findWorkerIds(runningViews, LoadMeter::isSlow);
    backloggedWorkerIds = findWorkerIds(runningViews, LoadMeter::hasBacklog);
    Set<String> workerIds = isGeneralOverload ? Set.of() : placer.getTaskCounts().keySet();
    updateStartTimes(
        overloadStartMillis,
        workerIds,
        nodeId ->
            isSpilling(placer, nodeId)
                || (isBusy(placer, nodeId)
                    && (placer.getBusyFraction(nodeId) > MAX_BUSY_FRACTION
                        || slowWorkerIds.contains(nodeId)
                        || overloadStartMillis.containsKey(nodeId))),
        nowMillis);
    updateStartTimes(
        saturationStartMillis,
        workerIds,
        nodeId -> hasRoom(placer) && isSaturated(placer, nodeId),
        nowMillis);
    moveMillisByView
        .values()
        .removeIf(millis -> nowMillis - millis >= CoordinatorTiming.LOAD_MOVE_INTERVAL.getMillis());
  }

  private static Set<String> findWorkerIds(
      List<ViewSupervisor> views, Predicate<LoadMeter> condition) {
    return views.stream()
        .filter(supervisor -> condition.test(supervisor.getMeter()))
        .flatMap(supervisor -> supervisor.getView().getMemberIds().stream())
        .collect(Collectors.toSet());
  }

  private static void updateStartTimes(
      Map<String, Long> startMillis,
      Set<String> workerIds,
      Predicate<String> condition,
      long nowMillis) {
    Set<String> matchingIds = workerIds.stream().filter(condition).collect(Collectors.toSet());
    startMillis.keySet().retainAll(matchingIds);
    matchingIds.forEach(nodeId -> startMillis.putIfAbsent(nodeId, nowMillis));
  }

  private boolean isMoveDue(ViewSupervisor supervisor, String sourceId, long nowMillis) {
    long termAgeMillis = supervisor.getMeter().getAgeMillis(nowMillis);
    Long moveMillis = moveMillisByView.get(supervisor.getViewId());
    return (nowMillis - overloadStartMillis.getOrDefault(sourceId, nowMillis)
                >= CoordinatorTiming.OVERLOAD_PERSISTENCE.getMillis()
            && termAgeMillis >= CoordinatorTiming.MIN_TERM_AGE.getMillis()
            && moveMillis == null)
        || (nowMillis - saturationStartMillis.getOrDefault(sourceId, nowMillis)
                >= CoordinatorTiming.URGENT_OVERLOAD_PERSISTENCE.getMillis()
            && termAgeMillis >= CoordinatorTiming.URGENT_SETTLING_PERIOD.getMillis()
            && (moveMillis == null
                || nowMillis - moveMillis >= CoordinatorTiming.MIN_TERM_AGE.getMillis()));
  }

  /** Returns the most useful move. {@code placer} must include the moves that have started. */
  @Nullable Move pollMove(List<ViewSupervisor> runningViews, Placer placer, long nowMillis) {
    List<Move> moves = new ArrayList<>();
    for (ViewSupervisor supervisor : runningViews) {
      if (supervisor.isRunning()) {
        supervisor.forEachPlannedTask(
            (nodeId, load) -> {
              if (isMoveDue(supervisor, nodeId, nowMillis)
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

  private @Nullable Move planMove(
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

  private static boolean hasRoom(Placer placer) {
    return placer.getMeanBusyFraction() <= ClusterLoad.MAX_MEAN_BUSY_FRACTION;
  }

  private boolean isSaturated(Placer placer, String nodeId) {
    return backloggedWorkerIds.contains(nodeId)
        && placer.getBusyFraction(nodeId) > SATURATED_BUSY_FRACTION;
  }

  /** Without room, only a worker that falls behind much faster than the others loses tasks. */
  private boolean isBusy(Placer placer, String nodeId) {
    double mean = placer.getMeanBusyFraction();
    double busyFraction = placer.getBusyFraction(nodeId);
    return hasRoom(placer)
        ? isSaturated(placer, nodeId)
            || busyFraction > Math.max(MAX_BUSY_FRACTION_WITH_SLOW_VIEW, MAX_RATIO_TO_MEAN * mean)
        : isSaturated(placer, nodeId) && busyFraction > MAX_SATURATED_RATIO_TO_MEAN * mean;
  }
}
