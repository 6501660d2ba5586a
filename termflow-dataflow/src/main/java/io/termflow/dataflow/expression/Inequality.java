package io.termflow.dataflow.expression;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A join condition that bounds a column of one input by {@code boundColumn} of the other. */
public record Inequality(int boundColumn, boolean isUpperBound, boolean isStrict) {
  /**
   * Returns null unless the residual condition is such a bound of the 64-bit output {@code column}.
   */
  public static @Nullable Inequality matchJoin(PlanNode.Join join, int column) {
    return join.residual() instanceof Expression.Call call
            && call.arguments().stream()
                .allMatch(
                    operand -> operand instanceof Expression.Column && operand.type().isLong())
        ? matchConjunct(call, join.left().node().getOutputTypes().size(), column)
        : null;
  }

  /**
   * Returns null unless {@code conjunct}, on the columns of both inputs, is such a bound of {@code
   * column}.
   */
  public static @Nullable Inequality matchConjunct(Expression conjunct, int leftWidth, int column) {
    if (conjunct instanceof Expression.Call call
        && Set.of("<", "<=", ">", ">=").contains(call.name())
        && removeWidening(call.arguments().getFirst()) instanceof Expression.Column first
        && removeWidening(call.arguments().getLast()) instanceof Expression.Column second
        && (first.index() < leftWidth) != (second.index() < leftWidth)
        && (first.index() == column || second.index() == column)) {
      boolean isFirst = first.index() == column;
      return new Inequality(
          isFirst ? second.index() : first.index(),
          call.name().startsWith("<") == isFirst,
          !call.name().endsWith("="));
    }
    return null;
  }

  /** Returns whether {@code expression} is an inequality between a left and a right column. */
  public static boolean comparesInputs(Expression expression, int leftWidth) {
    return expression instanceof Expression.Call call
        && !call.arguments().isEmpty()
        && removeWidening(call.arguments().getFirst()) instanceof Expression.Column first
        && matchConjunct(call, leftWidth, first.index()) != null;
  }

  /**
   * Returns {@code value} without its outer casts to numeric that preserve an integer or a numeric.
   */
  public static Expression removeWidening(Expression value) {
    if (!Expressions.isCall(value, Expressions.CAST)
        || value.type().kind() != TypeKind.NUMERIC
        || Expressions.canFail(value)) {
      return value;
    }
    Expression operand = Expressions.getArguments(value).getFirst();
    int scale =
        switch (operand.type().kind()) {
          case SMALLINT, INTEGER, BIGINT -> 0;
          case NUMERIC -> operand.type().scale();
          default -> -1;
        };
    return scale >= 0 && (value.type().equals(DataType.NUMERIC) || value.type().scale() >= scale)
        ? removeWidening(operand)
        : value;
  }
}
