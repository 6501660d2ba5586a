package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResetHistoryTest {
  private final TestCluster cluster = new TestCluster(1, 1, 2, 2, 2);

  @BeforeEach
  void restartCluster() {
    List<String> nodeIds = new ArrayList<>(List.of("coordinator-0"));
    nodeIds.addAll(cluster.workers.keySet());
    nodeIds.forEach(nodeId -> cluster.getMachine(nodeId).killProcess());
    nodeIds.forEach(cluster::startNode);
    cluster.simulation.runFor(1000);
    cluster.waitUntil(() -> !cluster.getTerms().containsValue(1L));
    cluster.waitUntilRunning();
  }

  @Test
  void restartOfTheClusterIsNotReportedAsAFailure() {
    List<ResetStatus> resets = cluster.getStatus().resets();
    assertEquals(2, resets.size());
    resets.forEach(reset -> assertTrue(reset.cause().endsWith(" restarted"), reset.cause()));
  }

  @Test
  void droppedViewLeavesNoResets() {
    cluster.changeCatalog(new DropRelations(List.of(cluster.viewIds.getFirst()), false));
    assertEquals(
        List.of("view_1"),
        cluster.getStatus().resets().stream().map(ResetStatus::viewName).toList());
  }
}
