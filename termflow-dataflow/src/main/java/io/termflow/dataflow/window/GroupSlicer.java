package io.termflow.dataflow.window;

import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of changed groups, and selects the slices whose results can differ.
 *
 * <p>If every call reads only a few rows around the current one, a slice is a run of changes with a
 * margin of unchanged rows, and is evaluated as if it were a whole group. Results near its ends are
 * then wrong, but equally so before and after the change, so they are not emitted.
 */
final class GroupSlicer {
  /** A smaller group is sorted again whenever it changes. */
  private static final int MIN_CACHED_ROW_COUNT = 16;

  /** A changed group whose rows are being sorted. */
  record PendingGroup(
      int firstRow, int @Nullable [] cachedRows, RowSorter oldSorter, RowSorter changeSorter) {}

  private final KeyedRows input;
  private final StoredRowOrder order;
  private final int margin;

  /** The sorted rows of groups as of the last epoch, by the first of them in the chain. */
  private final Map<Integer, int[]> sortedGroups = new HashMap<>();

  GroupSlicer(KeyedRows input, PlanNode.Window window) {
    this.input = input;
    order =
        new StoredRowOrder(
            input.getStore(),
            Stream.concat(window.order().stream(), window.tieBreakers().stream()).toList(),
            window.input().getOutputTypes().size());
    margin =
        window.calls().stream().allMatch(call -> call.frame().isShort())
            ? 2
                * window.calls().stream()
                    .mapToInt(call -> (int) call.frame().getMaxDistance())
                    .max()
                    .orElse(0)
            : -1;
  }

  /** Starts on the group with the chain {@code firstRow} and its {@code changedRows}. */
  PendingGroup startGroup(int firstRow, IntList changedRows) {
    int row = firstRow;
    while (row >= 0 && input.getWeight(row) == 0) {
      row = input.getNextInChain(row);
    }
    int[] cached = sortedGroups.remove(row);
    IntList unsortedRows = new IntList();
    for (; cached == null && row >= 0; row = input.getNextInChain(row)) {
      if (input.getWeight(row) > 0) {
        unsortedRows.add(row);
      }
    }
    return new PendingGroup(
        firstRow, cached, new RowSorter(order, unsortedRows), new RowSorter(order, changedRows));
  }

  /** Sorts some rows; once all are sorted, adds the group's slices and returns true. */
  boolean runStep(PendingGroup group, Collection<int[]> slices) {
    int[] oldRows = group.cachedRows != null ? group.cachedRows : group.oldSorter.runStep();
    int[] changes = group.changeSorter.runStep();
    if (oldRows == null || changes == null) {
      return false;
    }
    collectSlices(group.firstRow, oldRows, changes, slices);
    return true;
  }

  private void collectSlices(int firstRow, int[] oldRows, int[] changes, Collection<int[]> slices) {
    int[] merged = new int[oldRows.length + changes.length];
    int[] changeIndexes = new int[changes.length];
    int oldIndex = 0;
    int count = 0;
    for (int change = 0; change < changes.length; change++) {
      int end = order.findIndex(oldRows, oldIndex, changes[change]);
      System.arraycopy(oldRows, oldIndex, merged, count, end - oldIndex);
      count += end - oldIndex;
      oldIndex = input.getWeight(changes[change]) > 0 ? end + 1 : end;
      changeIndexes[change] = count;
      merged[count++] = changes[change];
    }
    System.arraycopy(oldRows, oldIndex, merged, count, oldRows.length - oldIndex);
    count += oldRows.length - oldIndex;
    int reach = margin < 0 ? count : margin;
    for (int first = 0, last = 0; last < changes.length; last++) {
      if (last + 1 == changes.length
          || changeIndexes[last + 1] - changeIndexes[last] > 2L * reach) {
        slices.add(
            Arrays.copyOfRange(
                merged,
                Math.max(0, changeIndexes[first] - reach),
                Math.min(count, changeIndexes[last] + reach + 1)));
        first = last + 1;
      }
    }
    cacheSortedRows(firstRow, merged, count, changeIndexes);
  }

  /** Removes the rows that the epoch deletes from {@code merged}, and caches the others. */
  private void cacheSortedRows(int firstRow, int[] merged, int mergedCount, int[] changeIndexes) {
    int count = 0;
    int start = 0;
    for (int index : changeIndexes) {
      if (input.getNewWeight(merged[index]) == 0) {
        System.arraycopy(merged, start, merged, count, index - start);
        count += index - start;
        start = index + 1;
      }
    }
    System.arraycopy(merged, start, merged, count, mergedCount - start);
    count += mergedCount - start;
    if (count >= MIN_CACHED_ROW_COUNT) {
      int row = firstRow;
      while (input.getNewWeight(row) == 0) {
        row = input.getNextInChain(row);
      }
      sortedGroups.put(row, Arrays.copyOf(merged, count));
    }
  }
}
