package io.termflow.dataflow.function;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.value.ValueOrder;

/** The kernel of the six comparison operators. */
final class Comparisons {
  private Comparisons() {}

  static Vector compareVectors(String name, Arguments arguments) {
    ValueOrder order = ValueOrder.of(arguments.getType(0));
    long[] result = new long[arguments.getRowCount()];
    long ifLess = name.startsWith("<") ? 1 : 0;
    long ifEqual = name.endsWith("=") ? 1 : 0;
    long ifGreater = name.contains(">") ? 1 : 0;
    if (!arguments.getType(0).isLong()) {
      while (arguments.advanceRow()) {
        int sign = arguments.compareArguments(order, 0, 1);
        result[arguments.getRow()] = sign < 0 ? ifLess : sign == 0 ? ifEqual : ifGreater;
      }
      return new LongVector(result, null);
    }
    long[] left = getSortKeys(arguments, 0, order);
    LongRange range =
        arguments.isConstant(1)
            ? LongRange.fromComparison(name, order.toSortKey(arguments.getLong(1)))
            : null;
    if (range != null) {
      matchRange(left, range, result);
    } else {
      compareLongs(
          left,
          getSortKeys(arguments, 1, order),
          ifLess ^ ifEqual,
          ifEqual,
          ifGreater ^ ifEqual,
          result);
    }
    return new LongVector(result, null);
  }

  static long[] getSortKeys(Arguments arguments, int index, ValueOrder order) {
    long[] values = arguments.getLongs(index);
    if (order != ValueOrder.FLOAT) {
      return values;
    }
    long[] keys = new long[arguments.getRowCount()];
    for (int row = 0; row < keys.length; row++) {
      keys[row] = ValueOrder.toFloatSortKey(values[row]);
    }
    return keys;
  }

  private static void matchRange(long[] values, LongRange range, long[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] = range.matchValue(values[row]);
    }
  }

  /** Starts from the result for equal values, and flips it where the flags say so. */
  private static void compareLongs(
      long[] left, long[] right, long flipIfLess, long ifEqual, long flipIfGreater, long[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] =
          ifEqual
              ^ (testLess(left[row], right[row]) & flipIfLess)
              ^ (testLess(right[row], left[row]) & flipIfGreater);
    }
  }

  /** Returns the sign bit of the difference, corrected for overflow. */
  private static long testLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }
}
