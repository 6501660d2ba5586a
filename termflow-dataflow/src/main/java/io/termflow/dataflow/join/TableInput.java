package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.SharedTable;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.state.ChainWalker;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import java.util.Arrays;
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

  private int nextProbe;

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
    for (GatherLimit limit = new GatherLimit(rows.table);
        nextChange < end && !limit.isReached();
        nextChange++) {
      rows.countChange(limit, nextChange);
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
    nextProbe = 0;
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
      count += !rows.isChanged(row) && rows.hasOutput(row) ? 1 : 0;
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
    if (isScan) {
      int count = rows.table.scanRowsWithinLimit(lookupCursor, walker.pairRows);
      lookupCursor = count > 0 ? walker.pairRows[count - 1] + 1 : -1;
      Arrays.fill(walker.pairProbes, 0, count, 0);
      return count;
    }
    GatherLimit limit = new GatherLimit(rows.table);
    int count = 0;
    for (; nextProbe < lookupCursor && !limit.isReached(); nextProbe++) {
      int row = walker.cursors[nextProbe];
      if (row >= 0) {
        limit.addRow(rows.table, row);
        walker.pairProbes[count] = nextProbe;
        walker.pairRows[count++] = row;
      }
    }
    lookupCursor = nextProbe < lookupCursor ? lookupCursor : -1;
    return count;
  }
}
