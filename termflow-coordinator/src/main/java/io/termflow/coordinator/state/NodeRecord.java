package io.termflow.coordinator.state;

import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.WorkerEndpoint;

/**
 * The replicated state of a node.
 *
 * @param storageIndex the log index at which the node first registered with its current storage
 */
public record NodeRecord(
    NodeInfo info, long incarnation, boolean isAlive, boolean isDraining, long storageIndex) {
  public String getNodeId() {
    return info.nodeId();
  }

  public String getHostId() {
    return info.hostId();
  }

  /** Returns whether {@code target} is the node id or the host id. */
  public boolean isNamedBy(String target) {
    return getNodeId().equals(target) || getHostId().equals(target);
  }

  public boolean isWorker() {
    return info.role() == Role.WORKER;
  }

  /** Returns the latest feature version of the node's build; 0 if that has no feature versions. */
  public int getLatestVersion() {
    return info.supportedVersions() == null ? 0 : info.supportedVersions().latest();
  }

  public Member toMember() {
    return new Member(info.nodeId(), incarnation);
  }

  public WorkerEndpoint toEndpoint() {
    return new WorkerEndpoint(info.nodeId(), incarnation, info.hostId(), info.address());
  }
}
