package io.termflow.coordinator.view;

import io.termflow.coordinator.cut.EpochPlan;
import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Arrays;
import java.util.List;

/** Measures the tasks of one term, from their acknowledgements. */
final class LoadMeter {
  private static final double SMOOTHING_MILLIS = 10_000;

  private static final double RECENT_SMOOTHING_MILLIS = 1500;

  /** The recent load of a steady task varies by less than this factor. */
  private static final double RECENT_LOAD_TOLERANCE = 1.5;

  private static final int MAX_ISOLATED_SLOW_VIEW_COUNT = 16;

  /** An epoch may always read as many rows as keep the busiest task busy for this long. */
  private static final long MIN_EPOCH_BUSY_MICROS = 500_000;

  /** The cost of a few rows is extrapolated to at most this many times as many. */
  private static final int MAX_EXTRAPOLATION_FACTOR = 100;

  private final double[] busyFractions;
  private final DemandMeter demand = new DemandMeter();
  private SteadyRowRate rowRate = new SteadyRowRate();
  private long lastCommitMicros;
  private double recentMaxBusyFraction;
  private final long startMillis;
  private long lastEpochMillis;
  private long freshMicros;
  private long latencyMillis;
  private boolean hasBacklog;
  private long peakLatencyMillis;
  private long minRowLimit;
  private long pauseMillis;

  LoadMeter(int taskCount, long nowMillis, long lastEpochMillis, long freshMicros) {
    this.freshMicros = freshMicros;
    busyFractions = new double[taskCount];
    startMillis = nowMillis;
    this.lastEpochMillis = lastEpochMillis;
  }

  /**
   * Returns whether most of many views commit so slowly that their epochs have become longer. The
   * machines are then saturated, and a task's busy time is mostly its wait for a processor.
   */
  static boolean isClusterSaturated(List<LoadMeter> meters) {
    long slowCount = meters.stream().filter(LoadMeter::isSlow).count();
    return slowCount > Math.max(MAX_ISOLATED_SLOW_VIEW_COUNT, meters.size() / 2);
  }

  /** Returns the meter of the next term, which continues the load, idle time and staleness. */
  LoadMeter startTerm(int taskCount, long nowMillis) {
    LoadMeter next = new LoadMeter(taskCount, nowMillis, lastEpochMillis, freshMicros);
    Arrays.setAll(next.busyFractions, taskIndex -> getBusyFraction(taskIndex, taskCount));
    next.pauseMillis = pauseMillis;
    next.rowRate = rowRate;
    next.minRowLimit = rowRate.estimateMissedRows(getIdleMillis(nowMillis));
    return next;
  }

  /** See {@link Freshness#getPauseMillis}. */
  void setPauseMillis(long millis) {
    pauseMillis = millis;
  }

  void recordEpoch(TermAction.ProposeCommit epoch, long nowMillis, long wallMicros) {
    // A long epoch has more input, so its latency is scaled to that of the default interval.
    long defaultMillis = CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis();
    long epochMillis =
        Math.clamp(
            (wallMicros - epoch.startMicros())
                / 1000
                * defaultMillis
                / Math.max(defaultMillis, pauseMillis),
            0,
            CoordinatorTiming.MAX_EPOCH_INTERVAL.getMillis());
    latencyMillis += (epochMillis - latencyMillis) / 8;
    peakLatencyMillis = Math.max(epochMillis, peakLatencyMillis * 15 / 16);
    double elapsedMillis = Math.max(1e-3, (double) (nowMillis - lastEpochMillis));
    double weight = 1 - Math.exp(-elapsedMillis / SMOOTHING_MILLIS);
    lastEpochMillis = nowMillis;
    long maxBusyMicros =
        epoch.acknowledgements().stream().mapToLong(Acknowledge::busyMicros).max().orElse(0);
    long rowCount =
        epoch.acknowledgements().stream().mapToLong(Acknowledge::rowCount).max().orElse(0);
    rowRate.recordEpoch(rowCount, (long) elapsedMillis, epoch.hasBacklog());
    if (rowCount > 0) {
      minRowLimit =
          Math.min(
              rowCount * MAX_EXTRAPOLATION_FACTOR,
              rowCount * MIN_EPOCH_BUSY_MICROS / Math.max(1, maxBusyMicros));
    }
    recentMaxBusyFraction +=
        (1 - Math.exp(-elapsedMillis / RECENT_SMOOTHING_MILLIS))
            * (maxBusyMicros / 1000.0 / elapsedMillis - recentMaxBusyFraction);
    for (int taskIndex = 0; taskIndex < busyFractions.length; taskIndex++) {
      Acknowledge acknowledgement = epoch.acknowledgements().get(taskIndex);
      busyFractions[taskIndex] +=
          weight
              * (acknowledgement.busyMicros() / 1000.0 / elapsedMillis - busyFractions[taskIndex]);
    }
    demand.recordEpoch(
        new DemandMeter.Epoch(
            Math.max(epoch.startMicros(), lastCommitMicros),
            epoch.acknowledgements().stream().mapToLong(Acknowledge::busyMicros).sum(),
            epoch.commit().offsets().stream().mapToLong(PartitionRange::endOffset).sum(),
            epoch.acknowledgements().stream().mapToLong(Acknowledge::backlogRowCount).sum()));
    lastCommitMicros = wallMicros;
    hasBacklog = epoch.hasBacklog();
    freshMicros = getFreshMicrosAfter(epoch);
  }

  /** Returns what {@link #getFreshMicros} becomes with {@code epoch}. */
  long getFreshMicrosAfter(TermAction.ProposeCommit epoch) {
    return epoch.hasBacklog() || epoch.plan().freshMicros() == EpochPlan.UNCHANGED
        ? freshMicros
        : epoch.plan().freshMicros();
  }

  /** Records that the view had no new input at the wall time {@code checkedMicros}. */
  void recordIdleEpoch(long nowMillis, long checkedMicros) {
    double elapsedMillis = (double) (nowMillis - lastEpochMillis);
    double remainder = Math.exp(-elapsedMillis / SMOOTHING_MILLIS);
    for (int taskIndex = 0; taskIndex < busyFractions.length; taskIndex++) {
      busyFractions[taskIndex] *= remainder;
    }
    rowRate.recordEpoch(0, (long) elapsedMillis, false);
    latencyMillis = 0;
    peakLatencyMillis = 0;
    recentMaxBusyFraction = 0;
    lastEpochMillis = nowMillis;
    freshMicros = Math.max(freshMicros, checkedMicros);
  }

  /** Returns the measured load of the task, or its equal share at another {@code taskCount}. */
  double getBusyFraction(int taskIndex, int taskCount) {
    return taskCount == busyFractions.length
        ? busyFractions[taskIndex]
        : getTotalBusyFraction() / taskCount;
  }

  /**
   * Returns a row count that costs the view little processing time. A task sees only the time until
   * a commit, which on saturated workers is mostly waiting. Until the term's first epoch with rows,
   * it covers only a short outage of a steady input, because another backlog can cost much more per
   * row than the previous term's last input.
   */
  long getMinRowLimit() {
    return minRowLimit;
  }

  double getMaxBusyFraction() {
    return Arrays.stream(busyFractions).max().orElse(0);
  }

  /** Like {@link #getMaxBusyFraction}, but it falls within seconds when a burst ends. */
  double getSustainedBusyFraction() {
    return Math.min(getMaxBusyFraction(), RECENT_LOAD_TOLERANCE * recentMaxBusyFraction);
  }

  double getTotalBusyFraction() {
    return Arrays.stream(busyFractions).sum();
  }

  /** See {@link DemandMeter}. */
  double getDemand() {
    return demand.getDemand();
  }

  /** Returns whether commits take so long that the epochs have become longer. */
  boolean isSlow() {
    return 2 * latencyMillis > CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis();
  }

  /** Returns whether the last epoch left input unread. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Returns the smoothed time from a barrier to its commit. */
  long getLatencyMillis() {
    return latencyMillis;
  }

  /** Returns the longest recent time from a barrier to its commit, decaying over a few seconds. */
  long getPeakLatencyMillis() {
    return peakLatencyMillis;
  }

  long getAgeMillis(long nowMillis) {
    return nowMillis - startMillis;
  }

  long getIdleMillis(long nowMillis) {
    return nowMillis - lastEpochMillis;
  }

  /** Returns the staleness, without the part that the view's freshness asks for. */
  long getLagMillis(long wallMicros) {
    return (wallMicros - freshMicros) / 1000 - pauseMillis;
  }

  /** Returns the wall time up to which the committed epoch contains all input. */
  long getFreshMicros() {
    return freshMicros;
  }
}
