package io.termflow.dataflow.task;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.ResultStore;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An index on the key follows the rows that appear and disappear without an insertion. */
class KeyOrderTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final List<Integer> KEY = List.of(0);
  private static final List<SortKey> KEY_ORDER = List.of(new SortKey(0, false, false));
  private static final DataflowPlan PLAN =
      RandomPlans.createPlan(
          new PlanNode.Aggregate(
              new PlanNode.Exchange(new PlanNode.Scan(0, TYPES), KEY),
              KEY,
              List.of(new AggregateCall(AggregateCall.Kind.SUM, 1, DataType.BIGINT)),
              true,
              null,
              KEY),
          KEY,
          KEY);

  @Test
  void keepsARowWhoseSumOverflowedInAnAbortedEpoch() {
    List<List<Value>> rows =
        LongStream.range(0, 500)
            .mapToObj(key -> List.of(Value.of(key), Value.of(Long.MAX_VALUE)))
            .toList();
    for (int seed = 0; seed < 50; seed++) {
      TaskGroup tasks = new TaskGroup(PLAN, 1, new Random(seed));
      tasks.recordFailingRows();
      tasks.runEpoch(0, List.of(Batch.fromRows(TYPES, rows)));
      buildKeyOrder(tasks);
      tasks.recoverTasks(List.of(Batch.fromRows(TYPES, rows.subList(0, 1))));
      tasks.runEpoch(0, List.of());
      buildKeyOrder(tasks);
      tasks.runEpoch(0, List.of());
      ScanSpec scan = ResultReads.createScan(PLAN, null, KEY_ORDER, 1).withIndex(KEY_ORDER);
      assertTrue(
          ResultReads.readRows(tasks.getResults(), tasks.getEpoch(), scan)
              .contains(rows.getFirst()),
          "seed " + seed);
    }
  }

  private static void buildKeyOrder(TaskGroup tasks) {
    ResultStore result = tasks.getResults().getFirst();
    while (!result.requestIndex(KEY_ORDER)) {
      assertTrue(result.runIndexStep());
    }
  }
}
