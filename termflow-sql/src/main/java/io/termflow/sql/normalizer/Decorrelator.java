package io.termflow.sql.normalizer;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.Representations;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a dependent join of normalized inputs by ordinary joins. It first moves the correlated
 * operators at the top of the subquery into or above the join, which suffices for the usual forms;
 * {@link DomainPushdown} handles what remains.
 */
final class Decorrelator {
  private final PlannerContext context;

  Decorrelator(PlannerContext context) {
    this.context = context;
  }

  /**
   * Turns ANY into EXISTS where the filter requires it to be true, so NULL counts as false. Moves
   * the conjuncts on the outer rows below the dependent joins, where they also limit the domain.
   */
  static Filter prepareFilter(Filter filter) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
    LogicalPlan input = filterOuterRows(simplifyMarks(filter.input(), conjuncts), conjuncts);
    return new Filter(input, Expressions.joinConjuncts(conjuncts));
  }

  /** Removes the conjuncts that it moves from {@code conjuncts}. */
  private static LogicalPlan filterOuterRows(LogicalPlan plan, List<Expression> conjuncts) {
    if (plan instanceof Join join && !join.kind().isRightPreserved()) {
      return new Join(
          join.kind(),
          filterOuterRows(join.left(), conjuncts),
          join.right(),
          join.condition(),
          join.markColumn());
    }
    if (!(plan instanceof Apply apply)) {
      return plan;
    }
    LogicalPlan left = filterOuterRows(apply.left(), conjuncts);
    BitSet ids = Columns.getOutputIds(left);
    List<Expression> moved =
        Lists.extractItems(
            conjuncts,
            conjunct -> Columns.readsOnly(conjunct, ids) && Failures.isSafeInside(conjunct, left));
    return new Apply(
        apply.kind(),
        Plans.addFilter(left, moved),
        apply.right(),
        apply.condition(),
        apply.markColumn());
  }

  private static LogicalPlan simplifyMarks(LogicalPlan plan, List<Expression> conjuncts) {
    if (!(plan instanceof Apply apply)) {
      return plan;
    }
    boolean isRequired = apply.kind() == Apply.Kind.ANY && conjuncts.contains(apply.markColumn());
    return new Apply(
        isRequired ? Apply.Kind.EXISTS : apply.kind(),
        simplifyMarks(apply.left(), conjuncts),
        apply.right(),
        apply.condition(),
        apply.markColumn());
  }

  /** {@code rightColumns} are the columns that the right input had before it was normalized. */
  LogicalPlan removeApply(Apply apply, List<Column> rightColumns) {
    LogicalPlan left = apply.left();
    LogicalPlan right = apply.right();
    return switch (apply.kind()) {
      case INNER -> createInnerJoin(left, right, apply.condition());
      case LEFT -> createLeftJoin(left, right, apply.condition());
      case SCALAR -> createLeftJoin(left, limitToOneRow(right, rightColumns), Expressions.TRUE);
      case EXISTS ->
          createMarkJoin(left, right, apply.condition(), requireNonNull(apply.markColumn()));
      case ANY -> createAnyJoin(left, right, apply.condition(), requireNonNull(apply.markColumn()));
    };
  }

  /** The check is an expression, so it fails only for outer rows that use the value. */
  private LogicalPlan limitToOneRow(LogicalPlan right, List<Column> columns) {
    if (PlanProperties.isUnique(right, List.of())) {
      return right;
    }
    Column count = context.createColumn(DataType.BIGINT);
    List<AggregateFunction> functions =
        new ArrayList<>(List.of(new AggregateFunction(count, "count", List.of())));
    List<Assignment> values = new ArrayList<>();
    for (Column column : columns) {
      Column value = context.createColumn(column.type());
      functions.add(new AggregateFunction(value, "min", List.of(column)));
      values.add(
          new Assignment(
              column,
              Expressions.createIf(
                  Expressions.createCall(Expressions.CHECK_SINGLE_ROW, DataType.BOOLEAN, count),
                  value,
                  Expressions.createNull(value.type()))));
    }
    return new Project(new Aggregate(right, List.of(), functions), values);
  }

  private LogicalPlan createInnerJoin(LogicalPlan left, LogicalPlan right, Expression condition) {
    LogicalPlan join =
        switch (right) {
          case Project project
              when isCorrelated(left, right)
                  || hasRowCheck(project)
                  || project.input().equals(LogicalPlan.SINGLE_ROW) ->
              new Project(
                  createInnerJoin(left, project.input(), Expressions.TRUE),
                  Lists.concatenate(
                      Assignment.createIdentities(left.getColumns()), project.assignments()));
          case Values _ when right.equals(LogicalPlan.SINGLE_ROW) -> left;
          case LogicalPlan _ when !isCorrelated(left, right) ->
              new Join(JoinKind.INNER, left, right, Expressions.TRUE);
          case Filter filter -> createInnerJoin(left, filter.input(), filter.predicate());
          case TableFunction function ->
              Plans.mapInputs(function, input -> createInnerJoin(left, input, Expressions.TRUE));
          case Aggregate aggregate when aggregate.keys().isEmpty() ->
              new DomainPushdown(context, left, right).joinGlobalAggregate(aggregate);
          default -> createJoin(JoinKind.INNER, left, right, Expressions.TRUE, null);
        };
    return Plans.addFilter(join, List.of(condition));
  }

  private LogicalPlan createLeftJoin(LogicalPlan left, LogicalPlan right, Expression condition) {
    if (condition.equals(Expressions.TRUE) && PlanProperties.hasExactlyOneRow(right)) {
      return createInnerJoin(left, right, condition);
    }
    if (right instanceof Project project && isCorrelated(left, right)) {
      // The projection moves above the join, where a marker tells matched rows from padded ones.
      Assignment marker = context.createAssignment(Expressions.TRUE);
      LogicalPlan input =
          project.input() instanceof Filter filter
              ? new Filter(Plans.addColumns(filter.input(), List.of(marker)), filter.predicate())
              : Plans.addColumns(project.input(), List.of(marker));
      List<Assignment> values =
          Lists.mapList(
              project.assignments(),
              value ->
                  value.expression() instanceof Column column
                          && project.input().getColumns().contains(column)
                      ? value
                      : new Assignment(
                          value.column(),
                          Expressions.createIf(
                              marker.column(),
                              value.expression(),
                              Expressions.createNull(value.column().type()))));
      return new Project(
          joinLeftInput(left, input, Columns.createInliner(project.assignments()).apply(condition)),
          Lists.concatenate(Assignment.createIdentities(left.getColumns()), values));
    }
    return joinLeftInput(left, right, condition);
  }

  private LogicalPlan joinLeftInput(LogicalPlan left, LogicalPlan right, Expression condition) {
    return right instanceof Filter filter
        ? joinLeftInput(left, filter.input(), addConjunct(filter, condition))
        : createJoin(JoinKind.LEFT, left, right, condition, null);
  }

  private LogicalPlan createMarkJoin(
      LogicalPlan left, LogicalPlan right, Expression condition, Column mark) {
    boolean isUnconditional = condition.equals(Expressions.TRUE);
    if (right instanceof Aggregate distinct
        && distinct.functions().isEmpty()
        && !new Representations(distinct.getColumns()).hasIdenticalResults(condition)) {
      context.avoidedDefects().add(PlanDefect.SHARED_SUBQUERY_RESULT);
    }
    return switch (right) {
      case Project project ->
          createMarkJoin(
              left,
              project.input(),
              Columns.createInliner(project.assignments()).apply(condition),
              mark);
      case Filter filter ->
          createMarkJoin(left, filter.input(), addConjunct(filter, condition), mark);
      case TopN topN when isUnconditional && topN.offset() == 0 && topN.limit() != 0 ->
          createMarkJoin(left, topN.input(), condition, mark);
      case Aggregate aggregate
          when !aggregate.keys().isEmpty()
              && aggregate.functions().isEmpty()
              && context.listRepresentations(aggregate.getColumns()).isEmpty() ->
          createMarkJoin(
              left,
              aggregate.input(),
              Columns.createInliner(aggregate.keys()).apply(condition),
              mark);
      default -> createJoin(JoinKind.MARK, left, right, condition, mark);
    };
  }

  /** ANY is true if a row matches, and otherwise NULL if the condition is NULL for a row. */
  private LogicalPlan createAnyJoin(
      LogicalPlan left, LogicalPlan right, Expression condition, Column mark) {
    BitSet notNullIds = PlanProperties.getNotNullIds(left);
    notNullIds.or(PlanProperties.getNotNullIds(right));
    if (PlanProperties.isNotNull(condition, notNullIds)) {
      return createMarkJoin(left, right, condition, mark);
    }
    LogicalPlan rows = TieBreaking.makeDeterministic(right, context::isUsed);
    Column hasMatch = context.createColumn(DataType.BOOLEAN);
    LogicalPlan plan = createMarkJoin(left, rows, condition, hasMatch);
    Expression isUnknown;
    EquiCondition equality = EquiCondition.match(condition, Columns.getOutputIds(rows));
    if (equality == null || equality.areNullsEqual()) {
      Column hasUnknown = context.createColumn(DataType.BOOLEAN);
      plan = createMarkJoin(plan, rows, Expressions.createIsNull(condition), hasUnknown);
      isUnknown = hasUnknown;
    } else {
      // One value summarizes the subquery, so no row is compared with all others: NULL without
      // rows, otherwise whether one of them is NULL.
      Column hasNull = context.createColumn(DataType.BOOLEAN);
      plan =
          createInnerJoin(
              plan,
              new Aggregate(
                  rows,
                  List.of(),
                  List.of(
                      new AggregateFunction(
                          hasNull, "max", List.of(Expressions.createIsNull(equality.inside()))))),
              Expressions.TRUE);
      isUnknown =
          Expressions.joinConjuncts(
              List.of(
                  Expressions.createIsNotNull(hasNull),
                  Expressions.joinDisjuncts(
                      List.of(hasNull, Expressions.createIsNull(equality.outside())))));
    }
    Expression result =
        Expressions.joinDisjuncts(
            List.of(
                hasMatch,
                Expressions.createIf(
                    isUnknown, Expressions.createNull(DataType.BOOLEAN), Expressions.FALSE)));
    return new Project(
        plan,
        Lists.concatenate(
            Assignment.createIdentities(left.getColumns()), List.of(new Assignment(mark, result))));
  }

  private LogicalPlan createJoin(
      JoinKind kind,
      LogicalPlan left,
      LogicalPlan right,
      Expression condition,
      @Nullable Column mark) {
    return isCorrelated(left, right)
        ? new DomainPushdown(context, left, right).joinSubquery(kind, right, condition, mark)
        : new Join(kind, left, right, condition, mark);
  }

  private static Expression addConjunct(Filter filter, Expression condition) {
    return Expressions.joinConjuncts(List.of(filter.predicate(), condition));
  }

  private static boolean hasRowCheck(Project project) {
    return Assignment.getExpressions(project.assignments()).stream()
        .anyMatch(Decorrelator::containsRowCheck);
  }

  /** Returns whether {@code expression} must not be evaluated below the subquery's join. */
  static boolean containsRowCheck(Expression expression) {
    return Expressions.containsNode(
        expression, node -> Expressions.isCall(node, Expressions.CHECK_SINGLE_ROW));
  }

  private static boolean isCorrelated(LogicalPlan left, LogicalPlan right) {
    return Plans.collectReferences(right).intersects(Columns.getOutputIds(left));
  }
}
