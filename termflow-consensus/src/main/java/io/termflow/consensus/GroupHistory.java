package io.termflow.consensus;

import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ConsensusGroup.StateMachine;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.HistoryIdentity;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The id of the history that a member's log belongs to. Thread-safe.
 *
 * <p>A log group that starts again from empty directories repeats the terms and indexes of its
 * predecessor, so Raft cannot distinguish their entries. Its founder therefore chooses a random id,
 * and the other members store their leader's id before its first entry. The id is fixed once the
 * member knows of a commit. Until then, the founder can still be replaced by another one.
 *
 * <p>The id is 0 if the group was founded before feature version 2 was active, and for
 * coordinators, whose histories differ by their cluster id.
 */
final class GroupHistory {
  private static final int FEATURE_VERSION = 2;
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupHistory.class);

  private final Disk disk;
  private final String path;
  private final boolean isLogGroup;
  private final RandomGenerator random;
  private final ReplicationStore store;
  private final StateMachine target;
  private final @Nullable LogPosition seedPosition;
  private volatile long id;
  private volatile boolean isFixed;
  private volatile @Nullable Long loggedConflictId;

  /** The latest term for which the id was chosen or adopted. */
  private long idTerm;

  GroupHistory(
      NodeEnvironment environment,
      Path groupDirectory,
      ReplicationStore store,
      StateMachine target,
      @Nullable GroupSeed seed) {
    this.store = store;
    this.target = target;
    disk = environment.getDisk();
    random = environment.getSeedSource();
    isLogGroup = environment.getConfig().role() == Role.LOG;
    seedPosition = seed == null ? null : seed.position;
    path = environment.getConfig().dataDirectory().relativize(groupDirectory) + "/history";
    if (disk.exists(path)) {
      id =
          DiskFormat.RAFT_REPLICATION
              .openInput(disk.readFile(path), groupDirectory + "/history")
              .readLong();
    }
  }

  long getId() {
    return id;
  }

  /** Does not block, so it includes the log only as of the last {@link #inspectLog}. */
  boolean isFixed() {
    return isFixed || !store.getState().committedEntry().equals(LogPosition.EMPTY);
  }

  /** Returns whether the id is fixed. It can wait for the lock of the log. */
  boolean inspectLog(RaftServer.Division member) {
    if (isFixed() || hasCommittedData(member)) {
      isFixed = true;
    }
    return isFixed;
  }

  /** A leader appends the second entry of its term only after it has committed the first. */
  private static boolean hasCommittedData(RaftServer.Division member) {
    long laterTerm = -1;
    for (long index = LogPosition.getLastEntry(member).index(); index >= 0; index--) {
      TermIndex entry = member.getRaftLog().getTermIndex(index);
      if (entry == null || entry.getTerm() == laterTerm) {
        return entry != null || member.getStateMachine().getLatestSnapshot() != null;
      }
      laterTerm = entry.getTerm();
    }
    return false;
  }

  /** Returns whether this member may act on a message from the history {@code peerId}. */
  boolean admitsPeer(RaftServer.Division member, long peerId) {
    if (!isLogGroup) {
      return true;
    }
    boolean isRegistered = target.getWitnessedPosition() != null;
    Long witnessedId = HistoryIdentity.Witness.fromStateMachine(target).getWitnessedHistoryId();
    if (witnessedId != null && witnessedId != peerId) {
      return false;
    } else if (peerId == id) {
      return isRegistered || isFixed();
    }
    return isRegistered
        && (peerId == 0 || FeatureVersion.isActive(FEATURE_VERSION))
        && !inspectLog(member);
  }

  /** Logs each conflicting id once, because the peer is probed repeatedly. */
  void logConflict(int peerIndex, long peerId) {
    if (isFixed() && peerId != id && !Long.valueOf(peerId).equals(loggedConflictId)) {
      loggedConflictId = peerId;
      LOGGER.warn(
          "Raft member {} is ignored: its log has history id {}, and this member's has {}; the group has started again from empty directories, so empty those from before that",
          peerIndex,
          Long.toHexString(peerId),
          Long.toHexString(id));
    }
  }

  /** Call it before this member requests a vote in {@code term}. */
  synchronized void prepareElection(RaftServer.Division member, long term) throws IOException {
    if (!isLogGroup || term <= idTerm || !FeatureVersion.isActive(FEATURE_VERSION)) {
      return;
    }
    LogPosition lastEntry = LogPosition.getLastEntry(member);
    if (lastEntry.equals(LogPosition.EMPTY) || (id == 0 && lastEntry.equals(seedPosition))) {
      storeId(random.nextLong() | 1, term);
    }
  }

  /** Call it before this member stores data of an admitted leader. */
  void adoptLeader(RaftServer.Division member, long leaderId, long leaderTerm) throws IOException {
    if (leaderId == id) {
      return;
    }
    synchronized (this) {
      if (leaderTerm < member.getInfo().getCurrentTerm() || inspectLog(member)) {
        throw new IOException("the leader of term " + leaderTerm + " has another history id");
      }
      storeId(leaderId, leaderTerm);
    }
  }

  private void storeId(long newId, long term) throws IOException {
    ByteWriter output = DiskFormat.RAFT_REPLICATION.createOutput(16);
    output.writeLong(newId);
    try {
      disk.replaceFile(path, output.toByteArray());
    } catch (TermflowException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
    id = newId;
    idTerm = term;
  }
}
