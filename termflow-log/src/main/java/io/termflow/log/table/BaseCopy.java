package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Produces a base in pieces, between the table's statements. It copies the rows and then the state
 * in key order, and adds the changes of the keys that it has passed. The sum of all pieces is
 * therefore the table at the time of the last one. The first piece starts with the row before the
 * base.
 */
final class BaseCopy implements PieceSource {
  /** The progress in the rows or in the state. */
  private static final class Cursor {
    final List<Batch> pending = new ArrayList<>();
    Value @Nullable [] lastRow;
    boolean isComplete;
  }

  private final KeyedRows rows;
  private final @Nullable KeyedRows state;
  private final long stepBytes;
  private final Cursor rowCursor = new Cursor();
  private final Cursor stateCursor = new Cursor();
  private long pendingBytes;

  /** Copied rows less added changes, in bytes. */
  private long leadBytes;

  private volatile boolean isAborted;

  /** {@code state} is null if the table has none yet. */
  BaseCopy(KeyedRows rows, @Nullable KeyedRows state, long stepBytes) {
    this.rows = rows;
    this.state = state;
    this.stepBytes = stepBytes;
    stateCursor.isComplete = state == null;
    // Any row can fill the offset before the base, because no reader receives it.
    var filler = new Value[rows.getTable().columns().size()];
    Arrays.fill(filler, Value.NULL);
    rowCursor.pending.add(RowBatcher.createBatch(rows.getTable(), List.<Value[]>of(filler)));
  }

  /** Returns whether every row has been copied. Later pieces have only changes. */
  @Override
  public boolean isComplete() {
    return rowCursor.isComplete && stateCursor.isComplete;
  }

  /** Bounds the memory of the changes, and keeps them smaller than the table. */
  @Override
  public boolean isBehind() {
    return !isComplete() && (pendingBytes >= stepBytes || leadBytes < 0);
  }

  @Override
  public List<EncodedBatch> readPiece() {
    rows.lock.lock();
    try {
      if (isAborted) {
        throw new TermflowException(SqlState.CANNOT_CONNECT_NOW, "the table's index was discarded");
      }
      copyRows(rows, rowCursor);
      if (state != null && rowCursor.isComplete) {
        copyRows(state, stateCursor);
      }
      List<EncodedBatch> piece = new ArrayList<>(EncodedBatches.encodeRows(rowCursor.pending));
      piece.addAll(MixedBatches.encodeState(stateCursor.pending));
      rowCursor.pending.clear();
      stateCursor.pending.clear();
      pendingBytes = 0;
      return piece;
    } finally {
      rows.lock.unlock();
    }
  }

  private void copyRows(KeyedRows source, Cursor cursor) {
    if (cursor.isComplete) {
      return;
    }
    List<Value[]> copied = source.listRowsAfter(cursor.lastRow, stepBytes);
    cursor.isComplete = copied.stream().mapToLong(KeyedRows::estimateBytes).sum() < stepBytes;
    cursor.lastRow = copied.isEmpty() ? cursor.lastRow : copied.getLast();
    RowBatcher.forEachBatch(
        source.getTable(),
        copied::forEach,
        (batch, _) -> {
          cursor.pending.add(batch);
          leadBytes += batch.estimateBytes();
        });
  }

  /** {@code batches} have the rows of {@code changedRows}, in that order. */
  void recordChanges(boolean isState, NavigableSet<Value[]> changedRows, List<Batch> batches) {
    Cursor cursor = isState ? stateCursor : rowCursor;
    int remainingCount =
        cursor.isComplete
            ? changedRows.size()
            : cursor.lastRow == null ? 0 : changedRows.headSet(cursor.lastRow, true).size();
    for (int index = 0; remainingCount > 0; index++) {
      Batch batch = batches.get(index);
      Batch changes = batch.slice(0, Math.min(remainingCount, batch.rowCount()));
      remainingCount -= changes.rowCount();
      cursor.pending.add(changes);
      pendingBytes += changes.estimateBytes();
      leadBytes -= changes.estimateBytes();
    }
  }

  void abortCopy() {
    isAborted = true;
  }
}
