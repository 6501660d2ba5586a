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
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.util.List;

/** The sorted rows of one group, with their peer groups and frames. */
final class SortedRows {
  /** An exclusion splits a frame into at most three ranges, each with a start and an end. */
  static final int MAX_RANGE_BOUND_COUNT = 6;

  /** The rows of the group before these. */
  final GroupPrefix prefix;

  private final SliceRows slices;
  private final List<DataType> types;
  private final List<SortKey> order;
  private final WordList batchRows;
  private final RowCopies copies;

  /** Empty until a call needs peers. */
  private final WordList peerGroups;

  /** The first position of each peer group, followed by the row count. */
  private final WordList peerStarts;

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
    peerGroups = slices.getMemory().createList(0);
    peerStarts = slices.getMemory().createList(0);
  }

  /** Returns a list with the element 0, to which one sum for each row can be added. */
  WordList createCumulativeSums() {
    WordList sums = slices.getMemory().createList(getRowCount() + 1);
    sums.addWord(0);
    return sums;
  }

  private void findPeers() {
    for (int position = 0; position < batchRows.getSize(); position++) {
      if (position == 0
          || slices.compareRows(order, batchRows.getInt(position - 1), batchRows.getInt(position))
              != 0) {
        peerStarts.addWord(position);
      }
      peerGroups.addWord(peerStarts.getSize() - 1L);
    }
    peerStarts.addWord(batchRows.getSize());
  }

  int getRowCount() {
    return batchRows.getSize();
  }

  DataType getType(int column) {
    return types.get(column);
  }

  boolean isNull(int column, int position) {
    return slices.isNull(column, batchRows.getInt(position));
  }

  Value getValue(int column, int position) {
    return slices.getValue(column, batchRows.getInt(position));
  }

  /** Returns how often a row counts in {@code frame}, which must contain it. */
  long getWeight(Frame frame, int position) {
    return frame.start() instanceof RowOffset ? 1 : copies.getWeight(position);
  }

  long getLong(int column, int position) {
    return slices.getLong(column, batchRows.getInt(position));
  }

  int comparePositions(SortKey key, int left, int right) {
    return slices.compareCells(
        key, batchRows.getInt(left), key.column(), batchRows.getInt(right), key.column());
  }

  int getPeerGroup(int position) {
    if (peerGroups.getSize() == 0) {
      findPeers();
    }
    return peerGroups.getInt(position);
  }

  int getPeerStart(int position) {
    return getPeerGroupStart(getPeerGroup(position));
  }

  int getPeerEnd(int position) {
    return getPeerGroupStart(getPeerGroup(position) + 1L);
  }

  private int getPeerGroupStart(long peerGroup) {
    return peerStarts.getInt(Math.clamp(peerGroup, 0, peerStarts.getSize() - 1));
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
      case Unbounded _ -> isEnd ? batchRows.getSize() : 0;
      case RowOffset(long offset) ->
          Math.clamp(position + offset + increment, 0, batchRows.getSize());
      case PeerGroupOffset(long offset) ->
          getPeerGroupStart(getPeerGroup(position) + offset + increment);
      case ValueBound valueBound -> searchValue(valueBound, position, isEnd);
    };
  }

  /** A NULL key has a NULL bound, which selects exactly its peers. */
  private int searchValue(ValueBound bound, int position, boolean isEnd) {
    int low = 0;
    int high = batchRows.getSize();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison =
          slices.compareCells(
              order.getFirst(),
              batchRows.getInt(middle),
              bound.keyColumn(),
              batchRows.getInt(position),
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
