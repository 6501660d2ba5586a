package io.termflow.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Detects a leader that lacks packets, bandwidth or processor time, but is not silent for long
 * enough to be replaced: its lease renewals are repeatedly slow with every follower. One slow
 * follower shows nothing about the leader, and neither does a single short pause. Thread-safe.
 */
final class LeaderLinkMonitor {
  /** Two retransmission timeouts of TCP, of 200 ms each, exceed this. */
  static final long MAX_DELAY_MILLIS = 280;

  /** The part of a round trip, beyond the shortest, that does not count as delay. */
  private static final long JITTER_MILLIS = 30;

  /** The delay shrinks by 1 ms in this many of prompt renewals. */
  private static final int DECAY_DIVISOR = 6;

  /** A follower that is silent for this long is down, and could elect no other leader. */
  private static final long MAX_SILENCE_MILLIS = 2000;

  /** If all members are overloaded, each resigns at most this often. */
  private static final long BACKOFF_MILLIS = 60_000;

  /** A delay after this much time of prompt renewals is a new fault, and no lasting overload. */
  private static final long HEALTHY_PERIOD_MILLIS = 1000;

  private static final class Follower {
    long delayMillis;
    long lastResponseMillis;
    long promptMillis;
    long minRoundTripMillis = Long.MAX_VALUE;

    /** Includes an overdue renewal. */
    boolean isDelayed(long nowMillis) {
      long silenceMillis = nowMillis - lastResponseMillis;
      return silenceMillis < MAX_SILENCE_MILLIS
          && delayMillis + computeDelayMillis(silenceMillis - PeerMonitors.RENEWAL_INTERVAL_MILLIS)
              >= MAX_DELAY_MILLIS;
    }

    long computeDelayMillis(long roundTripMillis) {
      return Math.max(0, roundTripMillis - minRoundTripMillis - JITTER_MILLIS);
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
      followers
          .values()
          .forEach(
              follower -> {
                follower.delayMillis = 0;
                follower.promptMillis = 0;
              });
    }
    Follower sampled = followers.computeIfAbsent(peerIndex, _ -> new Follower());
    long roundTripMillis = nowMillis - dueMillis;
    sampled.minRoundTripMillis = Math.min(sampled.minRoundTripMillis, roundTripMillis);
    long addedMillis = sampled.computeDelayMillis(roundTripMillis);
    sampled.delayMillis =
        addedMillis > 0
            ? sampled.delayMillis + addedMillis
            : Math.clamp(
                sampled.delayMillis - (nowMillis - sampled.lastResponseMillis) / DECAY_DIVISOR,
                0,
                2 * MAX_DELAY_MILLIS);
    sampled.lastResponseMillis = nowMillis;
    sampled.promptMillis =
        addedMillis > 0
            ? 0
            : sampled.promptMillis + PeerMonitors.RENEWAL_INTERVAL_MILLIS + roundTripMillis;
    if (sampled.promptMillis >= HEALTHY_PERIOD_MILLIS) {
      backoffEndMillis = Long.MIN_VALUE;
    }
    return checkDelays(term, nowMillis);
  }

  /** Returns whether the leader of {@code term} should resign, counting the overdue renewals. */
  synchronized boolean checkDelays(long term, long nowMillis) {
    if (term != sampledTerm
        || nowMillis < backoffEndMillis
        || followers.values().stream().filter(follower -> follower.isDelayed(nowMillis)).count()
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
