package io.termflow.sql.physical;

import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.join.LookupJoinOperator;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Lists;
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

  /** Like {@link #addKeys}, but equal physical values are guaranteed only within this input. */
  List<Integer> addGroupKeys(Dataflow input, List<Expression> keys) {
    return keys.stream()
        .map(input::resolveColumns)
        .map(key -> addColumn(hasOneRepresentation(key) ? key : Expressions.canonicalizeKey(key)))
        .toList();
  }

  /** Returns whether equal values of {@code expression} are identical, as in a rounded numeric. */
  static boolean hasOneRepresentation(Expression expression) {
    return ValueOrder.isCanonical(expression.type())
        || (expression instanceof Expression.Call call
            && call.type().kind() == TypeKind.NUMERIC
            && Set.of("round", "trunc", "floor", "ceil", "ceiling").contains(call.name())
            && call.arguments().stream().skip(1).allMatch(Expression.Literal.class::isInstance));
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
    if (input instanceof PlanNode.Project(PlanNode.LookupJoin join, List<Expression> outputs)
        && outputs.stream().allMatch(output -> LookupJoinOperator.canCompute(join, output))) {
      // A join that emits comparisons instead of their operands visits only the rows where they
      // change.
      Layout joinOutputs = new Layout();
      List<Expression> remainders =
          Lists.mapList(
              expressions,
              value ->
                  joinOutputs.addJoinOutputs(
                      Expressions.substituteColumns(value, column -> outputs.get(column.index())),
                      join));
      return addProjection(addProjection(join, joinOutputs.getExpressions()), remainders);
    }
    return addProjection(input, expressions);
  }

  private Expression addJoinOutputs(Expression expression, PlanNode.LookupJoin join) {
    if (LookupJoinOperator.canCompute(join, expression)) {
      return new Column(addColumn(expression), expression.type());
    }
    return expression instanceof Expression.Call call
        ? new Expression.Call(
            call.name(),
            Lists.mapList(call.arguments(), argument -> addJoinOutputs(argument, join)),
            call.type())
        : expression;
  }

  private static PlanNode addProjection(PlanNode input, List<Expression> expressions) {
    boolean isIdentity =
        expressions.size() == input.getOutputTypes().size()
            && IntStream.range(0, expressions.size())
                .allMatch(
                    index ->
                        expressions.get(index) instanceof Column column && column.index() == index);
    return isIdentity ? input : new PlanNode.Project(input, expressions);
  }
}
