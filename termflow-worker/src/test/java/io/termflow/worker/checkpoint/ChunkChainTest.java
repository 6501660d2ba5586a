package io.termflow.worker.checkpoint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkChainTest {
  private static WorkerEndpoint createWorker(String nodeId, long incarnation) {
    return new WorkerEndpoint(nodeId, incarnation, nodeId, new Address(nodeId, 1));
  }

  private static Checkpoint.ChunkRange createRange(
      long term, long first, long end, String... holders) {
    return new Checkpoint.ChunkRange(term, first, end, List.of(holders));
  }

  @Test
  void tracksHoldersThroughTrimmingAndRepair() {
    WorkerEndpoint self = createWorker("z", 1);
    WorkerEndpoint holder = createWorker("b", 1);
    ChunkChain chain = new ChunkChain("z", List.of(createRange(1, 4, 10, "a", "z")));
    chain.addChunks(3, 0, 2, List.of(self, holder));
    chain.addChunks(3, 2, 5, List.of(self, holder));
    chain.trimChain(9);
    assertEquals(
        List.of(createRange(1, 6, 10, "z", "a"), createRange(3, 0, 5, "z", "b")),
        chain.describeCheckpoint(0).ranges());

    chain.confirmChunks(holder, 1, 4, 8);
    assertEquals(createRange(1, 8, 10, "z", "a"), chain.findUnconfirmedRange(holder));
    chain.confirmChunks(holder, 1, 8, 10);
    assertNull(chain.findUnconfirmedRange(holder));
    assertEquals(createRange(3, 0, 5, "z", "b"), chain.findUnconfirmedRange(createWorker("b", 2)));

    chain.retainHolders(List.of(self, holder));
    assertEquals(
        List.of(createRange(1, 6, 10, "z", "b"), createRange(3, 0, 5, "z", "b")),
        chain.describeCheckpoint(0).ranges());
  }
}
