package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import java.util.List;

/**
 * One pane for each of a few groups in each of a few consecutive seconds. A row's pane follows from
 * its group and second by arithmetic, and all panes stay in the processor's cache.
 */
final class PaneGrid {
  private final List<PaneCall> calls;
  private final long firstSecond;
  private final int secondCount;
  private final int groupLimit;

  /** The last pane receives the rows that are outside the grid. */
  private final Panes panes;

  private final boolean[] isUsed;
  private long rowCount;

  PaneGrid(
      List<PaneCall> calls, int fieldCount, long firstSecond, int secondCount, int groupLimit) {
    this.calls = calls;
    this.firstSecond = firstSecond;
    this.secondCount = secondCount;
    this.groupLimit = groupLimit;
    panes = Panes.allocate(secondCount * groupLimit + 1, fieldCount);
    isUsed = new boolean[panes.getCount()];
  }

  /**
   * Adds the rows that are inside the grid, and stores the positions of the others in {@code
   * outliers}; returns their number. {@code paneIndexes} is scratch space.
   */
  int addRows(
      Batch batch,
      boolean hasStates,
      int[] groups,
      long[] seconds,
      int[] paneIndexes,
      int[] outliers) {
    int outlierCount = assignPanes(groups, seconds, batch.rowCount(), paneIndexes, outliers);
    AggregateKernels.markGroups(paneIndexes, batch.rowCount(), isUsed);
    for (PaneCall call : calls) {
      call.addRows(batch, hasStates, paneIndexes, panes);
    }
    // The discarded sums must not overflow.
    for (long[] field : panes.fields()) {
      field[field.length - 1] = 0;
    }
    rowCount += batch.rowCount() - outlierCount;
    return outlierCount;
  }

  /** Returns whether the rows so far have paid for the allocation and the scan of the grid. */
  boolean isWorthwhile() {
    return rowCount >= panes.getCount();
  }

  /** Returns the panes that have rows, ordered by second and group. */
  Panes collectPanes() {
    int[] indexes = new int[panes.getCount()];
    int count = 0;
    for (int second = 0, pane = 0; second < secondCount; second++) {
      for (int group = 0; group < groupLimit; group++, pane++) {
        panes.groups()[pane] = group;
        panes.seconds()[pane] = firstSecond + second;
        indexes[count] = pane;
        count += isUsed[pane] ? 1 : 0;
      }
    }
    return panes.gather(indexes, count, panes.fields().length);
  }

  private int assignPanes(
      int[] groups, long[] seconds, int count, int[] paneIndexes, int[] outliers) {
    long base = firstSecond;
    long lastOffset = secondCount - 1;
    int width = groupLimit;
    int outlierPane = secondCount * width;
    int outlierCount = 0;
    for (int position = 0; position < count; position++) {
      long offset = seconds[position] - base;
      int group = groups[position];
      int outlierMask = (int) ((offset | (lastOffset - offset) | (width - 1 - group)) >> 63);
      paneIndexes[position] =
          (((int) offset * width + group) & ~outlierMask) | (outlierPane & outlierMask);
      outliers[outlierCount] = position;
      outlierCount -= outlierMask;
    }
    return outlierCount;
  }
}
