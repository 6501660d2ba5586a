package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.StateTable;
import java.math.BigInteger;

/**
 * Sums floating-point values without rounding, as an integer multiple of the smallest double, so a
 * retraction cancels its insertion exactly. NaNs and infinities are counted separately.
 */
final class ExactFloatSum extends SumAccumulator {
  private static final int NAN_COUNT = 0;
  private static final int POSITIVE_INFINITY_COUNT = 1;
  private static final int NEGATIVE_INFINITY_COUNT = 2;
  private static final int FIRST_DIGIT = 3;

  /** Covers the 2,098 bits of the finite doubles, a 64-bit weight and carries. */
  private static final int DIGIT_COUNT = 35;

  private static final int FRACTION_BITS = 52;
  private static final int SMALLEST_EXPONENT = -1074;

  ExactFloatSum(int column, int argument, DataType resultType) {
    super(column, argument, resultType, FIRST_DIGIT + DIGIT_COUNT, false);
  }

  @Override
  void addRows(StateTable table, int[] rows, Batch batch) {
    LongVector vector = (LongVector) batch.getColumn(argument);
    for (int position = 0; position < batch.rowCount(); position++) {
      if (!vector.isNull(position)) {
        long[] page = table.getPage(rows[position]);
        int offset = table.getOffset(rows[position]) + column;
        addCount(page, offset, batch.getWeight(position));
        addValue(page, offset + 1, vector.values()[position], batch.getWeight(position));
      }
    }
  }

  @Override
  void appendSum(long[] page, int offset, VectorBuilder output) {
    double special =
        (page[offset + NAN_COUNT] == 0 ? 0 : Double.NaN)
            + (page[offset + POSITIVE_INFINITY_COUNT] == 0 ? 0 : Double.POSITIVE_INFINITY)
            + (page[offset + NEGATIVE_INFINITY_COUNT] == 0 ? 0 : Double.NEGATIVE_INFINITY);
    double sum =
        special == 0
            ? FloatSum.fitType(roundDigits(page, offset + FIRST_DIGIT), resultType)
            : special;
    ((LongVectorBuilder) output).appendLong(Double.doubleToLongBits(sum));
  }

  static void addValue(long[] page, int offset, long bits, long weight) {
    double value = Double.longBitsToDouble(bits);
    if (!Double.isFinite(value)) {
      int infinityCount = value > 0 ? POSITIVE_INFINITY_COUNT : NEGATIVE_INFINITY_COUNT;
      page[offset + (Double.isNaN(value) ? NAN_COUNT : infinityCount)] += weight;
      return;
    }
    int exponentField = (int) (bits >>> FRACTION_BITS) & 0x7FF;
    long magnitude =
        (bits & ((1L << FRACTION_BITS) - 1)) | (exponentField == 0 ? 0 : 1L << FRACTION_BITS);
    long significand = bits < 0 ? -magnitude : magnitude;
    int bitIndex = Math.max(0, exponentField - 1);
    int shift = bitIndex % Long.SIZE;
    long low = significand << shift;
    long high = (significand >> 1 >> (63 - shift)) + (low >>> 63);
    int digit = offset + FIRST_DIGIT + bitIndex / Long.SIZE;
    int lastDigit = offset + FIRST_DIGIT + DIGIT_COUNT - 1;
    addProduct(page, digit, lastDigit, low, weight);
    addProduct(page, digit + 1, lastDigit, high, weight);
  }

  /** Returns the nearest double, or an infinity. */
  private static double roundDigits(long[] page, int offset) {
    int start = 0;
    int end = DIGIT_COUNT;
    while (end > 0 && page[offset + end - 1] == 0) {
      end--;
    }
    while (start < end && page[offset + start] == 0) {
      start++;
    }
    BigInteger sum = readInteger(page, offset + start, end - start);
    BigInteger magnitude = sum.abs();
    int shift = Math.max(0, magnitude.bitLength() - 62);
    // The lowest bit records whether discarded bits were set, which decides ties when rounding.
    long leadingBits =
        magnitude.shiftRight(shift).longValue()
            | (shift > 0 && magnitude.getLowestSetBit() < shift ? 1 : 0);
    return Math.scalb(
        (double) (sum.signum() * leadingBits), shift + start * Long.SIZE + SMALLEST_EXPONENT);
  }
}
