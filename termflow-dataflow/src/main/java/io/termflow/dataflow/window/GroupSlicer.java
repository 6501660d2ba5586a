package io.termflow.dataflow.window;

import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import java.util.BitSet;

/**
 * Selects the slices of groups whose results can differ.
 *
 * <p>If every call reads only a few rows around the current one, a slice is a run of changes with a
 * margin of unchanged rows, and is evaluated as if it were a whole group. Results near its ends are
 * then wrong, but equally so before and after the change, so they are not emitted.
 */
final class GroupSlicer {
  static final int WHOLE_GROUP = Integer.MAX_VALUE;

  /** The number of unchanged rows at each end of a slice, or {@link #WHOLE_GROUP}. */
  final int margin;

  /** The rows for which no slice has been requested yet. */
  final IntList changedRows = new IntList();

  private final OrderedRows index;
  private final BitSet slicedRows = new BitSet();

  GroupSlicer(OrderedRows index, PlanNode.Window window) {
    this.index = index;
    margin =
        window.calls().stream().allMatch(call -> call.frame().isShort())
            ? 2
                * window.calls().stream()
                    .mapToInt(call -> (int) call.frame().getMaxDistance())
                    .max()
                    .orElse(0)
            : WHOLE_GROUP;
  }

  /** Takes a changed row, and appends its sorted slice; returns false if an earlier one had it. */
  boolean appendNextSlice(IntList output) {
    int firstChange = changedRows.removeLast();
    if (slicedRows.get(firstChange)) {
      return false;
    }
    int start = firstChange;
    for (int gap = 0, previous;
        gap < margin && (previous = index.getPrevious(start)) != OrderedRows.NONE; ) {
      start = previous;
      gap++;
      if (index.rows.getDelta(start) != 0) {
        firstChange = start;
        gap = 0;
      }
    }
    int row = start;
    for (; row != firstChange; row = index.getNext(row)) {
      output.add(row);
    }
    for (int gap = 0;
        row != OrderedRows.NONE;
        row = gap < margin ? index.getNext(row) : OrderedRows.NONE) {
      output.add(row);
      gap++;
      if (index.rows.getDelta(row) != 0) {
        slicedRows.set(row);
        gap = 0;
      }
    }
    return true;
  }

  void beginEpoch() {
    slicedRows.clear();
  }
}
