package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Sums integers, and numerics with a scale and at most 38 digits. */
final class FixedPointSum extends SumAccumulator {
  private static final int MAX_PRECISION = 38;

  /** Reserves bits in a buffer's word for the most rows, the sign and the presence bit. */
  private static final int MAX_BUFFERED_VALUE_BITS =
      Long.numberOfLeadingZeros(MAX_BUFFERED_ROW_COUNT) - 2;

  private final int scale;

  /** The largest unscaled sum that certainly fits the result type without conversion; else -1. */
  private final long maxDirectSum;

  private final long[] halves = new long[2];
  private final ByteWriter encoded = new ByteWriter(32);

  FixedPointSum(
      int column,
      int argument,
      DataType argumentType,
      DataType resultType,
      boolean isInputAppendOnly) {
    super(column, argument, resultType, argumentType.isLong() ? 2 : 3, isInputAppendOnly);
    scale = Math.max(0, argumentType.scale());
    maxDirectSum =
        switch (resultType.kind()) {
          case SMALLINT -> Short.MAX_VALUE;
          case INTEGER -> Integer.MAX_VALUE;
          case NUMERIC -> {
            if (resultType.precision() >= 0 && resultType.scale() != scale) {
              yield -1;
            }
            yield resultType.isLong()
                ? Numerics.getPowerOfTen(resultType.precision()) - 1
                : Long.MAX_VALUE;
          }
          default -> Long.MAX_VALUE;
        };
  }

  static boolean canSum(DataType type) {
    return type.isLong()
        || (type.scale() >= 0 && type.precision() > 0 && type.precision() <= MAX_PRECISION);
  }

  @Override
  void addRows(StateTable table, int[] rows, Batch batch) {
    if (batch.getColumn(argument) instanceof BytesVector bytes) {
      addWideValues(table, rows, batch, bytes);
      return;
    }
    long[] values = getWords(batch, argument);
    boolean[] nulls = batch.getColumn(argument).nulls();
    long[] weights = batch.weights();
    int addedCount =
        isInputAppendOnly && nulls == null && weights == null
            ? table.addToMarkedSums(column, rows, batch.rowCount(), values)
            : 0;
    for (int position = addedCount; position < batch.rowCount(); position++) {
      if (nulls == null || !nulls[position]) {
        long[] page = table.getPage(rows[position]);
        int offset = table.getOffset(rows[position]) + column;
        long weight = weights == null ? 1 : weights[position];
        addCount(page, offset, weight);
        addProduct(page, offset + 1, offset + 2, values[position], weight);
      }
    }
  }

  @Override
  boolean bufferRows(long[] buffer, int[] rows, Batch batch) {
    if (!isInputAppendOnly
        || !(batch.getColumn(argument) instanceof LongVector(long[] values, boolean[] nulls))
        || !AggregateKernels.fitsBits(values, batch.rowCount(), MAX_BUFFERED_VALUE_BITS)) {
      return false;
    }
    if (nulls == null) {
      AggregateKernels.sumValues(rows, batch.rowCount(), values, buffer);
    } else {
      AggregateKernels.sumNullableValues(rows, batch.rowCount(), values, nulls, buffer);
    }
    return true;
  }

  @Override
  void flushBuffer(StateTable table, long[] buffer, int groupCount) {
    for (int row = 0; row < groupCount; row++) {
      if (buffer[row] != 0) {
        long[] page = table.getPage(row);
        int offset = table.getOffset(row) + column;
        addCount(page, offset, 1);
        addDigit(page, offset + 1, offset + 2, buffer[row] >> 1);
      }
    }
  }

  @Override
  Vector readOutput(RowStore store, int[] rows, int count) {
    if (!resultType.isLong()) {
      return super.readOutput(store, rows, count);
    }
    long[] sums = new long[count];
    for (int index = 0; index < count; index++) {
      long[] page = store.getPage(rows[index]);
      int offset = store.getOffset(rows[index]) + column;
      if (page[offset] == 0 || !isDirect(page, offset + 1)) {
        return super.readOutput(store, rows, count);
      }
      sums[index] = page[offset + 1];
    }
    return new LongVector(sums, null);
  }

  @Override
  void appendSum(RowStore store, int row, VectorBuilder output) {
    long[] page = store.getPage(row);
    int offset = store.getOffset(row) + column + 1;
    if (!isDirect(page, offset)) {
      output.appendValue(convertSum(readInteger(page, offset, wordCount)));
    } else if (output instanceof LongVectorBuilder longs) {
      longs.appendLong(page[offset]);
    } else {
      encoded.truncate(0);
      Numerics.encode(page[offset], scale, encoded);
      ((BytesVectorBuilder) output).appendBytes(encoded.getBuffer(), 0, encoded.getLength());
    }
  }

  @Override
  void checkOutput(RowStore store, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      if (!isDirect(store.getPage(rows[index]), store.getOffset(rows[index]) + column + 1)) {
        readOutput(store, new int[] {rows[index]}, 1);
      }
    }
  }

  private boolean isDirect(long[] page, int offset) {
    return (page[offset + 1] | page[offset + wordCount - 1]) == 0
        && page[offset] <= maxDirectSum
        && page[offset] >= -maxDirectSum;
  }

  private Value convertSum(BigInteger sum) {
    if (resultType.kind() == TypeKind.NUMERIC) {
      return Numerics.toValue(new BigDecimal(sum, scale), resultType);
    }
    if (sum.bitLength() > Long.bitCount(maxDirectSum)) {
      throw createOutOfRange(resultType);
    }
    return Value.of(sum.longValue());
  }

  private void addWideValues(StateTable table, int[] rows, Batch batch, BytesVector vector) {
    BytesDictionary dictionary = vector.dictionary();
    for (int position = 0; position < batch.rowCount(); position++) {
      if (!vector.isNull(position)) {
        int code = vector.codes()[position];
        Numerics.decodeUnscaled(
            dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code), scale, halves);
        long[] page = table.getPage(rows[position]);
        int offset = table.getOffset(rows[position]) + column;
        long weight = batch.getWeight(position);
        addCount(page, offset, weight);
        addProduct(page, offset + 1, offset + 3, halves[1], weight);
        addProduct(page, offset + 2, offset + 3, halves[0] + (halves[1] >>> 63), weight);
      }
    }
  }
}
