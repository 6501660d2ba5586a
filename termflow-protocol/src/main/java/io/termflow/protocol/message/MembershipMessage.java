package io.termflow.protocol.message;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ClockReading;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.TimeBounds;
import io.termflow.protocol.model.VersionRange;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sessions of workers, log servers and frontends with the coordinator leader.
 *
 * <p>Any coordinator answers {@link GetLeader}. One that is not the ready leader refuses every
 * other request with {@code CANNOT_CONNECT_NOW}, and a leader that steps down closes all
 * connections.
 */
public sealed interface MembershipMessage extends Message {
  /**
   * If the coordinator becomes the leader later, or the coordinators change, it sends a {@link
   * LeaderStatus} on the same connection.
   *
   * @param report null unless the sender is a log server or worker
   * @param nodeId the sender's node id if it answers {@link ProbePeers} on this connection
   * @param observedPosition as in {@link Register}; null unless the sender is a log server
   */
  record GetLeader(
      @Nullable WitnessReport report,
      @Nullable String nodeId,
      @Nullable CoordinatorPosition observedPosition)
      implements MembershipMessage, Request<LeaderStatus> {
    public GetLeader() {
      this(null, null, null);
    }
  }

  /**
   * The latest {@code entry} of the coordinators that a node has seen.
   *
   * @param isNewProcess whether the process has never registered, so that the entry is from its
   *     disk
   */
  record WitnessReport(
      String nodeId,
      Role role,
      EntryPosition entry,
      @Added @Since(value = 2, isOptional = true) boolean isNewProcess) {}

  record LeaderStatus(boolean isLeader, long leaderTerm, List<Address> coordinators)
      implements MembershipMessage {}

  /**
   * The identity of a node's process.
   *
   * @param processNonce random, and different after each start
   * @param storageId random, stored in the data directory, so it changes if that is lost
   * @param supportedVersions null in the registrations of releases without feature versions
   */
  record NodeInfo(
      String nodeId,
      Role role,
      String hostId,
      Address address,
      long pid,
      String dataDirectory,
      long processNonce,
      long storageId,
      long memoryBytes,
      @Added @Nullable VersionRange supportedVersions) {
    /** Describes a process of this build. */
    public NodeInfo(
        String nodeId,
        Role role,
        String hostId,
        Address address,
        long pid,
        String dataDirectory,
        long processNonce,
        long storageId,
        long memoryBytes) {
      this(
          nodeId,
          role,
          hostId,
          address,
          pid,
          dataDirectory,
          processNonce,
          storageId,
          memoryBytes,
          VersionRange.getSupported());
    }
  }

  /**
   * Makes this connection the node's session, replacing an earlier one. A node whose session closes
   * or falls silent is declared dead; it then registers again and receives a new incarnation. After
   * a change of leader the node keeps its incarnation, and the leader adopts {@code tasks}.
   *
   * @param incarnation 0 at the first registration of a process
   * @param logServers from a log server: the addresses of all log servers
   * @param isRecovering as in {@link Heartbeat}
   * @param isStorageCurrent false while a replicated log server cannot exclude that its machine was
   *     rolled back
   * @param observedPosition the latest one that the node has received with a heartbeat
   * @param hasLegacyDirectory whether its directory can have a cluster's data without a leadership
   *     id
   * @param logHistoryId from a replicated log server whose history id is fixed, otherwise null
   */
  record Register(
      NodeInfo node,
      long incarnation,
      List<TaskMessage.RunningTask> tasks,
      List<Address> logServers,
      boolean isJoining,
      boolean isRecovering,
      boolean isStorageCurrent,
      CoordinatorPosition observedPosition,
      boolean hasLegacyDirectory,
      ClockReading clock,
      @Added @Since(value = 2, isOptional = true) @Nullable Long logHistoryId)
      implements MembershipMessage, Request<Registered> {}

  /** The leader sends nothing on a session before this response. */
  record Registered(long leaderTerm, long incarnation, LogAssignment log)
      implements MembershipMessage {}

  /**
   * A log server's entry in the coordinator's layout, or {@link #NONE}.
   *
   * @param recordedPosition the latest entry that the group is known to have committed
   * @param isRecordIndependent whether {@code recordedPosition} survives a rollback of the log
   *     server's machine
   * @param historyId the history that {@code recordedPosition} belongs to, unless that is NONE
   */
  record LogAssignment(
      int group,
      EntryPosition recordedPosition,
      boolean isRecordIndependent,
      @Added @Since(2) long historyId) {
    public static final LogAssignment NONE = new LogAssignment(-1, EntryPosition.NONE, false, 0);

    /** Returns the only history that the group may have, or null if it may begin a new one. */
    public @Nullable Long findHistoryId() {
      return recordedPosition.equals(EntryPosition.NONE) ? null : historyId;
    }

    /** Throws if the log in {@code dataDirectory} belongs to another history than the record. */
    public void checkHistory(String nodeId, String dataDirectory, long storedHistoryId) {
      if (findHistoryId() != null && storedHistoryId != historyId) {
        throw new TermflowException(
            SqlState.DATA_CORRUPTED,
            ("log server %s has the data directory of an abandoned or another log group: %s has history id %x, but log group %d has %x;"
                    + " start the node with its current directory, or with an empty one")
                .formatted(nodeId, dataDirectory, storedHistoryId, group, historyId));
      }
    }
  }

  /**
   * Sent every 200 ms, by a worker every second, on a second connection, from a thread that does
   * nothing else.
   *
   * @param stallMillis for how long the node's main event loop has not responded
   * @param heapBytes the current size of the node's heap, which bounds a collector pause
   * @param isRecovering whether a coordinator or log server has yet to catch up with its group
   */
  record Heartbeat(
      String nodeId,
      long incarnation,
      long stallMillis,
      LogStatus log,
      long heapBytes,
      boolean isRecovering,
      ClockReading clock)
      implements MembershipMessage, Request<HeartbeatResult> {}

  /** If {@code hasSession} is false, the node must register again. */
  record HeartbeatResult(
      boolean hasSession, CoordinatorPosition position, TimeBounds time, LogAssignment log)
      implements MembershipMessage {}

  /** From the leader, on a session: asks for the state of a silent node on the same machine. */
  record InspectProcess(String nodeId, long pid)
      implements MembershipMessage, Request<ProcessReport> {}

  record ProcessReport(ProcessState state) implements MembershipMessage {}

  /** From a coordinator: makes the node ping {@code peers}. */
  record ProbePeers(List<WorkerEndpoint> peers, long timeoutMillis)
      implements MembershipMessage, Request<SilentPeers> {}

  record SilentPeers(List<String> nodeIds) implements MembershipMessage {}

  /**
   * From the leader, on a coordinator's session: sends {@code probe} to those of {@code nodeIds}
   * that are connected to that coordinator.
   */
  record RelayProbe(List<String> nodeIds, ProbePeers probe)
      implements MembershipMessage, Request<RelayedResults> {}

  /** Omits the nodes that did not answer. */
  record RelayedResults(Map<String, SilentPeers> resultsByNodeId) implements MembershipMessage {}

  /**
   * An applied entry of the coordinators' log. The leader sends each one to the log servers before
   * it acts on the entry.
   *
   * @param leadershipId unique; 0 before the first recorded leadership
   * @param term the entry's Raft term; 0 if it is unknown
   */
  record CoordinatorPosition(long leadershipId, long index, @Added long term)
      implements MembershipMessage {
    public static final CoordinatorPosition NONE = new CoordinatorPosition(0, 0, 0);

    public EntryPosition toEntryPosition() {
      return term == 0 ? EntryPosition.NONE : new EntryPosition(term, index);
    }
  }

  /** From the leader, on a log server's session. It is answered once {@code position} is synced. */
  record SaveCoordinatorPosition(CoordinatorPosition position)
      implements MembershipMessage, Request<Done> {}

  /** From a log server that has copied rows of a partition which its group has not adopted. */
  record CheckPartitionCopy(long tableId, int partition, Address server)
      implements MembershipMessage, Request<PartitionCopyStatus> {}

  record PartitionCopyStatus(boolean isAbandoned) implements MembershipMessage {}

  /** The term that a log server leads, and its last applied entry, or {@link #NONE}. */
  record LogStatus(
      long leaderTerm, EntryPosition appliedPosition, @Added @Since(2) long historyId) {
    public static final LogStatus NONE = new LogStatus(0, EntryPosition.NONE, 0);
  }

  /**
   * From a log server, before it acknowledges a write. It is answered once {@code position} is
   * committed.
   */
  record RecordLogPosition(String nodeId, EntryPosition position, @Added @Since(2) long historyId)
      implements MembershipMessage, Request<Done> {}

  /** The process of the single log server with {@code admissionId} has synced that many entries. */
  record SavedLogPosition(long admissionId, long entryCount) implements MembershipMessage {}

  /**
   * From a single log server to each of {@code coordinators}, before it acknowledges a write. It is
   * answered once the receiver has synced {@code position}.
   */
  record SaveLogPosition(SavedLogPosition position, List<Address> coordinators)
      implements MembershipMessage, Request<Done> {}

  /** From the coordinator leader to each coordinator. */
  record GetSavedLogPosition() implements MembershipMessage, Request<SavedLogPosition> {}

  /**
   * Sent by a single log server before it serves. Fails with {@code DATA_CORRUPTED} if the server
   * has reported more than {@code entryCount} entries before.
   *
   * @param admissionId not 0, and unique to the server's process
   */
  record AdmitLogServer(String nodeId, long entryCount, long admissionId)
      implements MembershipMessage, Request<Done> {}

  record GetLogServers() implements MembershipMessage, Request<LogServers> {}

  /**
   * Where the tables are stored.
   *
   * @param version rises when a partition moves or the servers change
   * @param groups the servers by group id; none for a removed group
   * @param lastRelationId a table up to this id that is not in {@code tables} was dropped
   */
  record LogServers(
      long version, List<List<Address>> groups, Map<Long, TableGroups> tables, long lastRelationId)
      implements MembershipMessage {
    /** Describes a log that never changes. */
    public LogServers(List<Address> addresses) {
      this(0, LogGroups.splitServers(addresses), Map.of(), Long.MAX_VALUE);
    }

    /** Returns false if the partition was created after this description. */
    public boolean includesPartition(long tableId, int partition) {
      TableGroups table = tables.get(tableId);
      return table == null ? tableId <= lastRelationId : partition < table.groups().size();
    }

    public List<Integer> listGroupIds() {
      return IntStream.range(0, groups.size())
          .filter(group -> !groups.get(group).isEmpty())
          .boxed()
          .toList();
    }

    /** Returns the number of groups at the creation of the table. */
    public int getGroupCount(long tableId) {
      TableGroups table = tables.get(tableId);
      return table == null ? listGroupIds().size() : table.initialGroupCount();
    }

    public int getGroup(long tableId, int partition) {
      TableGroups table = tables.get(tableId);
      return table != null && partition < table.groups().size()
          ? table.groups().get(partition)
          : LogGroups.selectInitialGroup(tableId, partition, listGroupIds());
    }
  }

  /** {@code groups} is by partition, and includes those for the errors of a Kafka input. */
  record TableGroups(int initialGroupCount, List<Integer> groups) {}

  record GetHostWorkers(String hostId) implements MembershipMessage, Request<HostWorkers> {}

  /** The live workers of one host, in the order of their ids. */
  record HostWorkers(List<Address> addresses) implements MembershipMessage {}

  record GetClusterStatus() implements MembershipMessage, Request<ClusterStatus> {}

  /** The content of the system tables. */
  record ClusterStatus(
      List<NodeStatus> nodes,
      List<ViewStatus> views,
      List<ResetStatus> resets,
      ClusterVersion version)
      implements MembershipMessage {}

  enum NodeState {
    ALIVE,
    DEAD,
    /** A worker that receives no tasks, or a coordinator or log server that is catching up. */
    QUARANTINED,
    DRAINING
  }

  /** {@code logGroup} is null unless the node is a member of one. */
  record NodeStatus(NodeInfo node, NodeState state, boolean isLeader, @Nullable Integer logGroup) {
    public NodeStatus(NodeInfo node, NodeState state, boolean isLeader) {
      this(node, state, isLeader, node.role() == Role.LOG ? 0 : null);
    }
  }

  /** {@code taskNodeIds} is indexed by task. {@code freshnessMillis} is 0 without the option. */
  record ViewStatus(
      long viewId,
      String name,
      ViewState state,
      long term,
      long committedEpoch,
      long stalenessMillis,
      long stateBytes,
      @Nullable String lastError,
      List<String> taskNodeIds,
      long freshnessMillis) {
    public ViewStatus withLastError(@Nullable String error) {
      return new ViewStatus(
          viewId,
          name,
          state,
          term,
          committedEpoch,
          stalenessMillis,
          stateBytes,
          error,
          taskNodeIds,
          freshnessMillis);
    }
  }

  enum ResetOutcome {
    IN_PROGRESS,
    FINISHED,
    SUPERSEDED
  }

  /** {@code interruptedNodeIds} are the members of the previous term, if a failure ended it. */
  record ResetStatus(
      String viewName,
      long term,
      String cause,
      long startedMicros,
      @Nullable Long finishedMicros,
      ResetOutcome outcome,
      @Added List<String> interruptedNodeIds) {
    public ResetStatus withViewName(String name) {
      return new ResetStatus(
          name, term, cause, startedMicros, finishedMicros, outcome, interruptedNodeIds);
    }
  }
}
