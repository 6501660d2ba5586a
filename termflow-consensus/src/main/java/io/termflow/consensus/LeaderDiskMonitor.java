package io.termflow.consensus;

import java.util.function.LongSupplier;

/**
 * Detects a leader whose disk is much slower than those of its followers. Ratis commits only what
 * the leader has synced itself, so such a leader stalls the group while its heartbeats prevent an
 * election. Thread-safe.
 */
final class LeaderDiskMonitor {
  static final long MAX_LAG_MILLIS = 500;

  /** For this long the member neither leads nor stands for election. */
  static final long RESIGNATION_MILLIS = 5000;

  private final LongSupplier clock;
  private long awaitedIndex = -1;
  private long awaitedSinceMillis;
  private long awaitedTerm;
  private volatile long resignationEndMillis = Long.MIN_VALUE;

  LeaderDiskMonitor(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Returns true when a resignation starts.
   *
   * @param followerIndex the last entry synced by enough followers to elect a leader by themselves
   * @param ownIndex the last entry synced by the leader, read after {@code followerIndex}
   */
  synchronized boolean addSample(long term, long followerIndex, long ownIndex) {
    long nowMillis = clock.getAsLong();
    if (term != awaitedTerm || ownIndex >= awaitedIndex) {
      awaitedTerm = term;
      awaitedIndex = followerIndex;
      awaitedSinceMillis = nowMillis;
    } else if (nowMillis - awaitedSinceMillis >= MAX_LAG_MILLIS && !hasResigned()) {
      startResignation();
      return true;
    }
    return false;
  }

  void startResignation() {
    resignationEndMillis = clock.getAsLong() + RESIGNATION_MILLIS;
  }

  boolean hasResigned() {
    return clock.getAsLong() < resignationEndMillis;
  }
}
