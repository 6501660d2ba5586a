package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.MemorySpillFile;
import io.termflow.dataflow.paging.PageSpace;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpilledTableTest {
  private static final int LIMIT_BYTES = 2 << 20;
  private static final int KEY_COUNT = 100_000;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final List<DataType> TYPES = List.of(DataType.TEXT, TableSpec.WORD);

  @Test
  void textKeysAreFoundAndExpireInATableOfSeveralTimesTheLimit() {
    MemorySpillFile file = new MemorySpillFile();
    PageSpace space = file.createPool(LIMIT_BYTES).createSpace();
    StateStore store = new StateStore(0, 1, space);
    StateTable table = store.createTable(new TableSpec(TYPES).setKeyCount(1).setExpiryColumn(1));
    int[] rows = new int[Batch.TARGET_ROW_COUNT];
    for (int first = 0; first < KEY_COUNT; first += BATCH_ROW_COUNT) {
      assertEquals(BATCH_ROW_COUNT, table.findOrInsertRows(createBatch(first), rows));
      store.enforceMemoryLimit();
      assertTrue(file.budget.getUsedBytes() + space.getUnpagedBytes() < 1.05 * LIMIT_BYTES);
    }
    assertTrue(store.getStateBytes() > 3 * LIMIT_BYTES, store.getStateBytes() + " bytes");
    while (table.hasExpiredRows(1)) {
      table.deleteRows(rows, table.pollExpiredRows(1, rows));
    }
    store.beginCheckpoint();
    while (!store.runCheckpointStep()) {
      store.enforceMemoryLimit();
    }
    for (int first = 0; first < KEY_COUNT; first += BATCH_ROW_COUNT) {
      Batch batch = createBatch(first);
      table.findRows(batch, rows);
      for (int index = 0; index < BATCH_ROW_COUNT; index++) {
        assertEquals((first + index) % 3 == 2, rows[index] >= 0);
        assertTrue(rows[index] < 0 || table.hasValue(rows[index], 0, batch.getColumn(0), index));
      }
    }
  }

  private static Batch createBatch(int firstKey) {
    return Batch.fromRows(
        TYPES,
        IntStream.range(firstKey, firstKey + BATCH_ROW_COUNT)
            .mapToObj(
                key -> List.of(Value.of("the shipment with number " + key), Value.of(key % 3)))
            .toList());
  }
}
