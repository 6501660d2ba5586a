package io.termflow.log.table;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.model.Relation;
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

  /** Passes the next {@code maxRowCount} rows, or all that are left, to {@code consumer}. */
  void takeRows(long maxRowCount, Consumer<Value[]> consumer) {
    for (long count = 0; count < maxRowCount && hasRow(); count++) {
      consumer.accept(takeRow());
    }
  }

  Value[] takeRow() {
    Checks.checkState(hasRow(), "the write has fewer rows than its changes need");
    return KeyedRows.copyRow(batch.columns(), nextRow++);
  }

  private boolean hasRow() {
    if (nextRow == batch.rowCount() && encodedBatches.hasNext()) {
      batch = AddedColumns.decodeRows(encodedBatches.next(), table);
      nextRow = 0;
    }
    return nextRow < batch.rowCount();
  }
}
