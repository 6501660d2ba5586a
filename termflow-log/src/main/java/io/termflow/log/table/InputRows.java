package io.termflow.log.table;

import io.termflow.core.batch.Batch;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.model.Relation;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** Returns from 1 to {@code maxRowCount} rows, or null if that is 0 or none are left. */
  @Nullable Batch takeRows(long maxRowCount) {
    if (nextRow == batch.rowCount() && encodedBatches.hasNext()) {
      batch = AddedColumns.decodeRows(encodedBatches.next(), table);
      nextRow = 0;
    }
    int startRow = nextRow;
    nextRow += (int) Math.min(maxRowCount, (long) batch.rowCount() - nextRow);
    return nextRow == startRow ? null : batch.slice(startRow, nextRow);
  }
}
