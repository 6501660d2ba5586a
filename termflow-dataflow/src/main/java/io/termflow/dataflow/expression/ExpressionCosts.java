package io.termflow.dataflow.expression;

import io.termflow.dataflow.plan.Expression;
import java.util.List;

/** Measures the work per row of an expression that is to run on a shared thread. */
public final class ExpressionCosts {
  private static final int MAX_FAST_CALL_COUNT = 64;

  private ExpressionCosts() {}

  /** Returns whether {@code expressions} together take well under a microsecond for a row. */
  public static boolean areFast(List<Expression> expressions) {
    return expressions.stream().mapToLong(ExpressionCosts::countCalls).sum() <= MAX_FAST_CALL_COUNT
        && expressions.stream().allMatch(Expressions::isCheap);
  }

  public static int countCalls(Expression expression) {
    int callCount = expression instanceof Expression.Call ? 1 : 0;
    for (Expression argument : Expressions.getArguments(expression)) {
      callCount += countCalls(argument);
    }
    return callCount;
  }
}
