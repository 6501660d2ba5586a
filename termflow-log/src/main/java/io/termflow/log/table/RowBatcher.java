package io.termflow.log.table;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Converts rows to batches that are bounded in rows and in bytes. */
final class RowBatcher {
  private static final long MAX_BATCH_BYTES = 2 << 20;

  private final Relation.Table table;
  private final BiConsumer<Batch, List<Value[]>> consumer;
  private final List<Value[]> rows = new ArrayList<>();
  private long byteCount;

  private RowBatcher(Relation.Table table, BiConsumer<Batch, List<Value[]>> consumer) {
    this.table = table;
    this.consumer = consumer;
  }

  /**
   * Passes each batch of the rows that {@code source} visits, with those rows, to {@code consumer}.
   */
  static void forEachBatch(
      Relation.Table table,
      Consumer<Consumer<Value[]>> source,
      BiConsumer<Batch, List<Value[]>> consumer) {
    RowBatcher batcher = new RowBatcher(table, consumer);
    source.accept(batcher::addRow);
    batcher.finishBatch();
  }

  static Batch createBatch(Relation.Table table, List<Value[]> rows) {
    return Batch.fromRows(table.getColumnTypes(), rows.stream().map(Arrays::asList).toList());
  }

  private void addRow(Value[] row) {
    rows.add(row);
    byteCount += KeyedRows.estimateBytes(row);
    if (rows.size() == Batch.TARGET_ROW_COUNT || byteCount >= MAX_BATCH_BYTES) {
      finishBatch();
    }
  }

  private void finishBatch() {
    if (!rows.isEmpty()) {
      consumer.accept(createBatch(table, rows), rows);
      rows.clear();
      byteCount = 0;
    }
  }
}
