package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.VersionRange;
import java.util.List;

/**
 * The replicated cluster id and active feature version. Registrations and finalizations are checked
 * when they are applied, so no node of an older build can register between a check and its effect.
 */
final class VersionState {
  private final NodeTable nodes;
  private ClusterVersion version = ClusterVersion.UNKNOWN;

  VersionState(NodeTable nodes) {
    this.nodes = nodes;
  }

  ClusterVersion getVersion() {
    return version;
  }

  void loadImage(ClusterVersion image) {
    version = image;
  }

  void checkRegistration(NodeInfo node) {
    if (version.isKnown()
        && node.supportedVersions() instanceof VersionRange range
        && !range.containsVersion(version.featureVersion())) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          range.describeConflict(node.nodeId(), version.featureVersion()));
    }
  }

  boolean identifyCluster(Change.IdentifyCluster change) {
    if (version.isKnown()) {
      return false;
    }
    int featureVersion =
        nodes.getNodes().stream()
            .filter(node -> node.isAlive() && node.info().supportedVersions() != null)
            .mapToInt(NodeRecord::getLatestVersion)
            .reduce(change.maxFeatureVersion(), Math::min);
    version = new ClusterVersion(change.clusterId(), featureVersion);
    return true;
  }

  boolean finalizeUpgrade(Change.FinalizeUpgrade change) {
    if (!version.isKnown()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the cluster has no feature version until a log server has registered");
    }
    List<NodeRecord> members =
        nodes.getNodes().stream().filter(node -> isMember(node, change.coordinators())).toList();
    int target =
        members.stream()
            .mapToInt(NodeRecord::getLatestVersion)
            .reduce(version.featureVersion(), Math::max);
    if (target == version.featureVersion()) {
      return false;
    }
    List<String> outdatedIds =
        members.stream()
            .filter(node -> node.getLatestVersion() < target)
            .map(NodeRecord::getNodeId)
            .toList();
    if (!outdatedIds.isEmpty()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot activate feature version %d, because the nodes %s have an older build; start them with the new build, or remove them"
              .formatted(target, String.join(", ", outdatedIds)));
    }
    version = new ClusterVersion(version.clusterId(), target);
    return true;
  }

  /** No command removes a dead worker or frontend, so it must not prevent all later upgrades. */
  private boolean isMember(NodeRecord node, List<Address> coordinators) {
    Address address = node.info().address();
    return node.isAlive()
        || switch (node.info().role()) {
          case COORDINATOR -> coordinators.contains(address) && !nodes.isReplaced(node);
          case LOG -> nodes.getLogLayout().findGroup(address) != null && !nodes.isReplaced(node);
          case WORKER, FRONTEND -> false;
        };
  }
}
