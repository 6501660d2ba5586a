package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.operator.ColumnLists;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.PairingHeap;
import io.termflow.dataflow.state.RowComparator;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * The argument values of a min or max under retraction: a table of (group keys, value, weight)
 * whose rows form one heap per group.
 */
final class ValueHeap {
  private final ExtremeAccumulator accumulator;
  private final StateTable groups;
  private final StateTable values;
  private final PairingHeap heap;
  private final List<Integer> inputColumns;
  private final int valueColumn;
  private final int weightColumn;

  /** The derived word of a group with its heap's root plus 1. */
  private final int rootWord;

  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] positions = new int[Batch.TARGET_ROW_COUNT];
  private int nextRestoredRow;

  ValueHeap(
      StateStore state,
      AggregateLayout layout,
      ExtremeAccumulator accumulator,
      StateTable groups,
      int rootWord) {
    this.accumulator = accumulator;
    this.groups = groups;
    this.rootWord = rootWord;
    valueColumn = layout.keyCount;
    weightColumn = valueColumn + 1;
    inputColumns = new ArrayList<>(ColumnLists.createRange(valueColumn));
    inputColumns.add(accumulator.argument);
    List<DataType> types = new ArrayList<>(layout.types.subList(0, valueColumn));
    types.addAll(accumulator.getStateTypes());
    RowComparator comparator =
        new RowComparator(
            types, valueColumn, List.of(new SortKey(valueColumn, accumulator.isMaximum(), false)));
    types.add(TableSpec.WORD);
    values =
        state.createTable(
            new TableSpec(types)
                .setKeyCount(weightColumn)
                .setWeightColumn(weightColumn)
                .setDerivedWordCount(PairingHeap.WORD_COUNT)
                .setPartitionColumns(layout.partitionColumns));
    heap = new PairingHeap(values, weightColumn + 1, comparator);
  }

  /** Links some restored values; returns true when all are linked. */
  boolean finishRestore() {
    int count = values.scanRows(nextRestoredRow, rows);
    if (count > 0) {
      nextRestoredRow = rows[count - 1] + 1;
      groups.findRows(values.gatherRows(valueColumn, rows, count, null), positions);
      for (int index = 0; index < count; index++) {
        setRoot(positions[index], heap.insertRow(getRoot(positions[index]), rows[index]));
      }
    }
    return count == 0;
  }

  void addRows(int[] groupRows, Batch batch) {
    Vector vector = batch.getColumn(accumulator.argument);
    int count = 0;
    for (int position = 0; position < batch.rowCount(); position++) {
      positions[count] = position;
      count += vector.isNull(position) ? 0 : 1;
    }
    Batch selected = batch.selectColumns(inputColumns);
    values.findOrInsertRows(
        count == batch.rowCount() ? selected : selected.gather(positions, count), rows);
    int zeroCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int group = groupRows[positions[index]];
      long weight = batch.getWeight(positions[index]);
      long newWeight = values.addWeight(row, weight);
      if (newWeight == weight) {
        setRoot(group, heap.insertRow(getRoot(group), row));
      } else if (newWeight == 0) {
        setRoot(group, heap.removeRow(getRoot(group), row));
        rows[zeroCount++] = row;
      }
    }
    values.deleteZeroWeightRows(rows, zeroCount);
  }

  /** Copies the first value of each group, which is marked as updated, to its state column. */
  void storeExtremes(int[] groupRows, int count) {
    for (int index = 0; index < count; index++) {
      int group = groupRows[index];
      if (getRoot(group) < 0) {
        groups.setNull(group, accumulator.column);
      } else {
        groups.copyValue(group, accumulator.column, values, getRoot(group), valueColumn);
      }
    }
  }

  /** Deletes the values of groups that expire. */
  void deleteGroups(int[] groupRows, int count) {
    IntList deletedRows = new IntList();
    for (int index = 0; index < count; index++) {
      if (getRoot(groupRows[index]) >= 0) {
        deletedRows.add(getRoot(groupRows[index]));
      }
    }
    heap.expandRoots(deletedRows);
    while (!deletedRows.isEmpty()) {
      values.deleteRows(rows, deletedRows.removeInto(rows));
    }
  }

  private int getRoot(int group) {
    return (int) groups.getWord(group, rootWord) - 1;
  }

  private void setRoot(int group, int root) {
    groups.setWord(group, rootWord, root + 1L);
  }
}
