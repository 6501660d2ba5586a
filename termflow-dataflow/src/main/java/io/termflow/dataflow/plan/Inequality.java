package io.termflow.dataflow.plan;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A join condition that bounds a column of one input by {@code boundColumn} of the other. */
public record Inequality(int boundColumn, boolean isUpperBound, boolean isStrict) {
  /**
   * Returns null unless the residual condition is such a bound of the 64-bit output {@code column}.
   */
  public static @Nullable Inequality matchJoin(PlanNode.Join join, int column) {
    return join.residual() instanceof Expression.Call call
            && call.arguments().stream().allMatch(operand -> operand.type().isLong())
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
        && call.arguments().getFirst() instanceof Expression.Column first
        && call.arguments().getLast() instanceof Expression.Column second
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
        && call.arguments().getFirst() instanceof Expression.Column first
        && matchConjunct(call, leftWidth, first.index()) != null;
  }
}
