package io.termflow.coordinator.view;

import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.List;

/** Tells a general overload, which no move relieves, from the load of a few views or workers. */
final class ClusterLoad {
  /** If the average worker is busier, none has room for more work. */
  static final double MAX_MEAN_BUSY_FRACTION = 0.7;

  /** This many views can be slow from their own work. */
  private static final int MAX_ISOLATED_VIEW_COUNT = 3;

  private final List<ViewSupervisor> runningViews;
  private final int workerCount;
  private final long wallMicros;

  ClusterLoad(List<ViewSupervisor> runningViews, int workerCount, long wallMicros) {
    this.runningViews = runningViews;
    this.workerCount = workerCount;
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
    return (slowViews.size() > Math.max(MAX_ISOLATED_VIEW_COUNT, runningViews.size() / 2)
            && 2 * slowWorkerCount > workerCount)
        || LoadMeter.isClusterSaturated(
            runningViews.stream().map(ViewSupervisor::getMeter).toList());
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
