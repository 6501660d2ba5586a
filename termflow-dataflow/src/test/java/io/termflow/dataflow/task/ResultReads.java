package io.termflow.dataflow.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.ResultStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads result stores. */
final class ResultReads {
  private ResultReads() {}

  static ScanSpec createScan(
      DataflowPlan plan, @Nullable Expression filter, List<SortKey> order, long limit) {
    return new ScanSpec(
        ColumnLists.createRange(plan.root().getOutputTypes().size()), filter, order, limit, "UTC");
  }

  static List<List<Value>> readRows(List<ResultStore> results, long epoch, ScanSpec scan) {
    List<List<Value>> rows = new ArrayList<>();
    for (ResultStore result : results) {
      try (ResultStore.Cursor cursor = result.openCursor(epoch, scan)) {
        for (boolean hasMore = true; hasMore; ) {
          hasMore = readBatch(cursor, rows);
        }
      }
    }
    return rows;
  }

  /** Appends the cursor's next rows; returns false at its end. */
  static boolean readBatch(ResultStore.Cursor cursor, List<List<Value>> rows) {
    Batch batch = cursor.readBatch();
    if (batch != null) {
      appendRows(batch, rows);
    }
    return batch != null;
  }

  static void appendRows(Batch batch, List<List<Value>> rows) {
    for (int row = 0; row < batch.rowCount(); row++) {
      assertTrue(batch.getWeight(row) > 0, "result weights are positive");
      rows.addAll(Collections.nCopies((int) batch.getWeight(row), batch.getRow(row)));
    }
  }

  static void assertSameRows(List<List<Value>> expected, List<List<Value>> actual) {
    Map<List<Value>, Integer> differences = new HashMap<>();
    expected.forEach(row -> differences.merge(row, -1, Integer::sum));
    actual.forEach(row -> differences.merge(row, 1, Integer::sum));
    assertEquals(
        List.of(),
        differences.entrySet().stream().filter(entry -> entry.getValue() != 0).limit(4).toList(),
        "excess copies of rows");
  }
}
