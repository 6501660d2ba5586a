package io.termflow.coordinator;

import io.termflow.coordinator.state.Change;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.util.List;

/** Nodes for tests that change the cluster's state directly. */
public final class TestNodes {
  private TestNodes() {}

  public static Change.RegisterNode createWorkerRegistration(String nodeId) {
    return new Change.RegisterNode(
        new NodeInfo(nodeId, Role.WORKER, "host", new Address("host", 1), 1, "/", 1, 1, 1),
        List.of(),
        false);
  }
}
