package io.termflow.dataflow.task;

import static io.termflow.dataflow.task.RandomPlans.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.AggregateCall.Kind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.result.RowSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The result has a key, its row count, and the maximum of its values. */
class ChangeCursorTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);

  @Test
  void omitsRowsWhoseScannedColumnsAreUnchanged() {
    List<Integer> keys = List.of(0);
    PlanNode aggregate =
        new PlanNode.Aggregate(
            new PlanNode.Exchange(new PlanNode.Scan(0, TYPES), keys),
            keys,
            List.of(
                new AggregateCall(Kind.COUNT, -1, DataType.BIGINT),
                new AggregateCall(Kind.MAX, 1, DataType.BIGINT)),
            true,
            null,
            keys);
    TaskGroup tasks =
        new TaskGroup(RandomPlans.createPlan(aggregate, keys, keys), 1, new Random(1));
    tasks.runEpoch(
        SECOND, List.of(Batch.fromRows(TYPES, List.of(createRow(1, 10), createRow(2, 20)))));
    tasks.runEpoch(
        SECOND, List.of(Batch.fromRows(TYPES, List.of(createRow(1, 5), createRow(2, 25)))));

    assertEquals(
        List.of(Map.entry(createRow(2, 20), -1L), Map.entry(createRow(2, 25), 1L)),
        readChanges(tasks, List.of(0, 2)));
    assertEquals(4, readChanges(tasks, List.of(0, 1)).size());
  }

  private static List<Value> createRow(long key, long value) {
    return List.of(Value.of(key), Value.of(value));
  }

  /** Returns the rows and weights of the changes of epoch 2. */
  private static List<Map.Entry<List<Value>, Long>> readChanges(
      TaskGroup tasks, List<Integer> columns) {
    ScanSpec scan = new ScanSpec(columns, null, List.of(), -1, "UTC");
    List<Map.Entry<List<Value>, Long>> changes = new ArrayList<>();
    try (ResultStore.Cursor cursor =
        tasks.getResults().getFirst().openChangeCursor(1, 2, scan, RowSlice.ALL)) {
      for (Batch batch; (batch = cursor.readBatch()) != null; ) {
        for (int row = 0; row < batch.rowCount(); row++) {
          changes.add(Map.entry(batch.getRow(row), batch.getWeight(row)));
        }
      }
    }
    return changes;
  }
}
