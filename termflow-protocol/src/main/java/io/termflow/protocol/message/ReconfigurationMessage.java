package io.termflow.protocol.message;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Relation;
import java.util.List;

/** Changes of the coordinators, log servers and log groups. Every request is idempotent. */
public sealed interface ReconfigurationMessage extends Message {
  /** The lower-case names are those of the SQL procedures. */
  enum MembershipOperation {
    ADD_COORDINATORS,
    REMOVE_COORDINATORS,
    ADD_LOG_SERVERS,
    REMOVE_LOG_SERVERS,
    ADD_LOG_GROUP,
    REMOVE_LOG_GROUP
  }

  /** To the coordinator leader, which takes the next step. It is repeated until it has finished. */
  record ChangeMembership(MembershipOperation operation, List<String> nodeIds, boolean isFirstStep)
      implements ReconfigurationMessage, Request<MembershipProgress> {}

  enum CommandState {
    /** The step had no certain effect, and is to be repeated. */
    BLOCKED,
    RUNNING,
    FINISHED
  }

  record MembershipProgress(CommandState state, String report) implements ReconfigurationMessage {}

  /** To the coordinator leader: activates the latest feature version of the members' builds. */
  record FinalizeUpgrade() implements ReconfigurationMessage, Request<UpgradeFinalized> {}

  /** {@code outdatedNodeIds} are the dead nodes that last ran a build without that version. */
  record UpgradeFinalized(int featureVersion, List<String> outdatedNodeIds)
      implements ReconfigurationMessage {}

  /** To any log server. */
  record GetGroupMembers() implements ReconfigurationMessage, Request<GroupMembers> {}

  /**
   * @param addresses empty if the server is in no group
   * @param entryCount the entries that the server has applied
   */
  record GroupMembers(List<Address> addresses, long entryCount) implements ReconfigurationMessage {}

  /** To a log group's leader. It responds when the change is committed. */
  record SetMembership(Address address, boolean isMember)
      implements ReconfigurationMessage, Request<LogMessage.LogProgress> {}

  /** To a log group's leader, which ignores it if {@code successor} lags. */
  record TransferLeadership(Address successor) implements ReconfigurationMessage, Request<Done> {}

  /**
   * To a follower, on its session, with the arguments of {@code ConsensusGroup.requestLeadership}.
   */
  record RequestLeadership(List<Address> leaders, boolean isForced)
      implements ReconfigurationMessage, Request<Done> {}

  /** A partition after {@code generation} moves. A request for an older one changes nothing. */
  record PartitionGeneration(long tableId, int partition, int generation) {}

  /** To the target's leader, which refuses the partition from now until it adopts it. */
  record ExpectPartition(PartitionGeneration moved)
      implements ReconfigurationMessage, Request<Done> {}

  /** To each target replica, which copies towards {@code endOffset} for about a second. */
  record CopyPartition(PartitionGeneration moved, List<Address> sources, long endOffset)
      implements ReconfigurationMessage, Request<PartitionCopied> {}

  /** {@code isComplete} if the replica has synced all requested rows. */
  record PartitionCopied(boolean isComplete) implements ReconfigurationMessage {}

  /** To the source's leader. The response has the current offsets, and no write ids. */
  record DescribePartition(PartitionGeneration moved)
      implements ReconfigurationMessage, Request<PartitionDescription> {}

  /** To the target's leader, which indexes the copied rows by their key for about a second. */
  record PreloadIndex(Relation.Table table, byte[] handover)
      implements ReconfigurationMessage, Request<PartitionCopied> {}

  /** To the source's leader, which refuses the partition from now on. */
  record SealPartition(PartitionGeneration moved)
      implements ReconfigurationMessage, Request<PartitionDescription> {}

  /** {@code handover} has the offsets and write ids, in the log server's encoding. */
  record PartitionDescription(long endOffset, byte[] handover) implements ReconfigurationMessage {}

  /** To the target's leader, once a majority of its group has all rows. */
  record AdoptPartition(byte[] handover) implements ReconfigurationMessage, Request<Done> {}

  /** To the source's leader, whose group deletes the rows. */
  record ReleasePartition(PartitionGeneration moved)
      implements ReconfigurationMessage, Request<Done> {}
}
