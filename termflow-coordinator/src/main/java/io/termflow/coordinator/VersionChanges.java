package io.termflow.coordinator;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.Proposer;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReconfigurationMessage.UpgradeFinalized;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.PeerIdentity;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The leader's part in giving the cluster its id, and in raising its feature version. */
final class VersionChanges {
  private final NodeEnvironment environment;
  private final ClusterState state;
  private final Proposer proposer;
  private final Membership membership;
  private boolean hasProposedId;

  VersionChanges(
      NodeEnvironment environment, ClusterState state, Proposer proposer, Membership membership) {
    this.environment = environment;
    this.state = state;
    this.proposer = proposer;
    this.membership = membership;
  }

  /**
   * An emptied coordinator must not choose an id, because it would then refuse the nodes that
   * reveal its loss. The id is therefore chosen once the other nodes have confirmed the history.
   */
  void identifyCluster() {
    if (!state.getVersion().isKnown() && !hasProposedId && membership.isHistoryConfirmed()) {
      hasProposedId = true;
      proposer.proposeChange(
          new Change.IdentifyCluster(chooseClusterId(), FeatureVersion.getLatest()),
          _ -> announceVersion());
    }
  }

  CompletableFuture<UpgradeFinalized> finalizeUpgrade() {
    return proposer
        .commitChange(new Change.FinalizeUpgrade(proposer.getCoordinators()))
        .thenApply(
            _ -> {
              announceVersion();
              int version = state.getVersion().featureVersion();
              return new UpgradeFinalized(
                  version,
                  state.getNodes().getNodes().stream()
                      .filter(node -> node.getLatestVersion() < version)
                      .map(NodeRecord::getNodeId)
                      .toList());
            });
  }

  /** The nodes have an id already if the coordinator's directory is a copy from just before it. */
  private long chooseClusterId() {
    Stream<PeerIdentity> peers =
        state.getNodes().getNodes().stream()
            .filter(node -> node.isWorker() || node.info().role() == Role.LOG)
            .map(node -> membership.findConnection(node.getNodeId()))
            .filter(Objects::nonNull)
            .map(Connection::getPeer)
            .filter(Objects::nonNull);
    return Stream.concat(Stream.of(environment.getClusterIdentity().getIdentity()), peers)
        .map(PeerIdentity::cluster)
        .filter(ClusterVersion::isKnown)
        .mapToLong(ClusterVersion::clusterId)
        .findFirst()
        .orElseGet(() -> environment.getSeedSource().nextLong() | 1);
  }

  /** Any frame carries the new identity; an idle session would otherwise have none. */
  private void announceVersion() {
    for (NodeRecord node : state.getNodes().getNodes()) {
      Connection session = membership.findConnection(node.getNodeId());
      if (session != null) {
        var _ = session.call(new Message.Ping(), CoordinatorTiming.PING_TIMEOUT.getMillis());
      }
    }
  }
}
