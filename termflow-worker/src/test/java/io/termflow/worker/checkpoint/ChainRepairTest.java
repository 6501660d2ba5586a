package io.termflow.worker.checkpoint;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.FetchedChunks;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.runtime.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChainRepairTest {
  private static final int CHUNK_COUNT = 20;
  private static final long STORE_MILLIS = 100;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final Holder owner = new Holder("owner", CHUNK_COUNT);
  private final Holder first = new Holder("first", CHUNK_COUNT);
  private final Holder second = new Holder("second", 0);
  private final Peers peers = new Peers(owner.process, "owner", owner);
  private final HolderSet holders =
      new HolderSet(
          owner.process, peers, new HolderPolicy(List.of(first.endpoint, second.endpoint), 3));
  private final ChunkChain chain = new ChunkChain("owner", List.of());

  /** Has the chunks before {@code endSequence}, and returns one per fetch. */
  private final class Holder implements Connection.Handler {
    final SimulatedProcess process;
    final WorkerEndpoint endpoint;
    long endSequence;
    boolean isDiskFull;

    Holder(String nodeId, long endSequence) {
      this.endSequence = endSequence;
      process = cluster.addMachine(nodeId, Role.WORKER, nodeId).startProcess();
      Address address = process.listen(List.of(new NodeEnvironment.Acceptor(process, this)));
      endpoint = new WorkerEndpoint(nodeId, 1, nodeId, address);
    }

    @Override
    public CompletableFuture<? extends Message> handleRequest(
        Connection connection, Request<?> request) {
      if (request instanceof FetchChunks fetch) {
        long sequence = fetch.firstSequence();
        return CompletableFuture.completedFuture(
            new FetchedChunks(sequence < endSequence ? sequence + 1 : sequence, List.of()));
      }
      if (isDiskFull) {
        throw new TermflowException(SqlState.DISK_FULL, "the disk is full");
      }
      endSequence++;
      return process.createDelay(STORE_MILLIS).thenApply(_ -> Message.DONE);
    }
  }

  private void checkSecondHolderReceivesChain(List<WorkerEndpoint> initialHolders) {
    chain.addChunks(1, 0, CHUNK_COUNT, initialHolders);
    ChunkFetcher fetcher =
        new ChunkFetcher(
            owner.process, peers, () -> CompletableFuture.completedFuture(initialHolders));
    new ChainRepair(owner.process, new TaskId(1, 1, 0), chain, holders, owner.endpoint, fetcher)
        .startIfNeeded();
    cluster.runFor(
        WorkerTiming.CHAIN_REPAIR_DELAY.getMillis() + CHUNK_COUNT * STORE_MILLIS * 3 / 2);
    Checkpoint checkpoint = chain.describeCheckpoint(0);
    assertTrue(
        checkpoint.ranges().stream().allMatch(range -> range.holders().contains("second")),
        checkpoint::toString);
  }

  @Test
  void thirdCopyIsNotPaced() {
    checkSecondHolderReceivesChain(List.of(owner.endpoint, first.endpoint));
  }

  @Test
  void slowHolderDoesNotStopTheCopyToAnother() {
    holders.markSlow(first.endpoint);
    checkSecondHolderReceivesChain(List.of(owner.endpoint));
  }

  @Test
  void fullLocalDiskDoesNotStopTheCopyToAnotherHolder() {
    owner.endSequence = 0;
    owner.isDiskFull = true;
    checkSecondHolderReceivesChain(List.of(first.endpoint));
  }
}
