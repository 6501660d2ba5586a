package io.termflow.coordinator.state;

import io.termflow.core.schema.Added;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.WorkerEndpoint;

/**
 * The replicated state of a node.
 *
 * @param storageIndex the log index at which the node first registered with its current storage
 */
public record NodeRecord(
    NodeInfo info,
    long incarnation,
    boolean isAlive,
    boolean isDraining,
    long storageIndex,
    @Added("NONE") ExitDrain exitDrain) {
  /** The phase of a drain that the worker requested itself. No later incarnation inherits it. */
  public enum ExitDrain {
    /** The worker is not draining, or an operator has drained it. */
    NONE,
    /** Views may still need the worker's disk, so its death counts as a failure. */
    STARTED,
    /** The worker stays drained after its death, because it may never return. */
    FINISHED
  }

  public NodeRecord(
      NodeInfo info, long incarnation, boolean isAlive, boolean isDraining, long storageIndex) {
    this(info, incarnation, isAlive, isDraining, storageIndex, ExitDrain.NONE);
  }

  boolean isDrainedByOperator() {
    return isDraining && exitDrain == ExitDrain.NONE;
  }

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
