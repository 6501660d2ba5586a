package io.termflow.worker.task;

import io.termflow.worker.runtime.CreditPool;

/**
 * Chooses the credit that a task's next fetch asks for. It follows the size of the recent responses
 * and the rate at which the task consumes them, so idle and slow views leave the pool to the
 * others.
 */
final class FetchSize {
  /** Twice the log's usual limit for a response, because the partitions share a credit equally. */
  private static final long MAX_BYTES = 8 << 20;

  /** A fetch asks for no more than the task consumes in this time. */
  private static final long CONSUMPTION_MILLIS = 1000;

  /** Leaves room for responses that vary in size. */
  private static final int RESPONSE_FACTOR = 4;

  private long expectedBytes;
  private long consumedBytes;
  private long consumptionMillis;

  long getDesiredBytes() {
    long consumableBytes = consumedBytes * CONSUMPTION_MILLIS / (consumptionMillis + 1);
    return Math.clamp(
        Math.min(expectedBytes, consumableBytes), CreditPool.EXCLUSIVE_BYTES, MAX_BYTES);
  }

  /** {@code byteCount} is the size of the response if each partition had had the largest part. */
  void recordResponse(long byteCount, boolean hasBacklog) {
    expectedBytes =
        hasBacklog ? MAX_BYTES : Math.max(expectedBytes / 2, RESPONSE_FACTOR * byteCount);
  }

  /** The task took {@code elapsedMillis} for {@code byteCount}, without the time for the fetch. */
  void recordConsumption(long byteCount, long elapsedMillis) {
    if (consumptionMillis > CONSUMPTION_MILLIS || consumedBytes > MAX_BYTES) {
      consumedBytes /= 2;
      consumptionMillis /= 2;
    }
    consumedBytes += byteCount;
    consumptionMillis += elapsedMillis;
  }
}
