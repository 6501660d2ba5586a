package io.termflow.coordinator.membership;

import io.termflow.protocol.timing.CoordinatorTiming;

/**
 * The time for which the leader has been running, without its own pauses. Every deadline uses it,
 * so that a pause of the coordinator is never attributed to another node.
 */
public final class ActiveClock {

  private long monotonicMillis;
  private long activeMillis;

  public ActiveClock(long monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  /**
   * Called several times per {@link CoordinatorTiming#MAX_ACTIVE_CLOCK_STEP}; a longer interval is
   * a pause.
   */
  public void advanceTo(long newMonotonicMillis) {
    activeMillis +=
        Math.min(
            newMonotonicMillis - monotonicMillis,
            CoordinatorTiming.MAX_ACTIVE_CLOCK_STEP.getMillis());
    monotonicMillis = newMonotonicMillis;
  }

  /** Starts at 0 with the leader's term. */
  public long getMillis() {
    return activeMillis;
  }
}
