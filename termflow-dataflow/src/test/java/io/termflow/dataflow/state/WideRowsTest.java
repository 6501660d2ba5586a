package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class WideRowsTest {
  private static final int ROW_COUNT = 400;
  private static final int VALUE_BYTES = 60_000;

  @Test
  void limitsChunksOfDistinctValues() {
    checkCheckpoint(ROW_COUNT);
  }

  @Test
  void writesRepeatedValuesOnce() {
    checkCheckpoint(50);
  }

  @Test
  void limitsGatheredBytesOfDistinctValuesOnly() {
    int[] rows = new int[Batch.TARGET_ROW_COUNT];
    assertEquals(
        Math.ceilDiv(2 << 20, VALUE_BYTES),
        fillTable(new StateStore(0, 1), ROW_COUNT).scanRowsWithinLimit(0, rows));
    assertEquals(ROW_COUNT, fillTable(new StateStore(0, 1), 10).scanRowsWithinLimit(0, rows));
  }

  private static void checkCheckpoint(int distinctCount) {
    StateStore store = new StateStore(0, 1);
    fillTable(store, distinctCount);
    store.beginCheckpoint();
    while (!store.runCheckpointStep()) {}
    StateDelta delta = store.takeDelta();
    assertEquals(distinctCount, delta.countBytes() / VALUE_BYTES);

    StateStore restoredStore = new StateStore(0, 1);
    StateTable restoredTable = createTable(restoredStore);
    for (StateDelta.Chunk chunk : delta.chunks()) {
      assertTrue(chunk.bytes().length < 1 << 20, "chunk of " + chunk.bytes().length + " bytes");
      restoredStore.restoreChunk(chunk.bytes());
    }
    while (!restoredStore.finishRestore()) {}
    assertEquals(ROW_COUNT, restoredTable.getRowCount());
    for (int row = 0; row < ROW_COUNT; row++) {
      assertArrayEquals(createValue(row % distinctCount), restoredTable.getBytes(row, 0));
    }
  }

  private static StateTable createTable(StateStore store) {
    return store.createTable(new TableSpec(List.of(DataType.of(TypeKind.BYTEA))));
  }

  private static StateTable fillTable(StateStore store, int distinctCount) {
    StateTable table = createTable(store);
    int[] rows = new int[ROW_COUNT];
    table.insertRows(new Batch(ROW_COUNT, List.of(), null), rows);
    for (int row : rows) {
      table.setBytes(row, 0, createValue(row % distinctCount));
    }
    return table;
  }

  private static byte[] createValue(int number) {
    return ByteBuffer.allocate(VALUE_BYTES).putInt(Integer.reverseBytes(number)).array();
  }
}
