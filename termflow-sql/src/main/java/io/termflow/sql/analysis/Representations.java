package io.termflow.sql.analysis;

import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueOrder;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Decides whether an expression distinguishes equal values, such as 1.0 and 1.00. */
public final class Representations {
  private static final Set<String> ARITHMETIC_NAMES =
      Set.of("+", "-", "*", "abs", Expressions.CAST);
  private static final Set<String> PREDICATE_NAMES =
      Set.of(Expressions.IS_NULL, Expressions.IS_NOT_DISTINCT, Expressions.IN);

  private final BitSet columnIds;

  /** The values of {@code columns} vary among their representations. */
  public Representations(List<Expression.Column> columns) {
    columnIds =
        Columns.collectIds(
            columns.stream().filter(column -> !ValueOrder.isCanonical(column.type())).toList());
  }

  /** Returns true only if all representations yield the identical result. */
  public boolean hasIdenticalResults(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return !Columns.readsAny(expression, columnIds);
    }
    boolean comparesValues =
        Expressions.isComparison(call.name()) || PREDICATE_NAMES.contains(call.name());
    return call.arguments().stream()
        .allMatch(comparesValues ? this::hasEqualResults : this::hasIdenticalResults);
  }

  private boolean hasEqualResults(Expression expression) {
    if (expression instanceof Expression.Call call
        && isNumber(call)
        && ARITHMETIC_NAMES.contains(call.name())) {
      return call.arguments().stream().allMatch(this::hasEqualResults);
    }
    return expression instanceof Expression.Column || hasIdenticalResults(expression);
  }

  private static boolean isNumber(Expression expression) {
    return expression.type().kind() == TypeKind.NUMERIC
        || ValueOrder.of(expression.type()) == ValueOrder.FLOAT;
  }
}
