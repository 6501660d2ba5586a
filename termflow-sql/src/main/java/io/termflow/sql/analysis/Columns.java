package io.termflow.sql.analysis;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Analyzes and replaces the columns that expressions read. */
public final class Columns {
  /** Substitution stops at this many nodes, because nested definitions grow exponentially. */
  public static final int MAX_INLINED_NODE_COUNT = 500;

  private static final int MAX_EXPANSION_NODE_COUNT = 200_000;

  private Columns() {}

  public static BitSet collectIds(List<? extends Expression> expressions) {
    BitSet ids = new BitSet();
    expressions.forEach(expression -> ids.or(Expressions.collectColumns(expression)));
    return ids;
  }

  public static BitSet getOutputIds(LogicalPlan plan) {
    return collectIds(plan.getColumns());
  }

  /** Returns {@code ids} and those that {@code expressions} read. */
  public static BitSet addIds(BitSet ids, List<? extends Expression> expressions) {
    BitSet union = collectIds(expressions);
    union.or(ids);
    return union;
  }

  public static boolean containsAll(BitSet superset, BitSet subset) {
    return subset.stream().allMatch(superset::get);
  }

  public static boolean readsOnly(Expression expression, BitSet ids) {
    return containsAll(ids, Expressions.collectColumns(expression));
  }

  public static boolean readsAny(Expression expression, BitSet ids) {
    return Expressions.collectColumns(expression).intersects(ids);
  }

  public static boolean readsNone(Expression expression) {
    return !Expressions.containsNode(expression, node -> node instanceof Column);
  }

  public static int countNodes(Expression expression) {
    return 1 + Expressions.getArguments(expression).stream().mapToInt(Columns::countNodes).sum();
  }

  /** Returns a function that replaces each assigned column by its definition. */
  public static UnaryOperator<Expression> createInliner(List<Assignment> assignments) {
    return createSubstitution(
        Assignment.getColumns(assignments), Assignment.getExpressions(assignments));
  }

  public static UnaryOperator<Expression> createSubstitution(
      List<Column> columns, List<? extends Expression> replacements) {
    Map<Integer, Expression> definitions = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      definitions.put(columns.get(index).index(), replacements.get(index));
    }
    return expression -> {
      Expression result =
          Expressions.substituteColumns(
              expression, column -> definitions.getOrDefault(column.index(), column));
      if (countNodes(result) - countNodes(expression) > MAX_EXPANSION_NODE_COUNT) {
        throw new TermflowException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "an expression expands to more than " + MAX_EXPANSION_NODE_COUNT + " nodes");
      }
      return result;
    };
  }

  /** Returns whether {@code predicate} cannot be true when all columns in {@code ids} are NULL. */
  public static boolean rejectsNulls(Expression predicate, BitSet ids) {
    List<Expression> arguments = Expressions.getArguments(predicate);
    if (Expressions.isCall(predicate, Expressions.AND)) {
      return arguments.stream().anyMatch(argument -> rejectsNulls(argument, ids));
    }
    if (Expressions.isCall(predicate, Expressions.OR)) {
      return arguments.stream().allMatch(argument -> rejectsNulls(argument, ids));
    }
    if (Expressions.isCall(predicate, Expressions.NOT)
        && Expressions.isCall(arguments.getFirst(), Expressions.IS_NULL)) {
      return propagatesNulls(Expressions.getArguments(arguments.getFirst()).getFirst(), ids);
    }
    return propagatesNulls(predicate, ids);
  }

  /** Returns whether {@code expression} is NULL when all columns in {@code ids} are. */
  public static boolean propagatesNulls(Expression expression, BitSet ids) {
    return switch (expression) {
      case Column column -> ids.get(column.index());
      case Call call when call.name().equals(Expressions.IN) ->
          propagatesNulls(call.arguments().getFirst(), ids);
      case Call call ->
          Expressions.isStrict(call)
              && call.arguments().stream().anyMatch(argument -> propagatesNulls(argument, ids));
      default -> false;
    };
  }

  /** Returns {@code order} on the input of {@code projection}, with -1 for a computed column. */
  public static List<SortKey> traceOrder(List<SortKey> order, List<Expression> projection) {
    return Lists.mapList(
        order, key -> key.withColumn(findValueColumn(projection.get(key.column()))));
  }

  /** Returns the column whose SQL value {@code expression} has, or -1. */
  public static int findValueColumn(Expression expression) {
    if (expression instanceof Column column) {
      return column.index();
    }
    List<Expression> operands = Expressions.getArguments(expression);
    boolean keepsValue =
        Expressions.isCall(expression, Expressions.CANONICAL_KEY)
            || (Expressions.isCall(expression, Expressions.CAST)
                && expression.type().kind() == TypeKind.TEXT
                && operands.getFirst().type().kind() == TypeKind.VARCHAR);
    return keepsValue ? findValueColumn(operands.getFirst()) : -1;
  }
}
