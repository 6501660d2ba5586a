package io.termflow.log.table;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.model.Relation;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The inserted rows of a write, which are decoded as its statements take them. */
final class InputRows {
  private final Iterator<EncodedBatch> encodedBatches;
  private final Relation.Table table;
  private Batch batch = new Batch(0, List.of(), null);
  private int nextRow;

  InputRows(List<EncodedBatch> encodedBatches, Relation.Table table) {
    this.encodedBatches = encodedBatches.iterator();
    this.table = table;
  }

  static Value[] copyRow(Batch batch, int row) {
    Value[] values = new Value[batch.columns().size()];
    Arrays.setAll(values, column -> batch.getColumn(column).getValue(row));
    return values;
  }

  /** Passes the next {@code maxRowCount} rows, or all that are left, to {@code consumer}. */
  void takeBatches(long maxRowCount, Consumer<Batch> consumer) {
    for (long remainingCount = maxRowCount; remainingCount > 0 && hasRow(); ) {
      int startRow = nextRow;
      nextRow += (int) Math.min(remainingCount, batch.rowCount() - nextRow);
      remainingCount -= nextRow - startRow;
      consumer.accept(batch.slice(startRow, nextRow));
    }
  }

  Value[] takeRow() {
    Checks.checkState(hasRow(), "the write has fewer rows than its changes need");
    return copyRow(batch, nextRow++);
  }

  private boolean hasRow() {
    if (nextRow == batch.rowCount() && encodedBatches.hasNext()) {
      batch = AddedColumns.decodeRows(encodedBatches.next(), table);
      nextRow = 0;
    }
    return nextRow < batch.rowCount();
  }
}
