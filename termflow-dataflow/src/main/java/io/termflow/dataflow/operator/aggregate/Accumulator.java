package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import java.util.List;

/** Maintains one aggregate call in some consecutive columns of a table with one row per group. */
abstract class Accumulator {
  /** The most rows that {@link #bufferRows} receives between two flushes. */
  static final int MAX_BUFFERED_ROW_COUNT = 1 << 20;

  /** The first of the state columns. */
  final int column;

  /** The argument's column in the batches that {@link #addRows} receives. */
  final int argument;

  Accumulator(int column, int argument) {
    this.column = column;
    this.argument = argument;
  }

  abstract List<DataType> getStateTypes();

  /** Adds each row of {@code batch} to the group {@code rows[position]}. */
  abstract void addRows(StateTable table, int[] rows, Batch batch);

  /**
   * Like {@link #addRows} for rows of weight 1, but adds them to one word per group, which is
   * initially 0. Returns false, without any effect, if a word cannot represent the state.
   */
  boolean bufferRows(long[] buffer, int[] rows, Batch batch) {
    return false;
  }

  /** Adds the words of {@link #bufferRows} to the groups {@code [0, groupCount)}. */
  void flushBuffer(StateTable table, long[] buffer, int groupCount) {}

  /** Adds partial states, which have the table's columns. */
  abstract void mergeStates(StateTable table, int[] rows, Batch states);

  abstract Vector readOutput(RowStore store, int[] rows, int count);

  /** Returns whether two states have the same output; false is always safe. */
  abstract boolean hasSameOutput(RowStore store, int row, RowStore otherStore, int otherRow);

  /** Returns false if the caller must mark each group as updated before adding to it. */
  boolean marksUpdates() {
    return false;
  }

  /** Raises the errors that {@link #readOutput} would raise. */
  void checkOutput(RowStore store, int[] rows, int count) {}

  static long[] getWords(Batch batch, int column) {
    return ((LongVector) batch.getColumn(column)).values();
  }
}
