package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.SumOverflows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sums floating-point values without rounding, as an integer multiple of the smallest double, so a
 * retraction cancels its insertion exactly. NaNs and infinities are counted separately.
 *
 * <p>A compact state has only the digits for magnitudes from 2^-62 to 2^66 in the row. One BYTES
 * value, which is usually NULL, holds a full state for all other values.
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

  private static final int FULL_WORD_COUNT = FIRST_DIGIT + DIGIT_COUNT;
  private static final int COMPACT_START_DIGIT = 15;
  private static final int COMPACT_DIGIT_COUNT = 4;

  /** A weighted value adds to this many consecutive digits. */
  private static final int DIGITS_PER_VALUE = 3;

  private final boolean isCompact;
  private final int outlierColumn;

  ExactFloatSum(int column, int argument, DataType resultType, boolean isCompact) {
    super(column, argument, resultType, isCompact ? COMPACT_DIGIT_COUNT : FULL_WORD_COUNT, false);
    this.isCompact = isCompact;
    outlierColumn = column + 1 + wordCount;
  }

  @Override
  List<DataType> getStateTypes() {
    List<DataType> types = new ArrayList<>(super.getStateTypes());
    if (isCompact) {
      types.add(DataType.UNKNOWN);
    }
    return types;
  }

  @Override
  void mergeStates(StateTable table, int[] rows, Batch states) {
    super.mergeStates(table, rows, states);
    for (int position = 0; isCompact && position < states.rowCount(); position++) {
      Value outliers = states.getColumn(outlierColumn).getValue(position);
      if (!outliers.isNull()) {
        long[] words = readOutliers(table, rows[position]);
        ByteReader addends = new ByteReader(outliers.getBytes());
        for (int word = 0; word < words.length; word++) {
          addDigit(words, word, words.length - 1, addends.readVarLong());
        }
        writeOutliers(table, rows[position], words);
      }
    }
  }

  @Override
  boolean hasSameOutput(RowStore store, int row, RowStore otherStore, int otherRow) {
    return super.hasSameOutput(store, row, otherStore, otherRow)
        && (!isCompact || store.hasSameValue(row, outlierColumn, otherStore, otherRow));
  }

  @Override
  void checkOutput(RowStore store, int[] rows, int count) {
    boolean canOverflow = !isCompact || resultType.kind() != TypeKind.DOUBLE;
    for (int index = 0; !canOverflow && index < count; index++) {
      canOverflow = !store.isNull(rows[index], outlierColumn);
    }
    if (canOverflow) {
      super.checkOutput(store, rows, count);
    }
  }

  @Override
  void addRows(StateTable table, int[] rows, Batch batch) {
    LongVector vector = (LongVector) batch.getColumn(argument);
    for (int position = 0; position < batch.rowCount(); position++) {
      if (!vector.isNull(position)) {
        table.addToWord(rows[position], column, batch.getWeight(position));
        addValue(table, rows[position], vector.values()[position], batch.getWeight(position));
      }
    }
  }

  @Override
  void appendSum(RowStore store, int row, VectorBuilder output) {
    ((LongVectorBuilder) output).appendLong(Double.doubleToLongBits(computeSum(store, row)));
  }

  /** Adds {@code weight} times a value to the sum, but not to the count of values. */
  void addValue(StateTable table, int row, long bits, long weight) {
    int digit = getBitIndex(bits) / Long.SIZE - COMPACT_START_DIGIT;
    if (!isCompact) {
      addToFullState(table.getPage(row), table.getOffset(row) + column + 1, bits, weight);
    } else if (digit >= 0 && digit + DIGITS_PER_VALUE <= COMPACT_DIGIT_COUNT) {
      int offset = table.getOffset(row) + column + 1;
      addFiniteValue(table.getPage(row), offset + digit, offset + wordCount - 1, bits, weight);
    } else if (Double.longBitsToDouble(bits) != 0) {
      long[] words = readOutliers(table, row);
      addToFullState(words, 0, bits, weight);
      writeOutliers(table, row, words);
    }
  }

  private long[] readOutliers(RowStore store, int row) {
    long[] words = new long[FULL_WORD_COUNT];
    if (!store.isNull(row, outlierColumn)) {
      ByteReader input = new ByteReader(store.getBytes(row, outlierColumn));
      for (int word = 0; word < words.length; word++) {
        words[word] = input.readVarLong();
      }
    }
    return words;
  }

  private void writeOutliers(StateTable table, int row, long[] words) {
    if (Arrays.stream(words).allMatch(word -> word == 0)) {
      table.setNull(row, outlierColumn);
      return;
    }
    ByteWriter output = new ByteWriter(2 * FULL_WORD_COUNT);
    Arrays.stream(words).forEachOrdered(output::writeVarLong);
    table.setBytes(row, outlierColumn, output.toByteArray());
  }

  private double computeSum(RowStore store, int row) {
    long[] outliers =
        isCompact && !store.isNull(row, outlierColumn) ? readOutliers(store, row) : null;
    long[] page = store.getPage(row);
    int offset = store.getOffset(row) + column + 1;
    if (outliers == null) {
      return isCompact
          ? roundDigits(page, offset, COMPACT_START_DIGIT, wordCount)
          : roundFullState(page, offset);
    }
    for (int digit = 0; digit < wordCount; digit++) {
      addDigit(
          outliers,
          FIRST_DIGIT + COMPACT_START_DIGIT + digit,
          FULL_WORD_COUNT - 1,
          page[offset + digit]);
    }
    return roundFullState(outliers, 0);
  }

  private double roundFullState(long[] page, int offset) {
    double special =
        (page[offset + NAN_COUNT] == 0 ? 0 : Double.NaN)
            + (page[offset + POSITIVE_INFINITY_COUNT] == 0 ? 0 : Double.POSITIVE_INFINITY)
            + (page[offset + NEGATIVE_INFINITY_COUNT] == 0 ? 0 : Double.NEGATIVE_INFINITY);
    return special == 0 ? roundDigits(page, offset + FIRST_DIGIT, 0, DIGIT_COUNT) : special;
  }

  private static void addToFullState(long[] page, int offset, long bits, long weight) {
    if (bits == SumOverflows.FLOAT_BITS) {
      // No sum of finite values cancels a unit of the last digit.
      page[offset + FULL_WORD_COUNT - 1] += weight;
      return;
    }
    double value = Double.longBitsToDouble(bits);
    if (!Double.isFinite(value)) {
      int infinityCount = value > 0 ? POSITIVE_INFINITY_COUNT : NEGATIVE_INFINITY_COUNT;
      page[offset + (Double.isNaN(value) ? NAN_COUNT : infinityCount)] += weight;
      return;
    }
    addFiniteValue(
        page,
        offset + FIRST_DIGIT + getBitIndex(bits) / Long.SIZE,
        offset + FULL_WORD_COUNT - 1,
        bits,
        weight);
  }

  private static int getExponentField(long bits) {
    return (int) (bits >>> FRACTION_BITS) & 0x7FF;
  }

  /** Returns the position of the value's last bit among the bits of all digits. */
  private static int getBitIndex(long bits) {
    return Math.max(0, getExponentField(bits) - 1);
  }

  private static void addFiniteValue(
      long[] page, int digit, int lastDigit, long bits, long weight) {
    long magnitude =
        (bits & ((1L << FRACTION_BITS) - 1))
            | (getExponentField(bits) == 0 ? 0 : 1L << FRACTION_BITS);
    long significand = bits < 0 ? -magnitude : magnitude;
    int shift = getBitIndex(bits) % Long.SIZE;
    long low = significand << shift;
    long high = (significand >> 1 >> (63 - shift)) + (low >>> 63);

    addProduct(page, digit, lastDigit, low, weight);
    addProduct(page, digit + 1, lastDigit, high, weight);
  }

  /** Rounds {@code digitCount} digits, of which the first has the index {@code startDigit}. */
  private double roundDigits(long[] page, int offset, int startDigit, int digitCount) {
    int end = digitCount;
    while (end > 0 && page[offset + end - 1] == 0) {
      end--;
    }
    // Converts the signed digits to those of the magnitude, and keeps its two leading ones.
    long mask = end == 0 ? 0 : page[offset + end - 1] >> 63;
    long borrow = -mask;
    long previous = 0;
    long earlierBits = 0;
    long leadingBits = 0;
    int exponent = 0;
    for (int index = 0; index < end; index++) {
      long digit = (page[offset + index] - borrow) ^ mask;
      borrow = page[offset + index] < borrow ? 1 : 0;
      if (digit != 0) {
        int shift = Long.numberOfLeadingZeros(digit);
        long normalized = digit << shift | previous >>> 1 >>> (63 - shift);
        // The lowest bit records whether discarded bits were set, which decides ties when rounding.
        leadingBits =
            normalized >>> 1
                | (((normalized & 1) | (previous << shift) | earlierBits) == 0 ? 0 : 1);
        exponent = (startDigit + index) * Long.SIZE + 1 - shift + SMALLEST_EXPONENT;
      }
      earlierBits |= previous;
      previous = digit;
    }
    return FloatSum.fitType(Math.scalb((double) ((mask | 1) * leadingBits), exponent), resultType);
  }
}
