package io.termflow.worker.task;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.read.ChangeReader;
import io.termflow.client.read.EpochClient;
import io.termflow.client.read.PartMemory;
import io.termflow.client.read.ViewReader;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.budget.Budget;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ResultPage;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.worker.runtime.CreditPool;
import io.termflow.worker.runtime.InputCost;
import io.termflow.worker.runtime.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Reads the change of a view from one task to two, whose rows each fill a part. */
class WideRowChangesTest {
  private static final int ROW_COUNT = 40;
  private static final int ROW_BYTES = 10_000;
  private static final long MAX_PART_BYTES = 11_000;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.TEXT);

  private final WorkerFixture worker = new WorkerFixture();
  private final List<Long> admissionByteCounts = new ArrayList<>();

  private int refusedPageCount;

  private final PartMemory memory =
      new PartMemory() {
        @Override
        public long getMaxPartBytes() {
          return MAX_PART_BYTES;
        }

        @Override
        public CompletableFuture<?> awaitBytes(long byteCount) {
          admissionByteCounts.add(byteCount);
          return CompletableFuture.completedFuture(null);
        }

        @Override
        public boolean tryReserveBytes(long byteCount) {
          return true;
        }
      };

  @Test
  void dividesAdjacentRowsAndReadsEachOnce() {
    ChangeReader reader = createReader(memory);
    List<Long> retractedKeys = new ArrayList<>();
    List<Long> insertedKeys = new ArrayList<>();
    while (!reader.isFinished()) {
      List<Batch> part = worker.cluster.await(reader.readNextPart(), 1000);
      long partBytes = part.stream().mapToLong(Batch::estimateBytes).sum();
      assertTrue(partBytes <= 2 * MAX_PART_BYTES, "partBytes is " + partBytes);
      assertTrue(partBytes <= admissionByteCounts.stream().reduce(0L, (_, last) -> last));
      for (Batch batch : part) {
        long key = ((LongVector) batch.getColumn(0)).values()[0];
        (batch.getWeight(0) < 0 ? retractedKeys : insertedKeys).add(key);
      }
    }
    List<Long> expectedKeys = LongStream.range(0, ROW_COUNT).boxed().toList();
    assertEquals(expectedKeys, retractedKeys.stream().sorted().toList());
    assertEquals(expectedKeys, insertedKeys.stream().sorted().toList());
  }

  @Test
  void readsRefusedPagesAgainWithLargerCredit() {
    Budget budget = Budget.createMemoryBudget("worker-0", 1 << 30);
    // The pool lends nothing, so a part has only the credit for which it has waited.
    CreditPool.Account account =
        new CreditPool(worker.services.loop(), budget, 0)
            .openAccount(new CreditPool.Stage(0, InputCost.LINEAR), 0);
    PartCredit credit = new PartCredit(account, 1 << 20);
    ChangeReader reader = createReader(credit, /* stateBytes= */ 1000);
    long[] rowCountsBySign = new long[2];
    while (!reader.isFinished()) {
      for (Batch batch : worker.cluster.await(reader.readNextPart(), 1000)) {
        rowCountsBySign[batch.getWeight(0) < 0 ? 0 : 1] += batch.rowCount();
      }
      credit.finishPart(0);
    }
    assertTrue(refusedPageCount > 0);
    assertArrayEquals(new long[] {ROW_COUNT, ROW_COUNT}, rowCountsBySign);
    assertEquals(0, budget.getUsedBytes());
  }

  private ChangeReader createReader(PartMemory partMemory) {
    return createReader(partMemory, (long) ROW_COUNT * ROW_BYTES);
  }

  private ChangeReader createReader(PartMemory partMemory, long stateBytes) {
    EventLoop loop = worker.services.loop();
    Connection.Handler handler =
        new Connection.Handler() {
          @Override
          public CompletableFuture<? extends Message> handleRequest(
              Connection connection, Request<?> request) {
            return CompletableFuture.completedFuture(readWithinCredit((ReadResult) request));
          }
        };
    ViewReader views =
        new ViewReader(
            loop,
            new EpochClient(loop, worker.services.coordinator()),
            new Peers(loop, "worker-0", handler)::getConnection);
    views.addWorkers(worker.createDeployment(1, null, 1).members());
    return new ChangeReader(
        views,
        new EpochStep(
            WorkerFixture.VIEW_ID, "v", createEpoch(1, stateBytes), createEpoch(2, stateBytes)),
        new ScanSpec(List.of(0, 1), null, List.of(), -1, "UTC"),
        _ -> true,
        partMemory);
  }

  /** The term, the epoch and the task count are equal. */
  private static CommittedEpoch createEpoch(int taskCount, long stateBytes) {
    Checkpoint checkpoint =
        new Checkpoint(
            List.of(new Checkpoint.ChunkRange(taskCount, 0, 1, List.of("worker-0"))),
            stateBytes / taskCount);
    return new CommittedEpoch(
        taskCount,
        taskCount,
        0,
        List.of(),
        Collections.nCopies(taskCount, checkpoint),
        Collections.nCopies(taskCount, "worker-0"));
  }

  private ResultPage readWithinCredit(ReadResult read) {
    ResultPage page = readSlice(read);
    long byteCount = page.batches().stream().mapToLong(Batch::estimateBytes).sum();
    if (byteCount <= read.creditBytes()) {
      return page;
    }
    refusedPageCount++;
    return new ResultPage(List.of(), 0, false, byteCount);
  }

  private static ResultPage readSlice(ReadResult read) {
    long taskCount = read.epoch();
    return new ResultPage(
        IntStream.range(0, (int) (ROW_COUNT / taskCount))
            .filter(read.slice()::containsRow)
            .mapToObj(
                row ->
                    List.of(
                        Value.of(row * taskCount + read.taskIndex()),
                        Value.of("x".repeat(ROW_BYTES))))
            .map(values -> Batch.fromRows(TYPES, List.of(values)))
            .toList(),
        0);
  }
}
