package io.termflow.dataflow.function;

import io.termflow.dataflow.expression.Expressions;
import org.jspecify.annotations.Nullable;

/**
 * A comparison with a constant as a test without branches: a value matches if it lies in {@code
 * [low, low + span]}, or, if {@code inversion} is 1, outside it. The range may wrap around, and
 * {@code span} is not negative.
 */
public record LongRange(long low, long span, int inversion) {
  /** Returns the values for which {@code value COMPARISON constant} holds; null for none or all. */
  public static @Nullable LongRange fromComparison(String comparison, long constant) {
    return switch (comparison) {
      case Expressions.EQUAL -> new LongRange(constant, 0, 0);
      case Expressions.NOT_EQUAL -> new LongRange(constant, 0, 1);
      case Expressions.GREATER_OR_EQUAL -> splitAt(constant, 0);
      case Expressions.LESS -> splitAt(constant, 1);
      case Expressions.GREATER -> splitAt(constant + 1, 0);
      default -> splitAt(constant + 1, 1);
    };
  }

  /** Returns 1 if {@code value} matches, and otherwise 0. */
  public long matchValue(long value) {
    long distance = value - low;
    return (~(distance | (span - distance)) >>> 63) ^ inversion;
  }

  /** Describes the values from {@code boundary} up by whichever side of it is shorter. */
  private static @Nullable LongRange splitAt(long boundary, int inversion) {
    if (boundary == Long.MIN_VALUE) {
      return null;
    }
    return boundary >= 0
        ? new LongRange(boundary, Long.MAX_VALUE - boundary, inversion)
        : new LongRange(Long.MIN_VALUE, boundary - 1 - Long.MIN_VALUE, inversion ^ 1);
  }
}
