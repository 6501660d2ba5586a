package io.termflow.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.VersionRange;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VersionStateTest {
  private static final VersionRange OLD = new VersionRange(1, 1);
  private static final VersionRange NEW = new VersionRange(1, 2);
  private static final Change FINALIZATION =
      new Change.FinalizeUpgrade(List.of(getAddress("coordinator")));

  private final ClusterState state = new ClusterState();
  private long index;

  VersionStateTest() {
    registerNode("coordinator", Role.COORDINATOR, NEW);
    registerNode("log", Role.LOG, NEW);
    registerNode("worker", Role.WORKER, OLD);
    applyChange(new Change.IdentifyCluster(7, 2));
  }

  @Test
  void firstVersionSuitsAllNodesAndTheIdNeverChanges() {
    assertFalse(applyChange(new Change.IdentifyCluster(8, 2)).isApplied());
    assertEquals(new ClusterVersion(7, 1), state.getVersion());
    assertEquals(
        state.getVersion(), ClusterState.decodeSnapshot(state.encodeSnapshot()).getVersion());
  }

  @Test
  void finalizationAndAnOlderNodeExcludeEachOther() {
    assertRefused("the nodes worker have an older build", applyChange(FINALIZATION));
    registerNode("worker", Role.WORKER, NEW);
    assertTrue(applyChange(FINALIZATION).isApplied());
    assertEquals(new ClusterVersion(7, 2), state.getVersion());
    assertEquals(new ClusterState.Outcome(false, null), applyChange(FINALIZATION));
    assertRefused(
        "node worker supports only feature version 1, but version 2 is active",
        registerNode("worker", Role.WORKER, OLD));
  }

  @Test
  void deadMemberOfAGroupPreventsTheFinalizationButADeadWorkerDoesNot() {
    registerNode("coordinator", Role.COORDINATOR, OLD);
    registerNode("log", Role.LOG, OLD);
    registerNode("frontend", Role.FRONTEND, NEW);
    List.of("coordinator", "log", "worker")
        .forEach(
            nodeId ->
                applyChange(new Change.DeclareDead(state.getNodes().getNode(nodeId).toMember())));
    assertRefused("the nodes coordinator, log have an older build", applyChange(FINALIZATION));
    registerNode("log", Role.LOG, NEW);
    assertTrue(applyChange(new Change.FinalizeUpgrade(List.of())).isApplied());
  }

  @Test
  void buildThatSkipsTheActiveVersionIsRefused() {
    assertRefused(
        "first upgrade to a build that supports versions 1 to 2",
        registerNode("worker", Role.WORKER, new VersionRange(2, 3)));
  }

  private static Address getAddress(String nodeId) {
    return new Address(nodeId, 1);
  }

  private ClusterState.Outcome registerNode(String nodeId, Role role, VersionRange range) {
    return applyChange(
        new Change.RegisterNode(
            new NodeInfo(nodeId, role, "host", getAddress(nodeId), 1, "/", index, 1, 1, range),
            List.of(),
            false));
  }

  private ClusterState.Outcome applyChange(Change change) {
    return state.applyChange(change, ++index, 0);
  }

  private static void assertRefused(String expected, ClusterState.Outcome outcome) {
    assertTrue(String.valueOf(outcome.error()).contains(expected), outcome.toString());
  }
}
