package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.BytesPool;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.ValueOrder;
import java.util.List;

/**
 * Keeps the minimum or maximum of an append-only input, or the current one of a {@link ValueHeap}.
 * Like that heap, it prefers the physically least of equal values, so the order of arrival does not
 * matter.
 */
final class ExtremeAccumulator extends Accumulator {
  /** A buffered value has at most this many bits besides its sign. */
  private static final int MAX_BUFFERED_VALUE_BITS = 61;

  /** Makes every buffered value positive, so that 0 stands for none. */
  private static final long BUFFER_BIAS = (1L << MAX_BUFFERED_VALUE_BITS) + 1;

  private static final long INFINITY_BITS = Double.doubleToLongBits(Double.POSITIVE_INFINITY);

  private final DataType type;
  private final ValueOrder order;
  private final int sign;

  ExtremeAccumulator(int column, int argument, DataType type, boolean isMaximum) {
    super(column, argument);
    this.type = type;
    order = ValueOrder.of(type);
    sign = isMaximum ? 1 : -1;
  }

  boolean isMaximum() {
    return sign > 0;
  }

  @Override
  List<DataType> getStateTypes() {
    return List.of(type);
  }

  @Override
  boolean marksUpdates() {
    return true;
  }

  @Override
  void addRows(StateTable table, int[] rows, Batch batch) {
    addValues(table, rows, batch.rowCount(), batch.getColumn(argument));
  }

  @Override
  boolean bufferRows(long[] buffer, int[] rows, Batch batch) {
    if (order != ValueOrder.INTEGER
        || !(batch.getColumn(argument) instanceof LongVector(long[] values, boolean[] nulls))
        || nulls != null
        || !AggregateKernels.fitsBits(values, batch.rowCount(), MAX_BUFFERED_VALUE_BITS)) {
      return false;
    }
    AggregateKernels.maximizeValues(rows, batch.rowCount(), values, getMask(), BUFFER_BIAS, buffer);
    return true;
  }

  @Override
  void flushBuffer(StateTable table, long[] buffer, int groupCount) {
    long mask = getMask();
    for (int row = 0; row < groupCount; row++) {
      long rank = buffer[row] - BUFFER_BIAS;
      if (buffer[row] != 0
          && (table.isNull(row, column) || rank > (table.getWord(row, column) ^ mask))) {
        table.setLong(row, column, rank ^ mask);
      }
    }
  }

  @Override
  void mergeStates(StateTable table, int[] rows, Batch states) {
    addValues(table, rows, states.rowCount(), states.getColumn(column));
  }

  @Override
  Vector readOutput(RowStore store, int[] rows, int count) {
    return store.gatherColumn(column, rows, count);
  }

  @Override
  boolean hasSameOutput(RowStore store, int row, RowStore otherStore, int otherRow) {
    return store.hasSameValue(row, column, otherStore, otherRow);
  }

  /** Complementing both operands reverses their order, so a greater masked value always wins. */
  private long getMask() {
    return sign > 0 ? 0 : -1;
  }

  /** Of two LONG values, the one with the greater rank wins. */
  long computeRank(long value) {
    if (order != ValueOrder.FLOAT) {
      return value ^ getMask();
    }
    long magnitude = value & Long.MAX_VALUE;
    if (magnitude > 0 && magnitude <= INFINITY_BITS) {
      return value ^ (value >> 63 >>> 1) ^ getMask();
    }
    // No float has the sort key -1, so it separates the two zeros in favor of -0.
    boolean isLowerZero = value == (sign > 0 ? 0 : Long.MIN_VALUE);
    return (isLowerZero ? -1 : order.toSortKey(value)) ^ getMask();
  }

  /** Returns the value that has {@code rank}; of the NaNs, the canonical one. */
  long invertRank(long rank) {
    long key = rank ^ getMask();
    if (order != ValueOrder.FLOAT) {
      return key;
    }
    long bits = key ^ (key >> 63 >>> 1);
    return sign > 0 && (bits & Long.MAX_VALUE) == 0 ? bits ^ Long.MIN_VALUE : bits;
  }

  void addValues(StateTable table, int[] rows, int count, Vector vector) {
    if (vector instanceof BytesVector bytes) {
      addBytes(table, rows, count, bytes);
      return;
    }
    long[] values = ((LongVector) vector).values();
    boolean[] nulls = vector.nulls();
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      long word = table.getWord(row, column);
      if ((computeRank(values[position]) > computeRank(word)
              || (word == RowStore.NULL_WORD && table.isNull(row, column)))
          && (nulls == null || !nulls[position])) {
        table.markUpdated(row);
        table.setLong(row, column, values[position]);
      }
    }
  }

  private void addBytes(StateTable table, int[] rows, int count, BytesVector vector) {
    BytesDictionary dictionary = vector.dictionary();
    BytesPool pool = table.getPool();
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      int code = vector.codes()[position];
      long id = table.getWord(row, column);
      if (!vector.isNull(position)
          && (id == RowStore.NULL_WORD || isBetter(dictionary, code, pool, id))) {
        table.markUpdated(row);
        table.setValue(row, column, vector, position);
      }
    }
  }

  private boolean isBetter(BytesDictionary dictionary, int code, BytesPool pool, long id) {
    int comparison = sign * compareBytes(order, dictionary, code, pool, id);
    return comparison > 0
        || (comparison == 0
            && order != ValueOrder.BYTES
            && compareBytes(ValueOrder.BYTES, dictionary, code, pool, id) < 0);
  }

  private static int compareBytes(
      ValueOrder order, BytesDictionary dictionary, int code, BytesPool pool, long id) {
    return order.compareBytes(
        dictionary.data(),
        dictionary.getStart(code),
        dictionary.getEnd(code),
        pool.getData(id),
        pool.getStart(id),
        pool.getEnd(id));
  }
}
