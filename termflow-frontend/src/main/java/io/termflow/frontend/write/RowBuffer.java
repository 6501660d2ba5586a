package io.termflow.frontend.write;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.Expression;
import io.termflow.logclient.EncodedBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The input rows of a transaction's writes, addressed by their offset. */
final class RowBuffer {
  private final NavigableMap<Long, Batch> batchesByOffset = new TreeMap<>();
  private long rowCount;

  /** The batches from this offset on are small, and have not been merged. */
  private long mergedRowCount;

  long getRowCount() {
    return rowCount;
  }

  void addBatch(Batch batch) {
    if (batch.rowCount() > 0) {
      batchesByOffset.put(rowCount, batch);
      rowCount += batch.rowCount();
    }
    if (batch.rowCount() >= Batch.TARGET_ROW_COUNT / 8
        || rowCount - mergedRowCount >= Batch.TARGET_ROW_COUNT) {
      mergeSmallBatches();
    }
  }

  List<Batch> listAllRows() {
    mergeSmallBatches();
    return List.copyOf(batchesByOffset.values());
  }

  /** Returns the rows {@code [startOffset, endOffset)}. */
  List<Batch> listRows(long startOffset, long endOffset) {
    List<Batch> slices = new ArrayList<>();
    for (long offset = startOffset; offset < endOffset; offset += slices.getLast().rowCount()) {
      Map.Entry<Long, Batch> entry = batchesByOffset.floorEntry(offset);
      Batch batch = entry.getValue();
      slices.add(
          batch.slice(
              (int) (offset - entry.getKey()),
              (int) Math.min(batch.rowCount(), endOffset - entry.getKey())));
    }
    return slices;
  }

  void truncateRows(long newRowCount) {
    batchesByOffset.tailMap(newRowCount).clear();
    Map.Entry<Long, Batch> last = batchesByOffset.lastEntry();
    if (last != null) {
      batchesByOffset.put(
          last.getKey(), last.getValue().slice(0, (int) (newRowCount - last.getKey())));
    }
    rowCount = newRowCount;
    mergedRowCount = Math.min(mergedRowCount, newRowCount);
  }

  /** Gives every row the columns that were added to its table. */
  void addMissingColumns(List<Expression.Literal> missingValues) {
    batchesByOffset.replaceAll(
        (_, batch) ->
            EncodedBatches.decodeBatch(
                EncodedBatches.addMissingColumns(
                    EncodedBatches.encodeBatch(batch), missingValues)));
  }

  /** Single-row INSERTs become large batches, which every later stage processes faster. */
  private void mergeSmallBatches() {
    Map<Long, Batch> small = batchesByOffset.tailMap(mergedRowCount);
    if (small.size() > 1) {
      Batch merged = Batch.concatenate(List.copyOf(small.values()));
      small.clear();
      batchesByOffset.put(mergedRowCount, merged);
    }
    mergedRowCount = rowCount;
  }
}
