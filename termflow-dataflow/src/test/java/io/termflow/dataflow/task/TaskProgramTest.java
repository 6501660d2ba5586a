package io.termflow.dataflow.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskProgramTest {
  private static final long SECOND = RandomPlans.SECOND;
  private static final PlanNode PAIRS =
      new PlanNode.Scan(0, List.of(DataType.BIGINT, DataType.BIGINT));

  private static Batch createBatch(long weight, long[]... columns) {
    long[] weights = new long[columns[0].length];
    Arrays.fill(weights, weight);
    return new Batch(
        weights.length,
        Arrays.stream(columns).<Vector>map(values -> new LongVector(values, null)).toList(),
        weights);
  }

  private static Batch createDoubles(long weight, double... values) {
    return createBatch(weight, Arrays.stream(values).mapToLong(Double::doubleToLongBits).toArray());
  }

  private static DataflowPlan createGroupedPlan(
      AggregateCall.Kind kind, DataType type, PlanNode input) {
    List<Integer> key = List.of(0);
    return RandomPlans.createPlan(
        new PlanNode.Aggregate(
            new PlanNode.Exchange(input, key),
            key,
            List.of(new AggregateCall(kind, 1, type)),
            true,
            null,
            key),
        key,
        key);
  }

  private static List<List<Value>> readResult(DataflowPlan plan, TaskGroup tasks) {
    return ResultReads.readRows(
        tasks.getResults(), tasks.getEpoch(), ResultReads.createScan(plan, null, List.of(), -1));
  }

  private static long countChainBytes(TaskGroup tasks) {
    return tasks.getChain(0).stream().mapToLong(chunk -> chunk.bytes().length).sum();
  }

  @Test
  void exchangeIsFinalUnlessItsRowsReachAnother() {
    PlanNode direct = new PlanNode.Exchange(PAIRS, List.of(0));
    PlanNode inner =
        new PlanNode.Exchange(new PlanNode.Values(List.of(), PAIRS.getOutputTypes()), List.of(1));
    PlanNode outer =
        new PlanNode.Exchange(new PlanNode.Union(List.of(inner), List.of()), List.of(0));
    DataflowPlan plan =
        RandomPlans.createPlan(
            new PlanNode.Union(List.of(direct, outer), List.of()), List.of(0), null);
    assertEquals(
        List.of(true, false, true), new TaskGroup(plan, 2, new Random(1)).listFinalExchanges());
  }

  @ParameterizedTest
  @CsvSource({"false, -1130, 900", "true, -1130, 900", "true, -130, 40"})
  void roundsFloatSumsCorrectlyAfterRetractions(
      boolean isCompact, int minExponent, int maxExponent) {
    PlanNode scan = new PlanNode.Scan(0, List.of(DataType.DOUBLE));
    DataflowPlan plan =
        RandomPlans.createPlan(
            new PlanNode.Aggregate(
                new PlanNode.Exchange(scan, List.of()),
                List.of(),
                List.of(
                    new AggregateCall(
                        AggregateCall.Kind.SUM, 0, DataType.DOUBLE, isCompact, false)),
                false,
                null,
                List.of()),
            List.of(),
            List.of());
    Random random = new Random(1);
    TaskGroup tasks = new TaskGroup(plan, 2, random);
    double[] previous = {Double.NaN, Double.POSITIVE_INFINITY, Double.MAX_VALUE};
    tasks.runEpoch(0, List.of(createDoubles(7, previous)));
    assertEquals(
        List.of(List.of(Value.of(Double.doubleToLongBits(Double.NaN)))), readResult(plan, tasks));
    for (int epoch = 0; epoch < 500; epoch++) {
      int exponent = random.nextInt(minExponent, maxExponent);
      double[] values =
          random
              .doubles(5, -1, 1)
              .map(value -> Math.scalb(value, exponent + random.nextInt(100)))
              .toArray();
      tasks.runEpoch(0, List.of(createDoubles(7, values), createDoubles(-7, previous)));
      BigDecimal sum =
          Arrays.stream(values)
              .mapToObj(BigDecimal::new)
              .reduce(BigDecimal.ZERO, BigDecimal::add)
              .multiply(BigDecimal.valueOf(7));
      assertEquals(
          sum.doubleValue(),
          Double.longBitsToDouble(readResult(plan, tasks).getFirst().getFirst().getLong()),
          0.0);
      previous = values;
    }
  }

  @Test
  void keepsLastEpochReadableAfterSumOverflow() {
    DataflowPlan plan = createGroupedPlan(AggregateCall.Kind.SUM, DataType.BIGINT, PAIRS);
    TaskGroup tasks = new TaskGroup(plan, 1, new Random(1));
    tasks.runEpoch(0, List.of(createBatch(1, new long[3], new long[] {Long.MAX_VALUE, 5, -5})));
    TermflowException failure =
        assertThrows(
            TermflowException.class,
            () -> tasks.runEpoch(0, List.of(createBatch(1, new long[1], new long[] {1}))));
    assertEquals(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, failure.getSqlState());
    assertFalse(tasks.getResults().getFirst().hasEpoch(2));
    assertEquals(
        List.of(List.of(Value.of(0), Value.of(Long.MAX_VALUE))),
        ResultReads.readRows(
            tasks.getResults(), 1, ResultReads.createScan(plan, null, List.of(), -1)));
  }

  @Test
  void emitsValuesOnceAndReplacesClockRow() {
    List<DataType> types = List.of(DataType.TIMESTAMPTZ);
    PlanNode root =
        new PlanNode.Union(
            List.of(
                new PlanNode.Clock(types),
                new PlanNode.Values(List.of(List.of(Value.NULL)), types)),
            List.of());
    DataflowPlan plan = RandomPlans.createPlan(root, null, List.of());
    TaskGroup tasks = new TaskGroup(plan, 2, new Random(1));
    for (long second : new long[] {5, 5, 6, 9}) {
      tasks.runEpoch(second * SECOND, List.of());
      ResultReads.assertSameRows(
          new PlanModel(List.of(), second * SECOND).evaluateNode(root), readResult(plan, tasks));
      tasks.restoreTasks(5 - tasks.getTaskCount());
    }
  }

  @Test
  void writesNothingIfNoStateChanges() {
    TaskGroup tasks =
        new TaskGroup(
            createGroupedPlan(AggregateCall.Kind.MAX, DataType.BIGINT, PAIRS), 2, new Random(1));
    tasks.runEpoch(0, List.of(createBatch(1, new long[] {1, 2}, new long[] {9, 9})));
    assertTrue(tasks.getDeltaBytes() > 0);
    tasks.runEpoch(SECOND, List.of(createBatch(1, new long[] {1, 2}, new long[] {9, 3})));
    assertEquals(0, tasks.getDeltaBytes());
  }

  @Test
  void boundsChainDespiteFrequentRestores() {
    for (int keyCount : new int[] {20, 50_000}) {
      Random random = new Random(keyCount);
      TaskGroup tasks =
          new TaskGroup(
              createGroupedPlan(AggregateCall.Kind.SUM, DataType.NUMERIC, PAIRS), 1, random);
      tasks.runEpoch(
          0,
          List.of(
              createBatch(
                  1,
                  random.longs(keyCount).toArray(),
                  random.longs(keyCount, 0, 1 << 20).toArray())));
      long snapshotBytes = countChainBytes(tasks);
      int updateCount = Math.max(10, keyCount / 10);
      long[] hotKeys = random.longs(updateCount).toArray();
      for (int epoch = 0; epoch < 150; epoch++) {
        tasks.runEpoch(
            0, List.of(createBatch(1, hotKeys, random.longs(updateCount, 0, 1 << 20).toArray())));
        assertTrue(
            countChainBytes(tasks) < 5 * snapshotBytes,
            "chain of " + countChainBytes(tasks) + " bytes for a snapshot of " + snapshotBytes);
        if (epoch % 3 == 0 && epoch < 50) {
          tasks.restoreTasks(1);
        } else if (epoch % 3 == 0) {
          tasks.recoverTasks(
              List.of(createBatch(1, hotKeys, random.longs(updateCount, 0, 1 << 20).toArray())));
        }
      }
    }
  }

  @Test
  void reusesMemoryOfExpiredRowsAndValues() {
    List<DataType> types = List.of(DataType.TEXT, DataType.TIMESTAMPTZ);
    PlanNode root =
        new PlanNode.TemporalFilter(
            new PlanNode.Scan(0, types),
            null,
            new Expression.Column(1, DataType.TIMESTAMPTZ),
            null);
    TaskGroup tasks = new TaskGroup(RandomPlans.createPlan(root, null, null), 1, new Random(1));
    long earlyBytes = 0;
    for (int second = 0; second < 200; second++) {
      long expiry = (second + 3) * SECOND;
      tasks.runEpoch(
          second * SECOND,
          List.of(
              Batch.fromRows(
                  types,
                  IntStream.range(0, 1000)
                      .mapToObj(index -> List.of(Value.of(index + "@" + expiry), Value.of(expiry)))
                      .toList())));
      tasks.getResults().getFirst().releaseEpochsBefore(tasks.getEpoch());
      earlyBytes = second == 20 ? tasks.getStateBytes() : earlyBytes;
    }
    assertTrue(
        tasks.getStateBytes() < earlyBytes * 5 / 4,
        tasks.getStateBytes() + " bytes, earlier " + earlyBytes);
  }

  @Test
  void boundsAppendOnlyTopNWithinOneLargeEpoch() {
    PlanNode root =
        new PlanNode.TopN(
            new PlanNode.Exchange(PAIRS, List.of(0)),
            List.of(0),
            List.of(new SortKey(1, true, false)),
            1,
            2,
            true,
            true,
            null,
            List.of(0));
    DataflowPlan plan = RandomPlans.createPlan(root, null, List.of(0));
    TaskGroup tasks = new TaskGroup(plan, 1, new Random(1));
    for (long end : new long[] {1_000_000, 2_000_000}) {
      tasks.runEpoch(
          0,
          List.of(
              createBatch(
                  1, new long[1_000_000], LongStream.range(end - 1_000_000, end).toArray())));
      ResultReads.assertSameRows(
          List.of(
              List.of(Value.of(0), Value.of(end - 2), Value.of(2)),
              List.of(Value.of(0), Value.of(end - 3), Value.of(3))),
          readResult(plan, tasks));
    }
    assertTrue(tasks.getStateBytes() < 16_000_000, tasks.getStateBytes() + " bytes");
  }

  @Test
  void refusesNewerChunkFormat() {
    TaskProgram program =
        new TaskPrograms()
            .createProgram(
                RandomPlans.createPlan(PAIRS, null, null), 0, 1, TaskPrograms.NO_EXCHANGES);
    TermflowException failure =
        assertThrows(TermflowException.class, () -> program.restoreChunk(new byte[] {99, 0}));
    assertTrue(failure.getMessage().contains("format version 99"), failure.getMessage());
  }
}
