package io.termflow.sql.analysis;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import java.time.ZoneOffset;

/** Validates the offsets of window frames. */
public final class FrameOffsets {
  private FrameOffsets() {}

  public static void checkOffset(Expression.Literal offset) {
    if (offset.value().isNull()) {
      throw new TermflowException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
    }
    if (offset.type().kind() == TypeKind.DOUBLE
        && Double.isNaN(Double.longBitsToDouble(offset.value().getLong()))) {
      throw new TermflowException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be NaN");
    }
    Expression zero = new Expression.Literal(Value.of("0"), DataType.UNKNOWN);
    Expression isNegative = new FunctionResolver(ZoneOffset.UTC).resolveCall("<", offset, zero);
    if (ExpressionCompiler.evaluateConstant(isNegative, ZoneOffset.UTC, 0).getLong() != 0) {
      throw new TermflowException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
    }
  }
}
