package io.termflow.sql.optimizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The distinct columns that an operator needs from its input, as expressions on that input. */
final class Layout {
  private final List<Expression> expressions = new ArrayList<>();

  /** Returns the position of {@code expression}, and appends it if it has none. */
  int addColumn(Expression expression) {
    if (!expressions.contains(expression)) {
      expressions.add(expression);
    }
    return expressions.indexOf(expression);
  }

  /** Adds columns whose physical equality is the SQL equality of the logical {@code keys}. */
  List<Integer> addKeys(Dataflow input, List<Expression> keys) {
    return Lists.mapList(
        keys, key -> addColumn(Expressions.canonicalizeKey(input.resolveColumns(key))));
  }

  /** Adds the logical {@code order}, without keys that {@code groupKeys} or earlier ones decide. */
  List<SortKey> addOrder(Dataflow input, List<OrderKey> order, List<Integer> groupKeys) {
    Set<Integer> decided = new HashSet<>(groupKeys);
    List<SortKey> keys = new ArrayList<>();
    for (OrderKey key : order) {
      int position = addColumn(input.resolveColumns(key.expression()));
      if (decided.add(position)) {
        keys.add(new SortKey(position, key.isDescending(), key.areNullsFirst()));
      }
    }
    return keys;
  }

  List<Expression> getExpressions() {
    return List.copyOf(expressions);
  }

  /** Returns the position that passes the input column {@code index} through, or -1. */
  int findInputColumn(int index) {
    return IntStream.range(0, expressions.size())
        .filter(
            position ->
                expressions.get(position) instanceof Column column && column.index() == index)
        .findFirst()
        .orElse(-1);
  }

  /** Rewrites an expression on the input as one on this layout; null if it needs other columns. */
  @Nullable Expression expressByColumns(Expression expression) {
    int position = expressions.indexOf(expression);
    if (position >= 0) {
      return new Column(position, expression.type());
    }
    if (!(expression instanceof Expression.Call call)) {
      return expression instanceof Column ? null : expression;
    }
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      Expression rewritten = expressByColumns(argument);
      if (rewritten == null) {
        return null;
      }
      arguments.add(rewritten);
    }
    return new Expression.Call(call.name(), arguments, call.type());
  }

  PlanNode createProjection(PlanNode input) {
    return createProjection(input, getExpressions());
  }

  /** Returns {@code input} itself if {@code expressions} are its columns. */
  static PlanNode createProjection(PlanNode input, List<Expression> expressions) {
    boolean isIdentity =
        expressions.size() == input.getOutputTypes().size()
            && IntStream.range(0, expressions.size())
                .allMatch(
                    index ->
                        expressions.get(index) instanceof Column column && column.index() == index);
    return isIdentity ? input : new PlanNode.Project(input, expressions);
  }
}
