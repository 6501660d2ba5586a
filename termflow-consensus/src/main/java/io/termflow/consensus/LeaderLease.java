package io.termflow.consensus;

import java.util.HashMap;
import java.util.Map;

/**
 * The period in which no other leader can be elected, because a majority refuses votes. It assumes
 * only that the members' monotonic clocks run at about the same rate. Thread-safe.
 */
final class LeaderLease {
  static final long RENEWAL_INTERVAL_MILLIS = 30;
  static final long DURATION_MILLIS = VoteGuard.VOTE_DELAY_MILLIS * 9 / 10;

  private record Grant(long term, long endMillis) {}

  private final Map<Integer, Grant> grants = new HashMap<>();

  /** {@code requestMillis} is the time before the request was sent. */
  synchronized void addGrant(int peerIndex, long term, long requestMillis) {
    grants.put(peerIndex, new Grant(term, requestMillis + DURATION_MILLIS));
  }

  /** The caller checks that this member still leads {@code term}. */
  synchronized boolean isValid(long term, MemberSet members, long nowMillis) {
    int grantCount = 1;
    for (Map.Entry<Integer, Grant> entry : grants.entrySet()) {
      Grant grant = entry.getValue();
      if (members.hasMember(entry.getKey())
          && grant.term() == term
          && nowMillis < grant.endMillis()) {
        grantCount++;
      }
    }
    return grantCount >= members.getMajority();
  }
}
