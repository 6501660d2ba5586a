package io.termflow.consensus;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.SlotFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a member's {@link ReplicationRecord} and its last committed entry, which Ratis does not
 * keep. It stops the node before a leader that lacks that entry can replace it. Thread-safe.
 */
final class ReplicationStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationStore.class);

  /** Fits every position in one sector. The size is fixed, because a power loss can revert it. */
  private static final int COMMIT_FILE_BYTES = 32;

  /** {@code committedEntry} was committed in its own term. */
  record State(ReplicationRecord replication, LogPosition committedEntry) {
    static final State NONE = new State(ReplicationRecord.NONE, LogPosition.EMPTY);
  }

  private final Disk disk;
  private final NodeConfig config;
  private final Consumer<Throwable> failureHandler;
  private final SlotFile<State> stateFile;
  private final String commitPath;
  private volatile ReplicationRecord savedRecord;
  private volatile LogPosition committedEntry;
  private volatile long checkedLeaderTerm;

  /** Overwritten at each commit without a sync, so it can be ahead of {@link #stateFile}. */
  private volatile Disk.@Nullable File commitFile;

  private boolean isClosed;

  ReplicationStore(
      Disk disk, NodeConfig config, Path groupDirectory, Consumer<Throwable> failureHandler) {
    this.disk = disk;
    this.config = config;
    this.failureHandler = failureHandler;
    Path directory = config.dataDirectory().relativize(groupDirectory);
    stateFile =
        new SlotFile<>(disk, directory + "/replication", DiskFormat.RAFT_REPLICATION, State.class);
    commitPath = directory + "/committed";
    State loaded = stateFile.loadRecord(groupDirectory + "/replication");
    State state = loaded == null ? State.NONE : loaded;
    savedRecord = state.replication();
    committedEntry =
        disk.exists(commitPath)
            ? DiskFormat.RAFT_REPLICATION
                .decodeRecord(
                    LogPosition.class, disk.readFile(commitPath), groupDirectory + "/committed")
                .selectLater(state.committedEntry())
            : state.committedEntry();
  }

  State getState() {
    return new State(savedRecord, committedEntry);
  }

  /** Call it once Ratis has created the group's directory, and the group has several members. */
  synchronized void openCommitFile() {
    if (commitFile == null && !isClosed) {
      disk.replaceFile(commitPath, encodeEntry(committedEntry));
      commitFile = disk.openFile(commitPath);
    }
  }

  /** Call it from one thread, for the entries that are committed in their own term. */
  void recordCommit(LogPosition entry) {
    if (committedEntry.isAtLeast(entry)) {
      return;
    }
    committedEntry = entry;
    Disk.File file = commitFile;
    if (file != null) {
      byte[] encoded = encodeEntry(entry);
      try {
        file.write(0, encoded, 0, encoded.length);
      } catch (TermflowException failure) {
        // Ratis interrupts this thread when it stops. The next record reports a failure of the
        // disk.
        LOGGER.debug("cannot write {}", commitPath, failure);
      }
    }
  }

  private static byte[] encodeEntry(LogPosition entry) {
    return Arrays.copyOf(
        DiskFormat.RAFT_REPLICATION.encodeRecord(LogPosition.class, entry, COMMIT_FILE_BYTES),
        COMMIT_FILE_BYTES);
  }

  /** Returns whether {@code received} is synced. Only a member that has recovered may call it. */
  synchronized boolean trySaveRecord(ReplicationRecord received, MemberSet members) {
    if (isClosed) {
      return false;
    }
    ReplicationRecord merged = savedRecord.mergeRecord(received).retainMembers(members);
    try {
      stateFile.saveRecord(new State(merged, committedEntry));
    } catch (TermflowException failure) {
      failureHandler.accept(failure);
      return false;
    }
    savedRecord = merged;
    return true;
  }

  /** Stops the node, and throws, if the leader's history lacks this member's committed entry. */
  void checkRecord(ReplicationRecord received) throws IOException {
    LogPosition committed = committedEntry;
    if (received.hasTermWithout(committed)) {
      throw reportLostEntry(committed, received.version().term());
    }
    checkedLeaderTerm = received.version().term();
  }

  /** The same, if {@code request} would replace that entry or an earlier one. */
  void checkEntries(RaftServer.Division member, AppendEntriesRequestProto request)
      throws IOException {
    LogPosition committed = committedEntry;
    RaftLog log = member.getRaftLog();
    for (LogEntryProto entry : request.getEntriesList()) {
      if (entry.getIndex() > committed.index()) {
        return;
      }
      TermIndex stored = log.getTermIndex(entry.getIndex());
      if (stored != null
          && stored.getTerm() != entry.getTerm()
          && request.getLeaderTerm() >= member.getInfo().getCurrentTerm()
          && log.contains(TermIndex.valueOf(committed.term(), committed.index()))) {
        throw reportLostEntry(committed, request.getLeaderTerm());
      }
    }
  }

  /** A snapshot replaces the log without a comparison, so the leader's record must precede it. */
  void checkSnapshot(long leaderTerm) throws IOException {
    if (leaderTerm != checkedLeaderTerm && !committedEntry.equals(LogPosition.EMPTY)) {
      throw new IOException("the leader of term " + leaderTerm + " has sent no replication record");
    }
  }

  private IOException reportLostEntry(LogPosition committed, long leaderTerm) {
    var failure =
        new TermflowException(
            SqlState.DATA_CORRUPTED,
            ("the group of node %s has lost committed entries: %s has entry %d of term %d, which the leader of term %d lacks;"
                    + " keep that directory if you need them, and start the node with an empty one")
                .formatted(
                    config.nodeId(),
                    config.dataDirectory(),
                    committed.index(),
                    committed.term(),
                    leaderTerm));
    failureHandler.accept(failure);
    return new IOException(failure);
  }

  /** Waits for a save in progress, and disables later ones. */
  synchronized void close() {
    isClosed = true;
    Disk.File file = commitFile;
    if (file != null) {
      file.close();
    }
  }
}
