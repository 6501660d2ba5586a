package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedProcess;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  @Test
  void takeoverCommitsAndMovesViewsOnlyInItsCopy() {
    TestCluster cluster = new TestCluster(1, 3, 12, 4, 20);
    Map<Long, Long> terms = cluster.getTerms();
    byte[] snapshot = cluster.takeSnapshot();
    SimulatedProcess process =
        cluster.simulation.addMachine("warm-up", Role.COORDINATOR, "warm-up").startProcess();

    ClusterState copy =
        cluster.simulation.await(LeaderWarmUp.runTakeover(process, process, snapshot), 10_000);

    for (ViewRecord before : ClusterState.decodeSnapshot(snapshot).getViews()) {
      ViewRecord after = copy.findView(before.viewId());
      assertTrue(after.getCommittedEpoch() > before.getCommittedEpoch() + 1);
      assertFalse(
          after.getMemberIds().contains(copy.getNodes().listWorkers().getFirst().getNodeId()));
    }
    assertEquals(List.of(), List.copyOf(process.getConnections()));
    cluster.waitUntilRunning();
    assertEquals(terms, cluster.getTerms());
  }
}
