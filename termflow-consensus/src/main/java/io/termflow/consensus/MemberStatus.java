package io.termflow.consensus;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import org.jspecify.annotations.Nullable;

/**
 * A member's response to a probe.
 *
 * @param isRecovered whether the member's log is known to hold all that it ever acknowledged
 * @param isLeaseGranted whether it will refuse all votes for {@link VoteGuard#VOTE_DELAY_MILLIS}
 * @param isLeaderSilent whether it is a follower that has lost contact with its leader, and can
 *     vote and stand for election
 * @param canTakeOver whether it has recovered, and has not recently resigned for being slow
 * @param isLeadershipRequested whether it asks the leader that sent the probe for a transfer
 * @param members the latest that it knows; null in the answer to a leader
 * @param stored empty in the answer to a leader
 * @param hostId null in the answer to a leader
 * @param canConfirmPeers see {@link VoteGuard#canConfirmPeers}
 */
record MemberStatus(
    long term,
    LogPosition lastEntry,
    boolean isRecovered,
    boolean isLeaseGranted,
    boolean isLeaderSilent,
    boolean canTakeOver,
    boolean isLeadershipRequested,
    @Nullable MemberSet members,
    ReplicationStore.State stored,
    @Added @Since(value = 2, isOptional = true) @Nullable String hostId,
    @Added @Since(value = 2, isOptional = true) boolean canConfirmPeers) {
  MemberStatus(
      long term,
      LogPosition lastEntry,
      boolean isRecovered,
      boolean isLeaseGranted,
      boolean isLeaderSilent,
      boolean canTakeOver,
      boolean isLeadershipRequested,
      @Nullable MemberSet members,
      ReplicationStore.State stored) {
    this(
        term,
        lastEntry,
        isRecovered,
        isLeaseGranted,
        isLeaderSilent,
        canTakeOver,
        isLeadershipRequested,
        members,
        stored,
        null,
        isRecovered);
  }
}
