package io.termflow.coordinator.membership;

/**
 * Accumulates the time for which one worker's pings were overdue. A stopped or cut-off worker is
 * overdue all the time; one that lacks CPU time, bandwidth or packets for a large share of it.
 */
final class DelayProbe {
  /** The delay shrinks by 1 ms in this many without an overdue ping. */
  private static final int DECAY_DIVISOR = 8;

  /** After this long without an overdue ping, the next one belongs to another stall. */
  private static final long RECOVERY_MILLIS = 1000;

  private final long roundTripMillis;
  private long delayMillis;
  private long updateMillis;
  private long pingMillis;
  private long lastOverdueMillis;
  private boolean isAwaiting;

  DelayProbe(long roundTripMillis, long nowMillis) {
    this.roundTripMillis = roundTripMillis;
    updateMillis = nowMillis;
  }

  /** Returns false if the previous ping is still unanswered. */
  boolean tryStartPing(long nowMillis) {
    if (isAwaiting) {
      return false;
    }
    advanceTo(nowMillis);
    isAwaiting = true;
    pingMillis = nowMillis;
    return true;
  }

  void finishPing(long nowMillis) {
    advanceTo(nowMillis);
    isAwaiting = false;
  }

  /** Discards the delay so far, which has a cause that a move would not remove. */
  void clearDelay() {
    delayMillis = 0;
  }

  void reduceDelay(long excusedMillis) {
    delayMillis = Math.max(0, delayMillis - excusedMillis);
  }

  /** Returns for how long the current ping has been overdue. */
  long getOverdueMillis() {
    return isAwaiting ? Math.max(0, updateMillis - pingMillis - roundTripMillis) : 0;
  }

  long getDelayMillis() {
    return delayMillis;
  }

  void advanceTo(long nowMillis) {
    long elapsedMillis = nowMillis - updateMillis;
    long overdueMillis =
        isAwaiting ? Math.clamp(nowMillis - pingMillis - roundTripMillis, 0, elapsedMillis) : 0;
    delayMillis =
        Math.max(0, delayMillis - (elapsedMillis - overdueMillis) / DECAY_DIVISOR) + overdueMillis;
    if (overdueMillis > 0) {
      lastOverdueMillis = nowMillis;
    } else if (nowMillis - lastOverdueMillis >= RECOVERY_MILLIS) {
      delayMillis = 0;
    }
    updateMillis = nowMillis;
  }
}
