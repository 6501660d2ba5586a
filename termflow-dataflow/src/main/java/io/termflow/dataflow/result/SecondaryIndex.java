package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.state.UndoLog;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the hash of some result columns to the ids of the rows that have or had it. Entries are only
 * added, so one index serves all retained versions, and the reader's filter removes outdated ones.
 * It is not checkpointed: lookups build it, and build it again when most entries are outdated.
 */
final class SecondaryIndex {
  private static final int MIN_REBUILD_ENTRY_COUNT = Thresholds.selectValue(1 << 16, 8);
  private static final long INCOMPLETE = Long.MAX_VALUE;

  private final ResultTable result;
  private final List<Integer> readerColumns;
  private final StateTable entries;
  private final int[] entryRows = new int[Batch.TARGET_ROW_COUNT];
  private int nextRow;
  private long firstVersion = INCOMPLETE;
  private int unusedVersionCount;

  SecondaryIndex(ResultTable result, List<Integer> readerColumns, StateStore state) {
    this.result = result;
    this.readerColumns = readerColumns;
    entries =
        state.createTransientTable(
            new TableSpec(List.of(DataType.BIGINT, DataType.BIGINT))
                .setKeyCount(2)
                .setChainColumns(List.of(0)));
  }

  /** Indexes some more rows of the latest version; returns true once it has all of them. */
  boolean runBuildStep(long latestVersion) {
    unusedVersionCount = 0;
    if (firstVersion == INCOMPLETE) {
      int endRow = Math.min(result.table().getRowLimit(), nextRow + entryRows.length);
      addRows(IntStream.range(nextRow, endRow).toArray(), latestVersion);
      nextRow = endRow;
      firstVersion = nextRow == result.table().getRowLimit() ? latestVersion : INCOMPLETE;
    }
    return firstVersion != INCOMPLETE;
  }

  /**
   * Follows a new version. An index that no lookup has used for {@code maxUnusedCount} is emptied.
   */
  void addVersion(long previousVersion, long version, int maxUnusedCount) {
    if (nextRow == 0 && firstVersion == INCOMPLETE) {
      return;
    }
    if (++unusedVersionCount > maxUnusedCount
        || entries.getRowCount()
            > Math.max(MIN_REBUILD_ENTRY_COUNT, 3L * result.table().getRowCount())) {
      entries.clear();
      nextRow = 0;
      firstVersion = INCOMPLETE;
      return;
    }
    int[] rows = result.table().getUndoLog().findChangedRows(previousVersion, version);
    for (int start = 0; start < rows.length; start += entryRows.length) {
      addRows(
          Arrays.copyOfRange(rows, start, Math.min(rows.length, start + entryRows.length)),
          version);
    }
  }

  /**
   * Returns a superset of the rows that have {@code key}, or null if {@code version} is too old.
   */
  int @Nullable [] findRows(Batch key, long version) {
    if (version < firstVersion) {
      return null;
    }
    entries.findChains(new Batch(1, List.of(hashRows(key)), null), entryRows);
    IntList rows = new IntList();
    for (int entry = entryRows[0]; entry >= 0; entry = entries.getNextInChain(entry)) {
      rows.add((int) entries.getWord(entry, 1));
    }
    return Arrays.copyOf(rows.getArray(), rows.size());
  }

  private void addRows(int[] rows, long version) {
    UndoLog undoLog = result.table().getUndoLog();
    int[] currentRows =
        Arrays.stream(rows)
            .filter(row -> undoLog.findVersion(row, version) == UndoLog.CURRENT)
            .toArray();
    addEntries(result.table(), currentRows, currentRows);
    if (currentRows.length < rows.length) {
      int[] changedRows =
          Arrays.stream(rows).filter(row -> undoLog.findVersion(row, version) >= 0).toArray();
      addEntries(
          undoLog.getImages(),
          Arrays.stream(changedRows).map(row -> undoLog.findVersion(row, version)).toArray(),
          changedRows);
    }
  }

  /** Omits the rows that readers do not see, because their columns cannot be computed. */
  private void addEntries(RowStore store, int[] storeRows, int[] rowIds) {
    int[] validRows = storeRows.clone();
    int count = result.validRows().retainRows(store, validRows, validRows.length);
    if (count > 0) {
      long[] ids = new long[count];
      for (int index = 0, validIndex = 0; validIndex < count; index++) {
        if (storeRows[index] == validRows[validIndex]) {
          ids[validIndex++] = rowIds[index];
        }
      }
      Vector hashes = hashRows(result.reader().readRows(readerColumns, store, validRows, count));
      entries.findOrInsertRows(
          new Batch(count, List.of(hashes, new LongVector(ids, null)), null), entryRows);
    }
  }

  private static Vector hashRows(Batch keys) {
    long[] hashes = new long[keys.rowCount()];
    for (Vector column : keys.columns()) {
      for (int row = 0; row < hashes.length; row++) {
        long word =
            switch (column.getValue(row)) {
              case Value.NullValue _ -> Long.MIN_VALUE;
              case Value.LongValue(long value) -> value;
              case Value.BytesValue(byte[] bytes) -> Hashing.hashBytes(bytes, 0, bytes.length);
            };
        hashes[row] = Hashing.combineHash(hashes[row], word);
      }
    }
    return new LongVector(hashes, null);
  }
}
