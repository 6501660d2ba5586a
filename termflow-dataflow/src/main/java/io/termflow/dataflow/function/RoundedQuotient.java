package io.termflow.dataflow.function;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.Numerics;
import org.jspecify.annotations.Nullable;

/**
 * The kernel of {@code round(dividend / divisor, scale)}, whose operands may be integers or
 * numerics. Small LONG operands, such as those of an average, need no BigDecimal.
 */
public final class RoundedQuotient implements Kernel {
  /**
   * While the scaled operands have at most this many digits, PostgreSQL's quotient has enough
   * digits that rounding once gives the same result as twice; see {@link
   * DecimalMath#divideAndRound}.
   */
  private static final int MAX_DIGIT_COUNT = 15;

  /** Returns the operand of a cast to numeric that keeps its value and scale. */
  public static Expression removeWidening(Expression expression) {
    if (!(expression instanceof Expression.Call cast
        && cast.name().equals(Expressions.CAST)
        && cast.type().kind() == TypeKind.NUMERIC
        && Casts.isInfallible(cast))) {
      return expression;
    }
    Expression operand = cast.arguments().getFirst();
    return cast.type().scale() < 0
            || cast.type().scale() == TypeRules.toNumericType(operand.type()).scale()
        ? removeWidening(operand)
        : expression;
  }

  @Override
  public Vector apply(Arguments arguments) {
    Vector quotients = divideLongs(arguments);
    return quotients != null
        ? quotients
        : RowKernels.computeObjects(
            arguments,
            row ->
                DecimalMath.divideAndRound(
                    row.getDecimal(0), row.getDecimal(1), MathFunctions.getScale(row, 2)));
  }

  /** Returns null unless all operands are small and all divisors are positive integers. */
  private static @Nullable Vector divideLongs(Arguments arguments) {
    if (!arguments.getType(0).isLong()
        || !TypeRules.isInteger(arguments.getType(1))
        || !arguments.isConstant(2)
        || arguments.getResultType().isLong()) {
      return null;
    }
    int scale = arguments.getInt(2);
    int dividendScale = Math.max(0, arguments.getType(0).scale());
    if (scale < dividendScale || scale >= MAX_DIGIT_COUNT) {
      return null;
    }
    int rowCount = arguments.getRowCount();
    long[] dividends = arguments.getLongs(0);
    long[] divisors = arguments.getLongs(1);
    long factor = Numerics.getPowerOfTen(scale - dividendScale);
    long maxDividend = Numerics.getPowerOfTen(MAX_DIGIT_COUNT) / factor - 1;
    if (!LongKernels.isWithin(dividends, rowCount, -maxDividend, maxDividend)
        || !LongKernels.isWithin(
            divisors, rowCount, 1, Numerics.getPowerOfTen(MAX_DIGIT_COUNT - scale) - 1)) {
      return null;
    }
    ByteWriter encoded = new ByteWriter(10 * rowCount);
    int[] codes = new int[rowCount];
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      long magnitude = (Math.abs(dividends[row]) * factor + divisors[row] / 2) / divisors[row];
      Numerics.encode(dividends[row] < 0 ? -magnitude : magnitude, scale, encoded);
      codes[row] = row;
      offsets[row + 1] = encoded.getLength();
    }
    return new BytesVector(
        codes, new BytesDictionary(encoded.getBuffer(), offsets, rowCount), null);
  }
}
