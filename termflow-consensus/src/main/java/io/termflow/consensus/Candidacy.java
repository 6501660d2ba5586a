package io.termflow.consensus;

import java.util.function.LongSupplier;

/** Keeps a member that has resigned for being slow from leading again soon. Thread-safe. */
final class Candidacy {
  /** Short, because the member may be the only one whose log is complete. */
  private static final long ELECTION_BACKOFF_MILLIS = 5000;

  private static final long TRANSFER_BACKOFF_MILLIS = 120_000;

  private final LongSupplier clock;
  private volatile long resignationMillis = Long.MIN_VALUE;

  Candidacy(LongSupplier clock) {
    this.clock = clock;
  }

  void startBackoff() {
    resignationMillis = clock.getAsLong();
  }

  boolean canStandForElection() {
    return clock.getAsLong() >= resignationMillis + ELECTION_BACKOFF_MILLIS;
  }

  boolean canTakeOver() {
    return clock.getAsLong() >= resignationMillis + TRANSFER_BACKOFF_MILLIS;
  }
}
