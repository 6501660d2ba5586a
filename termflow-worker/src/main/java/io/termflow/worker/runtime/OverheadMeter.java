package io.termflow.worker.runtime;

/**
 * Measures how much longer the worker's thread is occupied than its foreground jobs run. While one
 * of them is ready, the thread also serves the network, reads and standbys, collects garbage, and
 * waits for a processor. The jobs of a saturated worker therefore run only 55 to 75% of the time.
 */
final class OverheadMeter {
  private static final long HALF_LIFE_MICROS = 1_000_000;

  /** A higher factor comes from a pause of the process. */
  private static final double MAX_FACTOR = 3;

  private long readyMicros;
  private long decayMicros;
  private double occupiedMicros;
  private double runningMicros;

  /** A job has become ready, and no other is ready or running. */
  void recordFirstReadyJob(long nowMicros) {
    readyMicros = nowMicros;
  }

  void recordSlice(long sliceMicros, long nowMicros) {
    if (Math.abs(nowMicros - decayMicros) >= HALF_LIFE_MICROS) {
      decayMicros = nowMicros;
      occupiedMicros /= 2;
      runningMicros /= 2;
    }
    occupiedMicros += (double) Math.max(sliceMicros, nowMicros - readyMicros);
    runningMicros += (double) sliceMicros;
    readyMicros = nowMicros;
  }

  double getFactor() {
    return Math.clamp(occupiedMicros / Math.max(1, runningMicros), 1, MAX_FACTOR);
  }
}
