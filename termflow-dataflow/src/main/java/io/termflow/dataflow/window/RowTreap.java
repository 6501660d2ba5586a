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
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Keeps the rows of each key of a table in order, as a doubly linked list in their derived words. A
 * sample of the rows also forms a treap, which leads a search to the right part of the list. A row
 * that arrives in order thus costs one comparison, and usually touches only its neighbour.
 */
final class RowTreap extends DerivedIndex {
  static final int NONE = -1;

  // The 32-bit fields of a row.
  private static final int LEFT = 0;
  private static final int RIGHT = 1;
  private static final int PARENT = 2;

  /** The group plus 1; 0 in a row that is not linked. */
  private static final int GROUP = 3;

  /** The neighbour on the left in the list; the next field has the one on the right. */
  private static final int PREVIOUS = 4;

  static final int DERIVED_WORD_COUNT = 3;

  /** Without totals, one in this many rows is in the treap. It is a power of two. */
  private static final int SAMPLE_INTERVAL = Thresholds.selectValue(8, 2);

  /** An inserted row is compared with so many rows at the end of the list before the treap. */
  private static final int END_COMPARISON_COUNT = 3;

  private final StateTable store;
  private final List<Integer> groupKeys;
  final StoredRowOrder order;
  private final int arrivalSide;
  private final int weightColumn;
  private final int firstWord;

  /** The derived word with the weight of a row's subtree, or -1. */
  private final int totalWord;

  /** The keys, and then the root, the first and the last row, each plus 1. */
  private final StateTable groups;

  private final int rootColumn;
  private final int[] groupIds = new int[Batch.TARGET_ROW_COUNT];
  private final int[] prefetchedRows = new int[Batch.TARGET_ROW_COUNT];
  private final RestoredRowQueue restoredRows;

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
    totalWord = hasTotals ? firstWord + DERIVED_WORD_COUNT : -1;
    List<DataType> types = input.node().getOutputTypes();
    order = new StoredRowOrder(store, keys, types.size());
    arrivalSide = !keys.isEmpty() && keys.getFirst().isDescending() ? LEFT : RIGHT;
    weightColumn = store.getTypes().size() - 1;
    restoredRows =
        new RestoredRowQueue(
            store,
            input.expiry() == null ? -1 : types.size(),
            keys.isEmpty() ? -1 : keys.getFirst().column());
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
    restoredRows.addRows(rows, count);
  }

  @Override
  protected boolean finishLinks() {
    int[] rows = new int[Batch.TARGET_ROW_COUNT];
    int count = restoredRows.pollRows(rows);
    if (count == 0) {
      return restoredRows.isEmpty();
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
        emptyGroupCount += getFirst(group) == NONE ? 1 : 0;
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
      for (int step = 1; step < END_COMPARISON_COUNT; step++) {
        // The rows of one epoch are often out of order.
        for (int index = 0; index < count; index++) {
          int end = prefetchedRows[index];
          boolean isEarlier = end != rows[index] && findSide(rows[index], end) != arrivalSide;
          int next = isEarlier ? getNeighbour(end, arrivalSide ^ 1) : NONE;
          prefetchedRows[index] = next == NONE ? rows[index] : next;
        }
        store.prefetchRows(prefetchedRows, count);
      }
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
    prefetchLinks(rows, count, PREVIOUS + LEFT);
    prefetchLinks(rows, count, PREVIOUS + RIGHT);
  }

  /**
   * Loads the rows that {@link #addWeight} changes, and those up to {@code fraction} of each group.
   */
  void prefetchPositions(int[] rows, int count, double fraction) {
    prefetchPaths(count, index -> rows[index], (_, node) -> getField(node, PARENT));
    int[] changedGroups = Arrays.stream(rows, 0, count).map(this::getGroup).distinct().toArray();
    long[] remaining = new long[count];
    int[] parents = new int[count];
    // A path continues at the left child, whose total decides the direction.
    prefetchPaths(
        changedGroups.length,
        index -> {
          parents[index] = getRoot(changedGroups[index]);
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
    int end = getEnd(group, side);
    if (end == NONE || condition.test(end)) {
      return end;
    }
    int found = NONE;
    for (int node = getRoot(group); node != NONE; ) {
      boolean isMet = condition.test(node);
      found = isMet ? node : found;
      node = getField(node, isMet ? side : side ^ 1);
    }
    for (int node = found == NONE ? getEnd(group, side ^ 1) : getNeighbour(found, side);
        node != end && condition.test(node);
        node = getNeighbour(node, side)) {
      found = node;
    }
    return found;
  }

  private int getNeighbour(int row, int side) {
    return getField(row, PREVIOUS + side);
  }

  private boolean isInTreap(int row) {
    return totalWord >= 0 || (computePriority(row) >>> Integer.SIZE & (SAMPLE_INTERVAL - 1)) == 0;
  }

  private void linkRow(int group, int row) {
    int neighbour = findInsertionPoint(group, row);
    int follower =
        neighbour == NONE ? getEnd(group, arrivalSide ^ 1) : getNeighbour(neighbour, arrivalSide);
    setField(row, GROUP, group + 1);
    joinRows(group, neighbour, arrivalSide, row);
    joinRows(group, row, arrivalSide, follower);
    if (isInTreap(row)) {
      insertNode(group, row);
    }
  }

  /** Returns the row on whose arrival side {@code row} belongs, or {@link #NONE}. */
  private int findInsertionPoint(int group, int row) {
    int node = getEnd(group, arrivalSide);
    for (int count = 0; totalWord < 0 && count < END_COMPARISON_COUNT; count++) {
      if (node == NONE || findSide(row, node) == arrivalSide) {
        return node;
      }
      node = getNeighbour(node, arrivalSide ^ 1);
    }
    return findBoundary(group, other -> findSide(row, other) == arrivalSide, arrivalSide);
  }

  /** Makes {@code second} the neighbour of {@code first} on {@code side}; NONE is a list's end. */
  private void joinRows(int group, int first, int side, int second) {
    if (first == NONE) {
      setEnd(group, side ^ 1, second);
    } else {
      setField(first, PREVIOUS + side, second);
    }
    if (second == NONE) {
      setEnd(group, side, first);
    } else {
      setField(second, PREVIOUS + (side ^ 1), first);
    }
  }

  /** Adds a row of the list to the treap. */
  private void insertNode(int group, int row) {
    store.setWord(row, firstWord, -1L);
    if (totalWord >= 0) {
      store.setWord(row, totalWord, 0);
    }
    int parent = NONE;
    int side = LEFT;
    if (totalWord >= 0) {
      // Of two adjacent nodes, exactly one lacks the child that lies between them.
      int previous = getPrevious(row);
      side = previous != NONE && getField(previous, RIGHT) == NONE ? RIGHT : LEFT;
      parent = getNeighbour(row, side ^ 1);
    } else {
      for (int node = getRoot(group); node != NONE; node = getField(node, side)) {
        parent = node;
        side = findSide(row, node);
      }
    }
    setChild(group, parent, side, row);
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
    joinRows(group, getPrevious(row), RIGHT, getNext(row));
    if (isInTreap(row)) {
      removeNode(row);
    }
    setField(row, GROUP, 0);
  }

  private void removeNode(int row) {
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
