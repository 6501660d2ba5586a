package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.value.Numerics;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;

/**
 * An exact sum. Its first word counts the values; for an append-only input it only records whether
 * there is one, which costs no checkpoint space. The other words hold integers of several signed
 * 64-bit digits, least significant first, so a sum that fits one digit leaves the others 0.
 */
abstract class SumAccumulator extends Accumulator {
  final DataType resultType;
  final int wordCount;
  final boolean isInputAppendOnly;

  SumAccumulator(
      int column, int argument, DataType resultType, int wordCount, boolean isInputAppendOnly) {
    super(column, argument);
    this.resultType = resultType;
    this.wordCount = wordCount;
    this.isInputAppendOnly = isInputAppendOnly;
  }

  /** Appends the sum of a row that has values. */
  abstract void appendSum(RowStore store, int row, VectorBuilder output);

  @Override
  List<DataType> getStateTypes() {
    return Collections.nCopies(1 + wordCount, TableSpec.WORD);
  }

  @Override
  void mergeStates(StateTable table, int[] rows, Batch states) {
    long[] counts = getWords(states, column);
    for (int position = 0; position < states.rowCount(); position++) {
      if (counts[position] != 0) {
        addCount(
            table.getPage(rows[position]),
            table.getOffset(rows[position]) + column,
            counts[position]);
      }
    }
    for (int word = 1; word <= wordCount; word++) {
      long[] digits = getWords(states, column + word);
      for (int position = 0; position < states.rowCount(); position++) {
        int offset = table.getOffset(rows[position]) + column;
        addDigit(
            table.getPage(rows[position]), offset + word, offset + wordCount, digits[position]);
      }
    }
  }

  @Override
  Vector readOutput(RowStore store, int[] rows, int count) {
    VectorBuilder output = VectorBuilder.create(resultType, count);
    for (int index = 0; index < count; index++) {
      if (store.getWord(rows[index], column) == 0) {
        output.appendNull();
      } else {
        appendSum(store, rows[index], output);
      }
    }
    return output.build();
  }

  @Override
  void checkOutput(RowStore store, int[] rows, int count) {
    readOutput(store, rows, count);
  }

  @Override
  boolean hasSameOutput(RowStore store, int row, RowStore otherStore, int otherRow) {
    for (int word = column + 1; word <= column + wordCount; word++) {
      if (store.getWord(row, word) != otherStore.getWord(otherRow, word)) {
        return false;
      }
    }
    return (store.getWord(row, column) == 0) == (otherStore.getWord(otherRow, column) == 0);
  }

  final void addCount(long[] page, int offset, long weight) {
    page[offset] = isInputAppendOnly ? 1 : page[offset] + weight;
  }

  /** Adds {@code value} to the digit at {@code offset}, with carries up to {@code lastOffset}. */
  static void addDigit(long[] page, int offset, int lastOffset, long value) {
    long old = page[offset];
    long sum = old + value;
    page[offset] = sum;
    if (((old ^ sum) & (value ^ sum)) < 0) {
      if (offset == lastOffset) {
        throw Numerics.createOverflow();
      }
      addDigit(page, offset + 1, lastOffset, Long.signum(value));
    }
  }

  /** Adds {@code value * weight} to the digit at {@code offset}, which is not the last one. */
  static void addProduct(long[] page, int offset, int lastOffset, long value, long weight) {
    long low = value * weight;
    addDigit(page, offset, lastOffset, low);
    long high = weight == 1 ? 0 : Math.multiplyHigh(value, weight) + (low >>> 63);
    if (high != 0) {
      addDigit(page, offset + 1, lastOffset, high);
    }
  }

  static BigInteger readInteger(long[] page, int offset, int digitCount) {
    BigInteger sum = BigInteger.ZERO;
    for (int digit = digitCount - 1; digit >= 0; digit--) {
      sum = sum.shiftLeft(Long.SIZE).add(BigInteger.valueOf(page[offset + digit]));
    }
    return sum;
  }

  static TermflowException createOutOfRange(DataType type) {
    return new TermflowException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "sum is out of range for type " + type);
  }
}
