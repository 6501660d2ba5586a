package io.termflow.dataflow.task;

import static io.termflow.dataflow.task.RandomPlans.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.MemorySpillFile;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.AggregateCall.Kind;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares tasks that have a large buffer pool with tasks whose buffers have the minimum size. */
class MergeBufferTest {
  /** The key, the expiry and a value. */
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.TIMESTAMPTZ, DataType.BIGINT);

  private static final List<Integer> KEYS = List.of(0);
  private static final List<AggregateCall> CALLS =
      List.of(
          new AggregateCall(Kind.COUNT, -1, DataType.BIGINT),
          new AggregateCall(Kind.MIN, 2, DataType.BIGINT));
  private static final int KEY_COUNT = 80_000;
  private static final int BATCH_COUNT = 100;
  private static final long POOL_BYTES = 2L << 30;

  private final Random random = new Random(1);

  @Test
  void slidingAggregateStoresOnePanePerGroupAndSecond() {
    DataflowPlan plan =
        RandomPlans.createPlan(
            new PlanNode.SlidingAggregate(
                new PlanNode.Exchange(new PlanNode.Scan(0, TYPES), KEYS),
                KEYS,
                CALLS,
                1,
                List.of(),
                KEYS),
            KEYS,
            KEYS);
    TaskGroup minimal = new TaskGroup(plan, 1, random);
    TaskGroup large = createPooledTasks(plan);
    for (int second = 1; second <= 3; second++) {
      List<Batch> batches = createBatches(second <= 2 ? BATCH_COUNT : 0, second + 2);
      minimal.runEpoch(second * SECOND, batches);
      large.runEpoch(second * SECOND, batches);
      ResultReads.assertSameRows(readRows(plan, minimal), readRows(plan, large));
      assertTrue(
          batches.isEmpty() || large.getDeltaBytes() < minimal.getDeltaBytes(), "second " + second);
    }
  }

  @Test
  void partialAggregateMergesWholeEpochAndThenFreesItsTable() {
    PlanNode partial = new PlanNode.PartialAggregate(new PlanNode.Scan(0, TYPES), KEYS, CALLS);
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(Kind.COUNT, -1, DataType.BIGINT),
            new AggregateCall(Kind.SUM, 1, DataType.BIGINT));
    DataflowPlan plan =
        RandomPlans.createPlan(
            new PlanNode.Aggregate(
                new PlanNode.Exchange(partial, List.of()), List.of(), calls, true, null, List.of()),
            List.of(),
            List.of());
    TaskGroup tasks = createPooledTasks(plan);
    List<Batch> batches = createBatches(BATCH_COUNT, 1);
    long keyCount =
        batches.stream()
            .flatMapToLong(batch -> Arrays.stream(((LongVector) batch.getColumn(0)).values()))
            .distinct()
            .count();
    long rowCount = (long) BATCH_COUNT * Batch.TARGET_ROW_COUNT;

    tasks.runEpoch(SECOND, batches);
    assertEquals(List.of(List.of(Value.of(keyCount), Value.of(rowCount))), readRows(plan, tasks));

    long grownBytes = tasks.getStateBytes();
    Batch row = batches.getFirst().slice(0, 1);
    tasks.runEpoch(SECOND, List.of(row, row));
    assertTrue(
        tasks.getStateBytes() < grownBytes / 2,
        tasks.getStateBytes() + " of " + grownBytes + " bytes remain");

    tasks.runEpoch(SECOND, batches);
    assertEquals(
        List.of(List.of(Value.of(2 * keyCount + 1), Value.of(2 * rowCount + 2))),
        readRows(plan, tasks));
  }

  private TaskGroup createPooledTasks(DataflowPlan plan) {
    return new TaskGroup(
        plan, 1, random, new MemorySpillFile().createPool(POOL_BYTES)::createSpace);
  }

  private List<Batch> createBatches(int batchCount, long expirySecond) {
    return Stream.generate(
            () ->
                new Batch(
                    Batch.TARGET_ROW_COUNT,
                    List.of(
                        createColumn(0, KEY_COUNT),
                        createColumn(expirySecond * SECOND, expirySecond * SECOND + 1),
                        createColumn(0, 1000)),
                    null))
        .limit(batchCount)
        .toList();
  }

  private LongVector createColumn(long origin, long bound) {
    return new LongVector(random.longs(Batch.TARGET_ROW_COUNT, origin, bound).toArray(), null);
  }

  private static List<List<Value>> readRows(DataflowPlan plan, TaskGroup tasks) {
    return ResultReads.readRows(
        tasks.getResults(), tasks.getEpoch(), ResultReads.createScan(plan, null, List.of(), -1));
  }
}
