package io.termflow.consensus;

import java.util.function.LongSupplier;

/** Keeps a member that has resigned for being slow from leading again soon. Thread-safe. */
final class Candidacy {
  private static final long ELECTION_BACKOFF_MILLIS = 5000;

  /** The member may be the only one whose log is complete, or its successor may fail. */
  private static final long MAX_LEADERLESS_MILLIS = 3 * VoteGuard.VOTE_DELAY_MILLIS;

  private static final long TRANSFER_BACKOFF_MILLIS = 120_000;

  private final LongSupplier clock;
  private volatile long resignationMillis = Long.MIN_VALUE;

  Candidacy(LongSupplier clock) {
    this.clock = clock;
  }

  void startBackoff() {
    resignationMillis = clock.getAsLong();
  }

  /** {@code silenceMillis} is the time since the last message of a leader. */
  boolean canStandForElection(long silenceMillis) {
    return silenceMillis >= MAX_LEADERLESS_MILLIS
        || clock.getAsLong() >= resignationMillis + ELECTION_BACKOFF_MILLIS;
  }

  boolean canTakeOver() {
    return clock.getAsLong() >= resignationMillis + TRANSFER_BACKOFF_MILLIS;
  }
}
