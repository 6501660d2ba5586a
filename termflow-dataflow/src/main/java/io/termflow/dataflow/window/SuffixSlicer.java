package io.termflow.dataflow.window;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Slices each changed group up to its end. If all calls are running ones, such as ranks and running
 * totals, a slice starts at the last remembered {@link GroupPrefix} before the group's first
 * change. Otherwise, and for the first change in a term, it is the whole group.
 */
final class SuffixSlicer extends GroupSlicer {
  private final OrderedRows index;
  private final boolean areCallsRunning;
  private final Map<Integer, GroupPrefix> prefixesByNextRow = new HashMap<>();
  private final BitSet rowsAfterPrefix = new BitSet();
  private final IntList changedGroups = new IntList();

  /** For each of {@code changedGroups}, its first changed row plus 1; otherwise 0. */
  private int[] firstChanges = {};

  SuffixSlicer(OrderedRows index, PlanNode.Window window) {
    this.index = index;
    areCallsRunning = areCallsRunning(window);
  }

  static boolean areCallsRunning(PlanNode.Window window) {
    return window.calls().stream().allMatch(SuffixSlicer::isRunning);
  }

  @Override
  boolean hasUnreadSlices() {
    return !changedGroups.isEmpty() || super.hasUnreadSlices();
  }

  @Override
  @Nullable ObjIntConsumer<GroupPrefix> getPrefixConsumer() {
    return areCallsRunning ? this::rememberPrefix : null;
  }

  @Override
  GroupPrefix appendNextSlice(WordList output) {
    findFirstChanges();
    int group = changedGroups.removeLast();
    int start =
        prefixesByNextRow.isEmpty()
            ? RowTreap.NONE
            : index.tree.getPrevious(firstChanges[group] - 1);
    firstChanges[group] = 0;
    while (start != RowTreap.NONE && !rowsAfterPrefix.get(start)) {
      start = index.tree.getPrevious(start);
    }
    if (start != RowTreap.NONE) {
      Checks.checkState(index.rows.getDelta(start) == 0, "a window slice starts at a changed row");
      GroupPrefix prefix = requireNonNull(prefixesByNextRow.get(start));
      int outputStart = output.getSize();
      if (prefix.rowCount() + appendRows(start, output) <= WindowOperator.MAX_GROUP_ROW_COUNT) {
        rememberPrefix(prefix, start);
        return prefix;
      }
      // The limit applies to the rows of the prefix too.
      output.removeTail(outputStart);
    }
    appendRows(index.tree.getFirst(group), output);
    return GroupPrefix.EMPTY;
  }

  private static boolean isRunning(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    boolean isFrameRunning =
        frame.start() instanceof WindowCall.Unbounded
            && frame.exclusion() == WindowCall.Exclusion.NO_OTHERS
            && Set.of(new WindowCall.RowOffset(0), new WindowCall.PeerGroupOffset(0))
                .contains(frame.end());
    return switch (call.kind()) {
      case ROW_NUMBER, RANK, DENSE_RANK -> true;
      case FIRST_VALUE -> isFrameRunning;
      default -> isFrameRunning && call.isExactAggregate();
    };
  }

  private void rememberPrefix(GroupPrefix prefix, int nextRow) {
    prefixesByNextRow.put(nextRow, prefix);
    rowsAfterPrefix.set(nextRow);
  }

  private void findFirstChanges() {
    while (!changedRows.isEmpty()) {
      int row = changedRows.removeLast();
      int group = index.tree.getGroup(row);
      if (group >= firstChanges.length) {
        firstChanges = Arrays.copyOf(firstChanges, group + group / 2 + 1);
      }
      if (firstChanges[group] == 0) {
        changedGroups.add(group);
        firstChanges[group] = row + 1;
      } else if (areCallsRunning
          && index.tree.order.compareRows(row, firstChanges[group] - 1) < 0) {
        firstChanges[group] = row + 1;
      }
    }
  }

  /** Appends the rows from {@code start} on, forgets their prefixes, and bounds their weight. */
  private long appendRows(int start, WordList output) {
    long maxWeight = 0;
    for (int row = start; row != RowTreap.NONE; row = index.tree.getNext(row)) {
      output.addWord(row);
      maxWeight +=
          Math.min(
              Integer.MAX_VALUE, index.rows.getWeight(row) + Math.max(0, index.rows.getDelta(row)));
      if (rowsAfterPrefix.get(row)) {
        rowsAfterPrefix.clear(row);
        prefixesByNextRow.remove(row);
      }
    }
    return maxWeight;
  }
}
