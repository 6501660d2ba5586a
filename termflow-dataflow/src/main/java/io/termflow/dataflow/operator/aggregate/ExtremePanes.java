package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;

/**
 * The values that can still become the minimum or maximum of a sliding window. A value is dropped
 * once another is at least as good and expires no earlier, so the first pane has the result.
 */
final class ExtremePanes extends PaneLists {
  private final ExtremeAccumulator input;
  private final int resultColumn;

  /** {@code input} is the call's accumulator in the layout of the partial states. */
  ExtremePanes(
      StateStore state,
      AggregateLayout layout,
      StateTable groups,
      int endsWord,
      ExtremeAccumulator input,
      int resultColumn) {
    super(state, layout, groups, endsWord, 1);
    this.input = input;
    this.resultColumn = resultColumn;
  }

  @Override
  void addRows(int[] groupRows, long[] seconds, Batch batch, boolean hasStates) {
    LongVector values = (LongVector) batch.getColumn(hasStates ? input.column : input.argument);
    for (int position = 0; position < batch.rowCount(); position++) {
      if (!values.isNull(position)) {
        addValue(groupRows[position], seconds[position], values.values()[position]);
      }
    }
  }

  @Override
  void retractPane(int group) {
    cursorChunk = -1;
    if (readNextPane(group, current)) {
      groups.setLong(group, resultColumn, PaneChunks.decodeSigned(current[1]));
    } else {
      groups.setNull(group, resultColumn);
    }
  }

  private void addValue(int group, long second, long value) {
    long rank = input.computeRank(value);
    boolean hasEarlierPane = seekPane(group, second);
    if (hasEarlierPane && current[0] == second
        ? getRank(current) >= rank
        : readNextPane(group, replacement) && getRank(replacement) >= rank) {
      return;
    }
    int startIndex = 0;
    boolean isFirst = !hasEarlierPane;
    if (hasEarlierPane) {
      startIndex =
          getRank(current) > rank
              ? cursorIndex + 1
              : findFirstDominated(cursorChunk, cursorIndex, rank);
      isFirst = startIndex == chunks.getStart(cursorChunk) && truncateEarlierChunks(rank);
    }
    replacement[0] = second;
    replacement[1] = PaneChunks.encodeSigned(value);
    replacePanes(group, startIndex);
    if (isFirst) {
      groups.markUpdated(group);
      groups.setLong(group, resultColumn, value);
    }
  }

  /** Removes the dominated panes before the cursor's chunk; returns true if those were all. */
  private boolean truncateEarlierChunks(long rank) {
    for (int chunk = links.getPreviousChunk(cursorChunk);
        chunk >= 0;
        chunk = links.getPreviousChunk(cursorChunk)) {
      int end = findFirstDominated(chunk, chunks.getEnd(chunk), rank);
      if (end > chunks.getStart(chunk)) {
        chunks.retainPanes(chunk, chunks.getStart(chunk), end, chunks.getFirstSecond(chunk));
        return false;
      }
      deleteChunk(chunk);
    }
    return true;
  }

  /** Returns the first index from which no pane before {@code end} is better than {@code rank}. */
  private int findFirstDominated(int chunk, int end, long rank) {
    int start = chunks.getStart(chunk);
    for (int index = end; index > start; index--) {
      chunks.readPane(chunk, index - 1, current);
      if (getRank(current) > rank) {
        return index;
      }
    }
    return start;
  }

  private long getRank(long[] pane) {
    return input.computeRank(PaneChunks.decodeSigned(pane[1]));
  }
}
