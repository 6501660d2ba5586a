package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.protocol.model.InputBinding;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.binder.FromBinder.Source;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds the condition of one join whose inputs are bound. */
final class JoinBinder {
  private final Environment environment;
  private final BindContext context;
  private final FromNode.Join join;
  private final JoinKind kind;
  private final Source left;
  private final Source right;
  private final boolean isLateral;

  /** {@code isLateral} tells whether {@code right} names columns of {@code left}. */
  JoinBinder(
      Environment environment, FromNode.Join join, Source left, Source right, boolean isLateral) {
    this.environment = environment;
    this.context = environment.context();
    this.join = join;
    this.kind = JoinKind.valueOf(join.kind().name());
    this.left = left;
    this.right = right;
    this.isLateral = isLateral;
  }

  Source bindJoin() {
    if (isLateral && kind.isRightPreserved()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    Scope scope = left.scope().concatenate(right.scope());
    context.getComplexity().countNodes(scope.fields().size() / 16);
    if (join.condition() == null) {
      return bindUsing(join.isNatural() ? findCommonNames() : join.usingColumns(), scope);
    }
    Clause clause = new Clause(environment, scope, "JOIN conditions");
    Expression condition = new ExpressionBinder(clause).bindCondition(join.condition(), "JOIN/ON");
    return new Source(
        clause.getSteps().isEmpty()
            ? createJoin(left.plan(), right.plan(), condition)
            : createJoinWithSubqueries(clause, condition),
        scope);
  }

  private List<String> findCommonNames() {
    Set<String> rightNames =
        right.scope().fields().stream().map(Scope.Field::name).collect(Collectors.toSet());
    return left.scope().fields().stream()
        .map(Scope.Field::name)
        .filter(name -> rightNames.contains(name) && !InputBinding.isRemoved(name))
        .distinct()
        .toList();
  }

  /** The merged columns come first, and hide those of the inputs from unqualified names. */
  private Source bindUsing(List<String> names, Scope scope) {
    Map<String, Scope.Field> merged = new LinkedHashMap<>();
    List<Expression> equalities = new ArrayList<>();
    for (String name : names) {
      Expression leftValue = getUsingColumn(left, name, "left");
      Expression rightValue = getUsingColumn(right, name, "right");
      DataType type = BindContext.findCommonType("JOIN/USING", List.of(leftValue, rightValue));
      equalities.add(context.resolveCall(Expressions.EQUAL, leftValue, rightValue));
      // As in PostgreSQL, an inner join prefers the column that needs no cast.
      boolean isRightPreferred =
          kind == JoinKind.RIGHT
              || (kind == JoinKind.INNER && leftValue.type().kind() != type.kind());
      Expression value =
          kind == JoinKind.FULL
              ? context.resolveCall(Expressions.COALESCE, leftValue, rightValue)
              : isRightPreferred ? rightValue : leftValue;
      if (merged.put(
              name, new Scope.Field(name, context.coerceTo(value, type, CastContext.IMPLICIT)))
          != null) {
        throw createError(
            SqlState.DUPLICATE_COLUMN,
            "column name " + quoteName(name) + " appears more than once in USING clause");
      }
    }
    List<Scope.Field> fields =
        Stream.concat(
                merged.values().stream(),
                scope.fields().stream().filter(field -> !merged.containsKey(field.name())))
            .toList();
    return new Source(
        createJoin(left.plan(), right.plan(), Expressions.joinConjuncts(equalities)),
        new Scope(scope.relations(), fields));
  }

  private static Expression getUsingColumn(Source source, String name, String side) {
    Expression value = Scope.findField(source.scope().fields(), name);
    if (value == null) {
      throw createError(
          SqlState.UNDEFINED_COLUMN,
          "column "
              + quoteName(name)
              + " specified in USING clause does not exist in "
              + side
              + " table");
    }
    return value;
  }

  private LogicalPlan createJoinWithSubqueries(Clause clause, Expression condition) {
    if (kind == JoinKind.INNER) {
      return new LogicalPlan.Filter(
          clause.attachSteps(createJoin(left.plan(), right.plan(), Expressions.TRUE)), condition);
    }
    BitSet usedColumns = (BitSet) clause.getCorrelatedColumns().clone();
    LogicalPlan leftWithSubqueries =
        clause.attachSteps(
            left.plan(),
            expression -> {
              usedColumns.or(Expressions.collectColumns(expression));
              return expression;
            });
    if (!hasColumnOf(usedColumns, right)) {
      return createJoin(leftWithSubqueries, right.plan(), condition);
    }
    if (!hasColumnOf(usedColumns, left)) {
      return createJoin(left.plan(), clause.attachSteps(right.plan()), condition);
    }
    if (kind == JoinKind.FULL) {
      throw TermflowException.createUnsupported(
          "a subquery that names both inputs in the condition of a FULL JOIN");
    }
    Source preserved = kind == JoinKind.LEFT ? left : right;
    Source other = kind == JoinKind.LEFT ? right : left;
    return new LogicalPlan.Apply(
        LogicalPlan.Apply.Kind.LEFT,
        preserved.plan(),
        new LogicalPlan.Filter(clause.attachSteps(other.plan()), condition),
        Expressions.TRUE,
        null);
  }

  private static boolean hasColumnOf(BitSet columns, Source source) {
    return source.plan().getColumns().stream().anyMatch(column -> columns.get(column.index()));
  }

  private LogicalPlan createJoin(
      LogicalPlan leftPlan, LogicalPlan rightPlan, Expression condition) {
    return isLateral
        ? new LogicalPlan.Apply(
            kind == JoinKind.INNER ? LogicalPlan.Apply.Kind.INNER : LogicalPlan.Apply.Kind.LEFT,
            leftPlan,
            rightPlan,
            condition,
            null)
        : new LogicalPlan.Join(kind, leftPlan, rightPlan, condition);
  }
}
