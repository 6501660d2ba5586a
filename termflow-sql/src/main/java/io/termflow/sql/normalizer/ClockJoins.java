package io.termflow.sql.normalizer;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.value.Intervals;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Clock;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each use of now() that {@link TemporalBounds} cannot solve by a column of a join with
 * the clock. The clock's side computes the largest expressions that read no row, so the join does
 * nothing while their values, such as current_date, stay the same.
 */
public final class ClockJoins {
  private static final int MAX_BRANCH_COUNT = 4;

  private final PlannerContext context;

  public ClockJoins(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan rewritePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(plan, this::rewriteNode);
  }

  private LogicalPlan rewriteNode(LogicalPlan node) {
    if (Plans.getExpressions(node).stream().noneMatch(Expressions::containsNow)) {
      return node;
    }
    if (node instanceof Filter filter) {
      return rewriteFilter(filter);
    }
    Map<Expression, Assignment> values = new LinkedHashMap<>();
    LogicalPlan rewritten =
        Plans.mapExpressions(node, expression -> extractValues(expression, values));
    if (rewritten instanceof Join join) {
      return new Join(
          join.kind(),
          joinClock(join.left(), values, Expressions.TRUE),
          join.right(),
          join.condition(),
          join.markColumn());
    }
    return Plans.mapInputs(rewritten, input -> joinClock(input, values, Expressions.TRUE));
  }

  /**
   * A conjunct that can fail is applied after the join, so that it does not fail on an expired row.
   */
  private LogicalPlan rewriteFilter(Filter filter) {
    List<Expression> below = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
    if (below.stream().noneMatch(this::needsClock)) {
      return filter;
    }
    if (splitPeriods(filter) instanceof Filter split) {
      return rewriteFilter(split);
    }
    for (Expression conjunct : List.copyOf(below)) {
      // Without an expiry, the join would store the rows that have left the window for good.
      if (needsClock(conjunct)
          && Failures.isSafeInside(conjunct, filter.input())
          && TemporalBounds.findLatestExpiry(conjunct, context) instanceof Expression expiry
          && !TemporalBounds.canFailInRange(expiry)) {
        below.add(compareNow("<", expiry));
      }
    }
    List<Expression> above =
        Lists.extractItems(
            below,
            conjunct -> needsClock(conjunct) || !Failures.isSafeInside(conjunct, filter.input()));
    List<Expression> condition =
        Lists.extractItems(
            above,
            conjunct -> needsClock(conjunct) && Failures.isSafeInside(conjunct, filter.input()));

    if (above.stream().anyMatch(Failures::hasPartialFunction)) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
    }
    // A prefilter can treat a row and its retraction differently.
    if (filter.input() instanceof LogicalPlan.Scan scan && scan.isAppendOnly()) {
      above.stream()
          .filter(conjunct -> !Expressions.containsNow(conjunct))
          .forEach(
              conjunct ->
                  below.add(
                      Expressions.createCall(Expressions.PREFILTER, DataType.BOOLEAN, conjunct)));
    }
    // An earlier conjunct can guard one that needs the clock and can fail.
    while (above.stream().anyMatch(this::needsClock)) {
      condition.add(above.removeFirst());
    }
    Map<Expression, Assignment> values = new LinkedHashMap<>();
    Expression comparison = extractValues(Expressions.joinConjuncts(condition), values);
    return Plans.addFilter(
        joinClock(Plans.addFilter(filter.input(), below), values, comparison), above);
  }

  /**
   * Reads a scan once for each combination of the periods in which its conjuncts hold, if some of
   * them have two; otherwise returns null. The conjuncts that can fail follow the union.
   */
  private @Nullable Filter splitPeriods(Filter filter) {
    if (!(filter.input() instanceof LogicalPlan.Scan scan)) {
      return null;
    }
    List<Expression> above = new ArrayList<>();
    List<List<Expression>> branches = List.of(List.of());
    for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
      boolean isSafe = Failures.isSafeInside(conjunct, scan);
      List<TemporalBounds> periods =
          isSafe && branches.size() < MAX_BRANCH_COUNT
              ? TemporalBounds.solvePeriods(conjunct, context)
              : null;
      if (periods != null) {
        branches =
            branches.stream()
                .flatMap(
                    branch ->
                        listAlternatives(periods).stream()
                            .map(period -> Lists.concatenate(branch, period)))
                .toList();
      } else if (isSafe && !needsClock(conjunct)) {
        branches = Lists.mapList(branches, branch -> Lists.concatenate(branch, List.of(conjunct)));
      } else {
        above.add(conjunct);
      }
    }
    if (branches.size() == 1) {
      return null;
    }
    return new Filter(
        new LogicalPlan.Union(
            Lists.mapList(branches, branch -> Plans.addFilter(scan, branch)),
            Collections.nCopies(branches.size(), scan.columns()),
            scan.columns()),
        Expressions.joinConjuncts(above));
  }

  /** Returns the conjuncts of each period. The rows whose period is empty are not stored. */
  private static List<List<Expression>> listAlternatives(List<TemporalBounds> periods) {
    return Lists.mapList(
        periods,
        period -> {
          Expression expiry = requireNonNull(period.expiry());
          Expression start = period.validFrom();
          return start == null
              ? List.of(compareNow("<", expiry))
              : List.of(
                  Expressions.createCall("<", DataType.BOOLEAN, start, expiry),
                  compareNow(">=", start),
                  compareNow("<", expiry));
        });
  }

  private static Expression compareNow(String operator, Expression time) {
    return Expressions.createCall(operator, DataType.BOOLEAN, new Expression.Now(), time);
  }

  private boolean needsClock(Expression conjunct) {
    return Expressions.containsNow(conjunct)
        && TemporalBounds.solvePredicate(conjunct, context) == null;
  }

  private Expression extractValues(Expression expression, Map<Expression, Assignment> values) {
    if (!Expressions.containsNow(expression)) {
      return expression;
    }
    if (isolateNow(expression) instanceof Expression.Call call && !Columns.readsNone(call)) {
      return new Expression.Call(
          call.name(),
          Lists.mapList(call.arguments(), argument -> extractValues(argument, values)),
          call.type());
    }
    return values.computeIfAbsent(expression, context::createAssignment).column();
  }

  /** Rewrites {@code now() - time > duration} as {@code now() - duration > time}. */
  private Expression isolateNow(Expression expression) {
    if (expression instanceof Expression.Call call
        && Expressions.isComparison(call.name())
        && call.arguments().getLast() instanceof Expression.Literal duration
        && duration.type().kind() == TypeKind.INTERVAL
        && !duration.value().isNull()
        && Intervals.fromValue(duration.value()).hasFixedLength()
        && call.arguments().getFirst() instanceof Expression.Call age
        && age.name().equals("-")
        && age.arguments().getFirst() instanceof Expression.Now now) {
      return context.createCall(
          call.name(), context.createCall("-", now, duration), age.arguments().getLast());
    }
    return expression;
  }

  private LogicalPlan joinClock(
      LogicalPlan input, Map<Expression, Assignment> values, Expression condition) {
    Clock clock = new Clock(context.createColumn(DataType.TIMESTAMPTZ));
    LogicalPlan row =
        Plans.mapExpressions(
            new Project(clock, List.copyOf(values.values())),
            value ->
                Expressions.rewriteNodes(
                    value, part -> part instanceof Expression.Now ? clock.column() : part));
    return new Join(JoinKind.INNER, input, row, condition);
  }
}
