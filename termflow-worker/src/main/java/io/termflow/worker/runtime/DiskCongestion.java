package io.termflow.worker.runtime;

/**
 * Derives from the delay of this worker's syncs how many checkpoint bytes per second one view may
 * write. Every worker on a disk sees the same delay, so all approach one limit without a message.
 * It lengthens the epochs of the views above it until the disk's queue is short again, which keeps
 * the syncs of the log and of the other views fast. See journal/disk-congestion.md.
 */
public final class DiskCongestion {
  /** The limit when congestion begins; each level halves it. */
  private static final double MAX_BYTES_PER_MILLISECOND = 8 << 10;

  /** A view with 128 KiB per second is never limited. */
  private static final double MAX_LEVEL = 6;

  /** The time in which a long queue raises the level by 1, and a short one lowers it. */
  private static final double LEVEL_MILLIS = 1000;

  /** A write waits for three syncs in turn, so its latency is several times this delay. */
  private static final double MIN_TARGET_DELAY_MILLIS = 6;

  /** The target rises with the level, so that one delay gives one level on all workers. */
  private static final double TARGET_DELAY_MILLIS_PER_LEVEL = 2;

  /** A write may take this long for its own bytes, so that a large one is no sign of a queue. */
  private static final double TRANSFER_BYTES_PER_MILLISECOND = 100 << 10;

  /** A write also stands for this much of the idle time before it. */
  private static final long MAX_SAMPLE_GAP_MILLIS = 300;

  /** The duration of a sync without a queue. */
  private long minDurationMillis = Long.MAX_VALUE;

  private long lastEndMillis = Long.MIN_VALUE / 2;
  private double level;

  /** Records a write and sync of {@code byteCount}, which followed the previous one. */
  public void recordWrite(long byteCount, long startMillis, long endMillis) {
    long durationMillis = endMillis - startMillis;
    minDurationMillis = Math.min(minDurationMillis, durationMillis);
    double delayMillis =
        durationMillis - minDurationMillis - byteCount / TRANSFER_BYTES_PER_MILLISECOND;
    double targetMillis = MIN_TARGET_DELAY_MILLIS + level * TARGET_DELAY_MILLIS_PER_LEVEL;
    long sampleMillis =
        durationMillis + Math.min(startMillis - lastEndMillis, MAX_SAMPLE_GAP_MILLIS);
    level =
        Math.clamp(
            getLevel(startMillis)
                + Math.clamp(delayMillis / targetMillis - 1, -1, 1) * sampleMillis / LEVEL_MILLIS,
            0,
            MAX_LEVEL);
    lastEndMillis = endMillis;
  }

  /**
   * Returns the time that {@code deltaBytes} take at the current limit; 0 without congestion. The
   * sum over a view's tasks is its least epoch interval.
   */
  public long computeIntervalMillis(long deltaBytes, long nowMillis) {
    double currentLevel = getLevel(nowMillis);
    return currentLevel == 0
        ? 0
        : (long) (deltaBytes * Math.pow(2, currentLevel) / MAX_BYTES_PER_MILLISECOND);
  }

  private double getLevel(long nowMillis) {
    long idleMillis = Math.max(0, nowMillis - lastEndMillis - MAX_SAMPLE_GAP_MILLIS);
    return Math.max(0, level - idleMillis / LEVEL_MILLIS);
  }
}
