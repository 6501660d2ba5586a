package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.DerivedIndex;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Keeps the rows of each key of a table in order, as a treap in their derived words. A search
 * starts at the end with the greatest values, so a row that arrives in order costs one comparison;
 * a removal costs none.
 */
final class RowTreap extends DerivedIndex {
  static final int NONE = -1;

  // The 32-bit fields of a row.
  private static final int LEFT = 0;
  private static final int RIGHT = 1;
  private static final int PARENT = 2;

  /** The group plus 1; 0 in a row that is not linked. */
  private static final int GROUP = 3;

  private final StateTable store;
  private final List<Integer> groupKeys;
  final StoredRowOrder order;
  private final int arrivalSide;
  private final int weightColumn;
  private final int expiryColumn;
  private final int firstWord;

  /** The derived word with the weight of a row's subtree, or -1. */
  private final int totalWord;

  /** The keys, and then the root, the first and the last row, each plus 1. */
  private final StateTable groups;

  private final int rootColumn;
  private final int[] groupIds = new int[Batch.TARGET_ROW_COUNT];
  private final int[] prefetchedRows = new int[Batch.TARGET_ROW_COUNT];

  /** Restored rows by their expiry second, which is usually near their order. */
  private final TreeMap<Long, IntList> restoredRows = new TreeMap<>();

  /** The rows whose weight in positions can differ from their weight column. */
  private IntList reweightedRows = new IntList();

  /** {@code store} is the table of the {@link KeyedRows} of {@code input}. */
  RowTreap(
      StateStore state,
      StateTable store,
      int firstWord,
      PlanNode.JoinInput input,
      List<SortKey> keys,
      boolean hasTotals) {
    this.store = store;
    this.firstWord = firstWord;
    groupKeys = input.keys();
    totalWord = hasTotals ? firstWord + 2 : -1;
    List<DataType> types = input.node().getOutputTypes();
    order = new StoredRowOrder(store, keys, types.size());
    arrivalSide = !keys.isEmpty() && keys.getFirst().isDescending() ? LEFT : RIGHT;
    weightColumn = store.getTypes().size() - 1;
    expiryColumn = input.expiry() == null ? -1 : types.size();
    rootColumn = groupKeys.size();
    List<DataType> groupTypes = new ArrayList<>(ColumnLists.selectItems(types, groupKeys));
    groupTypes.addAll(Collections.nCopies(3, TableSpec.WORD));
    groups = state.createDerivedTable(new TableSpec(groupTypes).setKeyCount(rootColumn));
  }

  @Override
  public void handleUpdate(int row) {
    markPending(row);
  }

  @Override
  protected void linkRows(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      long second = expiryColumn < 0 ? 0 : store.getWord(rows[index], expiryColumn);
      restoredRows.computeIfAbsent(second, _ -> new IntList()).add(rows[index]);
    }
  }

  @Override
  protected boolean finishLinks() {
    int[] rows = new int[Batch.TARGET_ROW_COUNT];
    int count = 0;
    while (count < rows.length && !restoredRows.isEmpty()) {
      IntList earliestRows = restoredRows.firstEntry().getValue();
      while (count < rows.length && !earliestRows.isEmpty()) {
        rows[count] = earliestRows.removeLast();
        count += store.isLive(rows[count]) ? 1 : 0;
      }
      if (earliestRows.isEmpty()) {
        restoredRows.pollFirstEntry();
      }
    }
    insertRows(rows, count);
    for (int index = 0; totalWord >= 0 && index < count; index++) {
      addToTotals(
          rows[index], store.getWord(rows[index], weightColumn) - getOwnWeight(rows[index]));
    }
    return restoredRows.isEmpty();
  }

  /** Removes those of {@code rows[0..count)} that are linked. */
  @Override
  protected void unlinkRows(int[] rows, int count) {
    prefetchNeighbours(rows, count);
    int emptyGroupCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int group = getGroup(row);
      if (group != NONE) {
        unlinkRow(row);
        groupIds[emptyGroupCount] = group;
        emptyGroupCount += getRoot(group) == NONE ? 1 : 0;
      }
    }
    groups.deleteRows(groupIds, emptyGroupCount);
  }

  @Override
  protected void abortEpoch() {
    while (!reweightedRows.isEmpty()) {
      int row = reweightedRows.removeLast();
      if (store.isLive(row)) {
        markPending(row);
      }
    }
  }

  /** Announces that the weight column has every change of {@link #addWeight}. */
  void finishEpoch() {
    reweightedRows = new IntList();
  }

  /** Adds those of {@code rows[0..count)} that are not linked. */
  void insertRows(int[] rows, int count) {
    groups.findOrInsertRows(
        new Batch(
            count,
            groupKeys.stream().map(key -> store.gatherColumn(key, rows, count)).toList(),
            null),
        groupIds);
    for (int index = 0; index < count; index++) {
      int end = getEnd(groupIds[index], arrivalSide);
      prefetchedRows[index] = end == NONE ? rows[index] : end;
    }
    if (totalWord < 0) {
      store.prefetchRows(prefetchedRows, count);
      prefetchLinks(prefetchedRows, count, PARENT);
      prefetchLinks(prefetchedRows, count, PARENT);
    } else {
      // Percentiles order by value, so rows arrive in no order.
      prefetchPaths(
          count,
          index -> getRoot(groupIds[index]),
          (index, node) -> getField(node, findSide(rows[index], node)));
    }
    for (int index = 0; index < count; index++) {
      if (getGroup(rows[index]) == NONE) {
        linkRow(groupIds[index], rows[index]);
      }
    }
  }

  /** Overlaps the cache misses of the usual searches for the rows beside {@code rows[0..count)}. */
  void prefetchNeighbours(int[] rows, int count) {
    store.prefetchRows(rows, count);
    prefetchLinks(rows, count, PARENT);
    prefetchLinks(rows, count, arrivalSide);
    prefetchLinks(prefetchedRows, count, arrivalSide ^ 1);
  }

  /**
   * Loads the rows that {@link #addWeight} changes, and those up to {@code fraction} of each group.
   */
  void prefetchPositions(int[] rows, int count, double fraction) {
    prefetchPaths(count, index -> rows[index], (_, node) -> getField(node, PARENT));
    long[] remaining = new long[count];
    int[] parents = new int[count];
    // A path continues at the left child, whose total decides the direction.
    prefetchPaths(
        count,
        index -> {
          parents[index] = getRoot(getGroup(rows[index]));
          remaining[index] = (long) (fraction * (double) getTotal(parents[index]));
          return getField(parents[index], LEFT);
        },
        (index, node) -> {
          if (node != parents[index] && remaining[index] >= getTotal(node)) {
            remaining[index] -= getTotal(node) + 1;
            parents[index] = getField(parents[index], RIGHT);
            return parents[index];
          }
          parents[index] = node;
          return getField(node, LEFT);
        });
  }

  /** Follows {@code count} paths one row at a time, so that their cache misses overlap. */
  private void prefetchPaths(int count, IntUnaryOperator firstNode, IntBinaryOperator nextNode) {
    int[] paths = new int[count];
    int activeCount = count;
    for (boolean isFirst = true; activeCount > 0; isFirst = false) {
      int remainingCount = 0;
      for (int position = 0; position < activeCount; position++) {
        int path = isFirst ? position : paths[position];
        int node =
            isFirst
                ? firstNode.applyAsInt(path)
                : nextNode.applyAsInt(path, prefetchedRows[position]);
        paths[remainingCount] = path;
        prefetchedRows[remainingCount] = node;
        remainingCount += node != NONE ? 1 : 0;
      }
      activeCount = remainingCount;
      store.prefetchRows(prefetchedRows, activeCount);
    }
  }

  int getGroup(int row) {
    return getField(row, GROUP) - 1;
  }

  /** Stores the group, or {@link #NONE}, of each row of {@code keys}. */
  void findGroups(Batch keys, int[] foundGroups) {
    groups.findRows(keys, foundGroups);
  }

  int getLast(int group) {
    return getEnd(group, RIGHT);
  }

  int getFirst(int group) {
    return getEnd(group, LEFT);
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
    reweightedRows.add(row);
    addToTotals(row, weight);
  }

  private long getOwnWeight(int row) {
    return getTotal(row) - getTotal(getField(row, LEFT)) - getTotal(getField(row, RIGHT));
  }

  private void addToTotals(int row, long weight) {
    for (int node = row; node != NONE && weight != 0; node = getField(node, PARENT)) {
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

  /** Requires a group with a positive weight. */
  int findAnyWeightedRow(int group) {
    return getOwnWeight(getRoot(group)) > 0 ? getRoot(group) : findRowAt(group, 0);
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

  private void prefetchLinks(int[] sourceRows, int count, int field) {
    for (int index = 0; index < count; index++) {
      int target = getField(sourceRows[index], field);
      prefetchedRows[index] = target != NONE ? target : sourceRows[index];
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
    if (row == getEnd(getGroup(row), side)) {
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
    setField(row, GROUP, group + 1);
    if (totalWord >= 0) {
      store.setWord(row, totalWord, 0);
    }
    int parent = totalWord < 0 ? getEnd(group, arrivalSide) : NONE;
    while (parent != NONE && findSide(row, parent) != arrivalSide) {
      parent = getField(parent, PARENT);
    }
    int side = arrivalSide;
    for (int node = parent == NONE ? getRoot(group) : getField(parent, side);
        node != NONE;
        node = getField(node, side)) {
      parent = node;
      side = findSide(row, node);
    }
    setChild(group, parent, side, row);
    if (parent == NONE) {
      setEnd(group, side ^ 1, row);
    }
    if (parent == getEnd(group, side)) {
      setEnd(group, side, row);
    }
    while (parent != NONE && computePriority(row) > computePriority(parent)) {
      rotateUp(row);
      parent = getField(row, PARENT);
    }
  }

  private int findSide(int row, int node) {
    return order.compareRows(row, node) < 0 ? LEFT : RIGHT;
  }

  private void unlinkRow(int row) {
    int group = getGroup(row);
    if (totalWord >= 0) {
      addToTotals(row, -getOwnWeight(row));
    }
    int last = row == getEnd(group, RIGHT) ? getPrevious(row) : getEnd(group, RIGHT);
    int first = row == getEnd(group, LEFT) ? getNext(row) : getEnd(group, LEFT);
    setEnd(group, RIGHT, last);
    setEnd(group, LEFT, first);
    while (getField(row, LEFT) != NONE && getField(row, RIGHT) != NONE) {
      int left = getField(row, LEFT);
      int right = getField(row, RIGHT);
      rotateUp(computePriority(left) > computePriority(right) ? left : right);
    }
    replaceNode(row, Math.max(getField(row, LEFT), getField(row, RIGHT)));
    setField(row, GROUP, 0);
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

  private int getEnd(int group, int side) {
    return (int) groups.getWord(group, rootColumn + 1 + side) - 1;
  }

  private void setEnd(int group, int side, int row) {
    groups.setWord(group, rootColumn + 1 + side, row + 1L);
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
