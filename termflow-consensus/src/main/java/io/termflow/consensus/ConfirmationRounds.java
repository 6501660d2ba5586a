package io.termflow.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Confirms a leadership without a clock: a majority has accepted its term in probes that were sent
 * after a read arrived, so no other leader had been elected before that read. Thread-safe.
 */
final class ConfirmationRounds {
  /** {@code sequence} orders the grants by their arrival. */
  private record Grant(long term, long round, long sequence) {
    boolean isAheadOf(Grant other) {
      if (term != other.term) {
        return term > other.term;
      }
      return round != other.round ? round > other.round : sequence < other.sequence;
    }
  }

  private final Map<Integer, Grant> grants = new HashMap<>();
  private final Map<Integer, Thread> confirmers = new HashMap<>();
  private long latestRound;
  private long grantCount;
  private int requiredPeerCount = Integer.MAX_VALUE;

  /**
   * Returns a round that no probe in flight belongs to, and unparks the confirmers of the selected
   * peers. One probe covers all earlier rounds.
   */
  synchronized long startRound(MemberSet members) {
    grants.keySet().removeIf(peerIndex -> !members.hasMember(peerIndex));
    requiredPeerCount = members.getMajority() - 1;
    latestRound++;
    confirmers.forEach(
        (peerIndex, confirmer) -> {
          if (isSelected(peerIndex)) {
            LockSupport.unpark(confirmer);
          }
        });
    return latestRound;
  }

  /** Makes {@link #startRound} unpark the current thread whenever the peer is selected. */
  synchronized void registerConfirmer(int peerIndex) {
    confirmers.put(peerIndex, Thread.currentThread());
  }

  synchronized void unregisterConfirmer(int peerIndex) {
    confirmers.remove(peerIndex, Thread.currentThread());
  }

  /**
   * Returns whether the peer is among the fewest that complete a majority, those that granted the
   * latest round first. The lease renewals of the others carry the rounds too, so they replace a
   * peer that becomes slow or silent.
   */
  synchronized boolean isSelected(int peerIndex) {
    Grant own = grants.get(peerIndex);
    int aheadCount = 0;
    for (Grant other : grants.values()) {
      aheadCount += own == null || other.isAheadOf(own) ? 1 : 0;
    }
    return aheadCount < requiredPeerCount;
  }

  synchronized long getLatestRound() {
    return latestRound;
  }

  /** {@code round} was read before the probe was sent. */
  synchronized void addGrant(int peerIndex, long term, long round) {
    Grant previous = grants.get(peerIndex);
    if (previous == null
        || term > previous.term()
        || (term == previous.term() && round > previous.round())) {
      grants.put(peerIndex, new Grant(term, round, grantCount++));
    }
  }

  /** The caller checks that this member still leads {@code term}. */
  synchronized boolean isConfirmed(long term, long round, MemberSet members) {
    int memberCount = 1;
    for (Map.Entry<Integer, Grant> entry : grants.entrySet()) {
      Grant grant = entry.getValue();
      if (members.hasMember(entry.getKey()) && grant.term() == term && grant.round() >= round) {
        memberCount++;
      }
    }
    return memberCount >= members.getMajority();
  }
}
