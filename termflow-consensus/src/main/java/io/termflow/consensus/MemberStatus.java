package io.termflow.consensus;

/**
 * A member's response to a probe.
 *
 * @param isRecovered whether the member's log is known to hold all that it ever acknowledged
 * @param isLeaseGranted whether it will refuse all votes for {@link VoteGuard#VOTE_DELAY_MILLIS}
 */
record MemberStatus(
    long term, LogPosition lastEntry, boolean isRecovered, boolean isLeaseGranted) {}
