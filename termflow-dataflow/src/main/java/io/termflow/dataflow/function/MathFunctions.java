package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.REAL;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;

/** Rounding, signs and other functions of numbers with exact results. */
final class MathFunctions {
  private MathFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "floor" ->
          defineRounding(RoundingMode.FLOOR, functions).computeVector(DoubleKernels::floorVector);
      case "ceil", "ceiling" ->
          defineRounding(RoundingMode.CEILING, functions)
              .computeDouble(row -> Math.ceil(row.getDouble(0)));
      case "round" ->
          defineRounding(RoundingMode.HALF_UP, functions)
              .computeDouble(row -> Math.rint(row.getDouble(0)));
      case "trunc" ->
          defineRounding(RoundingMode.DOWN, functions)
              .computeDouble(
                  row ->
                      row.getDouble(0) < 0
                          ? Math.ceil(row.getDouble(0))
                          : Math.floor(row.getDouble(0)));
      case "abs", "@" -> {
        for (TypeKind kind : TypeRules.INTEGER_KINDS) {
          functions
              .define(kind, kind)
              .markCheap()
              .computeLong(
                  row ->
                      ArithmeticOperators.computeInteger(
                          '*', row.getLong(0), Long.signum(row.getLong(0)), row.getResultType()));
        }
        for (TypeKind kind : List.of(REAL, DOUBLE)) {
          functions
              .define(kind, kind)
              .markCheap()
              .markInfallible()
              .computeDouble(row -> Math.abs(row.getDouble(0)));
        }
        functions
            .define(NUMERIC, NUMERIC)
            .markInfallible()
            .deriveType(operands -> operands.getFirst().type())
            .computeObject(row -> row.getDecimal(0).abs());
      }
      case "sign" -> {
        functions
            .define(DOUBLE, DOUBLE)
            .markCheap()
            .markInfallible()
            .computeDouble(row -> row.getDouble(0) > 0 ? 1 : row.getDouble(0) < 0 ? -1 : 0);
        functions
            .define(NUMERIC, NUMERIC)
            .markInfallible()
            .deriveType(_ -> DataType.ofNumeric(1, 0))
            .computeLong(row -> row.getDecimal(0).signum());
      }
      case "div" ->
          functions
              .define(NUMERIC, NUMERIC, NUMERIC)
              .computeObject(
                  row -> DecimalMath.divideTruncating(row.getDecimal(0), row.getDecimal(1)));
      case "scale" ->
          functions
              .define(INTEGER, NUMERIC)
              .markInfallible()
              .computeLong(row -> row.getDecimal(0).scale());
      case "min_scale" ->
          functions
              .define(INTEGER, NUMERIC)
              .markInfallible()
              .computeLong(row -> Math.max(0, row.getDecimal(0).stripTrailingZeros().scale()));
      case "trim_scale" ->
          functions
              .define(NUMERIC, NUMERIC)
              .markInfallible()
              .computeObject(row -> row.getDecimal(0).stripTrailingZeros());
      case "gcd", "lcm" -> {
        for (TypeKind kind : List.of(INTEGER, BIGINT, NUMERIC)) {
          functions
              .define(kind, kind, kind)
              .computeObject(
                  row ->
                      Casts.castDecimal(
                          computeCommonFactor(
                              row.getDecimal(0), row.getDecimal(1), name.equals("lcm")),
                          row.getResultType()));
        }
      }
      case "width_bucket" -> {
        functions
            .define(INTEGER, DOUBLE, DOUBLE, DOUBLE, INTEGER)
            .computeLong(MathFunctions::findFloatBucket);
        functions
            .define(INTEGER, NUMERIC, NUMERIC, NUMERIC, INTEGER)
            .computeLong(MathFunctions::findNumericBucket);
      }
      default -> {}
    }
  }

  /** Defines the numeric overloads, and returns the double precision one to be implemented. */
  private static Overload defineRounding(RoundingMode mode, Functions functions) {
    Kernel kernel =
        arguments ->
            RowKernels.computeObjects(
                arguments,
                row ->
                    row.getDecimal(0).setScale(row.getCount() == 1 ? 0 : getScale(row, 1), mode));
    functions
        .define(NUMERIC, NUMERIC)
        .markInfallible()
        .deriveType(MathFunctions::deriveRoundedType)
        .computeVector(kernel);
    if (mode == RoundingMode.HALF_UP || mode == RoundingMode.DOWN) {
      functions
          .define(NUMERIC, NUMERIC, INTEGER)
          .markInfallibleIf(call -> getLiteralScale(call.arguments()) >= 0)
          .deriveType(MathFunctions::deriveRoundedType)
          .computeVector(kernel);
    }
    return functions.define(DOUBLE, DOUBLE).markCheap().markInfallible();
  }

  static int getScale(Arguments row, int index) {
    return Math.clamp(row.getLong(index), -2 * Numerics.MAX_DIGITS, 2 * Numerics.MAX_DIGITS);
  }

  /** Returns the scale argument if it is a literal in the range of scales; otherwise -1. */
  private static int getLiteralScale(List<Expression> operands) {
    return operands.size() == 1
        ? 0
        : operands.get(1) instanceof Literal(Value.LongValue(long scale), _)
                && scale >= 0
                && scale <= Numerics.MAX_DIGITS
            ? (int) scale
            : -1;
  }

  private static DataType deriveRoundedType(List<Expression> operands) {
    DataType input = operands.getFirst().type();
    int scale = getLiteralScale(operands);
    return input.precision() < 0 || scale < 0
        ? DataType.NUMERIC
        : TypeRules.createNumericType(TypeRules.getIntegerDigits(input) + 1, scale);
  }

  private static BigDecimal computeCommonFactor(
      BigDecimal left, BigDecimal right, boolean isMultiple) {
    int scale = Math.max(left.scale(), right.scale());
    BigInteger first = left.movePointRight(scale).toBigInteger();
    BigInteger second = right.movePointRight(scale).toBigInteger();
    BigInteger divisor = first.gcd(second);
    return new BigDecimal(
        isMultiple && divisor.signum() != 0
            ? first.divide(divisor).multiply(second).abs()
            : divisor,
        scale);
  }

  private static long findFloatBucket(Arguments row) {
    double value = row.getDouble(0);
    double low = row.getDouble(1);
    double high = row.getDouble(2);
    int count =
        checkBuckets(
            row,
            low != high && Double.isFinite(low) && Double.isFinite(high) && !Double.isNaN(value));
    if (low < high ? value < low : value > low) {
      return 0;
    }
    boolean isBeyond = low < high ? value >= high : value <= high;
    return LongKernels.checkWidth(
        isBeyond ? count + 1L : (long) (count * (value - low) / (high - low) + 1),
        DataType.INTEGER);
  }

  private static long findNumericBucket(Arguments row) {
    BigDecimal width = row.getDecimal(2).subtract(row.getDecimal(1));
    BigDecimal count = BigDecimal.valueOf(checkBuckets(row, width.signum() != 0));
    BigDecimal distance = row.getDecimal(0).subtract(row.getDecimal(1));
    if (distance.signum() == -width.signum()) {
      return 0;
    }
    BigDecimal bucket = DecimalMath.divide(distance.multiply(count), width);
    return LongKernels.checkWidth(bucket.min(count).longValue() + 1, DataType.INTEGER);
  }

  private static int checkBuckets(Arguments row, boolean hasValidBounds) {
    if (row.getInt(3) <= 0 || !hasValidBounds) {
      throw new TermflowException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
          "width_bucket needs a positive count, different finite bounds and an operand that is not NaN");
    }
    return row.getInt(3);
  }
}
