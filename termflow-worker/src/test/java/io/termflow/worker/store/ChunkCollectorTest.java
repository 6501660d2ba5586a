package io.termflow.worker.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.ChangeMessage.NeededChunks;
import io.termflow.protocol.message.ChangeMessage.ViewChunks;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.runtime.WorkerDisk;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChunkCollectorTest {
  private static final long VIEW_ID = 7;
  private static final long DELETION_MILLIS = CommittedEpoch.PIN_MILLIS + 15_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final SimulatedMachine machine = cluster.addMachine("worker-0", Role.WORKER, "host-0");
  private final SimulatedProcess process = machine.startProcess();
  private final ChunkStore store =
      new ChunkStore(process, machine.getDisk(), new WorkerDisk(process, machine.getDisk()));
  private CompletableFuture<NeededChunks> response =
      CompletableFuture.failedFuture(
          new TermflowException(SqlState.CANNOT_CONNECT_NOW, "no leader"));

  /** Terms 1 and 2 each store the chunks 0 to 3. */
  @BeforeEach
  void startCollector() {
    for (long term = 1; term <= 2; term++) {
      cluster.await(
          store.storeChunks(
              new StoreChunks(
                  new TaskId(VIEW_ID, term, 0),
                  0,
                  Collections.nCopies(4, new StateDelta.Chunk(false, new byte[10])))),
          1000);
    }
    ChunkCollector.start(
        process,
        new CoordinatorClient() {
          @Override
          @SuppressWarnings("unchecked")
          public <R extends Message> CompletableFuture<R> call(
              Request<R> request, long timeoutMillis) {
            return (CompletableFuture<R>) response;
          }
        },
        store);
  }

  @Test
  void keepsCommittedChunksAndThoseThatTheCurrentTermMayCommit() {
    setNeededChunks(
        new ViewChunks(VIEW_ID, 2, List.of(new ChunkSpan(1, 0, 1, 3), new ChunkSpan(2, 0, 0, 1))));
    cluster.runFor(DELETION_MILLIS);
    assertEquals(List.of("1:1", "1:2", "2:0", "2:1", "2:2", "2:3"), listChunks());
  }

  @Test
  void deletesTheChunksOfADroppedViewOnlyAfterThePinTime() {
    setNeededChunks();
    cluster.runFor(CommittedEpoch.PIN_MILLIS);
    assertEquals(8, listChunks().size());
    cluster.runFor(15_000);
    assertEquals(List.of(), listChunks());
  }

  @Test
  void deletesNothingWithoutAResponseOfTheCoordinator() {
    cluster.runFor(3 * DELETION_MILLIS);
    assertEquals(8, listChunks().size());
  }

  private void setNeededChunks(ViewChunks... views) {
    response = CompletableFuture.completedFuture(new NeededChunks(List.of(views)));
  }

  private List<String> listChunks() {
    return store.getIndex().listLocations().stream()
        .map(location -> location.writer().term() + ":" + location.sequence())
        .toList();
  }
}
