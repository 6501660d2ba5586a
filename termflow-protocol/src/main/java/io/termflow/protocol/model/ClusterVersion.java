package io.termflow.protocol.model;

import java.util.HexFormat;

/**
 * A cluster's random id and its active feature version. The coordinators choose both at the first
 * start. The id never changes, and the version never decreases.
 */
public record ClusterVersion(long clusterId, int featureVersion) {
  /** The value of a node that has not joined a cluster, and of a cluster without an id. */
  public static final ClusterVersion UNKNOWN = new ClusterVersion(0, 0);

  public boolean isKnown() {
    return clusterId != 0;
  }

  public String formatId() {
    return HexFormat.of().toHexDigits(clusterId);
  }
}
