package io.termflow.dataflow.window;

import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Slices a window whose calls read only a few rows around the current one. A slice is a run of
 * changes with a margin of unchanged rows, and is evaluated as if it were a whole group. Results
 * near its ends are then wrong, but equally so before and after the change, so they are not
 * emitted.
 */
final class MarginSlicer extends GroupSlicer {
  private static final int PREFETCHED_ROW_COUNT = Thresholds.selectValue(256, 3);

  private final OrderedRows index;

  /** The number of unchanged rows at each end of a slice, or -1 if values bound the frames. */
  private final int margin;

  private final List<SortKey> order;
  private final List<WindowCall.ValueBound> valueBounds;
  private final BitSet slicedRows = new BitSet();
  private final int[] prefetchedRows = new int[PREFETCHED_ROW_COUNT];
  private int prefetchedCount;

  MarginSlicer(OrderedRows index, PlanNode.Window window) {
    this.index = index;
    order = window.order();
    valueBounds =
        listBounds(window)
            .filter(WindowCall.ValueBound.class::isInstance)
            .map(WindowCall.ValueBound.class::cast)
            .distinct()
            .toList();
    LongSummaryStatistics offsets =
        listBounds(window)
            .mapToLong(bound -> bound instanceof WindowCall.RowOffset(long offset) ? offset : 0)
            .summaryStatistics();
    margin =
        valueBounds.isEmpty()
            ? (int) (Math.max(0, offsets.getMax()) - Math.min(0, offsets.getMin()))
            : -1;
  }

  static boolean canSlice(PlanNode.Window window) {
    return window.calls().stream().allMatch(call -> call.frame().hasSmallRowOffsets())
        || (window.calls().stream()
                .allMatch(
                    call ->
                        call.isExactAggregate()
                            && call.frame().exclusion() == WindowCall.Exclusion.NO_OTHERS)
            && listBounds(window).anyMatch(WindowCall.ValueBound.class::isInstance)
            && listBounds(window)
                .allMatch(
                    bound ->
                        bound instanceof WindowCall.ValueBound value
                            ? value.isMonotonic()
                            : bound.equals(new WindowCall.PeerGroupOffset(0))));
  }

  private static Stream<WindowCall.Bound> listBounds(PlanNode.Window window) {
    return window.calls().stream()
        .flatMap(call -> Stream.of(call.frame().start(), call.frame().end()));
  }

  @Override
  void beginEpoch() {
    slicedRows.clear();
  }

  @Override
  boolean hasUnreadSlices() {
    return prefetchedCount > 0 || super.hasUnreadSlices();
  }

  @Override
  int getCopyMargin() {
    return Math.max(0, 2 * margin);
  }

  @Override
  @Nullable GroupPrefix appendNextSlice(WordList output) {
    if (prefetchedCount == 0) {
      prefetchedCount = changedRows.removeInto(prefetchedRows);
      index.tree.prefetchNeighbours(prefetchedRows, prefetchedCount);
    }
    int row = prefetchedRows[--prefetchedCount];
    if (slicedRows.get(row)) {
      return null;
    }
    int start = output.getSize();
    appendNeighbours(row, false, output);
    for (int low = start, high = output.getSize() - 1; low < high; low++, high--) {
      long lowRow = output.getWord(low);
      output.setWord(low, output.getWord(high));
      output.setWord(high, lowRow);
    }
    output.addWord(row);
    appendNeighbours(row, true, output);
    return GroupPrefix.EMPTY;
  }

  private void appendNeighbours(int changedRow, boolean isForward, WordList output) {
    // The farthest change so far, and the farthest row whose frame can contain it.
    int change = changedRow;
    int affectedRow = changedRow;
    for (int gap = 0, row = changedRow; gap != margin; ) {
      row = isForward ? index.tree.getNext(row) : index.tree.getPrevious(row);
      if (row == RowTreap.NONE) {
        return;
      }
      if (margin < 0 && canFrameReach(row, change, !isForward)) {
        affectedRow = row;
      } else if (margin < 0 && !canFrameReach(affectedRow, row, isForward)) {
        return;
      }
      output.addWord(row);
      gap++;
      if (index.rows.getDelta(row) != 0) {
        slicedRows.set(row);
        change = affectedRow = row;
        gap = 0;
      }
    }
  }

  /** {@code other} follows {@code row} if {@code isForward}, and otherwise precedes it. */
  private boolean canFrameReach(int row, int other, boolean isForward) {
    SortKey key = order.getFirst();
    for (WindowCall.ValueBound bound : valueBounds) {
      int comparison =
          index.tree.order.compareCells(key, other, bound.keyColumn(), row, bound.boundColumn());
      if (isForward ? comparison <= 0 : comparison >= 0) {
        return true;
      }
    }
    return index.tree.order.compareCells(key, other, key.column(), row, key.column()) == 0;
  }
}
