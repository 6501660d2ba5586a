package io.termflow.connector.postgres.source;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Verifies that the server still has the history that was replicated. A server that starts from an
 * older copy of its files reuses positions, but its slot is older too. The stream therefore starts
 * at the slot's position, and must repeat the last transaction of each stored position.
 */
final class HistoryCheck {
  private final long slotLsn;
  private final SlotPosition stored;

  /**
   * The commit times of the transactions that the stream has yet to repeat, by position; 0 if only
   * the position was stored.
   */
  private final NavigableMap<Long, Long> expectedTimes = new TreeMap<>();

  HistoryCheck(long slotLsn, SlotPosition stored) {
    this.slotLsn = slotLsn;
    this.stored = stored;
    if (stored.getLastCommit().timeMicros() != 0) {
      expectCommit(stored.getLastCommit());
    }
  }

  /** The slot is confirmed only in a verified history, so it proves the commits before it. */
  void expectCommit(CommitRecord commit) {
    if (commit.lsn() >= slotLsn) {
      expectedTimes.put(commit.lsn(), commit.timeMicros());
    }
  }

  /** Throws if the stream's next transaction, {@code commit}, contradicts a stored position. */
  void checkCommit(CommitRecord commit) {
    checkPosition(commit.lsn());
    Long expectedMicros = expectedTimes.remove(commit.lsn());
    if (expectedMicros != null
        ? expectedMicros != 0 && expectedMicros != commit.timeMicros()
        : commit.lsn() > stored.getLastCommit().lsn() && commit.lsn() < stored.lsn()) {
      throw createStop("has a transaction at %s that was not replicated", commit.lsn());
    }
  }

  /** Throws if the stream, which has sent all transactions before {@code lsn}, has omitted one. */
  void checkPosition(long lsn) {
    if (expectedTimes.lowerKey(lsn) instanceof Long missingLsn) {
      throw createStop("lacks the replicated transaction at %s", missingLsn);
    }
  }

  private static SourceStoppedException createStop(String difference, long lsn) {
    return new SourceStoppedException(
        "the server's log "
            + difference.formatted(SlotPosition.formatLsn(lsn))
            + ", as after a restore from an older copy");
  }
}
