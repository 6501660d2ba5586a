package io.termflow.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a worker. The incarnation rises whenever the worker restarts or returns after
 * being declared dead.
 */
public record WorkerEndpoint(String nodeId, long incarnation, String hostId, Address address) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WorkerEndpoint endpoint
        && incarnation == endpoint.incarnation
        && nodeId.equals(endpoint.nodeId);
  }

  @Override
  public int hashCode() {
    return nodeId.hashCode();
  }
}
