package io.termflow.coordinator.view;

import io.termflow.protocol.timing.CoordinatorTiming;

/** The recent failures of one view, and the backoff and timeout that follow from them. */
final class FailureHistory {

  private static final int MAX_SAVED_EARLY_MOVE_COUNT = 3;

  private int failureCount;

  /** When the budget of early moves is full again. */
  private long budgetRefillMillis;

  private long backoffEndMillis;

  /** Doubles with each failure, so that a view whose epochs are slow finishes one. */
  long getProgressTimeoutMillis() {
    return Math.min(
        CoordinatorTiming.MAX_PROGRESS_TIMEOUT.getMillis(),
        CoordinatorTiming.PROGRESS_TIMEOUT.getMillis() << Math.min(failureCount, 8));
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
                    CoordinatorTiming.MAX_RESET_BACKOFF.getMillis(),
                    CoordinatorTiming.FIRST_RESET_BACKOFF.getMillis()
                        << Math.min(failureCount - 2, 8));
    failureCount++;
  }

  /** Returns false if the view has spent its budget of moves from silent members. */
  boolean tryRecordEarlyMove(long nowMillis) {
    long intervalMillis = CoordinatorTiming.EARLY_MOVE_INTERVAL.getMillis();
    long refillMillis = Math.max(budgetRefillMillis, nowMillis) + intervalMillis;
    if (refillMillis - nowMillis > MAX_SAVED_EARLY_MOVE_COUNT * intervalMillis) {
      return false;
    }
    budgetRefillMillis = refillMillis;
    return true;
  }

  void resetFailureCount() {
    failureCount = 0;
  }

  void cancelBackoff() {
    backoffEndMillis = 0;
  }
}
