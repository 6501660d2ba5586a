package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the input of a sliding aggregate, and reduces it to one pane per group and second. */
final class PaneBuffer {
  private static final int FULL_ROW_COUNT = Thresholds.selectValue(1 << 16, 24);
  private static final int FULL_BATCH_COUNT = 256;

  private record Part(Batch batch, boolean hasStates, int[] groups, long[] seconds) {}

  private final List<PaneCall> calls;
  private final int fieldCount;
  private final List<Part> parts = new ArrayList<>();
  private int rowCount;

  PaneBuffer(List<PaneCall> calls) {
    this.calls = calls;
    fieldCount = calls.stream().mapToInt(PaneCall::getFieldCount).sum();
  }

  /** Adds rows or partial states, with the group and the expiry second of each. */
  void addBatch(Batch batch, boolean hasStates, int[] groups, long[] seconds) {
    parts.add(new Part(batch, hasStates, Arrays.copyOf(groups, batch.rowCount()), seconds));
    rowCount += batch.rowCount();
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  boolean isFull() {
    return rowCount >= FULL_ROW_COUNT || parts.size() >= FULL_BATCH_COUNT;
  }

  /** Empties the buffer, which must have rows. The panes are ordered by second and group. */
  Panes takePanes() {
    int[] groups = new int[rowCount];
    long[] seconds = new long[rowCount];
    int start = 0;
    for (Part part : parts) {
      System.arraycopy(part.groups, 0, groups, start, part.groups.length);
      System.arraycopy(part.seconds, 0, seconds, start, part.groups.length);
      start += part.groups.length;
    }
    PaneOrder order = PaneOrder.compute(groups, seconds, rowCount);
    Panes panes = Panes.allocate(order, groups, seconds, fieldCount);
    start = 0;
    for (Part part : parts) {
      int[] paneIndexes = part.groups;
      System.arraycopy(order.paneIndexes(), start, paneIndexes, 0, paneIndexes.length);
      calls.forEach(call -> call.addRows(part.batch, part.hasStates, paneIndexes, panes));
      start += paneIndexes.length;
    }
    parts.clear();
    rowCount = 0;
    return panes;
  }
}
