package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the input of a sliding aggregate, and reduces it to panes. If there are many rows per
 * group, those of the latest seconds go to a {@link PaneGrid}. The others are kept and then sorted.
 */
final class PaneBuffer {
  private static final int MIN_ROW_LIMIT = Thresholds.selectValue(1 << 16, 24);
  private static final int MAX_ROW_LIMIT = Thresholds.selectValue(1 << 19, 64);

  /**
   * With several rows per group, many rows merge, and the panes visit the groups almost in order.
   */
  private static final int BUFFERED_ROWS_PER_GROUP = 8;

  /** The group, the second, the sort key and the pane index of a row and its pane. */
  private static final int FIXED_WORDS_PER_ROW = 5;

  private static final int FULL_BATCH_COUNT = 256;
  private static final int MIN_GRID_SECOND_COUNT = 4;
  private static final int MAX_GRID_SECOND_COUNT = 32;
  private static final int MAX_GRID_PANE_COUNT = 1 << 15;
  private static final int MIN_ROWS_PER_GRID_PANE = Thresholds.selectValue(2, 1);

  private record Part(Batch batch, boolean hasStates, int[] groups, long[] seconds) {}

  private final List<PaneCall> calls;
  private final PageSpace space;
  private final int fieldCount;
  private final List<Part> parts = new ArrayList<>();
  private final int[] paneIndexes = new int[Batch.TARGET_ROW_COUNT];
  private final int[] outliers = new int[Batch.TARGET_ROW_COUNT];
  private @Nullable PaneGrid grid;

  /** Whether the input has moved away from the grid. */
  private boolean isGridOutdated;

  /** The number of rows that the next grid will probably receive. */
  private long expectedRowCount;

  private long epochRowCount;
  private int keptRowCount;
  private int rowLimit = MIN_ROW_LIMIT;

  PaneBuffer(List<PaneCall> calls, PageSpace space) {
    this.calls = calls;
    this.space = space;
    fieldCount = calls.stream().mapToInt(PaneCall::getFieldCount).sum();
  }

  void beginEpoch() {
    expectedRowCount = epochRowCount;
    epochRowCount = 0;
  }

  /**
   * Adds one or more rows or partial states, with the group, below {@code groupLimit}, and the
   * expiry second of each.
   */
  void addBatch(Batch batch, boolean hasStates, int[] groups, long[] seconds, int groupLimit) {
    int count = batch.rowCount();
    epochRowCount += count;
    rowLimit = computeRowLimit(batch.columns().size(), groupLimit);
    if (grid == null) {
      grid = createGrid(seconds, count, groupLimit);
    }
    int outlierCount =
        grid == null
            ? count
            : grid.addRows(batch, hasStates, groups, seconds, paneIndexes, outliers);
    isGridOutdated |= grid != null && outlierCount > count / 2;
    keptRowCount += outlierCount;
    if (outlierCount == count) {
      parts.add(new Part(batch, hasStates, Arrays.copyOf(groups, count), seconds));
    } else if (outlierCount > 0) {
      int[] outlierGroups = new int[outlierCount];
      Arrays.setAll(outlierGroups, index -> groups[outliers[index]]);
      long[] outlierSeconds = new long[outlierCount];
      Arrays.setAll(outlierSeconds, index -> seconds[outliers[index]]);
      parts.add(
          new Part(batch.gather(outliers, outlierCount), hasStates, outlierGroups, outlierSeconds));
    }
  }

  boolean isFull() {
    return keptRowCount >= rowLimit || parts.size() >= FULL_BATCH_COUNT || isGridOutdated;
  }

  /** Empties the buffer. Each element of the result is ordered by second and group. */
  List<Panes> takePanes() {
    List<Panes> panes = new ArrayList<>();
    if (keptRowCount > 0) {
      panes.add(reduceParts());
    }
    if (grid != null) {
      panes.add(grid.collectPanes());
      expectedRowCount = grid.isWorthwhile() ? expectedRowCount : 0;
    }
    grid = null;
    isGridOutdated = false;
    return panes;
  }

  /**
   * The grid ends shortly after the median of three rows, because late rows are the common ones.
   */
  private @Nullable PaneGrid createGrid(long[] seconds, int count, int groupLimit) {
    int width = groupLimit + groupLimit / 16 + 1;
    long maxPaneCount = Math.min(MAX_GRID_PANE_COUNT, expectedRowCount / MIN_ROWS_PER_GRID_PANE);
    int secondCount = (int) Math.min(MAX_GRID_SECOND_COUNT, maxPaneCount / width);
    if (secondCount < MIN_GRID_SECOND_COUNT) {
      return null;
    }
    long[] samples = {seconds[0], seconds[count / 2], seconds[count - 1]};
    Arrays.sort(samples);
    long endSecond = samples[1] + 1 + secondCount / MIN_GRID_SECOND_COUNT;
    return new PaneGrid(calls, fieldCount, endSecond - secondCount, secondCount, width);
  }

  private int computeRowLimit(int columnCount, int groupLimit) {
    long rowBytes = (long) Long.BYTES * (columnCount + fieldCount + FIXED_WORDS_PER_ROW);
    long maxRowCount = space.getMergeBufferBytes() / rowBytes;
    return Math.clamp(
        Math.min((long) BUFFERED_ROWS_PER_GROUP * groupLimit, maxRowCount),
        MIN_ROW_LIMIT,
        MAX_ROW_LIMIT);
  }

  private Panes reduceParts() {
    int[] groups = new int[keptRowCount];
    long[] seconds = new long[keptRowCount];
    int start = 0;
    for (Part part : parts) {
      System.arraycopy(part.groups, 0, groups, start, part.groups.length);
      System.arraycopy(part.seconds, 0, seconds, start, part.groups.length);
      start += part.groups.length;
    }
    PaneOrder order = PaneOrder.compute(groups, seconds, keptRowCount);
    Panes keys = Panes.allocate(order, groups, seconds, 0);
    Panes panes = new Panes(keys.groups(), keys.seconds(), new long[fieldCount][]);
    // The fields of one call stay in the processor's cache from their allocation on.
    for (PaneCall call : calls) {
      for (int field = call.field; field < call.field + call.getFieldCount(); field++) {
        panes.fields()[field] = new long[order.paneCount()];
      }
      start = 0;
      for (Part part : parts) {
        System.arraycopy(order.paneIndexes(), start, paneIndexes, 0, part.groups.length);
        call.addRows(part.batch, part.hasStates, paneIndexes, panes);
        start += part.groups.length;
      }
    }
    parts.clear();
    keptRowCount = 0;
    return panes;
  }
}
