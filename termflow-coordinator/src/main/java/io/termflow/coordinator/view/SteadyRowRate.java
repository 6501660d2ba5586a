package io.termflow.coordinator.view;

import java.util.Arrays;

/**
 * The rate at which a view's busiest task has been reading rows while it kept up. It is the lowest
 * of several seconds, so that a burst of cheap rows, such as the load of a table, does not count.
 */
final class SteadyRowRate {
  private static final long MIN_PERIOD_MILLIS = 1000;
  private static final int PERIOD_COUNT = 3;

  /** After a longer outage, the backlog may differ from anything that the view has processed. */
  private static final long MAX_OUTAGE_MILLIS = 5000;

  /** Allows for the rows that arrive during the restore. */
  private static final long RESTORE_MILLIS = 500;

  /** Allows for the variation of the rate, and between the partitions of a task. */
  private static final int MARGIN_FACTOR = 2;

  private final double[] rowsPerMillisecond = new double[PERIOD_COUNT];
  private int periodIndex;
  private long periodMillis;
  private long periodRowCount;

  void recordEpoch(long rowCount, long elapsedMillis, boolean hasBacklog) {
    if (hasBacklog) {
      Arrays.fill(rowsPerMillisecond, 0);
    }
    periodMillis += elapsedMillis;
    periodRowCount += rowCount;
    if (periodMillis >= MIN_PERIOD_MILLIS) {
      rowsPerMillisecond[periodIndex] = (double) periodRowCount / (double) periodMillis;
      periodIndex = (periodIndex + 1) % PERIOD_COUNT;
      periodMillis = 0;
      periodRowCount = 0;
    }
  }

  /** Returns a row limit that covers {@code outageMillis} without a commit; 0 if it is unknown. */
  long estimateMissedRows(long outageMillis) {
    double rate = Arrays.stream(rowsPerMillisecond).min().orElse(0);
    return outageMillis > MAX_OUTAGE_MILLIS
        ? 0
        : (long) (MARGIN_FACTOR * rate * (double) (outageMillis + RESTORE_MILLIS));
  }
}
