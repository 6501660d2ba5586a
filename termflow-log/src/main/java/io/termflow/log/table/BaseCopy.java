package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Produces a base in pieces, between the table's statements. It copies the rows in key order, and
 * adds the changes of the keys that it has passed. The sum of all pieces is therefore the table at
 * the time of the last one.
 */
public final class BaseCopy {
  private final KeyedRows rows;
  private final long stepBytes;

  /** Whether the rows are retracted before an empty base, instead of forming the base. */
  private final boolean isTruncation;

  private final List<Batch> pending = new ArrayList<>();
  private long pendingBytes;

  /** Copied rows less added changes, in bytes. */
  private long leadBytes;

  private Value @Nullable [] lastRow;
  private boolean isComplete;
  private volatile boolean isAborted;

  BaseCopy(KeyedRows rows, long stepBytes, boolean isTruncation) {
    this.rows = rows;
    this.stepBytes = stepBytes;
    this.isTruncation = isTruncation;
    if (!isTruncation) {
      addFillerRow();
    }
  }

  /** Returns whether every row has been copied. Later pieces have only changes. */
  public boolean isComplete() {
    return isComplete;
  }

  /**
   * Returns whether a piece must precede the next statement. That bounds the memory of the changes,
   * and keeps them smaller than the table.
   */
  public boolean isBehind() {
    return !isComplete && (pendingBytes >= stepBytes || leadBytes < 0);
  }

  /** Returns the next piece, which blocks. One piece has the row before the base. */
  public List<EncodedBatch> readPiece() {
    rows.lock.lock();
    try {
      if (isAborted) {
        throw new TermflowException(SqlState.CANNOT_CONNECT_NOW, "the table's index was discarded");
      }
      List<Value[]> copied = isComplete ? List.of() : rows.listRowsAfter(lastRow, stepBytes);
      isComplete = copied.stream().mapToLong(KeyedRows::estimateBytes).sum() < stepBytes;
      lastRow = copied.isEmpty() ? lastRow : copied.getLast();
      RowBatcher.forEachBatch(
          rows.getTable(),
          copied::forEach,
          (batch, _) -> {
            pending.add(isTruncation ? batch.negateWeights() : batch);
            leadBytes += batch.estimateBytes();
          });
      if (isTruncation && isComplete) {
        addFillerRow();
      }
      List<EncodedBatch> piece = EncodedBatches.encodeRows(pending);
      pending.clear();
      pendingBytes = 0;
      return piece;
    } finally {
      rows.lock.unlock();
    }
  }

  /** {@code batches} have the rows of {@code changedRows}, in that order. */
  void recordChanges(NavigableSet<Value[]> changedRows, List<Batch> batches) {
    int remainingCount =
        isComplete
            ? changedRows.size()
            : lastRow == null ? 0 : changedRows.headSet(lastRow, true).size();
    for (int index = 0; remainingCount > 0; index++) {
      Batch batch = batches.get(index);
      Batch changes = batch.slice(0, Math.min(remainingCount, batch.rowCount()));
      remainingCount -= changes.rowCount();
      pending.add(changes);
      pendingBytes += changes.estimateBytes();
      leadBytes -= changes.estimateBytes();
    }
  }

  /** Any row can fill the offset before the base, because no reader receives it. */
  private void addFillerRow() {
    var filler = new Value[rows.getTable().columns().size()];
    Arrays.fill(filler, Value.NULL);
    pending.add(RowBatcher.createBatch(rows.getTable(), List.<Value[]>of(filler)));
  }

  void abortCopy() {
    isAborted = true;
  }
}
