package io.termflow.coordinator.context;

import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.random.RandomGenerator;

/**
 * Decides when a view's next epoch is due. Much of an epoch's cost is fixed, so by default a view
 * whose commits are slow gets longer epochs: on a saturated machine that frees the CPU that the
 * views compete for.
 */
public final class EpochTimer {
  private final RandomGenerator random;
  private final int fixedIntervalMillis;
  private long dueMillis;
  private long intervalMillis;

  /**
   * The random phase spreads the epochs of all views over the interval. A {@code
   * fixedIntervalMillis} of 0 lets the default interval vary.
   */
  public EpochTimer(long nowMillis, RandomGenerator random, int fixedIntervalMillis) {
    this.random = random;
    this.fixedIntervalMillis = fixedIntervalMillis;
    restart(nowMillis);
  }

  /** Makes the next epoch due within the default interval. */
  public void restart(long nowMillis) {
    dueMillis =
        nowMillis
            + random.nextLong(
                Math.max(CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis(), fixedIntervalMillis));
    intervalMillis = 0;
  }

  public long getDueMillis() {
    return dueMillis;
  }

  /** Schedules the epoch after the one that is due. */
  public void scheduleNextEpoch(long latencyMillis, Freshness freshness) {
    long previousMillis = intervalMillis;
    intervalMillis = freshness.getEpochIntervalMillis(getDefaultIntervalMillis(latencyMillis));
    // Views that leave the default interval together would otherwise all read their input at once.
    boolean needsNewPhase =
        intervalMillis != previousMillis && intervalMillis > getMaxDefaultIntervalMillis();
    dueMillis += needsNewPhase ? 1 + random.nextLong(intervalMillis) : intervalMillis;
  }

  /**
   * Makes the next epoch due sooner if it was scheduled for a longer interval than {@code
   * freshness} allows.
   */
  public void limitDelay(long nowMillis, Freshness freshness) {
    if (dueMillis - nowMillis > freshness.getEpochIntervalMillis(getMaxDefaultIntervalMillis())) {
      dueMillis =
          nowMillis
              + random.nextLong(freshness.getEpochIntervalMillis(getDefaultIntervalMillis(0)));
    }
  }

  private long getMaxDefaultIntervalMillis() {
    return Math.max(CoordinatorTiming.MAX_EPOCH_INTERVAL.getMillis(), fixedIntervalMillis);
  }

  private long getDefaultIntervalMillis(long latencyMillis) {
    return fixedIntervalMillis > 0
        ? fixedIntervalMillis
        : Math.clamp(
            2 * latencyMillis,
            CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis(),
            CoordinatorTiming.MAX_EPOCH_INTERVAL.getMillis());
  }
}
