package io.termflow.coordinator;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.coordinator.view.ViewRegistry;
import io.termflow.protocol.message.KafkaMessage.KafkaTables;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.HostWorkers;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ConsensusGroup;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds the responses of the requests that only read. */
final class StateQueries {

  private final ClusterState state;
  private final Membership membership;
  private final ViewRegistry views;
  private final ConsensusGroup coordinators;
  private final ViewTimeCheck timeCheck;
  private final SourceStaleness sourceStaleness;

  StateQueries(
      ClusterState state,
      Membership membership,
      ViewRegistry views,
      ConsensusGroup coordinators,
      ViewTimeCheck timeCheck,
      SourceStaleness sourceStaleness) {
    this.sourceStaleness = sourceStaleness;
    this.timeCheck = timeCheck;
    this.coordinators = coordinators;
    this.state = state;
    this.membership = membership;
    this.views = views;
  }

  HostWorkers getHostWorkers(String hostId) {
    return new HostWorkers(
        state.getNodes().getNodes().stream()
            .filter(node -> node.isWorker() && node.isAlive() && node.getHostId().equals(hostId))
            .sorted(Comparator.comparing(NodeRecord::getNodeId))
            .map(node -> node.info().address())
            .toList());
  }

  ClusterStatus getClusterStatus(String leaderId, long wallMicros) {
    List<NodeStatus> nodes =
        state.getNodes().getNodes().stream()
            .filter(node -> node.isAlive() || isMember(node))
            .map(
                node ->
                    new NodeStatus(
                        node.info(),
                        getNodeState(node),
                        node.getNodeId().equals(leaderId)
                            || membership.isLogLeader(node.getNodeId()),
                        findLogGroup(node)))
            .toList();
    List<ViewStatus> viewStatuses =
        state.getViews().stream()
            .map(
                view ->
                    new ViewStatus(
                        view.viewId(),
                        state.getCatalog().getView(view.viewId()).name(),
                        ViewInputs.getReportedState(state, view),
                        view.term(),
                        getReportedEpoch(view),
                        Math.max(0, wallMicros - getFreshMicros(view)) / 1000,
                        view.getStateBytes(),
                        findError(view),
                        view.getMemberIds(),
                        state.getCatalog().getView(view.viewId()).freshnessMillis()))
            .toList();
    return new ClusterStatus(nodes, viewStatuses, state.listResets(), state.getVersion());
  }

  private long getFreshMicros(ViewRecord view) {
    return Math.min(
        Math.min(views.getFreshMicros(view.viewId()), sourceStaleness.getFreshMicros(view)),
        getKafkaFreshMicros(view));
  }

  /** A view commits epochs also while a Kafka table is stopped or failing. */
  private long getKafkaFreshMicros(ViewRecord view) {
    if (!state.getCatalog().hasStoppedTable()) {
      return Long.MAX_VALUE;
    }
    return ViewInputs.listBaseTables(state, view.viewId()).stream()
        .map(Relation.Table::kafka)
        .filter(Objects::nonNull)
        .flatMapToLong(source -> source.findFreshMillis().stream())
        .map(millis -> millis * 1000)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private @Nullable String findError(ViewRecord view) {
    if (timeCheck.findError(view.viewId()) instanceof String error) {
      return error;
    }
    return ViewInputs.findError(state, view) instanceof String error
        ? error
        : sourceStaleness.findError(view.viewId());
  }

  /** Returns 0 before the first epoch of the view's range. */
  private long getReportedEpoch(ViewRecord view) {
    long epoch =
        state.getClientEpoch(view.viewId(), state.getRetainedEpochs().getServedEpoch(view));
    return epoch % Predecessor.EPOCHS_PER_RANGE == 0 ? 0 : epoch;
  }

  ClusterProgress getClusterProgress(String leaderId, long wallMicros) {
    return new ClusterProgress(
        wallMicros,
        state.getCatalog().getVersion(),
        getClusterStatus(leaderId, wallMicros),
        state.getViews().stream().map(views::describeProgress).toList(),
        state.describeHistory());
  }

  KafkaTables getKafkaTables() {
    return new KafkaTables(
        state.getCatalog().listTables().stream().filter(table -> table.kafka() != null).toList(),
        state.getNodes().getNodes().stream()
            .filter(node -> node.isAlive() && node.info().role() == Role.FRONTEND)
            .map(NodeRecord::info)
            .sorted(Comparator.comparing(NodeInfo::nodeId))
            .toList());
  }

  private @Nullable Integer findLogGroup(NodeRecord node) {
    return state.getNodes().getLogLayout().findGroup(node.info().address());
  }

  /** Returns false for a node that waits to be added, or was removed or replaced. */
  private boolean isMember(NodeRecord node) {
    return switch (node.info().role()) {
      case LOG -> findLogGroup(node) != null && !state.getNodes().isReplaced(node);
      case COORDINATOR ->
          coordinators.getMembers().contains(node.info().address())
              && !state.getNodes().isReplaced(node);
      case WORKER, FRONTEND -> true;
    };
  }

  private NodeState getNodeState(NodeRecord node) {
    if (!node.isAlive() || membership.isUnreachable(node.getNodeId())) {
      return NodeState.DEAD;
    } else if (!isMember(node)) {
      return NodeState.DRAINING;
    } else if (membership.isRecovering(node.getNodeId())) {
      return NodeState.QUARANTINED;
    } else if (node.isDraining()) {
      return NodeState.DRAINING;
    }
    return node.isWorker() && membership.isQuarantined(node)
        ? NodeState.QUARANTINED
        : NodeState.ALIVE;
  }
}
