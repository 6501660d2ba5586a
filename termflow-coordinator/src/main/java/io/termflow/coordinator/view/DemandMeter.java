package io.termflow.coordinator.view;

/**
 * Estimates the processing time per elapsed time that a view needs to keep up with its input. The
 * busy time cannot show that: it is capped by the tasks' share of their workers, and is as high in
 * a view that catches up as in one that falls behind.
 */
final class DemandMeter {
  private static final double SMOOTHING_MILLIS = 1500;

  /** Part of an epoch's cost is fixed, so that of a few rows says little about many more. */
  private static final double MAX_ARRIVAL_RATIO = 16;

  /** The demand of one epoch of steady input is within this factor of the average. */
  private static final double EPOCH_TOLERANCE = 2;

  /**
   * One committed epoch, summed over the tasks.
   *
   * @param startMicros when the tasks began it, and looked up the ends of their partitions
   * @param endOffset the sum of its end offsets
   * @param backlogRowCount the rows that the partitions had beyond those offsets
   */
  record Epoch(long startMicros, long busyMicros, long endOffset, long backlogRowCount) {}

  private Epoch previous = new Epoch(Long.MIN_VALUE, 0, 0, 0);
  private double busyFraction;
  private double consumedRate;
  private double arrivalRate;
  private double latestDemand;

  /** The term's first epoch, whose busy time includes the restore, is only the baseline. */
  void recordEpoch(Epoch epoch) {
    if (previous.startMicros != Long.MIN_VALUE) {
      double elapsedMicros = Math.max(1, (double) (epoch.startMicros - previous.startMicros));
      double weight = 1 - Math.exp(-elapsedMicros / 1000 / SMOOTHING_MILLIS);
      double consumedCount = Math.max(0, (double) (epoch.endOffset - previous.endOffset));
      double arrivedCount =
          Math.max(0, consumedCount + (double) (epoch.backlogRowCount - previous.backlogRowCount));
      double epochBusyFraction = (double) epoch.busyMicros / elapsedMicros;
      busyFraction += weight * (epochBusyFraction - busyFraction);
      consumedRate += weight * (consumedCount / elapsedMicros - consumedRate);
      arrivalRate += weight * (arrivedCount / elapsedMicros - arrivalRate);
      latestDemand = scaleToArrivals(epochBusyFraction, arrivedCount, consumedCount);
    }
    previous = epoch;
  }

  /** Returns the demand of all tasks together. It falls with the first epoch after a burst. */
  double getDemand() {
    return Math.min(
        scaleToArrivals(busyFraction, arrivalRate, consumedRate), EPOCH_TOLERANCE * latestDemand);
  }

  private static double scaleToArrivals(double busyFraction, double arrived, double consumed) {
    return consumed == 0
        ? busyFraction
        : busyFraction * Math.min(MAX_ARRIVAL_RATIO, arrived / consumed);
  }
}
