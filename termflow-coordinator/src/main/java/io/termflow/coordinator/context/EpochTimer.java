package io.termflow.coordinator.context;

import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.random.RandomGenerator;

/**
 * Decides when a view's next epoch is due. Much of an epoch's cost is fixed, so a view whose
 * commits are slow gets longer epochs: on a saturated machine that frees the CPU that the views
 * compete for.
 */
public final class EpochTimer {

  private final int fixedIntervalMillis;
  private long dueMillis;

  /**
   * The random phase spreads the epochs of all views over the interval. A {@code
   * fixedIntervalMillis} of 0 lets the interval vary.
   */
  public EpochTimer(long nowMillis, RandomGenerator random, int fixedIntervalMillis) {
    this.fixedIntervalMillis = fixedIntervalMillis;
    dueMillis =
        nowMillis
            + random.nextLong(
                Math.max(CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis(), fixedIntervalMillis));
  }

  /** Returns whether an epoch is due, and if so schedules the next. */
  public boolean pollDue(long nowMillis, long latencyMillis) {
    if (nowMillis < dueMillis) {
      return false;
    }
    dueMillis +=
        fixedIntervalMillis > 0
            ? fixedIntervalMillis
            : Math.clamp(
                2 * latencyMillis,
                CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis(),
                CoordinatorTiming.MAX_EPOCH_INTERVAL.getMillis());
    return true;
  }
}
