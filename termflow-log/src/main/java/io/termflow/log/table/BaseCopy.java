package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.log.index.IndexWriter;
import io.termflow.log.index.RowCodec;
import io.termflow.log.index.RowTree;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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
    final RowTree tree;
    final RowCodec codec;
    final List<Batch> pending = new ArrayList<>();
    byte @Nullable [] lastRow;
    boolean isComplete;

    Cursor(RowTree tree, RowCodec codec) {
      this.tree = tree;
      this.codec = codec;
    }
  }

  private final IndexWriter index;
  private final long stepBytes;
  private final Cursor rowCursor;
  private final Cursor stateCursor;
  private long pendingBytes;

  /** Copied rows less added changes, in bytes. */
  private long leadBytes;

  private volatile boolean isAborted;

  BaseCopy(IndexWriter index, RowCodec rowCodec, RowCodec stateCodec, long stepBytes) {
    this.index = index;
    this.stepBytes = stepBytes;
    rowCursor = new Cursor(index.getRows(), rowCodec);
    stateCursor = new Cursor(index.getState(), stateCodec);
    // Any row can fill the offset before the base, because no reader receives it.
    var filler = new Value[rowCodec.getTable().columns().size()];
    Arrays.fill(filler, Value.NULL);
    rowCursor.pending.add(rowCodec.unpackRows(List.of(rowCodec.packRow(filler)), 1));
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
    return index.runLocked(
        () -> {
          if (isAborted) {
            throw new TermflowException(SqlState.CANNOT_CONNECT_NOW, "the base was abandoned");
          }
          copyRows(rowCursor);
          if (rowCursor.isComplete) {
            copyRows(stateCursor);
          }
          List<EncodedBatch> piece = new ArrayList<>(EncodedBatches.encodeRows(rowCursor.pending));
          piece.addAll(MixedBatches.encodeState(stateCursor.pending));
          rowCursor.pending.clear();
          stateCursor.pending.clear();
          pendingBytes = 0;
          return piece;
        });
  }

  private void copyRows(Cursor cursor) {
    if (cursor.isComplete) {
      return;
    }
    List<byte[]> copied = cursor.tree.listRowsAfter(cursor.lastRow, stepBytes);
    cursor.isComplete = copied.stream().mapToLong(RowCodec::estimateBytes).sum() < stepBytes;
    cursor.lastRow = copied.isEmpty() ? cursor.lastRow : copied.getLast();
    for (List<byte[]> part : RowCodec.splitRows(copied)) {
      cursor.pending.add(cursor.codec.unpackRows(part, 1));
      leadBytes += cursor.pending.getLast().estimateBytes();
    }
  }

  /** {@code changedRows} are in key order, and {@code batches} have the same rows. */
  void recordChanges(RowTree tree, List<byte[]> changedRows, List<Batch> batches) {
    Cursor cursor = tree == stateCursor.tree ? stateCursor : rowCursor;
    int remainingCount =
        cursor.isComplete
            ? changedRows.size()
            : cursor.lastRow == null
                ? 0
                : Math.abs(
                    Collections.binarySearch(changedRows, cursor.lastRow, tree.getOrder()) + 1);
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
