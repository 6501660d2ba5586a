package io.termflow.consensus;

import java.util.HashMap;
import java.util.Map;

/**
 * Confirms a leadership without a clock: a majority has accepted its term in probes that were sent
 * after a read arrived, so no other leader had been elected before that read. Thread-safe.
 */
final class ConfirmationRounds {
  private record Grant(long term, long round) {}

  private final Map<Integer, Grant> grants = new HashMap<>();
  private long latestRound;

  /** Returns a round that no probe in flight belongs to. One probe covers all earlier rounds. */
  synchronized long startRound() {
    notifyAll();
    return ++latestRound;
  }

  synchronized long getLatestRound() {
    return latestRound;
  }

  /**
   * Returns the latest round, which is still {@code round} after a timeout or a spurious wakeup.
   */
  @SuppressWarnings("WaitNotInLoop")
  synchronized long awaitRoundAfter(long round, long timeoutMillis) throws InterruptedException {
    if (latestRound == round) {
      wait(timeoutMillis);
    }
    return latestRound;
  }

  /** {@code round} was read before the probe was sent. */
  synchronized void addGrant(int peerIndex, long term, long round) {
    Grant previous = grants.get(peerIndex);
    if (previous == null
        || term > previous.term()
        || (term == previous.term() && round > previous.round())) {
      grants.put(peerIndex, new Grant(term, round));
    }
  }

  /** The caller checks that this member still leads {@code term}. */
  synchronized boolean isConfirmed(long term, long round, MemberSet members) {
    int grantCount = 1;
    for (Map.Entry<Integer, Grant> entry : grants.entrySet()) {
      Grant grant = entry.getValue();
      if (members.hasMember(entry.getKey()) && grant.term() == term && grant.round() >= round) {
        grantCount++;
      }
    }
    return grantCount >= members.getMajority();
  }
}
