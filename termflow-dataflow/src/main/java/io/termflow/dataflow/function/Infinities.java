package io.termflow.dataflow.function;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.DateTimes;

/** What date and time kernels need for 'infinity' and '-infinity'. */
final class Infinities {
  private Infinities() {}

  /** Returns whether argument {@code index} is an infinite date or timestamp. */
  static boolean isInfinite(Arguments row, int index) {
    return switch (row.getType(index).kind()) {
      case DATE -> DateTimes.isInfiniteDay(row.getLong(index));
      case TIMESTAMP, TIMESTAMPTZ -> DateTimes.isInfinite(row.getLong(index));
      default -> false;
    };
  }

  /** Sets {@code result} to {@code infinity} or its negation where {@code micros} is infinite. */
  static Vector copyInfinities(long[] micros, long[] result, long infinity) {
    if (!areFinite(micros, result.length, DateTimes.INFINITE_MICROS)) {
      for (int row = 0; row < result.length; row++) {
        if (DateTimes.isInfinite(micros[row])) {
          result[row] = Long.signum(micros[row]) * infinity;
        }
      }
    }
    return new LongVector(result, null);
  }

  /** Subtracts the second argument from the first, and fails if either is infinite. */
  static long[] subtractFinite(Arguments arguments) {
    if (hasInfiniteOperand(arguments)) {
      throw createSubtractionError(
          arguments.getType(0).kind() == TypeKind.DATE ? "dates" : "timestamps");
    }
    return LongKernels.combineLinear(arguments, 1, -1);
  }

  /** Like {@link #subtractFinite}, but yields the third argument instead of failing. */
  static Vector subtractOrMark(Arguments arguments) {
    return hasInfiniteOperand(arguments)
        ? RowKernels.computeLongs(
            arguments,
            row ->
                isInfinite(row, 0) || isInfinite(row, 1)
                    ? row.getLong(2)
                    : row.getLong(0) - row.getLong(1))
        : new LongVector(LongKernels.combineLinear(arguments, 1, -1), null);
  }

  /** Raises the error that {@link #subtractOrMark} has deferred. */
  static long[] checkUnmarked(long[] differences) {
    if (!areFinite(differences, differences.length, DateTimes.INFINITE_MICROS)) {
      throw createSubtractionError("timestamps");
    }
    return differences;
  }

  private static boolean hasInfiniteOperand(Arguments arguments) {
    long infinity =
        arguments.getType(0).kind() == TypeKind.DATE
            ? DateTimes.INFINITE_DAY
            : DateTimes.INFINITE_MICROS;
    for (int index = 0; index < 2 && arguments.getRowCount() > 0; index++) {
      if (arguments.isConstant(index)
          ? isInfinite(arguments, index)
          : !areFinite(arguments.getLongs(index), arguments.getRowCount(), infinity)) {
        return true;
      }
    }
    return false;
  }

  private static TermflowException createSubtractionError(String operands) {
    return new TermflowException(
        SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite " + operands);
  }

  private static boolean areFinite(long[] values, int rowCount, long infinity) {
    return LongKernels.isWithin(values, rowCount, 1 - infinity, infinity - 1)
        || !(LongKernels.containsValue(values, rowCount, infinity)
            || LongKernels.containsValue(values, rowCount, -infinity));
  }
}
