package io.termflow.consensus;

import java.util.function.LongSupplier;

/**
 * Detects a leader whose disk is much slower than those of its followers. Ratis commits only what
 * the leader has synced itself, so such a leader stalls the group while its heartbeats prevent an
 * election. Thread-safe.
 */
final class LeaderDiskMonitor {
  static final long MAX_LAG_MILLIS = 300;

  /** It exceeds the lag, because the followers have not shown that their disks are faster. */
  static final long MAX_COMMIT_WRITE_MILLIS = 1000;

  private final LongSupplier clock;
  private volatile long commitWriteStartMillis = Long.MAX_VALUE;
  private long awaitedIndex = -1;
  private long awaitedSinceMillis;
  private long awaitedTerm;

  LeaderDiskMonitor(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Runs the writes that precede the application of a committed entry. While they block, the leader
   * appends no further entry, so its samples show no lag. Call it from one thread.
   */
  void runCommitWrite(Runnable write) {
    commitWriteStartMillis = clock.getAsLong();
    try {
      write.run();
    } finally {
      commitWriteStartMillis = Long.MAX_VALUE;
    }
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
    return nowMillis - awaitedSinceMillis >= MAX_LAG_MILLIS
        || (followerIndex >= 0 && commitWriteStartMillis <= nowMillis - MAX_COMMIT_WRITE_MILLIS);
  }
}
