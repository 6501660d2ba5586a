package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.IntList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A bottom-up merge sort of row ids, in steps of bounded length. */
final class RowSorter {
  private static final int STEP_ROW_COUNT = 4 * Batch.TARGET_ROW_COUNT;

  private final StoredRowOrder order;
  private int[] source;
  private int[] target;
  private int runLength = 1;
  private int position;
  private int left;
  private int leftEnd;
  private int right;
  private int rightEnd;

  RowSorter(StoredRowOrder order, IntList rows) {
    this.order = order;
    source = Arrays.copyOf(rows.getArray(), rows.size());
    target = new int[source.length];
  }

  /** Returns the sorted rows, or null if further calls are needed. */
  int @Nullable [] runStep() {
    for (int count = 0; count < STEP_ROW_COUNT && runLength < source.length; count++) {
      if (position == rightEnd) {
        left = position;
        right = leftEnd = Math.min(source.length, left + runLength);
        rightEnd = Math.min(source.length, right + runLength);
      }
      boolean isLeftNext =
          right == rightEnd
              || (left < leftEnd && order.compareRows(source[left], source[right]) <= 0);
      target[position++] = source[isLeftNext ? left++ : right++];
      if (position == source.length) {
        int[] merged = target;
        target = source;
        source = merged;
        runLength *= 2;
        position = rightEnd = 0;
      }
    }
    return runLength < source.length ? null : source;
  }
}
