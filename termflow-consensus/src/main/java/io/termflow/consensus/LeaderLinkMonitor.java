package io.termflow.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Detects a leader that lacks packets, bandwidth or processor time, but is not silent for long
 * enough to be replaced: its lease renewals are repeatedly slow with every follower. One slow
 * follower shows nothing about the leader, and neither does a single pause. Thread-safe.
 */
final class LeaderLinkMonitor {
  /** Below the shortest retransmission timeout of TCP on Linux, which is 200 ms. */
  static final long SLOW_MILLIS = 150;

  private static final int SLOW_RENEWAL_COUNT = 2;

  /** This long a time of prompt renewals clears the slow ones before it. */
  private static final long WINDOW_MILLIS = 1500;

  /** If all members are overloaded, each resigns at most this often. */
  private static final long BACKOFF_MILLIS = 60_000;

  private static final class Follower {
    int slowCount;
    long lastSlowMillis;
    long lastResponseMillis;
    long minRoundTripMillis = Long.MAX_VALUE;

    /** Includes an overdue renewal. */
    int countSlowRenewals(long nowMillis) {
      return slowCount
          + (nowMillis - lastResponseMillis - minRoundTripMillis
                  >= LeaderLease.RENEWAL_INTERVAL_MILLIS + SLOW_MILLIS
              ? 1
              : 0);
    }
  }

  private final IntSupplier followerCount;
  private final Map<Integer, Follower> followers = new HashMap<>();
  private long sampledTerm;
  private long backoffEndMillis = Long.MIN_VALUE;

  LeaderLinkMonitor(IntSupplier followerCount) {
    this.followerCount = followerCount;
  }

  /**
   * Records the response to a renewal that was due at {@code dueMillis}, and returns whether the
   * leader should resign.
   */
  synchronized boolean addRenewal(long term, int peerIndex, long dueMillis, long nowMillis) {
    if (term != sampledTerm) {
      sampledTerm = term;
      followers.values().forEach(follower -> follower.slowCount = 0);
    }
    Follower sampled = followers.computeIfAbsent(peerIndex, _ -> new Follower());
    long roundTripMillis = nowMillis - dueMillis;
    sampled.minRoundTripMillis = Math.min(sampled.minRoundTripMillis, roundTripMillis);
    sampled.lastResponseMillis = nowMillis;
    if (roundTripMillis >= sampled.minRoundTripMillis + SLOW_MILLIS) {
      sampled.slowCount++;
      sampled.lastSlowMillis = nowMillis;
    } else if (nowMillis - sampled.lastSlowMillis > WINDOW_MILLIS) {
      sampled.slowCount = 0;
    }
    if (nowMillis < backoffEndMillis
        || followers.values().stream()
                .filter(follower -> follower.countSlowRenewals(nowMillis) >= SLOW_RENEWAL_COUNT)
                .count()
            < followerCount.getAsInt()) {
      return false;
    }
    backoffEndMillis = nowMillis + BACKOFF_MILLIS;
    return true;
  }

  synchronized void removeFollower(int peerIndex) {
    followers.remove(peerIndex);
  }
}
