package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Keeps the rows of each key of a {@link KeyedRows} in order, as a treap in their derived words. A
 * search starts at the group's last row, so a row that arrives in order costs one comparison; a
 * removal costs none. From {@link #linkChangedRows} until {@link #finishChangedRows}, the index has
 * the rows of both the previous and the current epoch.
 */
final class OrderedRows {
  static final int NONE = -1;

  // The 32-bit fields of a row.
  private static final int LEFT = 0;
  private static final int RIGHT = 1;
  private static final int PARENT = 2;
  private static final int GROUP = 3;

  final KeyedRows rows;
  private final RowStore store;
  private final StoredRowOrder order;
  private final int firstWord;

  /** The derived word with the weight of a row's subtree, or -1. */
  private final int totalWord;

  private final StateTable groups;
  private final int rootColumn;
  private final int lastColumn;
  private final int[] rowIds = new int[Batch.TARGET_ROW_COUNT];
  private final int[] groupIds = new int[Batch.TARGET_ROW_COUNT];
  private final int[] prefetchedRows = new int[Batch.TARGET_ROW_COUNT];
  private int nextRestoredRow;
  private int linkedCount;

  /** With {@code hasTotals}, rows can be found by their weighted position. */
  OrderedRows(
      OperatorContext context, PlanNode.JoinInput input, List<SortKey> keys, boolean hasTotals) {
    rows = new KeyedRows(context, input, false, hasTotals ? 3 : 2);
    store = rows.getStore();
    firstWord = rows.getFirstExtraWord();
    totalWord = hasTotals ? firstWord + 2 : -1;
    List<DataType> types = input.node().getOutputTypes();
    order = new StoredRowOrder(store, keys, types.size());
    rootColumn = input.keys().size();
    lastColumn = rootColumn + 1;
    List<DataType> groupTypes = new ArrayList<>(ColumnLists.selectItems(types, input.keys()));
    groupTypes.addAll(List.of(TableSpec.WORD, TableSpec.WORD));
    groups =
        context.state().createTransientTable(new TableSpec(groupTypes).setKeyCount(rootColumn));
  }

  /** Indexes some restored rows; returns true when all are indexed. */
  boolean finishRestore() {
    int count = rows.scanRows(nextRestoredRow, rowIds);
    groups.findOrInsertRows(rows.gatherKeys(rowIds, count), groupIds);
    for (int index = 0; index < count; index++) {
      linkRow(groupIds[index], rowIds[index]);
      if (totalWord >= 0) {
        addWeight(rowIds[index], rows.getWeight(rowIds[index]));
      }
      nextRestoredRow = rowIds[index] + 1;
    }
    return count == 0;
  }

  boolean hasChanges() {
    return !rows.getTouchedRows().isEmpty();
  }

  boolean hasUnlinkedChanges() {
    return linkedCount < rows.getTouchedRows().size();
  }

  /** Appends some rows whose weight changes to {@code changedRows}, and indexes the new ones. */
  void linkChangedRows(IntList changedRows) {
    IntList touchedRows = rows.getTouchedRows();
    int count = 0;
    for (int end = Math.min(touchedRows.size(), linkedCount + rowIds.length);
        linkedCount < end;
        linkedCount++) {
      int row = touchedRows.get(linkedCount);
      if (rows.getDelta(row) != 0) {
        changedRows.add(row);
        rowIds[count] = row;
        count += rows.getWeight(row) == 0 ? 1 : 0;
      }
    }
    groups.findOrInsertRows(rows.gatherKeys(rowIds, count), groupIds);
    for (int index = 0; index < count; index++) {
      prefetchedRows[index] =
          getLast(groupIds[index]) == NONE ? rowIds[index] : getLast(groupIds[index]);
    }
    store.prefetchRows(prefetchedRows, count);
    prefetchLinks(prefetchedRows, count, PARENT);
    for (int index = 0; index < count; index++) {
      linkRow(groupIds[index], rowIds[index]);
    }
  }

  /** Applies some of the epoch's changes, and removes the rows that they delete. */
  void finishChangedRows() {
    int count = rows.takeTouchedRows(rowIds);
    prefetchLinks(rowIds, count, PARENT);
    prefetchLinks(rowIds, count, RIGHT);
    int emptyGroupCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rowIds[index];
      if (rows.getDelta(row) != 0 && rows.applyDelta(row) == 0) {
        unlinkRow(row);
        if (getRoot(getGroup(row)) == NONE) {
          groupIds[emptyGroupCount++] = getGroup(row);
        }
      }
    }
    groups.deleteRows(groupIds, emptyGroupCount);
    rows.finishRows(rowIds, count);
    linkedCount = rows.getTouchedRows().size();
  }

  int getGroup(int row) {
    return getField(row, GROUP);
  }

  /** Stores the group, or {@link #NONE}, of each row of {@code keys}. */
  void findGroups(Batch keys, int[] foundGroups) {
    groups.findRows(keys, foundGroups);
  }

  int getNext(int row) {
    return getNeighbour(row, RIGHT);
  }

  int getPrevious(int row) {
    return getNeighbour(row, LEFT);
  }

  /** Returns the last row for which {@code isInPrefix} holds; it must hold for all before it. */
  int findLastRow(int group, IntPredicate isInPrefix) {
    return findBoundary(group, isInPrefix, RIGHT);
  }

  /** Returns the first row for which {@code isInSuffix} holds; it must hold for all after it. */
  int findFirstRow(int group, IntPredicate isInSuffix) {
    return findBoundary(group, isInSuffix, LEFT);
  }

  /** Changes the weight with which {@code row} counts in positions. */
  void addWeight(int row, long weight) {
    for (int node = row; node != NONE; node = getField(node, PARENT)) {
      store.setWord(node, totalWord, getTotal(node) + weight);
    }
  }

  long getGroupWeight(int group) {
    return getTotal(getRoot(group));
  }

  /** Returns the weight of the first rows of the group, for which {@code isInPrefix} holds. */
  long sumPrefixWeight(int group, IntPredicate isInPrefix) {
    long weight = 0;
    for (int node = getRoot(group); node != NONE; ) {
      boolean isIncluded = isInPrefix.test(node);
      int child = getField(node, isIncluded ? RIGHT : LEFT);
      weight += isIncluded ? getTotal(node) - getTotal(child) : 0;
      node = child;
    }
    return weight;
  }

  /** {@code position} counts copies from 0, and is less than the group's weight. */
  int findRowAt(int group, long position) {
    long remaining = position;
    for (int node = getRoot(group); ; ) {
      int left = getField(node, LEFT);
      int right = getField(node, RIGHT);
      if (remaining < getTotal(left)) {
        node = left;
        continue;
      }
      remaining -= getTotal(node) - getTotal(right);
      if (remaining < 0) {
        return node;
      }
      node = right;
    }
  }

  /**
   * Overlaps the cache misses of a batch. The fields of a row that is not indexed are arbitrary.
   */
  private void prefetchLinks(int[] sourceRows, int count, int field) {
    for (int index = 0; index < count; index++) {
      int target = getField(sourceRows[index], field);
      prefetchedRows[index] = target >= 0 && rows.isStored(target) ? target : sourceRows[index];
    }
    store.prefetchRows(prefetchedRows, count);
  }

  private int findBoundary(int group, IntPredicate condition, int side) {
    int found = NONE;
    for (int node = getRoot(group); node != NONE; ) {
      boolean isMet = condition.test(node);
      found = isMet ? node : found;
      node = getField(node, isMet ? side : side ^ 1);
    }
    return found;
  }

  private int getNeighbour(int row, int side) {
    int node = row;
    for (int child = getField(row, side); child != NONE; child = getField(child, side ^ 1)) {
      node = child;
    }
    if (node != row) {
      return node;
    }
    if (side == RIGHT && row == getLast(getGroup(row))) {
      return NONE;
    }
    int parent = getField(node, PARENT);
    while (parent != NONE && getField(parent, side) == node) {
      node = parent;
      parent = getField(node, PARENT);
    }
    return parent;
  }

  private void linkRow(int group, int row) {
    store.setWord(row, firstWord, -1L);
    setField(row, GROUP, group);
    if (totalWord >= 0) {
      store.setWord(row, totalWord, 0);
    }
    int last = getLast(group);
    int parent = last;
    while (parent != NONE && order.compareRows(row, parent) < 0) {
      parent = getField(parent, PARENT);
    }
    if (parent == last) {
      groups.setWord(group, lastColumn, row + 1L);
    }
    int side = RIGHT;
    for (int node = parent == NONE ? getRoot(group) : getField(parent, RIGHT);
        node != NONE;
        node = getField(node, side)) {
      parent = node;
      side = order.compareRows(row, node) < 0 ? LEFT : RIGHT;
    }
    setChild(group, parent, side, row);
    while (parent != NONE && computePriority(row) > computePriority(parent)) {
      rotateUp(row);
      parent = getField(row, PARENT);
    }
  }

  /** The row's weight in positions must be 0. */
  private void unlinkRow(int row) {
    int group = getGroup(row);
    if (getLast(group) == row) {
      groups.setWord(group, lastColumn, getPrevious(row) + 1L);
    }
    while (getField(row, LEFT) != NONE && getField(row, RIGHT) != NONE) {
      int left = getField(row, LEFT);
      int right = getField(row, RIGHT);
      rotateUp(computePriority(left) > computePriority(right) ? left : right);
    }
    replaceNode(row, Math.max(getField(row, LEFT), getField(row, RIGHT)));
  }

  private void rotateUp(int row) {
    int parent = getField(row, PARENT);
    int side = getField(parent, LEFT) == row ? LEFT : RIGHT;
    int moved = getField(row, side ^ 1);
    if (totalWord >= 0) {
      long total = getTotal(parent);
      store.setWord(parent, totalWord, total - getTotal(row) + getTotal(moved));
      store.setWord(row, totalWord, total);
    }
    replaceNode(parent, row);
    setChild(NONE, parent, side, moved);
    setChild(NONE, row, side ^ 1, parent);
  }

  private void replaceNode(int node, int replacement) {
    int parent = getField(node, PARENT);
    setChild(
        getGroup(node),
        parent,
        parent != NONE && getField(parent, LEFT) == node ? LEFT : RIGHT,
        replacement);
  }

  /** Without a {@code parent}, sets the root of {@code group}. */
  private void setChild(int group, int parent, int side, int child) {
    if (parent == NONE) {
      groups.setWord(group, rootColumn, child + 1L);
    } else {
      setField(parent, side, child);
    }
    if (child != NONE) {
      setField(child, PARENT, parent);
    }
  }

  private static long computePriority(int row) {
    long mixed = (row + 1L) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L;
  }

  private int getRoot(int group) {
    return (int) groups.getWord(group, rootColumn) - 1;
  }

  private int getLast(int group) {
    return (int) groups.getWord(group, lastColumn) - 1;
  }

  private long getTotal(int row) {
    return row == NONE ? 0 : store.getWord(row, totalWord);
  }

  private int getField(int row, int field) {
    return (int) (store.getWord(row, firstWord + (field >> 1)) >> (Integer.SIZE * (field & 1)));
  }

  private void setField(int row, int field, int value) {
    int word = firstWord + (field >> 1);
    int shift = Integer.SIZE * (field & 1);
    store.setWord(
        row,
        word,
        (store.getWord(row, word) & ~(0xFFFF_FFFFL << shift))
            | (Integer.toUnsignedLong(value) << shift));
  }
}
