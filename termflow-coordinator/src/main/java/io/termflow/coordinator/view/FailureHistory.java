package io.termflow.coordinator.view;

/** The recent failures of one view, and the backoff and timeout that follow from them. */
final class FailureHistory {
  private static final long PROGRESS_TIMEOUT_MILLIS = 12_000;
  private static final long MAX_PROGRESS_TIMEOUT_MILLIS = 120_000;
  private static final long FIRST_BACKOFF_MILLIS = 250;
  private static final long MAX_BACKOFF_MILLIS = 10_000;

  private int failureCount;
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

  void resetFailureCount() {
    failureCount = 0;
  }

  void cancelBackoff() {
    backoffEndMillis = 0;
  }
}
