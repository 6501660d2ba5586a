package io.termflow.protocol.model;

import io.termflow.core.codec.FeatureVersion;

/** The feature versions that a node's build supports, with both bounds included. */
public record VersionRange(int oldest, int latest) {
  public static VersionRange getSupported() {
    return new VersionRange(FeatureVersion.getOldest(), FeatureVersion.getLatest());
  }

  public boolean containsVersion(int version) {
    return oldest <= version && version <= latest;
  }

  /** Returns why node {@code nodeId} with this range cannot work under {@code activeVersion}. */
  public String describeConflict(String nodeId, int activeVersion) {
    return "node "
        + nodeId
        + " supports "
        + this
        + ", but version "
        + activeVersion
        + " is active; "
        + (activeVersion > latest
            ? "the upgrade is finalized, so start that node with the newer build"
            : "first upgrade to a build that supports versions "
                + activeVersion
                + " to "
                + oldest
                + ", and finalize that upgrade");
  }

  @Override
  public String toString() {
    return oldest == latest
        ? "only feature version " + latest
        : "feature versions " + oldest + " to " + latest;
  }
}
