package io.termflow.log.index;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies logged rows to one tree. A statement logs its removals and then its additions, each in
 * key order, so a merge of both finds the updates, which then replace their rows in place.
 */
final class LogReplayer {
  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private final IndexContent content;
  private final boolean isState;
  private final RowTree tree;
  private final List<byte[]> removed = new ArrayList<>();
  private final List<byte[]> added = new ArrayList<>();
  private long bufferedBytes;

  LogReplayer(IndexContent content, boolean isState) {
    this.content = content;
    this.isState = isState;
    tree = isState ? content.state : content.rows;
  }

  /** Adds this tree's rows among {@code [startIndex, endIndex)} of {@code stored}. */
  void addRows(EncodedBatch stored, int startIndex, int endIndex) {
    int startRow = MixedBatches.countPartRows(stored, isState, startIndex);
    int endRow = MixedBatches.countPartRows(stored, isState, endIndex);
    if (startRow >= endRow) {
      return;
    }
    Batch batch = EncodedBatches.decodeBatch(MixedBatches.selectPart(stored, isState));
    int columnCount = batch.columns().size();
    content.columnCount = Math.max(content.columnCount, isState ? 0 : columnCount);
    int[] columns =
        RowCodec.listPackedColumns(isState ? content.stateKey : content.key, columnCount);
    var scratch = new ByteWriter(256);
    for (int index = startRow; index < endRow; index++) {
      boolean isRemoval = batch.getWeight(index) < 0;
      if ((isRemoval && !added.isEmpty()) || bufferedBytes >= MAX_BUFFERED_BYTES) {
        flushRows();
      }
      byte[] row = RowCodec.packRow(columns, batch, index, scratch);
      (isRemoval ? removed : added).add(row);
      bufferedBytes += RowCodec.estimateBytes(row);
    }
  }

  /** Fails with XX001 unless the key has a row exactly if {@code change} has an old one. */
  static void applyChange(RowTree tree, RowChange change, LogUsage usage) {
    boolean hadRow =
        change.newRow == null ? tree.removeRow(change) : !tree.putRow(change, change.newRow);
    if (hadRow != (change.oldRow != null)) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED,
          hadRow
              ? "the log adds a primary key that its index has"
              : "the log removes a primary key that its index lacks");
    }
    if (change.oldRow != null) {
      usage.recordRemoval(change.oldRow);
    }
    if (change.newRow != null) {
      usage.recordAddition(change.newRow);
    }
  }

  /**
   * Applies the buffered rows, and must follow the last ones. Rows that are not in key order give
   * more changes and the same result.
   */
  void flushRows() {
    List<RowChange> changes = new ArrayList<>(added.size());
    List<RowChange> additions = new ArrayList<>(added.size());
    for (byte[] row : added) {
      additions.add(tree.getOrder().createProbe(row));
      additions.getLast().newRow = row;
    }
    int index = 0;
    for (byte[] row : removed) {
      RowChange removal = tree.getOrder().createProbe(row);
      int result = 1;
      while (index < additions.size()
          && (result = tree.getOrder().compareChanges(additions.get(index), removal)) < 0) {
        index++;
      }
      if (result == 0) {
        additions.get(index++).oldRow = row;
      } else {
        removal.oldRow = row;
        changes.add(removal);
      }
    }
    changes.addAll(additions);
    removed.clear();
    added.clear();
    bufferedBytes = 0;
    tree.visitRows(changes, change -> applyChange(tree, change, content.usage));
  }
}
