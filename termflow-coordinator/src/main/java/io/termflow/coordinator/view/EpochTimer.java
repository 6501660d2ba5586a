package io.termflow.coordinator.view;

import java.util.random.RandomGenerator;

/**
 * Decides when a view's next epoch is due. Much of an epoch's cost is fixed, so a view whose
 * commits are slow gets longer epochs: on a saturated machine that frees the CPU that the views
 * compete for.
 */
final class EpochTimer {
  static final long MIN_INTERVAL_MILLIS = 300;
  static final long MAX_INTERVAL_MILLIS = 600;

  private long dueMillis;

  /** The random phase spreads the epochs of all views over the interval. */
  EpochTimer(long nowMillis, RandomGenerator random) {
    dueMillis = nowMillis + random.nextLong(MIN_INTERVAL_MILLIS);
  }

  /** Returns whether an epoch is due, and if so schedules the next. */
  boolean pollDue(long nowMillis, long latencyMillis) {
    if (nowMillis < dueMillis) {
      return false;
    }
    dueMillis += Math.clamp(2 * latencyMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    return true;
  }
}
