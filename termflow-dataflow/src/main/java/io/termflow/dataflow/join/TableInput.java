package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.SharedTable;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.state.ChainWalker;
import io.termflow.dataflow.state.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The left input of a lookup join, in the table of the operator below. */
final class TableInput implements VersionedInput {
  private final SharedTable rows;
  private final List<Integer> columns;
  private final ChainWalker walker = new ChainWalker();
  private int nextChange;

  private List<ValueRange> ranges = List.of();

  /**
   * Whether a lookup has no keys, so that a scan, which is faster than the chain, finds its rows.
   */
  private boolean isScan;

  /**
   * Without a walk of chains: the number of probes to answer, or the next row of the scan; or -1.
   */
  private int lookupCursor = -1;

  TableInput(SharedTable rows, int columnCount) {
    this.rows = rows;
    columns = ColumnLists.createRange(columnCount);
  }

  @Override
  public void beginEpoch(long timeMicros) {
    nextChange = 0;
  }

  @Override
  public boolean readChanges(ChangeConsumer consumer) {
    int end = Math.min(rows.newRows.size(), nextChange + Batch.TARGET_ROW_COUNT);
    if (nextChange == end) {
      return false;
    }
    IntList deletedImages = new IntList();
    IntList updatedImages = new IntList();
    IntList updatedRows = new IntList();
    IntList insertedRows = new IntList();
    for (; nextChange < end; nextChange++) {
      int image = rows.oldImages.get(nextChange);
      int row = rows.newRows.get(nextChange);
      if (image != SharedTable.ABSENT) {
        (row == SharedTable.ABSENT ? deletedImages : updatedImages).add(image);
      }
      if (row != SharedTable.ABSENT) {
        (image == SharedTable.ABSENT ? insertedRows : updatedRows).add(row);
      }
    }
    if (!deletedImages.isEmpty()) {
      consumer.accept(rows.readImages(columns, deletedImages), null);
    }
    if (!updatedRows.isEmpty()) {
      consumer.accept(rows.readImages(columns, updatedImages), rows.readRows(columns, updatedRows));
    }
    if (!insertedRows.isEmpty()) {
      consumer.accept(null, rows.readRows(columns, insertedRows));
    }
    return true;
  }

  @Override
  public void startLookup(Batch keys, List<ValueRange> newRanges) {
    ranges = newRanges;
    isScan = keys.columns().isEmpty() && keys.rowCount() > 0;
    rows.findRows(keys, walker.cursors);
    if (rows.table.hasChains() && !isScan) {
      walker.startChains(keys.rowCount());
    } else {
      lookupCursor = isScan ? 0 : keys.rowCount();
    }
  }

  @Override
  public @Nullable Batch readUnchangedRows() {
    if (!walker.hasRows() && lookupCursor < 0) {
      return null;
    }
    int[] candidates = walker.pairRows;
    int[] probes = walker.pairProbes;
    int count = 0;
    for (int pair = 0, pairCount = collectPairs(); pair < pairCount; pair++) {
      int row = candidates[pair];
      candidates[count] = row;
      probes[count] = probes[pair];
      count += row >= 0 && !rows.isChanged(row) && rows.hasOutput(row) ? 1 : 0;
    }
    for (ValueRange range : ranges) {
      int candidateCount = count;
      count =
          range.retainRows(
              column -> rows.readRows(List.of(column), candidates, candidateCount).getColumn(0),
              probes,
              candidates,
              count);
    }
    return rows.readRows(columns, candidates, count);
  }

  private int collectPairs() {
    if (walker.hasRows()) {
      return walker.collectPairs(rows.table, -1);
    }
    int count = isScan ? rows.table.scanRows(lookupCursor, walker.pairRows) : lookupCursor;
    lookupCursor = isScan && count > 0 ? walker.pairRows[count - 1] + 1 : -1;
    for (int pair = 0; pair < count; pair++) {
      walker.pairProbes[pair] = isScan ? 0 : pair;
      walker.pairRows[pair] = isScan ? walker.pairRows[pair] : walker.cursors[pair];
    }
    return count;
  }
}
