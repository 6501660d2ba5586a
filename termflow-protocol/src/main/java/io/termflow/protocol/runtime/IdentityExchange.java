package io.termflow.protocol.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.PeerIdentity;
import org.jspecify.annotations.Nullable;

/**
 * One end's view of the identities on a connection. Each end attaches its identity to its first
 * frame, and to the first frame after a change. A node therefore learns of a feature version before
 * it receives data that needs it, from whichever node sends that data. It is not thread-safe.
 */
public final class IdentityExchange {
  private final ClusterIdentity local;
  private @Nullable PeerIdentity sentIdentity;
  private @Nullable PeerIdentity checkedIdentity;
  private @Nullable PeerIdentity peer;
  private @Nullable String expectedNodeId;
  private boolean isFollowingPeer;

  public IdentityExchange(ClusterIdentity local) {
    this.local = local;
  }

  /** Returns the identity to attach to the next frame, or null if the peer has the current one. */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable PeerIdentity findUnsentIdentity() {
    PeerIdentity current = local.getIdentity();
    return current == sentIdentity ? null : current;
  }

  public void recordSent(PeerIdentity sent) {
    sentIdentity = sent;
  }

  public void recordPeer(PeerIdentity received) {
    peer = received;
    checkedIdentity = null;
  }

  public @Nullable PeerIdentity getPeer() {
    return peer;
  }

  /** Makes {@link #checkPeer} refuse any node but {@code nodeId}. */
  public void expectPeer(String nodeId) {
    expectedNodeId = nodeId;
    checkedIdentity = null;
  }

  /** Makes {@link #checkPeer} join the peer's cluster, as soon as the peer has one. */
  public void followPeer() {
    isFollowingPeer = true;
    checkedIdentity = null;
  }

  /**
   * Must precede the handling of each frame. Adopts a later feature version of the node's own
   * cluster. Throws {@code CONFIG_FILE_ERROR} if the two nodes conflict, {@code CONNECTION_FAILURE}
   * if the peer is not the expected one, and the disk's error if the version cannot be saved.
   */
  @SuppressWarnings("ReferenceEquality")
  public void checkPeer() {
    PeerIdentity current = local.getIdentity();
    if (current == checkedIdentity || peer == null) {
      return;
    }
    String conflict = current.findConflict(peer);
    if (conflict != null) {
      throw new TermflowException(SqlState.CONFIG_FILE_ERROR, conflict);
    }
    if (expectedNodeId != null && !expectedNodeId.equals(peer.nodeId())) {
      throw new TermflowException(
          SqlState.CONNECTION_FAILURE,
          "node %s has reached node %s at the address of node %s; check the DNS record and --advertise-host of the latter"
              .formatted(current.nodeId(), peer.nodeId(), expectedNodeId));
    }
    if (isFollowingPeer || current.cluster().isKnown()) {
      local.joinCluster(peer.cluster());
    }
    checkedIdentity = current;
  }
}
