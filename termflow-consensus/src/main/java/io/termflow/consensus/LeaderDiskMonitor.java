package io.termflow.consensus;

import java.util.function.LongSupplier;

/**
 * Detects a leader whose disk is much slower than those of its followers. Ratis commits only what
 * the leader has synced itself, so such a leader stalls the group while its heartbeats prevent an
 * election. Thread-safe.
 */
final class LeaderDiskMonitor {
  static final long MAX_LAG_MILLIS = 300;

  private final LongSupplier clock;
  private long awaitedIndex = -1;
  private long awaitedSinceMillis;
  private long awaitedTerm;

  LeaderDiskMonitor(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Returns whether the leader should resign.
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
    }
    return nowMillis - awaitedSinceMillis >= MAX_LAG_MILLIS;
  }
}
