package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.DerivedIndex;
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
final class ValueHeap extends DerivedIndex {
  private final ExtremeAccumulator accumulator;
  private final StateTable groups;
  private final StateTable values;
  private final PairingHeap heap;
  private final List<Integer> inputColumns;
  private final int valueColumn;

  /** The derived word of a group with its heap's root plus 1. */
  private final int rootWord;

  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] positions = new int[Batch.TARGET_ROW_COUNT];

  private ValueHeap(
      ExtremeAccumulator accumulator,
      StateTable groups,
      StateTable values,
      int valueColumn,
      int rootWord) {
    this.accumulator = accumulator;
    this.groups = groups;
    this.values = values;
    this.valueColumn = valueColumn;
    this.rootWord = rootWord;
    inputColumns = new ArrayList<>(ColumnLists.createRange(valueColumn));
    inputColumns.add(accumulator.argument);
    RowComparator comparator =
        new RowComparator(
            values.getTypes().subList(0, valueColumn + 1),
            valueColumn,
            List.of(new SortKey(valueColumn, accumulator.isMaximum(), false)));
    heap = new PairingHeap(values, values.getTypes().size(), comparator);
    groups.addOverwriteListener(this::dissolveHeaps);
  }

  /** Returns the heap that an earlier operator left in {@code state}, or else a new one. */
  static ValueHeap obtainHeap(
      StateStore state,
      AggregateLayout layout,
      ExtremeAccumulator accumulator,
      StateTable groups,
      int rootWord) {
    int weightColumn = layout.keyCount + 1;
    List<DataType> types = new ArrayList<>(layout.types.subList(0, layout.keyCount));
    types.addAll(accumulator.getStateTypes());
    types.add(TableSpec.WORD);
    StateTable values =
        state.createTable(
            new TableSpec(types)
                .setKeyCount(weightColumn)
                .setWeightColumn(weightColumn)
                .setDerivedWordCount(PairingHeap.WORD_COUNT)
                .setPartitionColumns(layout.partitionColumns));
    return values.obtainDerivedIndex(
        ValueHeap.class,
        () -> new ValueHeap(accumulator, groups, values, layout.keyCount, rootWord));
  }

  @Override
  protected void linkRows(int[] valueRows, int count) {
    groups.findRows(values.gatherRows(valueColumn, valueRows, count, null), positions);
    for (int index = 0; index < count; index++) {
      setRoot(positions[index], heap.insertRow(getRoot(positions[index]), valueRows[index]));
    }
  }

  @Override
  protected void unlinkRows(int[] valueRows, int count) {
    groups.findRows(values.gatherRows(valueColumn, valueRows, count, null), positions);
    for (int index = 0; index < count; index++) {
      if (!isPending(valueRows[index])) {
        setRoot(positions[index], heap.removeRow(getRoot(positions[index]), valueRows[index]));
      }
    }
  }

  /** A group that is overwritten may return in another row, and keep some of its values. */
  private void dissolveHeaps(int[] groupRows, int count) {
    for (IntList valueRows = listValues(groupRows, count); !valueRows.isEmpty(); ) {
      markPending(valueRows.removeLast());
    }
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
    values.prefetchRows(rows, count);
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
    IntList deletedRows = listValues(groupRows, count);
    while (!deletedRows.isEmpty()) {
      values.deleteRows(rows, deletedRows.removeInto(rows));
    }
  }

  private IntList listValues(int[] groupRows, int count) {
    IntList valueRows = new IntList();
    for (int index = 0; index < count; index++) {
      if (getRoot(groupRows[index]) >= 0) {
        valueRows.add(getRoot(groupRows[index]));
      }
    }
    heap.expandRoots(valueRows);
    return valueRows;
  }

  private int getRoot(int group) {
    return (int) groups.getWord(group, rootWord) - 1;
  }

  private void setRoot(int group, int root) {
    groups.setWord(group, rootWord, root + 1L);
  }
}
