package io.termflow.dataflow.window;

import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Selects the slices of groups whose results can differ between two epochs. */
abstract sealed class GroupSlicer permits MarginSlicer, SuffixSlicer {
  /** The value of {@link #getCopyMargin} if every copy of a row can have another result. */
  static final int ALL_COPIES = Integer.MAX_VALUE;

  /** The changed rows that the slicer has yet to process. */
  final IntList changedRows = new IntList();

  static GroupSlicer create(OrderedRows index, PlanNode.Window window) {
    return MarginSlicer.canSlice(window)
        ? new MarginSlicer(index, window)
        : new SuffixSlicer(index, window);
  }

  void beginEpoch() {}

  boolean hasUnreadSlices() {
    return !changedRows.isEmpty();
  }

  /** Appends a sorted slice, and returns what precedes it; null if the call appended none. */
  abstract @Nullable GroupPrefix appendNextSlice(WordList output);

  /** See {@link RowCopies}. */
  int getCopyMargin() {
    return ALL_COPIES;
  }

  /** Returns the receiver of the prefixes before some rows of the new epoch, or null. */
  @Nullable ObjIntConsumer<GroupPrefix> getPrefixConsumer() {
    return null;
  }
}
