package io.termflow.worker.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.runtime.WorkerDisk;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ChunkAdmissionTest {
  private static final long CAPACITY_BYTES = 64 << 20;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final SimulatedMachine machine = cluster.addMachine("worker-0", Role.WORKER, "host-0");
  private long nextSequence;

  @Test
  void shortDiskRefusesOnlyTheViewThatKeepsGrowing() {
    machine.getDisk().setCapacityBytes(CAPACITY_BYTES);
    SimulatedProcess process = machine.startProcess();
    ChunkStore store =
        new ChunkStore(process, machine.getDisk(), new WorkerDisk(process, machine.getDisk()));
    SqlState refusal = null;
    while (refusal == null) {
      refusal = storeChunk(store, 1);
    }
    assertEquals(SqlState.DISK_FULL, refusal);
    // The reserve is 24 MiB, of which a view may take 8.
    assertEquals(16, (double) (machine.getDisk().getFreeBytes() >> 20), 2);
    assertNull(storeChunk(store, 2));
    assertEquals(SqlState.DISK_FULL, storeChunk(store, 1));
  }

  /** Stores 1 MiB, and returns the state of the error if that fails. */
  private SqlState storeChunk(ChunkStore store, long viewId) {
    StoreChunks request =
        new StoreChunks(
            new TaskId(viewId, 1, 0),
            nextSequence++,
            List.of(new StateDelta.Chunk(false, new byte[1 << 20])));
    return cluster
        .await(
            store
                .storeChunks(request)
                .handle(
                    (_, failure) ->
                        Optional.ofNullable(failure)
                            .map(cause -> TermflowException.from(cause).getSqlState())),
            1000)
        .orElse(null);
  }
}
