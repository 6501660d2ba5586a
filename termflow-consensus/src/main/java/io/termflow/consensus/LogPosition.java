package io.termflow.consensus;

import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/** The term and index of a log entry, ordered as Raft orders the last entries of two logs. */
record LogPosition(long term, long index) {
  static final LogPosition EMPTY = new LogPosition(0, -1);

  static LogPosition fromTermIndex(@Nullable TermIndex termIndex) {
    return termIndex == null || termIndex.getTerm() <= 0
        ? EMPTY
        : new LogPosition(termIndex.getTerm(), termIndex.getIndex());
  }

  boolean isAtLeast(LogPosition other) {
    return term != other.term ? term > other.term : index >= other.index;
  }

  LogPosition selectLater(LogPosition other) {
    return isAtLeast(other) ? this : other;
  }

  /** Returns the last entry in the log or the snapshot of {@code member}. */
  static LogPosition getLastEntry(RaftServer.Division member) {
    LogPosition lastEntry = fromTermIndex(member.getRaftLog().getLastEntryTermIndex());
    SnapshotInfo snapshot = member.getStateMachine().getLatestSnapshot();
    return snapshot == null
        ? lastEntry
        : lastEntry.selectLater(fromTermIndex(snapshot.getTermIndex()));
  }

  /** Returns the current term of {@code member} with the last index that it has synced. */
  static LogPosition getSyncedPosition(RaftServer.Division member) {
    return new LogPosition(member.getInfo().getCurrentTerm(), member.getRaftLog().getFlushIndex());
  }
}
