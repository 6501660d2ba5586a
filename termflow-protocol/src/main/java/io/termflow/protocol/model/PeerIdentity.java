package io.termflow.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * What a node states in its first frame on a connection, and again after each change. Every build
 * must be able to decode it, so it cannot get another component.
 *
 * @param clusterName the node's {@code --cluster-id} option
 */
public record PeerIdentity(
    String clusterName, String nodeId, VersionRange supportedVersions, ClusterVersion cluster) {
  /** Returns why this node and {@code other} must not communicate, or null if they may. */
  public @Nullable String findConflict(PeerIdentity other) {
    if (!clusterName.equals(other.clusterName)) {
      return "node %s belongs to another cluster than node %s: their --cluster-id options are \"%s\" and \"%s\""
          .formatted(nodeId, other.nodeId, clusterName, other.clusterName);
    } else if (cluster.isKnown()
        && other.cluster.isKnown()
        && cluster.clusterId() != other.cluster.clusterId()) {
      return "node %s belongs to another cluster than node %s: their cluster ids are %s and %s; stop the node of the other cluster, or start it with an empty data directory"
          .formatted(nodeId, other.nodeId, cluster.formatId(), other.cluster.formatId());
    } else if (!supportsCluster(other.cluster)) {
      return supportedVersions.describeConflict(nodeId, other.cluster.featureVersion());
    } else if (!other.supportsCluster(cluster)) {
      return other.supportedVersions.describeConflict(other.nodeId, cluster.featureVersion());
    } else if (supportedVersions.latest() < other.supportedVersions.oldest()
        || other.supportedVersions.latest() < supportedVersions.oldest()) {
      return "node %s supports %s, but node %s supports %s; start both with the same build"
          .formatted(nodeId, supportedVersions, other.nodeId, other.supportedVersions);
    }
    return null;
  }

  public boolean supportsCluster(ClusterVersion candidate) {
    return !candidate.isKnown() || supportedVersions.containsVersion(candidate.featureVersion());
  }

  public PeerIdentity withCluster(ClusterVersion joined) {
    return new PeerIdentity(clusterName, nodeId, supportedVersions, joined);
  }
}
