package io.termflow.dataflow.window;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.plan.WindowCall.Bound;
import io.termflow.dataflow.plan.WindowCall.Exclusion;
import io.termflow.dataflow.plan.WindowCall.Frame;
import io.termflow.dataflow.plan.WindowCall.PeerGroupOffset;
import io.termflow.dataflow.plan.WindowCall.RowOffset;
import io.termflow.dataflow.plan.WindowCall.Unbounded;
import io.termflow.dataflow.plan.WindowCall.ValueBound;
import java.util.List;

/** The sorted rows of one group, with their peer groups and frames. */
final class SortedRows {
  /** An exclusion splits a frame into at most three ranges, each with a start and an end. */
  static final int MAX_RANGE_BOUND_COUNT = 6;

  private static final int[] NO_POSITIONS = {};

  /** The rows of the group before these. */
  final GroupPrefix prefix;

  private final SliceRows slices;
  private final List<DataType> types;
  private final List<SortKey> order;
  private final int[] batchRows;
  private final RowCopies copies;

  /** Empty until a call needs peers. */
  private int[] peerGroups = NO_POSITIONS;

  /** The first position of each peer group, followed by the row count. */
  private int[] peerStarts = NO_POSITIONS;

  private int peerGroupCount;

  SortedRows(
      SliceRows slices,
      List<DataType> types,
      List<SortKey> order,
      RowCopies copies,
      GroupPrefix prefix) {
    this.slices = slices;
    this.types = types;
    this.order = order;
    this.copies = copies;
    batchRows = copies.rows;
    this.prefix = prefix;
  }

  private void findPeers() {
    peerGroups = new int[batchRows.length];
    peerStarts = new int[batchRows.length + 1];
    int count = 0;
    for (int position = 0; position < batchRows.length; position++) {
      if (position == 0
          || slices.compareRows(order, batchRows[position - 1], batchRows[position]) != 0) {
        peerStarts[count++] = position;
      }
      peerGroups[position] = count - 1;
    }
    peerStarts[count] = batchRows.length;
    peerGroupCount = count;
  }

  int getRowCount() {
    return batchRows.length;
  }

  DataType getType(int column) {
    return types.get(column);
  }

  boolean isNull(int column, int position) {
    return slices.isNull(column, batchRows[position]);
  }

  Value getValue(int column, int position) {
    return slices.getValue(column, batchRows[position]);
  }

  /** Returns how often a row counts in {@code frame}, which must contain it. */
  long getWeight(Frame frame, int position) {
    return frame.start() instanceof RowOffset ? 1 : copies.getWeight(position);
  }

  long getLong(int column, int position) {
    return slices.getLong(column, batchRows[position]);
  }

  int comparePositions(SortKey key, int left, int right) {
    return slices.compareCells(key, batchRows[left], key.column(), batchRows[right], key.column());
  }

  int getPeerGroup(int position) {
    if (peerGroups.length == 0) {
      findPeers();
    }
    return peerGroups[position];
  }

  int getPeerStart(int position) {
    return getPeerGroupStart(getPeerGroup(position));
  }

  int getPeerEnd(int position) {
    return getPeerGroupStart(getPeerGroup(position) + 1L);
  }

  private int getPeerGroupStart(long peerGroup) {
    return peerStarts[Math.clamp(peerGroup, 0, peerGroupCount)];
  }

  /** Stores the frame as ascending pairs of start and exclusive end; a pair may be empty. */
  void findFrame(Frame frame, int position, int[] ranges) {
    int start = findBound(frame.start(), position, false);
    int end = Math.max(start, findBound(frame.end(), position, true));
    Exclusion exclusion = frame.exclusion();
    boolean isOwnRowOnly = exclusion == Exclusion.CURRENT_ROW;
    boolean keepsOwnRow = exclusion == Exclusion.TIES && start <= position && position < end;
    ranges[0] = start;
    ranges[1] =
        exclusion == Exclusion.NO_OTHERS
            ? end
            : Math.clamp(isOwnRowOnly ? position : getPeerStart(position), start, end);
    ranges[2] = position;
    ranges[3] = keepsOwnRow ? position + 1 : position;
    ranges[4] =
        exclusion == Exclusion.NO_OTHERS
            ? end
            : Math.clamp(isOwnRowOnly ? position + 1 : getPeerEnd(position), start, end);
    ranges[5] = end;
  }

  private int findBound(Bound bound, int position, boolean isEnd) {
    int increment = isEnd ? 1 : 0;
    return switch (bound) {
      case Unbounded _ -> isEnd ? batchRows.length : 0;
      case RowOffset(long offset) -> Math.clamp(position + offset + increment, 0, batchRows.length);
      case PeerGroupOffset(long offset) ->
          getPeerGroupStart(getPeerGroup(position) + offset + increment);
      case ValueBound valueBound -> searchValue(valueBound, position, isEnd);
    };
  }

  /** A NULL key has a NULL bound, which selects exactly its peers. */
  private int searchValue(ValueBound bound, int position, boolean isEnd) {
    int low = 0;
    int high = batchRows.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison =
          slices.compareCells(
              order.getFirst(),
              batchRows[middle],
              bound.keyColumn(),
              batchRows[position],
              bound.boundColumn());
      if (comparison < 0 || (isEnd && comparison == 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
