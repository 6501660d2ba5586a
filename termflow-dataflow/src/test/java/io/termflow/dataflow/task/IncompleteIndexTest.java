package io.termflow.dataflow.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.ResultStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A scan that has begun without its index continues with it, once it is built. */
class IncompleteIndexTest {
  private static final int ROW_COUNT = 50 * Batch.TARGET_ROW_COUNT;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final SortKey SCORE = new SortKey(1, false, false);
  private static final List<Integer> KEY = List.of(0);
  private static final DataflowPlan PLAN =
      RandomPlans.createPlan(
          new PlanNode.Aggregate(
              new PlanNode.Exchange(new PlanNode.Scan(0, TYPES), KEY),
              KEY,
              List.of(new AggregateCall(AggregateCall.Kind.MAX, 1, DataType.BIGINT)),
              true,
              null,
              KEY),
          KEY,
          KEY);
  private static final Expression SCORE_IS_ZERO =
      Expressions.createCall(
          Expressions.EQUAL,
          DataType.BOOLEAN,
          new Expression.Column(1, DataType.BIGINT),
          new Expression.Literal(Value.of(0L), DataType.BIGINT));

  private final List<List<Value>> rows =
      LongStream.range(0, ROW_COUNT)
          .mapToObj(id -> List.of(Value.of(id), Value.of(id * 7919 % 20_000)))
          .toList();
  private final List<List<Value>> zeroRows =
      rows.stream().filter(row -> row.getLast().getLong() == 0).toList();

  /** Builds the index and changes {@code zeroRows} after a fifth of the scan. */
  private List<List<Value>> readDuringBuild(ScanSpec scan) {
    TaskGroup tasks = new TaskGroup(PLAN, 1, new Random(1));
    List<Batch> batches = new ArrayList<>();
    for (int start = 0; start < ROW_COUNT; start += Batch.TARGET_ROW_COUNT) {
      batches.add(Batch.fromRows(TYPES, rows.subList(start, start + Batch.TARGET_ROW_COUNT)));
    }
    tasks.runEpoch(0, batches);
    ResultStore result = tasks.getResults().getFirst();
    List<List<Value>> actual = new ArrayList<>();
    try (ResultStore.Cursor cursor =
        result.openCursor(tasks.getEpoch(), scan.withIndex(List.of(SCORE)))) {
      for (int step = 0; step < 10; step++) {
        assertTrue(ResultReads.readBatch(cursor, actual));
      }
      List<List<Value>> changes =
          zeroRows.stream().map(row -> List.of(row.getFirst(), Value.of(99_999L))).toList();
      tasks.runEpoch(0, List.of(Batch.fromRows(TYPES, changes)));
      while (result.hasIndexWork()) {
        assertTrue(result.runIndexStep());
      }
      int stepCount = 0;
      while (ResultReads.readBatch(cursor, actual)) {
        stepCount++;
      }
      assertTrue(stepCount < 15, stepCount + " steps after the build");
    }
    return actual;
  }

  @Test
  void returnsEachMatchingRowOnce() {
    ResultReads.assertSameRows(
        zeroRows, readDuringBuild(ResultReads.createScan(PLAN, SCORE_IS_ZERO, List.of(), -1)));
  }

  @Test
  void fillsALimitWithDistinctRows() {
    List<List<Value>> actual =
        readDuringBuild(ResultReads.createScan(PLAN, SCORE_IS_ZERO, List.of(), 9));
    assertEquals(9, actual.size());
    assertEquals(9, Set.copyOf(actual).size());
    assertTrue(zeroRows.containsAll(actual));
  }

  @Test
  void returnsTheFirstRowsOfBothPartsOfTheTable() {
    List<List<Value>> expected =
        rows.stream()
            .sorted(
                Comparator.<List<Value>>comparingLong(row -> row.getLast().getLong())
                    .thenComparingLong(row -> row.getFirst().getLong()))
            .limit(30)
            .toList();
    List<SortKey> order = List.of(SCORE, new SortKey(0, false, false));
    ResultReads.assertSameRows(
        expected, readDuringBuild(ResultReads.createScan(PLAN, null, order, 30)));
  }
}
