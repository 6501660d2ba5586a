package io.termflow.worker.task;

import static io.termflow.worker.task.WorkerFixture.countRows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskStateTest {
  private final WorkerFixture worker = new WorkerFixture();
  private final TaskState state = worker.createState();
  private final CommittedEpoch first = worker.runEpoch();
  private final CommittedEpoch second = worker.runEpoch();

  @Test
  void advancesThroughCommittedEpochsAndNeverBack() {
    worker.loadEpoch(state, first);
    assertEquals(-1, countRows(state, 1, 2));
    CompletableFuture<?> arrival = state.awaitEpoch(2);
    worker.cluster.runFor(100);
    assertFalse(arrival.isDone());
    worker.loadEpoch(state, second);
    assertTrue(arrival.isDone());
    assertEquals(List.of(1, 2), List.of(countRows(state, 1, 1), countRows(state, 1, 2)));
    assertFalse(state.canLoad(first));
  }

  @Test
  void loadedStateIsTakenOverOnlyAtItsParallelism() {
    worker.loadEpoch(state, first);
    assertFalse(state.takeOver(worker.createDeployment(2, second, 2), TaskPrograms.NO_EXCHANGES));
    Deploy deployment = worker.createDeployment(2, second, 1);
    assertTrue(state.takeOver(deployment, TaskPrograms.NO_EXCHANGES));
    assertEquals(new RestoreMode.Standby(second), state.getRestoreMode(deployment));
  }

  @Test
  void rollbackDiscardsTheUncommittedEpoch() {
    Deploy deployment = worker.createDeployment(2, first, 1);
    assertTrue(worker.owner.takeOver(deployment, TaskPrograms.NO_EXCHANGES));
    assertEquals(new RestoreMode.Rollback(first), worker.owner.getRestoreMode(deployment));
    WorkerFixture.finishRestore(worker.owner, 1);
    assertEquals(1, countRows(worker.owner, 1, 1));
    assertEquals(-1, countRows(worker.owner, 2, 2));
  }

  @Test
  void abortedEpochIsNotMistakenForThatOfAnotherTerm() {
    CommittedEpoch other =
        new CommittedEpoch(2, 2, 0, List.of(), second.checkpoints(), second.owners());
    assertEquals(-1, countRows(worker.owner, 2, 2));
    assertFalse(
        worker.owner.takeOver(worker.createDeployment(3, other, 1), TaskPrograms.NO_EXCHANGES));
  }

  @Test
  void closingReleasesAllPages() {
    worker.loadEpoch(state, second);
    state.close();
    worker.owner.close();
    assertEquals(0, worker.services.memory().getBufferPool().getUsedBytes());
  }
}
