package io.termflow.worker.task;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Adapts the rows that an epoch reads to the time that earlier epochs took to commit, which
 * includes the work of other tasks. After two slow epochs, a probe epoch of minimal size measures
 * the cost that does not depend on the input, because smaller epochs would only repeat that cost.
 */
final class EpochRowLimit {
  private static final long FIRST_ROW_COUNT = 1024;
  private static final long MAX_ROW_COUNT = 1L << 40;
  private static final long MIN_SLOW_MILLIS = 5000;
  private static final int FIXED_COST_FACTOR = 4;

  /** An epoch's duration can be a fixed cost, so it always allows this much growth. */
  private static final int MIN_GROWTH_FACTOR = 2;

  private record OpenEpoch(long epoch, long startMillis, long rowCount, boolean isProbe) {}

  private final Queue<OpenEpoch> openEpochs = new ArrayDeque<>();
  private long maxRowCount = FIRST_ROW_COUNT;

  /** Caps {@code maxRowCount} by the cost of the latest rows, before their epoch has committed. */
  private long busyTimeRowLimit = MAX_ROW_COUNT;

  private long slowMillis = MIN_SLOW_MILLIS;
  private long startMillis;
  private long commitMillis = Long.MIN_VALUE;
  private int slowEpochCount;
  private boolean isProbeDue;
  private boolean isProbeRunning;

  /** Raises the limit to at least {@code minRowCount}, and returns it. */
  long raiseLimit(long minRowCount) {
    maxRowCount = Math.clamp(minRowCount, maxRowCount, MAX_ROW_COUNT);
    return maxRowCount;
  }

  /** Returns the number of rows after which the epoch should end. */
  long beginEpoch(long nowMillis) {
    startMillis = nowMillis;
    isProbeRunning = isProbeDue;
    isProbeDue = false;
    return isProbeRunning ? 1 : Math.min(maxRowCount, busyTimeRowLimit);
  }

  void finishEpoch(long epoch, long rowCount, long busyMicros) {
    if (rowCount > 0 && !isProbeRunning) {
      double factor =
          Math.max(
              MIN_GROWTH_FACTOR, 1000 * (double) slowMillis / (double) Math.max(1, busyMicros));
      busyTimeRowLimit = Math.max(FIRST_ROW_COUNT, (long) (factor * (double) rowCount));
    }
    openEpochs.add(new OpenEpoch(epoch, startMillis, rowCount, isProbeRunning));
    isProbeRunning = false;
  }

  void handleCommit(long committedEpoch, long nowMillis) {
    if (openEpochs.isEmpty() || openEpochs.element().epoch() > committedEpoch) {
      return;
    }
    long elapsedMillis =
        Math.max(1, nowMillis - Math.max(commitMillis, openEpochs.element().startMillis()));
    commitMillis = nowMillis;
    long rowCount = 0;
    boolean areAllProbes = true;
    while (!openEpochs.isEmpty() && openEpochs.element().epoch() <= committedEpoch) {
      areAllProbes &= openEpochs.element().isProbe();
      rowCount += openEpochs.remove().rowCount();
    }
    slowMillis =
        Math.clamp(
            FIXED_COST_FACTOR * elapsedMillis,
            MIN_SLOW_MILLIS,
            areAllProbes ? Long.MAX_VALUE : slowMillis);
    double factor = (double) slowMillis / 2 / (double) elapsedMillis;
    if (elapsedMillis > slowMillis && rowCount > 0) {
      maxRowCount = Math.clamp((long) (factor * (double) rowCount), 1, maxRowCount);
      if (!isProbeRunning && openEpochs.stream().noneMatch(OpenEpoch::isProbe)) {
        // One slow epoch is usually a stall, after which a probe would only delay the backlog.
        isProbeDue |= ++slowEpochCount % 2 == 0;
      }
    } else {
      // Rows beyond the limit, as in the load of a dimension table, may be unusually cheap.
      double projectedCount =
          Math.max(MIN_GROWTH_FACTOR, factor) * (double) Math.min(rowCount, maxRowCount);
      maxRowCount = Math.clamp((long) projectedCount, maxRowCount, MAX_ROW_COUNT);
    }
  }
}
