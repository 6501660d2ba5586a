package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StateTableTest {
  /**
   * The keys are dense, drift and have outliers, which activates and moves the direct key cache.
   */
  @Test
  void findsTheSameRowsAsAMap() {
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      StateTable table =
          new StateStore(0, 1)
              .createTransientTable(
                  new TableSpec(List.of(DataType.BIGINT, DataType.BIGINT)).setKeyCount(2));
      long origin = new long[] {0, Long.MAX_VALUE - 50, RowStore.NULL_WORD - 9}[seed % 3];
      long stride = seed % 2 == 0 ? 1 : 60_000_000;
      // A wide second column leaves no index bits for the first, which becomes a tag.
      int spread = seed < 6 ? 1 : 5000;
      Map<List<Value>, Integer> expectedRows = new LinkedHashMap<>();
      int[] rows = new int[Batch.TARGET_ROW_COUNT];
      for (int step = 0; step < 60; step++) {
        List<List<Value>> keys = new ArrayList<>();
        for (int count = random.nextInt(1, 2000); count > 0; count--) {
          Value first = Value.of(origin + (step / 8 + random.nextInt(3)) * stride);
          Value second = Value.of(random.nextInt(40) * spread - random.nextInt(2));
          int outlierKind = step % 4 == 0 ? random.nextInt(100) : -1;
          keys.add(
              List.of(
                  outlierKind == 0
                      ? Value.NULL
                      : outlierKind == 1 ? Value.of(RowStore.NULL_WORD) : first,
                  outlierKind == 2 ? Value.of(random.nextLong()) : second));
        }
        int oldCount = expectedRows.size();
        int insertedCount = table.findOrInsertRows(Batch.fromRows(table.getTypes(), keys), rows);
        Batch stored = table.gatherRows(2, rows, keys.size(), null);
        for (int position = 0; position < keys.size(); position++) {
          assertEquals(keys.get(position), stored.getRow(position), "seed " + seed);
          expectedRows.putIfAbsent(keys.get(position), rows[position]);
          assertEquals(expectedRows.get(keys.get(position)), rows[position], "seed " + seed);
        }
        assertEquals(expectedRows.size() - oldCount, insertedCount, "seed " + seed);
        int[] deletedRows =
            expectedRows.values().stream()
                .filter(_ -> random.nextInt(10) == 0)
                .mapToInt(row -> row)
                .toArray();
        table.deleteRows(deletedRows, deletedRows.length);
        if (random.nextInt(15) == 0) {
          table.clear();
        }
        expectedRows.values().removeIf(row -> !table.isLive(row));
      }
    }
  }
}
