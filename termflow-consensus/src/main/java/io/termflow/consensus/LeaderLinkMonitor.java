package io.termflow.consensus;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Detects a leader that lacks packets, bandwidth or processor time, but is not silent for long
 * enough to be replaced: its lease renewals are repeatedly slow with every follower. One slow
 * follower shows nothing about the leader, and neither does a single pause. Thread-safe.
 */
final class LeaderLinkMonitor {
  /** Below the shortest retransmission timeout of TCP on Linux, which is 200 ms. */
  static final long SLOW_MILLIS = 150;

  private static final int SLOW_RENEWAL_COUNT = 3;
  private static final long WINDOW_MILLIS = 3000;

  /** If all members are overloaded, each resigns at most this often. */
  private static final long BACKOFF_MILLIS = 60_000;

  private static final class Follower {
    final Queue<Long> slowTimesMillis = new ArrayDeque<>();
    long minRoundTripMillis = Long.MAX_VALUE;
  }

  private final int followerCount;
  private final Map<Integer, Follower> followers = new HashMap<>();
  private long sampledTerm;
  private long backoffEndMillis = Long.MIN_VALUE;

  LeaderLinkMonitor(int followerCount) {
    this.followerCount = followerCount;
  }

  /** Records a renewal that was answered, and returns whether the leader should resign. */
  synchronized boolean addRenewal(long term, int peerIndex, long requestMillis, long nowMillis) {
    if (term != sampledTerm) {
      sampledTerm = term;
      followers.values().forEach(follower -> follower.slowTimesMillis.clear());
    }
    Follower sampled = followers.computeIfAbsent(peerIndex, _ -> new Follower());
    long roundTripMillis = nowMillis - requestMillis;
    sampled.minRoundTripMillis = Math.min(sampled.minRoundTripMillis, roundTripMillis);
    if (roundTripMillis < sampled.minRoundTripMillis + SLOW_MILLIS) {
      return false;
    }
    sampled.slowTimesMillis.add(nowMillis);
    followers
        .values()
        .forEach(
            follower ->
                follower.slowTimesMillis.removeIf(millis -> nowMillis - millis > WINDOW_MILLIS));
    if (nowMillis < backoffEndMillis
        || followers.values().stream()
                .filter(follower -> follower.slowTimesMillis.size() >= SLOW_RENEWAL_COUNT)
                .count()
            < followerCount) {
      return false;
    }
    backoffEndMillis = nowMillis + BACKOFF_MILLIS;
    return true;
  }
}
