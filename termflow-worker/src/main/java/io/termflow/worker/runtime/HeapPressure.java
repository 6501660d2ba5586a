package io.termflow.worker.runtime;

/**
 * Computes how much of the buffer pool to withhold, so that the live heap stays below its limit.
 * Batches and chunks in transit have no reservation, and those of wide rows exceed the memory that
 * is left for them.
 */
final class HeapPressure {
  /** A full collection, and so a new measurement, occurs only while the heap keeps filling. */
  static final long MEASUREMENT_LIFETIME_MILLIS = 60_000;

  private final long maxLiveBytes;
  private final long poolLimitBytes;
  private long lastLiveBytes;
  private long measuredMillis;
  private long withheldBytes;

  HeapPressure(long heapBytes, long poolLimitBytes) {
    maxLiveBytes = getMaxLiveBytes(heapBytes);
    this.poolLimitBytes = poolLimitBytes;
  }

  static long getMaxLiveBytes(long heapBytes) {
    return heapBytes / 4 * 3;
  }

  /** {@code poolUsedBytes} includes the result of the previous call. */
  long computeWithheldBytes(long liveBytes, long poolUsedBytes, long nowMillis) {
    long otherBytes = liveBytes - (poolUsedBytes - withheldBytes);
    if (nowMillis - measuredMillis > MEASUREMENT_LIFETIME_MILLIS) {
      withheldBytes /= 2;
      measuredMillis = nowMillis;
    }
    long excessBytes = Math.min(otherBytes + poolLimitBytes - maxLiveBytes, poolLimitBytes / 4 * 3);
    if (liveBytes != lastLiveBytes && liveBytes > maxLiveBytes && excessBytes >= withheldBytes) {
      withheldBytes = excessBytes;
      measuredMillis = nowMillis;
    }
    lastLiveBytes = liveBytes == 0 ? lastLiveBytes : liveBytes;
    return withheldBytes;
  }
}
