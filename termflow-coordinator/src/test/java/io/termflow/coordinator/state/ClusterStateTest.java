package io.termflow.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.TestNodes;
import io.termflow.coordinator.TestRelations;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.failure.FailedRow;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Password;
import io.termflow.protocol.model.SqlRole;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
  private static final long TABLE_ID = 1;
  private static final long VIEW_ID = 2;
  private static final List<Member> MEMBERS = List.of(new Member("a", 1), new Member("b", 1));

  private final ClusterState state = new ClusterState();

  ClusterStateTest() {
    for (Member member : MEMBERS) {
      applyChange(TestNodes.createWorkerRegistration(member.nodeId()));
    }
    applyChange(new Change.AlterCatalog(1, TestRelations.createTable("events")));
    applyChange(new Change.AlterCatalog(2, TestRelations.createView("totals", TABLE_ID, 0)));
    applyChange(createPlacement(1));
    assertTrue(applyChange(createCommit(1, 1, 5, 50, 2)));
  }

  private boolean applyChange(Change change) {
    return state.applyChange(change, 1, 0).isApplied();
  }

  private static Change createPlacement(long currentTerm) {
    return new Change.PlaceView(VIEW_ID, currentTerm, MEMBERS, 2, "test", null);
  }

  private static Change.CommitEpoch createCommit(
      long term, long epoch, long timeMicros, long endOffset, int taskCount) {
    return new Change.CommitEpoch(
        VIEW_ID,
        term,
        epoch,
        timeMicros,
        List.of(new PartitionRange(TABLE_ID, 0, 0, endOffset)),
        Collections.nCopies(taskCount, new Checkpoint(List.of(), 0)));
  }

  @Test
  void failingRowKeepsTheFreshTimeOfTheLastGoodEpoch() {
    Change.CommitEpoch good = createCommit(1, 2, 900, 60, 2).withFreshMicros(100);
    assertTrue(applyChange(good));
    FailedRow row = new FailedRow(0, List.of(), SqlState.DIVISION_BY_ZERO, "division by zero", 1);
    assertTrue(
        applyChange(
            new Change.CommitEpoch(
                VIEW_ID, 1, 3, 900, good.offsets(), good.checkpoints(), row, 0)));
    assertEquals(100, state.getRetainedEpochs().findFailure(VIEW_ID).freshMicros());
  }

  @Test
  void commitNeedsTheNextEpochEveryTaskAndNoDecrease() {
    assertFalse(applyChange(createCommit(1, 1, 5, 50, 2)));
    assertFalse(applyChange(createCommit(1, 3, 5, 50, 2)));
    assertFalse(applyChange(createCommit(1, 2, 5, 50, 1)));
    assertFalse(applyChange(createCommit(1, 2, 4, 50, 2)));
    assertFalse(applyChange(createCommit(1, 2, 5, 49, 2)));
    assertFalse(applyChange(createCommit(2, 2, 5, 50, 2)));
    assertTrue(applyChange(createCommit(1, 2, 5, 50, 2)));
  }

  @Test
  void lateCommitOfASupersededTermIsRejected() {
    assertTrue(applyChange(createPlacement(1)));
    assertFalse(applyChange(createCommit(1, 2, 5, 50, 2)));
    assertFalse(applyChange(new Change.SuspendView(VIEW_ID, 1, SqlState.DIVISION_BY_ZERO, "late")));
    assertEquals(1, state.findView(VIEW_ID).getCommittedEpoch());
  }

  @Test
  void termIsIssuedOnceAndNeverToADeadIncarnation() {
    assertTrue(applyChange(createPlacement(1)));
    assertFalse(applyChange(createPlacement(1)));
    assertTrue(applyChange(new Change.DeclareDead(MEMBERS.getFirst())));
    assertFalse(applyChange(createPlacement(2)));
    assertEquals(2, state.findView(VIEW_ID).term());
  }

  @Test
  void snapshotPreservesTheStateAndBoundsTheHistory() {
    for (int term = 1; term < 5000; term++) {
      applyChange(createPlacement(term));
    }
    applyChange(new Change.SetChannelHold(VIEW_ID, 3));
    ClusterState copy = ClusterState.decodeSnapshot(state.encodeSnapshot());

    assertArrayEquals(state.encodeSnapshot(), copy.encodeSnapshot());
    assertEquals(state.findView(VIEW_ID), copy.findView(VIEW_ID));
    assertEquals(4097, copy.listResets().size());
    assertEquals(state.findResponse(2), copy.findResponse(2));
  }

  @Test
  void snapshotPreservesRoles() {
    var attributes =
        new CatalogMessage.RoleAttributes(
            AccessLevel.ADMINISTRATOR, true, new Password.StoredPassword("verifier"));
    assertTrue(
        applyChange(
            new Change.AlterCatalog(100, new CatalogMessage.AddRole("operator", attributes))));
    assertFalse(
        applyChange(
            new Change.AlterCatalog(
                101, new CatalogMessage.RemoveRoles(List.of("termflow", "operator"), false))));
    assertTrue(
        applyChange(
            new Change.AlterCatalog(
                102, new CatalogMessage.RemoveRoles(List.of("termflow"), false))));
    List<SqlRole> roles =
        ClusterState.decodeSnapshot(state.encodeSnapshot()).getCatalog().getAccess().listRoles();

    assertEquals(state.getCatalog().getAccess().listRoles(), roles);
    assertEquals(List.of("operator"), roles.stream().map(SqlRole::name).toList());
    assertFalse(roles.toString().contains("verifier"));
  }

  @Test
  void newerFormatIsRefused() {
    byte[] snapshot = state.encodeSnapshot();
    snapshot[0]++;
    assertTrue(
        assertThrows(TermflowException.class, () -> ClusterState.decodeSnapshot(snapshot))
            .getMessage()
            .contains("format version " + snapshot[0]));
  }
}
