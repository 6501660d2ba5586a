package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.core.schema.StoredName;
import io.termflow.dataflow.failure.FailedRow;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ChangeProgress;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.PartitionRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record of the replicated log. One whose precondition does not hold changes nothing. */
public sealed interface Change {
  /** Keeps the incarnation if the same process is still considered alive. */
  @StoredName("RegisterNode")
  record RegisterNode(NodeInfo node, List<Address> logServers, @Added boolean isJoining)
      implements Change {}

  @StoredName("DeclareDead")
  record DeclareDead(Member node) implements Change {}

  /** {@code tracksViewNames} is false in older logs, whose replay must give the same versions. */
  @StoredName("AlterCatalog")
  record AlterCatalog(
      long requestId,
      CatalogChange change,
      @Added List<InputBinding> expectedSchemas,
      @Added boolean tracksViewNames)
      implements Change {
    public AlterCatalog(long requestId, CatalogChange change, List<InputBinding> expectedSchemas) {
      this(requestId, change, expectedSchemas, true);
    }

    /** A change that was not bound to any relation's name or columns. */
    public AlterCatalog(long requestId, CatalogChange change) {
      this(requestId, change, List.of());
    }
  }

  @StoredName("SetChannelHold")
  record SetChannelHold(long viewId, long maxTerm) implements Change {}

  @StoredName("FinishRebalance")
  record FinishRebalance() implements Change {}

  /**
   * Requires {@code currentTerm}. If that term has members, the next term starts with {@code
   * members}; otherwise they become its members. Without {@code members}, the term waits for its
   * placement.
   */
  @StoredName("PlaceView")
  record PlaceView(
      long viewId,
      long currentTerm,
      List<Member> members,
      int parallelism,
      String cause,
      @Nullable String error,
      @Added @Nullable Boolean isParallelismFixed)
      implements Change {
    /** Keeps whether the user has chosen the parallelism. */
    public PlaceView(
        long viewId,
        long currentTerm,
        List<Member> members,
        int parallelism,
        String cause,
        @Nullable String error) {
      this(viewId, currentTerm, members, parallelism, cause, error, null);
    }
  }

  /** Pins the inputs' latest epochs. Only logs of release 1c89524 contain it. */
  @StoredName("PinInputEpochs")
  record PinInputEpochs(long viewId, long term, long epoch) implements Change {}

  /**
   * {@code holder}, which must be alive, has synced the range of {@code epoch} that starts at
   * {@code firstSequence}.
   */
  @StoredName("AddHolder")
  record AddHolder(long epoch, TaskId writer, long firstSequence, Member holder)
      implements Change {}

  /** From now on, the view's recent epochs are retained for subscribers. */
  @StoredName("RetainHistory")
  record RetainHistory(long viewId) implements Change {}

  /** A subscriber is still reading these {@code epochs} of the view. */
  @StoredName("RenewHistory")
  record RenewHistory(long viewId, List<Long> epochs) implements Change {}

  /** Requires that {@code term} is current. */
  @StoredName("SuspendView")
  record SuspendView(long viewId, long term, SqlState sqlState, String error) implements Change {}

  /**
   * Each of the views whose current term has committed gets one more epoch, with the same input and
   * state. The leader names only views whose rows at {@code timeMicros} are those of their
   * committed epoch.
   */
  @StoredName("CommitIdleEpochs")
  record CommitIdleEpochs(long timeMicros, List<Long> viewIds) implements Change {}

  /**
   * Requires that {@code term} is current, the next {@linkplain CommittedEpoch#getTaskEpoch task
   * epoch}, and a checkpoint of every task.
   */
  @StoredName("CommitEpoch")
  record CommitEpoch(
      long viewId,
      long term,
      long epoch,
      long timeMicros,
      List<PartitionRange> offsets,
      List<Checkpoint> checkpoints,
      @Added @Nullable FailedRow failedRow,
      @Added @Since(value = 2, isOptional = true) long lagMicros)
      implements Change {
    /** Commits an epoch without failing rows. */
    public CommitEpoch(
        long viewId,
        long term,
        long epoch,
        long timeMicros,
        List<PartitionRange> offsets,
        List<Checkpoint> checkpoints) {
      this(viewId, term, epoch, timeMicros, offsets, checkpoints, null, 0);
    }

    /** The epoch contains all input up to the wall time {@code freshMicros}. */
    public CommitEpoch withFreshMicros(long freshMicros) {
      long newLagMicros = Math.max(0, timeMicros - freshMicros);
      return new CommitEpoch(
          viewId, term, epoch, timeMicros, offsets, checkpoints, failedRow, newLagMicros);
    }
  }

  /** Gives the following entries a new leadership id; see {@link LeaderHistory}. */
  @StoredName("StartLeadership")
  record StartLeadership(long leadershipId) implements Change {}

  /**
   * Requires that the cluster has no id. Its first feature version is the latest one that all live
   * nodes support, up to {@code maxFeatureVersion}.
   */
  @StoredName("IdentifyCluster")
  record IdentifyCluster(long clusterId, int maxFeatureVersion) implements Change {}

  /** Activates the latest feature version of any member. Requires that all members support it. */
  @StoredName("FinalizeUpgrade")
  record FinalizeUpgrade(List<Address> coordinators) implements Change {}

  /** A single log server has synced {@code entryCount} entries. */
  @StoredName("RecordLogProgress")
  record RecordLogProgress(long entryCount) implements Change {}

  /** Requires that no table exists, or that {@code entryCount} reaches the recorded progress. */
  @StoredName("AdmitLog")
  record AdmitLog(String nodeId, long entryCount, @Added long admissionId) implements Change {}

  /** As {@link RecordLogProgress}, unless a later process of the log server has been admitted. */
  @StoredName("RecordSavedLogPosition")
  record RecordSavedLogPosition(long admissionId, long entryCount) implements Change {}

  /**
   * Retains the epochs of its input views that {@code epoch} contains. Requires that {@code term}
   * is current, and that the previous epoch is pinned or committed.
   */
  @StoredName("PinEpochs")
  record PinEpochs(long viewId, long term, long epoch, List<RetainedEpochs.PinnedEpoch> inputs)
      implements Change {}

  /**
   * No worker has one of the chunks of {@code epoch}. Applies to the records of that epoch that
   * have gained no holder since the log index {@code holderIndex}.
   */
  @StoredName("DeclareLost")
  record DeclareLost(long viewId, long epoch, long holderIndex) implements Change {}

  /** The workers {@code holderIds} have received chunks of the view's older epochs. */
  @StoredName("RecordHandover")
  record RecordHandover(long viewId, List<String> holderIds) implements Change {}

  /** No worker has all chunks of these {@code epochs} of the view's history. */
  @StoredName("RemoveFromHistory")
  record RemoveFromHistory(long viewId, List<Long> epochs) implements Change {}

  /** Starts the next term of a change log's task. Requires {@code currentTerm}. */
  @StoredName("AssignChangeTask")
  record AssignChangeTask(long logId, long currentTerm, Member owner) implements Change {}

  /** Applies each of {@code reports} whose term is current. */
  @StoredName("RecordChangeProgress")
  record RecordChangeProgress(List<TaskProgress> reports) implements Change {
    public record TaskProgress(long logId, long term, ChangeProgress progress) {}
  }

  /** Starts the next term of a source's task. Requires {@code currentTerm}. */
  @StoredName("AssignSourceTask")
  record AssignSourceTask(long sourceId, long currentTerm, Member owner) implements Change {}

  @StoredName("RecordSourceUpdate")
  record RecordSourceUpdate(SourceMessage.SourceUpdate update) implements Change {}

  /** Removes a dropped source. */
  @StoredName("RemoveSource")
  record RemoveSource(long sourceId) implements Change {}

  /** A change of the {@link LogLayout}. */
  sealed interface LogChange extends Change {}

  @StoredName("AddLogGroup")
  record AddLogGroup(List<Address> servers) implements LogChange {}

  /** The group is removed once its last partition has left. */
  @StoredName("DrainLogGroup")
  record DrainLogGroup(int group) implements LogChange {}

  /** Requires that the group's servers are {@code expected}. */
  @StoredName("SetLogMembers")
  record SetLogMembers(int group, List<Address> expected, List<Address> servers)
      implements LogChange {}

  /** The replicated {@code group} has committed the entry at {@code position}. */
  @StoredName("RecordGroupPosition")
  record RecordGroupPosition(int group, EntryPosition position, @Added @Since(2) long historyId)
      implements LogChange {}

  /** Precedes the seal of the source. */
  @StoredName("StartPartitionMove")
  record StartPartitionMove(PartitionMove move) implements LogChange {}

  /** The target has adopted the partition. */
  @StoredName("SwitchPartitionGroup")
  record SwitchPartitionGroup(PartitionMove move) implements LogChange {}

  /** The source has released the partition. */
  @StoredName("FinishPartitionMove")
  record FinishPartitionMove(PartitionMove move) implements LogChange {}

  /** The layout of {@code version} needs no further move. */
  @StoredName("FinishLogBalancing")
  record FinishLogBalancing(long version) implements LogChange {}
}
