package io.termflow.dataflow.expression;

import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.function.Functions;
import io.termflow.dataflow.plan.Expression;
import java.util.List;
import java.util.Set;

/** Measures the work per row of an expression that is to run on a shared thread. */
public final class ExpressionCosts {
  private static final int MAX_FAST_CALL_COUNT = 64;

  /** Their cost depends on the values of their arguments, and not only on the sizes. */
  private static final Set<String> EXPANDING_FUNCTIONS = Set.of("repeat", "lpad", "rpad");

  private static final Set<String> ITERATIVE_NUMERIC_FUNCTIONS =
      Set.of("^", "pow", "power", "exp", "ln", "log", "log10");

  private ExpressionCosts() {}

  /** Returns whether {@code expressions} together take well under a microsecond for a row. */
  public static boolean areFast(List<Expression> expressions) {
    return expressions.stream().mapToLong(ExpressionCosts::countCalls).sum() <= MAX_FAST_CALL_COUNT
        && expressions.stream().allMatch(Expressions::isCheap);
  }

  /**
   * Estimates whether {@code expressions} take at most a few passes over their input. A regular
   * expression, for example, can take thousands.
   */
  public static boolean areLinear(List<Expression> expressions) {
    return expressions.stream()
        .noneMatch(
            expression ->
                Expressions.containsNode(
                    expression,
                    node -> node instanceof Expression.Call call && isSuperlinear(call)));
  }

  private static boolean isSuperlinear(Expression.Call call) {
    return !Expressions.isConditional(call)
        && (Functions.getOverload(call).isExpensive()
            || EXPANDING_FUNCTIONS.contains(call.name())
            || (call.type().kind() == TypeKind.NUMERIC
                && ITERATIVE_NUMERIC_FUNCTIONS.contains(call.name())))
        && !Expressions.collectColumns(call).isEmpty();
  }

  public static int countCalls(Expression expression) {
    int callCount = expression instanceof Expression.Call ? 1 : 0;
    for (Expression argument : Expressions.getArguments(expression)) {
      callCount += countCalls(argument);
    }
    return callCount;
  }
}
