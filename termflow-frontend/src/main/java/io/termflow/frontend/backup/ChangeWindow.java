package io.termflow.frontend.backup;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Turns the log of a table with a primary key into records, in bounded memory. An insertion and a
 * retraction of one row cancel if they are close together; otherwise the restore repeats both.
 */
public final class ChangeWindow {
  private static final long MAX_RECORD_BYTES = 2 << 20;

  /** Windows end at fixed counts, so a later backup repeats all records but those of the last. */
  private static final long MAX_CHANGE_COUNT = 1 << 16;

  private static final long ROW_OVERHEAD_BYTES = 128;
  private static final long VALUE_OVERHEAD_BYTES = 40;

  private final Relation.Table table;
  private final long capacityBytes;
  private final BiConsumer<Batch, Boolean> output;
  private final Map<List<Value>, Long> weights = new LinkedHashMap<>();
  private long byteCount;
  private long changeCount;
  private long rowCount;

  public ChangeWindow(Relation.Table table, long capacityBytes, Consumer<BackupRecord> output) {
    this(
        table,
        capacityBytes,
        (batch, isDeletion) ->
            output.accept(
                isDeletion
                    ? new BackupRecord.SavedDeletions(table.id(), batch)
                    : new BackupRecord.SavedRows(table.id(), batch)));
  }

  /** {@code output} receives each batch, and whether its rows are deleted. */
  ChangeWindow(Relation.Table table, long capacityBytes, BiConsumer<Batch, Boolean> output) {
    this.table = table;
    this.capacityBytes = capacityBytes;
    this.output = output;
  }

  public void addChanges(Batch changes) {
    for (int index = 0; index < changes.rowCount(); index++) {
      List<Value> row = changes.getRow(index);
      boolean isCanceled =
          weights.merge(
                  row,
                  changes.getWeight(index),
                  (old, added) -> old + added == 0 ? null : old + added)
              == null;
      byteCount += isCanceled ? -estimateBytes(row) : estimateBytes(row);
      rowCount += changes.getWeight(index);
      if (++changeCount % MAX_CHANGE_COUNT == 0 || byteCount > capacityBytes) {
        flushChanges();
      }
    }
  }

  /** Returns the sum of the weights of all changes so far. */
  long getRowCount() {
    return rowCount;
  }

  /** Every prefix of the log has unique keys, so the deletions free those of the insertions. */
  public void flushChanges() {
    sendRows(-1);
    sendRows(1);
    weights.clear();
    byteCount = 0;
  }

  private void sendRows(int sign) {
    List<List<Value>> rows = new ArrayList<>();
    long recordBytes = 0;
    for (Map.Entry<List<Value>, Long> change : weights.entrySet()) {
      if (Long.signum(change.getValue()) == sign) {
        rows.add(change.getKey());
        recordBytes += estimateBytes(change.getKey());
      }
      if (recordBytes >= MAX_RECORD_BYTES) {
        output.accept(Batch.fromRows(table.getColumnTypes(), rows), sign < 0);
        rows.clear();
        recordBytes = 0;
      }
    }
    if (!rows.isEmpty()) {
      output.accept(Batch.fromRows(table.getColumnTypes(), rows), sign < 0);
    }
  }

  private static long estimateBytes(List<Value> row) {
    long rowBytes = ROW_OVERHEAD_BYTES + VALUE_OVERHEAD_BYTES * row.size();
    for (Value value : row) {
      rowBytes += value instanceof Value.BytesValue bytes ? bytes.value().length : 0;
    }
    return rowBytes;
  }
}
