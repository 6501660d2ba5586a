package io.termflow.coordinator.view;

import io.termflow.coordinator.placement.Placer;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Tells a general overload, which no move relieves, from the load of a few views or workers. */
final class ClusterLoad {
  /** If the average worker is busier, none has room for more work. */
  static final double MAX_MEAN_BUSY_FRACTION = 0.85;

  /** On a busier worker, the tasks wait for each other so long that their commits can be slow. */
  private static final double MAX_UNCONTENDED_BUSY_FRACTION = 0.5;

  /** This many views can be slow from their own work. */
  private static final int MAX_ISOLATED_VIEW_COUNT = 3;

  private final List<ViewSupervisor> runningViews;
  private final Placer placer;
  private final long wallMicros;

  ClusterLoad(List<ViewSupervisor> runningViews, Placer placer, long wallMicros) {
    this.runningViews = runningViews;
    this.placer = placer;
    this.wallMicros = wallMicros;
  }

  /**
   * Returns whether most views are slow although their workers' load does not explain it, as when
   * the processors, the disks or the log are overloaded.
   */
  boolean isOverloaded() {
    return areMostViewsSlow()
        && (isTrueOfMost(runningViews.stream().filter(this::isUncontended).toList(), this::isSlow)
            || isTrueOfMost(listLightestViews(), this::isLagging));
  }

  private static boolean isTrueOfMost(
      List<ViewSupervisor> views, Predicate<ViewSupervisor> condition) {
    return 2 * views.stream().filter(condition).count() > views.size();
  }

  /** A worker runs its lightest task first, so these views keep up on saturated workers. */
  private List<ViewSupervisor> listLightestViews() {
    return runningViews.stream()
        .sorted(Comparator.comparingDouble(view -> view.getMeter().getLoad()))
        .limit(Math.ceilDiv(runningViews.size(), 4))
        .toList();
  }

  /** Returns whether most views are slow, and either are many or occupy most workers. */
  private boolean areMostViewsSlow() {
    List<ViewSupervisor> slowViews = runningViews.stream().filter(this::isSlow).toList();
    long slowWorkerCount =
        slowViews.stream()
            .flatMap(view -> view.getView().getMemberIds().stream())
            .distinct()
            .count();
    return (slowViews.size() > Math.max(MAX_ISOLATED_VIEW_COUNT, runningViews.size() / 2)
            && 2 * slowWorkerCount > placer.getTaskCounts().size())
        || LoadMeter.isClusterSaturated(
            runningViews.stream().map(ViewSupervisor::getMeter).toList());
  }

  private boolean isUncontended(ViewSupervisor view) {
    return view.getView().getMemberIds().stream()
        .allMatch(nodeId -> placer.getBusyFraction(nodeId) <= MAX_UNCONTENDED_BUSY_FRACTION);
  }

  private boolean isSlow(ViewSupervisor view) {
    return view.getMeter().isSlow() || isLagging(view);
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
