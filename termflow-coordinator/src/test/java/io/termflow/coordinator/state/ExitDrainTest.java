package io.termflow.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.state.NodeRecord.ExitDrain;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ExitDrainTest {
  private static final String WORKER_ID = "worker-0";

  private ClusterState state = new ClusterState();
  private long lastIndex;

  @ParameterizedTest
  @EnumSource(names = {"STARTED", "FINISHED"})
  void onlyFinishedDrainOutlastsDeathAndNoneOutlastsRestart(ExitDrain phase) {
    Member worker = registerProcess();
    applyChange(new Change.SetExitDrain(worker, ExitDrain.STARTED));
    applyChange(new Change.SetExitDrain(worker, phase));
    assertTrue(isDraining());
    applyChange(new Change.DeclareDead(worker));
    assertEquals(phase == ExitDrain.FINISHED, isDraining());
    registerProcess();
    assertFalse(isDraining());
  }

  @Test
  void requestOfPreviousIncarnationHasNoEffect() {
    Member previous = registerProcess();
    applyChange(new Change.SetExitDrain(previous, ExitDrain.STARTED));
    registerProcess();
    applyChange(new Change.SetExitDrain(previous, ExitDrain.STARTED));
    assertFalse(isDraining());
  }

  @Test
  void drainOfOperatorOutlastsRestart() {
    Member worker = registerProcess();
    applyChange(new Change.SetExitDrain(worker, ExitDrain.STARTED));
    state.getNodes().setDraining(WORKER_ID, true);
    applyChange(new Change.SetExitDrain(worker, ExitDrain.FINISHED));
    applyChange(new Change.DeclareDead(worker));
    registerProcess();
    assertTrue(isDraining());
  }

  @Test
  void undrainedWorkerCannotFinishItsDrain() {
    Member worker = registerProcess();
    applyChange(new Change.SetExitDrain(worker, ExitDrain.STARTED));
    state.getNodes().setDraining(WORKER_ID, false);
    applyChange(new Change.SetExitDrain(worker, ExitDrain.FINISHED));
    assertFalse(isDraining());
  }

  private Member registerProcess() {
    Address address = new Address("host", 1);
    NodeInfo info = new NodeInfo(WORKER_ID, Role.WORKER, "host", address, 1, "", lastIndex, 1, 1);
    applyChange(new Change.RegisterNode(info, List.of(), false));
    return state.getNodes().getNode(WORKER_ID).toMember();
  }

  /** Each change is followed by a round trip through a snapshot. */
  private void applyChange(Change change) {
    state.applyChange(change, ++lastIndex, 0);
    state = ClusterState.decodeSnapshot(state.encodeSnapshot());
  }

  private boolean isDraining() {
    return state.getNodes().getNode(WORKER_ID).isDraining();
  }
}
