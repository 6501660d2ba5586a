package io.termflow.protocol.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.PeerIdentity;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.VersionRange;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster that a process belongs to, and the feature version that it knows to be active. All
 * methods may be called on any thread.
 *
 * <p>A node with an empty directory belongs to no cluster. It joins one when a coordinator leader
 * has accepted its registration, or, as a coordinator, when it applies the entry with the id. A
 * feature version is synced before it is used, so a restarted node can encode all of its data.
 */
public final class ClusterIdentity {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterIdentity.class);
  private static final String PATH = "cluster-identity";
  private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_LOGGED_REFUSAL_COUNT = 1000;

  private final @Nullable Disk disk;
  private final Map<String, Long> refusalLogNanos = new HashMap<>();
  private volatile PeerIdentity identity;

  /** Creates an identity that is saved on {@code disk}, unless that is null. */
  public ClusterIdentity(PeerIdentity identity, @Nullable Disk disk) {
    this.identity = identity;
    this.disk = disk;
  }

  /**
   * Reads the data directory's cluster, and refuses one whose feature version this build lacks. A
   * frontend has no data, so it saves nothing, and can join another cluster after a restart.
   */
  public static ClusterIdentity load(NodeConfig config, Disk disk) {
    Path file = config.dataDirectory().resolve(PATH);
    ClusterVersion cluster =
        disk.exists(PATH)
            ? DiskFormat.CLUSTER_IDENTITY.decodeRecord(
                ClusterVersion.class, disk.readFile(PATH), file.toString())
            : ClusterVersion.UNKNOWN;
    PeerIdentity identity =
        new PeerIdentity(config.clusterId(), config.nodeId(), VersionRange.getSupported(), cluster);
    checkSupport(identity, " (according to " + file + ")");
    return new ClusterIdentity(identity, config.role() == Role.FRONTEND ? null : disk);
  }

  /** Returns the same instance until the identity changes. */
  public PeerIdentity getIdentity() {
    return identity;
  }

  /** Returns the oldest supported version while the active one is unknown. */
  public int getFeatureVersion() {
    PeerIdentity current = identity;
    return Math.max(current.cluster().featureVersion(), current.supportedVersions().oldest());
  }

  /**
   * Adopts the id of {@code cluster}, and its version if that is later. A change blocks on the
   * disk.
   */
  public synchronized void joinCluster(ClusterVersion cluster) {
    ClusterVersion known = identity.cluster();
    if (!cluster.isKnown()
        || (known.clusterId() == cluster.clusterId()
            && known.featureVersion() >= cluster.featureVersion())) {
      return;
    }
    if (known.isKnown() && known.clusterId() != cluster.clusterId()) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "node %s belongs to cluster %s, not to %s; start it with an empty data directory"
              .formatted(identity.nodeId(), known.formatId(), cluster.formatId()));
    }
    PeerIdentity joined = identity.withCluster(cluster);
    checkSupport(joined, "");
    saveCluster(cluster);
    identity = joined;
    FeatureVersion.raiseActive(cluster.featureVersion());
    LOGGER.info(
        "node {} uses feature version {} of cluster {}",
        joined.nodeId(),
        cluster.featureVersion(),
        cluster.formatId());
  }

  /** Logs each {@code reason} at most once a minute, because a refused node keeps connecting. */
  public void logRefusal(String peerName, String reason) {
    long nowNanos = System.nanoTime();
    synchronized (refusalLogNanos) {
      refusalLogNanos.values().removeIf(nanos -> nowNanos - nanos > REFUSAL_LOG_INTERVAL_NANOS);
      if (refusalLogNanos.size() >= MAX_LOGGED_REFUSAL_COUNT
          || refusalLogNanos.putIfAbsent(reason, nowNanos) != null) {
        return;
      }
    }
    LOGGER.warn("the connection with {} is refused: {}", peerName, reason);
  }

  /** A node with a full disk can join without saving the id, unless its version would rise. */
  private void saveCluster(ClusterVersion cluster) {
    if (disk == null) {
      return;
    }
    try {
      disk.replaceFile(
          PATH, DiskFormat.CLUSTER_IDENTITY.encodeRecord(ClusterVersion.class, cluster, 32));
    } catch (TermflowException failure) {
      if (cluster.featureVersion() > getFeatureVersion()) {
        throw failure;
      }
      LOGGER.warn("cannot save the cluster id until the next start: {}", failure.getMessage());
    }
  }

  private static void checkSupport(PeerIdentity candidate, String messageSuffix) {
    if (!candidate.supportsCluster(candidate.cluster())) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          candidate
                  .supportedVersions()
                  .describeConflict(candidate.nodeId(), candidate.cluster().featureVersion())
              + messageSuffix);
    }
  }
}
