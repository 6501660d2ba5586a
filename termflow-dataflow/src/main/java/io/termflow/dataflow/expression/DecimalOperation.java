package io.termflow.dataflow.expression;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.value.CompactDecimal;
import io.termflow.dataflow.value.Numerics;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** The functions of numerics that {@link DecimalEvaluator} computes on {@link CompactDecimal}s. */
enum DecimalOperation {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  NEGATE,
  ABSOLUTE,
  ROUND,
  TRUNCATE,
  FLOOR,
  CEILING,
  STRIP_ZEROS,
  CAST,
  NULL_IF_ZERO,
  VARIANCE,
  SQUARE_ROOT,
  /** Yields the difference of its operands. */
  COMPARE;

  /** The outcomes for one row. The outcomes of a call's operands are combined as bits. */
  static final int VALUE = 0;

  static final int NULL = 1;
  static final int UNSUPPORTED = 2;

  /** Returns null if {@code expression} is another function, or has a kernel on longs. */
  static @Nullable DecimalOperation findOperation(Expression expression) {
    if (!(expression instanceof Call call) || call.arguments().isEmpty()) {
      return null;
    }
    DataType first = call.arguments().getFirst().type();
    DecimalOperation rounding = first.kind() == TypeKind.NUMERIC ? findRounding(call) : null;
    if (rounding != null
        || !(isEncoded(call.type())
            || isEncoded(first)
            || isEncoded(call.arguments().getLast().type()))) {
      return rounding;
    }
    if (call.name().equals(Expressions.CAST)) {
      return isExact(call.type()) && (isExact(first) || first.kind() == TypeKind.DOUBLE)
          ? CAST
          : null;
    }
    return !isExact(first)
        ? null
        : switch (call.name()) {
          case "+" -> ADD;
          case "-" -> call.arguments().size() == 1 ? NEGATE : SUBTRACT;
          case "*" -> MULTIPLY;
          case "/" -> DIVIDE;
          case Expressions.NULLIF -> isZero(call.arguments().getLast()) ? NULL_IF_ZERO : null;
          case Expressions.CANONICAL_KEY -> first.scale() < 0 ? STRIP_ZEROS : null;
          case Expressions.VARIANCE_OF_SUMS -> VARIANCE;
          case Expressions.SQRT_AT_SCALE -> SQUARE_ROOT;
          default -> Expressions.isComparison(call.name()) ? COMPARE : null;
        };
  }

  /** Stores the result in {@code operands[0]}, overwrites the others, and returns the outcome. */
  int computeResult(CompactDecimal[] operands, DataType type) {
    CompactDecimal value = operands[0];
    return switch (this) {
      case ADD -> getOutcome(value.tryAdd(operands[1], 1));
      case SUBTRACT, COMPARE -> getOutcome(value.tryAdd(operands[1], -1));
      case MULTIPLY -> getOutcome(value.tryMultiply(operands[1]));
      case DIVIDE -> getOutcome(value.tryDivide(operands[1]));
      case NEGATE, ABSOLUTE -> {
        value.multiplyBySign(this == NEGATE ? -1 : value.getSign());
        yield VALUE;
      }
      case ROUND -> roundValue(operands, RoundingMode.HALF_UP);
      case TRUNCATE -> roundValue(operands, RoundingMode.DOWN);
      case FLOOR -> roundValue(operands, RoundingMode.FLOOR);
      case CEILING -> roundValue(operands, RoundingMode.CEILING);
      case STRIP_ZEROS -> getOutcome(value.tryStripZeros());
      case CAST -> getOutcome(tryCast(value, type));
      case NULL_IF_ZERO -> value.getSign() == 0 ? NULL : VALUE;
      case VARIANCE -> computeVariance(value, operands[1], operands[2], operands[3]);
      case SQUARE_ROOT -> getOutcome(value.tryTakeSquareRoot());
    };
  }

  /** Rounds {@code value} to an integer or numeric {@code type}; false if it may not fit. */
  static boolean tryCast(CompactDecimal value, DataType type) {
    if (type.kind() == TypeKind.NUMERIC) {
      return type.precision() < 0
          || ((value.getScale() == type.scale()
                  || value.tryRound(Math.max(0, type.scale()), RoundingMode.HALF_UP))
              && value.fitsPrecision(type.precision()));
    }
    int width =
        type.kind() == TypeKind.BIGINT
            ? Long.SIZE
            : type.kind() == TypeKind.INTEGER ? Integer.SIZE : Short.SIZE;
    return value.tryRound(0, RoundingMode.HALF_UP) && value.countBits() < width;
  }

  static int getOutcome(boolean isSupported) {
    return isSupported ? VALUE : UNSUPPORTED;
  }

  private static @Nullable DecimalOperation findRounding(Call call) {
    return switch (call.name()) {
      case "abs" -> ABSOLUTE;
      case "round" -> ROUND;
      case "trunc" -> TRUNCATE;
      case "floor" -> FLOOR;
      case "ceil", "ceiling" -> CEILING;
      default -> null;
    };
  }

  private static boolean isEncoded(DataType type) {
    return type.kind() == TypeKind.NUMERIC && !type.isLong();
  }

  private static boolean isExact(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> true;
      default -> false;
    };
  }

  private static boolean isZero(Expression expression) {
    return expression instanceof Expression.Literal(Value value, DataType type)
        && !value.isNull()
        && Numerics.fromValue(value, type).signum() == 0;
  }

  private static int roundValue(CompactDecimal[] operands, RoundingMode mode) {
    long scale = operands.length == 1 ? 0 : operands[1].getUnscaledLong();
    return getOutcome(
        Math.abs(scale) <= Numerics.MAX_DIGITS && operands[0].tryRound((int) scale, mode));
  }

  /** Stores the result in {@code count}; {@code divisor} is initially 1 for a population. */
  private static int computeVariance(
      CompactDecimal count, CompactDecimal sum, CompactDecimal squareSum, CompactDecimal divisor) {
    long freedomCount = count.getUnscaledLong() - 1 + divisor.getUnscaledLong();
    if (freedomCount <= 0) {
      return NULL;
    }
    divisor.setValue(freedomCount, 0);
    if (!divisor.tryMultiply(count)
        || !squareSum.tryMultiply(count)
        || !sum.tryMultiply(sum)
        || !squareSum.tryAdd(sum, -1)) {
      return UNSUPPORTED;
    }
    if (squareSum.getSign() <= 0) {
      count.setValue(0, 0);
      return VALUE;
    }
    count.setValue(squareSum);
    return getOutcome(count.tryDivide(divisor));
  }
}
