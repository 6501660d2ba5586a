package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.UndoLog;
import java.util.BitSet;
import java.util.List;

/**
 * Gives the consumer of a {@link TableOperator} its output of the previous and of the current
 * epoch, in place of emitted changes. It is valid from the end of that operator's epoch on.
 */
public final class SharedTable {
  /** Tests a live row of the table, or an image of one. */
  interface RowPredicate {
    boolean test(RowStore store, int row);
  }

  public static final int ABSENT = -1;

  public final StateTable table;

  /** For each change, the image of the old row, or {@link #ABSENT}. */
  public final IntList oldImages = new IntList();

  /** For each change, the new row, or {@link #ABSENT}. A change preserves the table's key. */
  public final IntList newRows = new IntList();

  private final RowReader reader;
  private final List<Integer> keyColumns;
  private final List<Integer> lookupKeys;
  private final RowPredicate hasOutput;
  private final BitSet changedRows = new BitSet();
  private boolean hasEveryRowOutput;

  SharedTable(
      StateTable table,
      RowReader reader,
      List<Integer> keyColumns,
      List<Integer> lookupKeys,
      RowPredicate hasOutput) {
    this.table = table;
    this.reader = reader;
    this.keyColumns = keyColumns;
    this.lookupKeys = lookupKeys;
    this.hasOutput = hasOutput;
  }

  /** Stores the row, or the first of the chain, for each row of the lookup {@code keys}. */
  public void findRows(Batch keys, int[] rows) {
    if (table.hasChains()) {
      table.findChains(keys, rows);
    } else {
      table.findRows(keys.selectColumns(ColumnLists.findIndexes(lookupKeys, keyColumns)), rows);
    }
  }

  /** Returns whether a live row is part of the current output. */
  public boolean hasOutput(int row) {
    return hasEveryRowOutput || hasOutput.test(table, row);
  }

  /** Returns whether {@code row} is in {@link #newRows}. */
  public boolean isChanged(int row) {
    return changedRows.get(row);
  }

  public Batch readRows(List<Integer> columns, IntList rows) {
    return readRows(columns, rows.getArray(), rows.size());
  }

  public Batch readRows(List<Integer> columns, int[] rows, int count) {
    return reader.readRows(columns, table, rows, count);
  }

  public Batch readImages(List<Integer> columns, IntList images) {
    return reader.readRows(
        columns, table.getUndoLog().getImages(), images.getArray(), images.size());
  }

  /** Spares the test of each row, until it is called with false. */
  void setEveryRowOutput(boolean isEveryRowOutput) {
    hasEveryRowOutput = isEveryRowOutput;
  }

  void clearChanges() {
    oldImages.clear();
    newRows.clear();
    changedRows.clear();
  }

  /** Records the change of the row id that {@code image} belongs to. */
  void addChange(int image) {
    UndoLog undoLog = table.getUndoLog();
    int row = undoLog.getRow(image);
    boolean hasOld =
        undoLog.isLive(image) && (hasEveryRowOutput || hasOutput.test(undoLog.getImages(), image));
    boolean hasNew = table.isLive(row) && hasOutput(row);
    boolean isUpdate = hasOld && hasNew;
    for (int column = 0; isUpdate && column < keyColumns.size(); column++) {
      isUpdate = table.hasSameValue(row, column, undoLog.getImages(), image);
    }
    if (hasOld && !isUpdate) {
      oldImages.add(image);
      newRows.add(ABSENT);
    }
    if (hasNew) {
      oldImages.add(isUpdate ? image : ABSENT);
      newRows.add(row);
      changedRows.set(row);
    }
  }

  /** Adds the old and the new row at index {@code change} to {@code limit}. */
  public void countChange(GatherLimit limit, int change) {
    countVersions(limit, oldImages.get(change), newRows.get(change));
  }

  /** Adds {@code image} and {@code row} to {@code limit}, unless they are {@link #ABSENT}. */
  public void countVersions(GatherLimit limit, int image, int row) {
    if (image != ABSENT) {
      limit.addRow(table.getUndoLog().getImages(), image);
    }
    if (row != ABSENT) {
      limit.addRow(table, row);
    }
  }
}
