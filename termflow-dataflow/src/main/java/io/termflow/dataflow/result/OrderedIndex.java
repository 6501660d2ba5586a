package io.termflow.dataflow.result;

import static java.util.Objects.requireNonNull;

import io.termflow.dataflow.index.IndexEntry;
import io.termflow.dataflow.index.KeyTree;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.state.UndoLog;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a result in the order of some columns. It is derived from the table and its undo log,
 * and is not checkpointed.
 *
 * <p>The tree has an entry for the key that each row has at {@code baseVersion}, and for the one
 * that it has at {@code latestVersion}, because readers need the first until the second has
 * committed. A reader of any other version also considers the rows that changed in between.
 */
final class OrderedIndex {
  private static final int STEP_ROW_COUNT = Thresholds.selectValue(1024, 8);
  private static final int BUILT = Integer.MAX_VALUE;

  private final ResultTable result;
  private final UndoLog undoLog;
  private final IndexKeyReader keyReader;
  private final KeyTree tree;

  /** Whether all indexed columns are in the table's key, so that no update changes an entry. */
  private final boolean hasOnlyKeyColumns;

  private long baseVersion;
  private long latestVersion;

  /** The rows whose entry of {@code baseVersion} is outdated at {@code latestVersion}. */
  private IntList outdatedRows = new IntList();

  /** The rows whose entry of {@code removedVersion} remains to be removed. */
  private IntList removedRows = new IntList();

  private long removedVersion;

  /** While the index advances to {@code nextVersion}, the rows that have changed. */
  private int @Nullable [] changedRows;

  private int changedRowIndex;
  private long nextVersion;

  /** Only lower row ids have entries. */
  private int nextUnindexedRow;

  private boolean isClosed;

  OrderedIndex(ResultTable result, List<SortKey> keys, long version) {
    this.result = result;
    undoLog = result.table().getUndoLog();
    keyReader = new IndexKeyReader(result, keys);
    tree = new KeyTree(result.table().getSpace());
    hasOnlyKeyColumns =
        keys.stream()
            .allMatch(
                key -> result.keyColumns().contains(result.readerColumns().get(key.column())));
    baseVersion = version;
    latestVersion = version;
  }

  boolean isUsable() {
    return nextUnindexedRow == BUILT && !isClosed;
  }

  boolean isCurrent(long version) {
    return isUsable() && latestVersion == version;
  }

  void close() {
    isClosed = true;
    tree.freePages();
  }

  KeyTree getTree() {
    return tree;
  }

  IndexKeyReader getKeyReader() {
    return keyReader;
  }

  /** Returns the oldest version that the undo log must retain. */
  long getOldestVersion() {
    return removedRows.isEmpty() ? baseVersion : removedVersion;
  }

  long getBaseVersion() {
    return baseVersion;
  }

  /** Returns whether {@code row} has only one entry, and that has its key at {@code version}. */
  boolean isRowUnchanged(int row, long version) {
    return undoLog.findVersion(row, Math.min(version, getOldestVersion())) == UndoLog.CURRENT;
  }

  /** Returns row ids that include all whose key at {@code version} has no entry now. */
  int[] findUnindexedRows(long version) {
    if (version == baseVersion || version == latestVersion) {
      return new int[0];
    }
    return version < baseVersion
        ? undoLog.findChangedRows(version, baseVersion)
        : undoLog.findChangedRows(
            Math.min(version, latestVersion), Math.max(version, latestVersion));
  }

  /** Applies some of the changes up to {@code version}; returns false if none is left. */
  boolean runUpdateStep(long version) {
    if (!removedRows.isEmpty()) {
      removeOutdatedEntries();
    } else if (changedRows != null) {
      addChangedEntries(changedRows);
    } else if (baseVersion < latestVersion && (latestVersion < version || !isUsable())) {
      removedRows = outdatedRows;
      removedVersion = baseVersion;
      outdatedRows = new IntList();
      baseVersion = latestVersion;
    } else if (latestVersion < version) {
      changedRows =
          hasOnlyKeyColumns && !result.canHideRows().getAsBoolean()
              ? undoLog.findInsertedOrDeletedRows(latestVersion, version)
              : undoLog.findChangedRows(latestVersion, version);
      changedRowIndex = 0;
      nextVersion = version;
    } else {
      return false;
    }
    return true;
  }

  /** Indexes more rows, after {@link #runUpdateStep} has returned false; false if none is left. */
  boolean runBuildStep() {
    if (nextUnindexedRow == BUILT) {
      return false;
    }
    int[] rows = new int[Math.min(STEP_ROW_COUNT, result.table().getRowLimit() - nextUnindexedRow)];
    Arrays.setAll(rows, index -> nextUnindexedRow + index);
    long[] @Nullable [] keys = keyReader.readKeys(rows, latestVersion);
    for (int index = 0; index < rows.length; index++) {
      long[] key = keys[index];
      if (key != null) {
        tree.addEntry(new IndexEntry(key, rows[index]));
      }
    }
    nextUnindexedRow = rows.length < STEP_ROW_COUNT ? BUILT : nextUnindexedRow + rows.length;
    return true;
  }

  private void removeOutdatedEntries() {
    int[] rows = new int[Math.min(STEP_ROW_COUNT, removedRows.size())];
    removedRows.removeInto(rows);
    long[] @Nullable [] keys = keyReader.readKeys(rows, removedVersion);
    for (int index = 0; index < rows.length; index++) {
      tree.removeEntry(new IndexEntry(requireNonNull(keys[index]), rows[index]));
    }
  }

  private void addChangedEntries(int[] allRows) {
    int endIndex = Math.min(allRows.length, changedRowIndex + STEP_ROW_COUNT);
    int[] rows = Arrays.copyOfRange(allRows, changedRowIndex, endIndex);
    long[] @Nullable [] oldKeys = keyReader.readKeys(rows, latestVersion);
    long[] @Nullable [] newKeys = keyReader.readKeys(rows, nextVersion);
    for (int index = 0; index < rows.length; index++) {
      long[] newKey = newKeys[index];
      if (rows[index] < nextUnindexedRow && !Arrays.equals(oldKeys[index], newKey)) {
        if (newKey != null) {
          tree.addEntry(new IndexEntry(newKey, rows[index]));
        }
        if (oldKeys[index] != null) {
          outdatedRows.add(rows[index]);
        }
      }
    }
    changedRowIndex = endIndex;
    if (endIndex == allRows.length) {
      changedRows = null;
      latestVersion = nextVersion;
    }
  }
}
