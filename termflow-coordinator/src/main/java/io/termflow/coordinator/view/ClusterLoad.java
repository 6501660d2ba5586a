package io.termflow.coordinator.view;

import io.termflow.coordinator.placement.Placer;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells a general overload, which no move relieves, from the load of a few views or workers. */
final class ClusterLoad {
  /** If the average worker is busier, none has room for more work. */
  static final double MAX_MEAN_BUSY_FRACTION = 0.7;

  /** This many views can be slow from their own work. */
  private static final int MAX_ISOLATED_VIEW_COUNT = 3;

  private final List<ViewSupervisor> runningViews;
  private final int dormantViewCount;
  private final int workerCount;
  private final long wallMicros;

  /**
   * While the average worker has room, the views of busy workers are slow for a reason that a move
   * or a division relieves. Only the other views and workers then show a general overload.
   */
  ClusterLoad(
      List<ViewSupervisor> views, DormantViews dormantViews, Placer placer, long wallMicros) {
    Set<String> workerIds = placer.getTaskCounts().keySet();
    Set<String> busyWorkerIds =
        placer.getMeanBusyFraction() > MAX_MEAN_BUSY_FRACTION
            ? Set.of()
            : workerIds.stream()
                .filter(nodeId -> placer.getBusyFraction(nodeId) > MAX_MEAN_BUSY_FRACTION)
                .collect(Collectors.toSet());
    runningViews =
        views.stream()
            .filter(view -> Collections.disjoint(busyWorkerIds, view.getView().getMemberIds()))
            .toList();
    dormantViewCount = dormantViews.countViewsOutside(busyWorkerIds);
    workerCount = workerIds.size() - busyWorkerIds.size();
    this.wallMicros = wallMicros;
  }

  /** Returns whether most views are slow, and either are many or occupy most workers. */
  boolean isOverloaded() {
    List<ViewSupervisor> slowViews =
        runningViews.stream().filter(view -> view.getMeter().isSlow() || isLagging(view)).toList();
    long slowWorkerCount =
        slowViews.stream()
            .flatMap(view -> view.getView().getMemberIds().stream())
            .distinct()
            .count();
    return (slowViews.size()
                > Math.max(MAX_ISOLATED_VIEW_COUNT, (runningViews.size() + dormantViewCount) / 2)
            && 2 * slowWorkerCount > workerCount)
        || LoadMeter.isClusterSaturated(
            runningViews.stream().map(ViewSupervisor::getMeter).toList(), dormantViewCount);
  }

  private boolean isLagging(ViewSupervisor view) {
    return view.getMeter().getLagMillis(wallMicros)
            > CoordinatorTiming.LAGGING_STALENESS.getMillis()
        // A view that waits for an input view is stale, but adds no load.
        && (view.getMeter().hasBacklog()
            || view.getMeter().isSlow()
            || (view.findActiveDriver() instanceof TermDriver driver
                && driver.getBarrierAgeMillis() > CoordinatorTiming.LAGGING_STALENESS.getMillis()));
  }
}
