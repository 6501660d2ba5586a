package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.SharedTable;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The right input of a lookup join: the row of a key in the previous or the current epoch. */
final class LookupTable {
  private final SharedTable rows;
  private final List<Integer> keyColumns;
  private final List<Integer> valueColumns;
  private final Batch nullRow;

  /** The keys whose old row has changed, each followed by the image of that row. */
  private final StateTable oldKeys;

  private final int[] foundKeys = new int[Batch.TARGET_ROW_COUNT];
  private final int[] foundRows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] recentIndexes = new int[256];
  private int indexedChangeCount;
  private int readOldKeyCount;
  private int readChangeCount;

  LookupTable(StateStore state, PlanNode.JoinInput input, SharedTable rows) {
    this.rows = rows;
    List<DataType> types = input.node().getOutputTypes();
    keyColumns = input.keys();
    valueColumns =
        ColumnLists.appendMissing(keyColumns, ColumnLists.createRange(types.size()))
            .subList(keyColumns.size(), types.size());
    nullRow =
        Batch.fromRows(
            ColumnLists.selectItems(types, valueColumns),
            List.of(Collections.nCopies(valueColumns.size(), Value.NULL)));
    List<DataType> keyTypes = new ArrayList<>(ColumnLists.selectItems(types, keyColumns));
    keyTypes.add(TableSpec.WORD);
    oldKeys = state.createTransientTable(new TableSpec(keyTypes).setKeyCount(keyColumns.size()));
  }

  void beginEpoch() {
    oldKeys.clear();
    indexedChangeCount = readOldKeyCount = readChangeCount = 0;
  }

  /** Indexes the old rows of some changes; returns false if none was left. Precedes all lookups. */
  boolean indexChanges() {
    int end = Math.min(rows.oldImages.size(), indexedChangeCount + foundKeys.length);
    if (indexedChangeCount == end) {
      return false;
    }
    IntList images = new IntList();
    long[] imageWords = new long[end - indexedChangeCount];
    for (GatherLimit limit = new GatherLimit(rows.table);
        indexedChangeCount < end && !limit.isReached();
        indexedChangeCount++) {
      rows.countChange(limit, indexedChangeCount);
      int image = rows.oldImages.get(indexedChangeCount);
      if (image != SharedTable.ABSENT) {
        imageWords[images.size()] = image;
        images.add(image);
      }
    }
    oldKeys.findOrInsertRows(
        Batches.appendColumn(rows.readImages(keyColumns, images), imageWords), foundKeys);
    return true;
  }

  /** Returns more of the distinct keys that have changed, possibly none; null at their end. */
  @Nullable Batch readChangedKeys() {
    if (readOldKeyCount < oldKeys.getRowCount()) {
      int count = oldKeys.scanRowsWithinLimit(readOldKeyCount, foundKeys);
      readOldKeyCount += count;
      return oldKeys.gatherRows(keyColumns.size(), foundKeys, count, null);
    }
    int end = Math.min(rows.oldImages.size(), readChangeCount + foundKeys.length);
    if (readChangeCount == end) {
      return null;
    }
    IntList insertedRows = new IntList();
    for (GatherLimit limit = new GatherLimit(rows.table);
        readChangeCount < end && !limit.isReached();
        readChangeCount++) {
      rows.countChange(limit, readChangeCount);
      if (rows.oldImages.get(readChangeCount) == SharedTable.ABSENT) {
        insertedRows.add(rows.newRows.get(readChangeCount));
      }
    }
    Batch keys = rows.readRows(keyColumns, insertedRows);
    oldKeys.findRows(keys, foundKeys);
    int count = 0;
    for (int position = 0; position < keys.rowCount(); position++) {
      foundRows[count] = position;
      count += foundKeys[position] < 0 ? 1 : 0;
    }
    return keys.gather(foundRows, count);
  }

  /** Looks up {@code keys} for {@link #readRows}; in the previous epoch too if {@code needsOld}. */
  void findRows(Batch keys, List<Boolean> areNullsEqual, boolean needsOld) {
    rows.findRows(keys, foundRows);
    if (needsOld && oldKeys.getRowCount() > 0) {
      oldKeys.findRows(keys, foundKeys);
    } else {
      Arrays.fill(foundKeys, 0, keys.rowCount(), -1);
    }
    for (int key = 0; key < areNullsEqual.size(); key++) {
      boolean[] nulls = areNullsEqual.get(key) ? null : keys.getColumn(key).nulls();
      for (int position = 0; nulls != null && position < keys.rowCount(); position++) {
        if (nulls[position]) {
          foundRows[position] = foundKeys[position] = -1;
        }
      }
    }
  }

  /**
   * Returns for how many of the {@code keyCount} keys of {@link #findRows} a step may read rows.
   */
  int limitKeyCount(int keyCount) {
    GatherLimit limit = new GatherLimit(rows.table);
    int count = limit.isReachable() ? 0 : keyCount;
    for (; count < keyCount && !limit.isReached(); count++) {
      rows.countVersions(
          limit,
          foundKeys[count] < 0
              ? SharedTable.ABSENT
              : (int) oldKeys.getWord(foundKeys[count], keyColumns.size()),
          foundRows[count]);
    }
    return count;
  }

  /**
   * Returns the columns of the row of each of {@code keys}, and appends the positions that have a
   * row to {@code foundPositions}. The columns are unspecified at other positions.
   */
  List<Vector> readRows(Batch keys, boolean isOld, IntList foundPositions) {
    IntList tableRows = new IntList();
    IntList images = new IntList();
    int[] sources = new int[keys.rowCount()];
    for (int position = 0; position < sources.length; position++) {
      int row = foundRows[position];
      if (isOld && foundKeys[position] >= 0) {
        sources[position] =
            ~appendUnlessRecent(
                images, (int) oldKeys.getWord(foundKeys[position], keyColumns.size()));
        foundPositions.add(position);
      } else if (row >= 0 && !(isOld && rows.isChanged(row)) && rows.hasOutput(row)) {
        sources[position] = appendUnlessRecent(tableRows, row);
        foundPositions.add(position);
      }
    }
    Vector[] columns = new Vector[keyColumns.size() + valueColumns.size()];
    for (int key = 0; key < keyColumns.size(); key++) {
      columns[keyColumns.get(key)] = keys.getColumn(key);
    }
    Batch values = readValues(tableRows, images, sources);
    for (int index = 0; index < valueColumns.size(); index++) {
      columns[valueColumns.get(index)] = values.getColumn(index);
    }
    return List.of(columns);
  }

  /** Returns an index of {@code id} in {@code ids}, so that a repeated row is usually read once. */
  private int appendUnlessRecent(IntList ids, int id) {
    int slot = id & (recentIndexes.length - 1);
    if (recentIndexes[slot] >= ids.size() || ids.get(recentIndexes[slot]) != id) {
      recentIndexes[slot] = ids.size();
      ids.add(id);
    }
    return recentIndexes[slot];
  }

  /** A source is an index of {@code tableRows}, or the complement of one of {@code images}. */
  private Batch readValues(IntList tableRows, IntList images, int[] sources) {
    List<Batch> parts = new ArrayList<>();
    if (!tableRows.isEmpty()) {
      parts.add(rows.readRows(valueColumns, tableRows));
    }
    if (!images.isEmpty()) {
      parts.add(rows.readImages(valueColumns, images));
    }
    if (parts.size() == 1 && parts.getFirst().rowCount() == sources.length) {
      return parts.getFirst();
    }
    for (int position = 0; position < sources.length; position++) {
      sources[position] =
          sources[position] < 0 ? tableRows.size() + ~sources[position] : sources[position];
    }
    return (parts.isEmpty() ? nullRow : Batch.concatenate(parts)).gather(sources, sources.length);
  }
}
