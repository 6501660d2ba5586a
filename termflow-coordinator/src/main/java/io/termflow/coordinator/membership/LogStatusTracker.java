package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.Proposer;
import io.termflow.protocol.message.MembershipMessage.LogAssignment;
import io.termflow.protocol.message.MembershipMessage.LogStatus;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the log servers report in their heartbeats: which of them lead, and how far the log is. */
final class LogStatusTracker {
  private final ClusterState state;
  private final Proposer proposer;

  /** The Raft term that each log server with a session claims to lead. */
  private final Map<String, Long> logTerms = new LinkedHashMap<>();

  /** The nodes that have been up to date during this leadership, in any of their processes. */
  private final Set<String> recoveredNodeIds = new HashSet<>();

  LogStatusTracker(ClusterState state, Proposer proposer) {
    this.state = state;
    this.proposer = proposer;
  }

  void removeNode(String nodeId) {
    logTerms.remove(nodeId);
  }

  void recordRecovery(String nodeId) {
    recoveredNodeIds.add(nodeId);
  }

  void recordLogStatus(String nodeId, LogStatus status) {
    if (status.leaderTerm() == 0) {
      logTerms.remove(nodeId);
      return;
    }
    logTerms.put(nodeId, status.leaderTerm());
    Change change =
        state
            .getNodes()
            .planRecord(getAddress(nodeId), status.appliedPosition(), status.historyId());
    if (change != null) {
      proposer.proposeChange(change, false, _ -> {});
    }
  }

  LogAssignment describeAssignment(NodeInfo node) {
    return node.role() == Role.LOG
        ? state
            .getNodes()
            .getLogLayout()
            .describeAssignment(node.address(), isRecordIndependent(node))
        : LogAssignment.NONE;
  }

  /**
   * Replicated coordinators detect the rollback of a machine by themselves, and a process that has
   * outlived the log server's was not rolled back with it.
   */
  private boolean isRecordIndependent(NodeInfo logServer) {
    List<Address> coordinators = proposer.getCoordinators();
    if (coordinators.size() > 1 || recoveredNodeIds.contains(logServer.nodeId())) {
      return true;
    }
    List<String> hostIds =
        state.getNodes().getNodes().stream()
            .filter(node -> coordinators.contains(node.info().address()))
            .map(NodeRecord::getHostId)
            .toList();
    return !hostIds.isEmpty() && !hostIds.contains(logServer.hostId());
  }

  /**
   * Returns whether the node reports leading its log group, in a higher term than any other member.
   */
  boolean isLogLeader(String nodeId) {
    Long term = logTerms.get(nodeId);
    return term != null
        && logTerms.entrySet().stream()
            .noneMatch(
                other ->
                    other.getValue() > term
                        && Objects.equals(findLogGroup(other.getKey()), findLogGroup(nodeId)));
  }

  private @Nullable Integer findLogGroup(String nodeId) {
    return state.getNodes().getLogLayout().findGroup(getAddress(nodeId));
  }

  private Address getAddress(String nodeId) {
    return state.getNodes().getNode(nodeId).info().address();
  }
}
