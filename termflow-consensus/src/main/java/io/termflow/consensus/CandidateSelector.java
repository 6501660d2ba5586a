package io.termflow.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Selects the one follower that stands for election after the leader falls silent: the one with the
 * longest log among a majority that has lost contact with it. Ratis's random timers take longer,
 * and a split vote or a candidate with a shorter log costs them a further timeout. They remain for
 * the cases in which this selects nobody. Thread-safe.
 */
final class CandidateSelector {
  private static final long MAX_STATUS_AGE_MILLIS = 100;

  private record Report(MemberStatus status, long requestMillis) {}

  private final int selfIndex;
  private final IntSupplier majority;
  private final Map<Integer, Report> reports = new HashMap<>();

  CandidateSelector(int selfIndex, IntSupplier majority) {
    this.selfIndex = selfIndex;
    this.majority = majority;
  }

  /** {@code requestMillis} is the time before the request was sent. */
  synchronized void addPeerStatus(int peerIndex, MemberStatus status, long requestMillis) {
    reports.put(peerIndex, new Report(status, requestMillis));
  }

  /**
   * Returns whether this member, whose status is {@code own}, is the candidate. Equal logs are
   * ranked by member index, with {@code preferredIndex} first.
   */
  synchronized boolean isSelected(MemberStatus own, int preferredIndex, long nowMillis) {
    // The leader that named this member votes for it too.
    int voterCount = selfIndex == preferredIndex ? 2 : 1;
    for (Map.Entry<Integer, Report> entry : reports.entrySet()) {
      MemberStatus peer = entry.getValue().status();
      if (nowMillis - entry.getValue().requestMillis() > MAX_STATUS_AGE_MILLIS
          || peer.term() < own.term()
          || !peer.isLeaderSilent()) {
        continue;
      }
      if (peer.term() > own.term()
          || !own.lastEntry().isAtLeast(peer.lastEntry())
          || (peer.lastEntry().equals(own.lastEntry())
              && selfIndex != preferredIndex
              && (entry.getKey() < selfIndex || entry.getKey() == preferredIndex))) {
        return false;
      }
      voterCount++;
    }
    return own.isLeaderSilent() && voterCount >= majority.getAsInt();
  }
}
