package io.termflow.coordinator.view;

/** The recent failures of one view, and the backoff and timeout that follow from them. */
final class FailureHistory {
  private static final long PROGRESS_TIMEOUT_MILLIS = 12_000;
  private static final long MAX_PROGRESS_TIMEOUT_MILLIS = 120_000;
  private static final long FIRST_BACKOFF_MILLIS = 250;
  private static final long MAX_BACKOFF_MILLIS = 10_000;

  /** This many memory failures, each within the window of the previous one, suspend the view. */
  static final int MAX_MEMORY_FAILURE_COUNT = 3;

  private static final long MEMORY_FAILURE_WINDOW_MILLIS = 600_000;

  private int failureCount;
  private int memoryFailureCount;
  private long lastMemoryFailureMillis;
  private long backoffEndMillis;

  /** Doubles with each failure, so that a view whose epochs are slow finishes one. */
  long getProgressTimeoutMillis() {
    return Math.min(
        MAX_PROGRESS_TIMEOUT_MILLIS, PROGRESS_TIMEOUT_MILLIS << Math.min(failureCount, 8));
  }

  boolean isBackingOff(long nowMillis) {
    return nowMillis < backoffEndMillis;
  }

  /** The first two failures are retried at once. */
  void recordFailure(long nowMillis) {
    backoffEndMillis =
        failureCount < 2
            ? 0
            : nowMillis
                + Math.min(
                    MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(failureCount - 2, 8));
    failureCount++;
  }

  /** Returns whether the view must be suspended; the count then starts again. */
  boolean recordMemoryFailure(long nowMillis) {
    memoryFailureCount =
        nowMillis - lastMemoryFailureMillis < MEMORY_FAILURE_WINDOW_MILLIS
            ? memoryFailureCount + 1
            : 1;
    lastMemoryFailureMillis = nowMillis;
    if (memoryFailureCount < MAX_MEMORY_FAILURE_COUNT) {
      return false;
    }
    memoryFailureCount = 0;
    return true;
  }

  void resetFailureCount() {
    failureCount = 0;
  }

  void cancelBackoff() {
    backoffEndMillis = 0;
  }
}
