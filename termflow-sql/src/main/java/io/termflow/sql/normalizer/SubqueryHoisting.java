package io.termflow.sql.normalizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.DistinctOn;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.SetOperation;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Moves a subquery that can fail above the filters, joins and limits of a bound plan that do not
 * read its result. As in PostgreSQL, it is then not evaluated for the outer rows that those
 * discard.
 */
public final class SubqueryHoisting {
  private final PlannerContext context;

  public SubqueryHoisting(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan rewritePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(
        plan,
        node ->
            switch (node) {
              case Filter filter -> rewriteFilter(filter);
              case Join join -> rewriteJoin(join);
              case Sort sort when sort.limit() != null ->
                  Objects.requireNonNullElse(hoistSubqueries(sort, /* isLeft= */ true), sort);
              default -> node;
            });
  }

  /**
   * Returns whether {@code apply} only adds the value of a subquery to each row of its left input.
   */
  static boolean isExpression(Apply apply) {
    return apply.kind() != Apply.Kind.INNER && apply.kind() != Apply.Kind.LEFT;
  }

  /** Returns whether the values of an outer row can make {@code apply} fail. */
  static boolean canFail(Apply apply) {
    return canFail(apply, Columns.getOutputIds(apply.left()));
  }

  /** Like {@link #canFail(Apply)}, for the values of {@code outerIds}. */
  static boolean canFail(Apply apply, BitSet outerIds) {
    // Such a function needs no join, so every filter on the outer rows reaches its input.
    if (apply.kind() == Apply.Kind.INNER && isFunctionCall(apply.right())) {
      return false;
    }
    return Failures.hasPartialFunction(apply.condition())
        || hasCorrelatedPartialFunction(apply.right(), outerIds);
  }

  private static boolean hasCorrelatedPartialFunction(LogicalPlan plan, BitSet outerIds) {
    return Plans.collectReferences(plan).intersects(outerIds)
        && (Failures.hasPartialFunction(plan)
            || Plans.getInputs(plan).stream()
                .anyMatch(input -> hasCorrelatedPartialFunction(input, outerIds)));
  }

  private static boolean isFunctionCall(LogicalPlan plan) {
    return plan instanceof Project || plan instanceof TableFunction
        ? isFunctionCall(Plans.getInputs(plan).getFirst())
        : plan.equals(LogicalPlan.SINGLE_ROW);
  }

  private LogicalPlan rewriteFilter(Filter filter) {
    LogicalPlan input = filter.input();
    // A filter on IN or EXISTS is a join too.
    if (input instanceof Apply apply
        && apply.markColumn() != null
        && !(apply.left() instanceof Apply)) {
      input = Objects.requireNonNullElse(hoistSubqueries(apply, /* isLeft= */ true), input);
    }
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
      LogicalPlan filtered = pushConjunct(input, conjunct);
      if (filtered == null) {
        remaining.add(conjunct);
        continue;
      }
      if (!(input instanceof Apply) || !Failures.isSafeInside(conjunct, input)) {
        context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
      }
      input = filtered;
    }
    return input.equals(filter.input()) ? filter : Plans.addFilter(input, remaining);
  }

  /**
   * Returns null unless {@code conjunct} can be applied below a subquery of {@code plan} that can
   * fail.
   */
  private static @Nullable LogicalPlan pushConjunct(LogicalPlan plan, Expression conjunct) {
    if (!Columns.readsOnly(conjunct, Columns.getOutputIds(plan))
        || Columns.countNodes(conjunct) > Columns.MAX_INLINED_NODE_COUNT) {
      return null;
    }
    return switch (plan) {
      case Filter _ -> pushToInput(plan, conjunct);
      case Sort sort when sort.offset() == null && sort.limit() == null ->
          pushToInput(plan, conjunct);
      case Project project ->
          pushToInput(plan, Columns.createInliner(project.assignments()).apply(conjunct));
      case TableFunction _ -> pushToInput(plan, conjunct);
      case DistinctOn distinct
          when Columns.readsOnly(conjunct, PredicatePushdown.collectKeyIds(distinct.keys())) ->
          pushToInput(plan, conjunct);
      case Window window
          when Columns.readsOnly(
              conjunct, PredicatePushdown.collectKeyIds(window.partitionKeys())) ->
          pushToInput(plan, conjunct);
      case SetOperation union when union.isAll() && union.kind() == SetOperation.Kind.UNION ->
          pushToUnion(union, conjunct);
      case Aggregate aggregate
          when !aggregate.keys().isEmpty()
              && Columns.readsOnly(
                  conjunct,
                  PredicatePushdown.collectKeyIds(Assignment.getColumns(aggregate.keys()))) ->
          pushToInput(plan, Columns.createInliner(aggregate.keys()).apply(conjunct));
      case Apply apply when Columns.readsOnly(conjunct, Columns.getOutputIds(apply.left())) -> {
        LogicalPlan left = pushConjunct(apply.left(), conjunct);
        yield left != null
            ? replaceInput(apply, true, left)
            : canFail(apply) ? replaceInput(apply, true, new Filter(apply.left(), conjunct)) : null;
      }
      case Join join -> {
        LogicalPlan left =
            join.kind().isRightPreserved() ? null : pushConjunct(join.left(), conjunct);
        LogicalPlan right =
            left != null || join.kind().isLeftPreserved()
                ? null
                : pushConjunct(join.right(), conjunct);
        yield left != null
            ? replaceInput(join, true, left)
            : right != null ? replaceInput(join, false, right) : null;
      }
      default -> null;
    };
  }

  private static @Nullable LogicalPlan pushToInput(LogicalPlan plan, Expression conjunct) {
    LogicalPlan input = pushConjunct(Plans.getInputs(plan).getFirst(), conjunct);
    return input == null ? null : Plans.mapInputs(plan, _ -> input);
  }

  private static @Nullable LogicalPlan pushToUnion(SetOperation union, Expression conjunct) {
    List<LogicalPlan> inputs = new ArrayList<>();
    boolean isPushed = false;
    for (LogicalPlan input : Plans.getInputs(union)) {
      Expression translated =
          Columns.createSubstitution(union.columns(), input.getColumns()).apply(conjunct);
      LogicalPlan filtered = pushConjunct(input, translated);
      isPushed |= filtered != null;
      inputs.add(filtered != null ? filtered : new Filter(input, translated));
    }
    return isPushed
        ? new SetOperation(union.kind(), true, inputs.getFirst(), inputs.getLast(), union.columns())
        : null;
  }

  private LogicalPlan rewriteJoin(Join join) {
    for (boolean isLeft : List.of(true, false)) {
      LogicalPlan hoisted =
          (isLeft ? join.kind().isRightPreserved() : join.kind().isLeftPreserved())
              ? null
              : hoistSubqueries(join, isLeft);
      if (hoisted != null) {
        return hoisted;
      }
    }
    return join;
  }

  /**
   * Returns null unless a subquery that can fail moves from one input to above {@code node}, which
   * is a join, a limit or another subquery. The result has at least the columns of {@code node}.
   */
  private @Nullable LogicalPlan hoistSubqueries(LogicalPlan node, boolean isLeft) {
    List<LogicalPlan> inputs = Plans.getInputs(node);
    LogicalPlan input = isLeft ? inputs.getFirst() : inputs.getLast();
    // Above a join with events, the subquery of a keyed table would store every event.
    if (node instanceof Join
        && Streams.readsOnlyKeyedTables(input)
        && !Streams.readsOnlyKeyedTables(node)) {
      return null;
    }
    if (input instanceof Project project
        && Plans.getExpressions(node).stream()
            .allMatch(operand -> Columns.countNodes(operand) <= Columns.MAX_INLINED_NODE_COUNT)) {
      if (!hasFailingSubquery(project)) {
        return null;
      }
      UnaryOperator<Expression> inliner = Columns.createInliner(project.assignments());
      LogicalPlan lower =
          Plans.mapExpressions(replaceInput(node, isLeft, project.input()), inliner);
      if (lower instanceof Apply apply) {
        lower = replaceInput(apply, false, Plans.rewriteExpressions(apply.right(), inliner));
      }
      LogicalPlan hoisted = hoistSubqueries(lower, isLeft);
      List<Column> otherColumns = new ArrayList<>(node.getColumns());
      otherColumns.removeAll(project.getColumns());
      return hoisted == null
          ? null
          : new Project(
              hoisted,
              Lists.concatenate(project.assignments(), Assignment.createIdentities(otherColumns)));
    }
    if (!(input instanceof Apply apply) || !isExpression(apply)) {
      return null;
    }
    BitSet resultIds = Columns.getOutputIds(apply);
    resultIds.andNot(Columns.getOutputIds(apply.left()));
    if (Plans.collectReferences(replaceInput(node, isLeft, LogicalPlan.SINGLE_ROW))
        .intersects(resultIds)) {
      return null;
    }
    LogicalPlan lower = replaceInput(node, isLeft, apply.left());
    LogicalPlan hoisted = hoistSubqueries(lower, isLeft);
    if (hoisted == null && canFail(apply)) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
      hoisted = lower instanceof Join join ? rewriteJoin(join) : lower;
    }
    return hoisted == null ? null : replaceInput(apply, true, hoisted);
  }

  private static boolean hasFailingSubquery(LogicalPlan plan) {
    return plan instanceof Apply apply
        ? canFail(apply) || hasFailingSubquery(apply.left())
        : plan instanceof Project project && hasFailingSubquery(project.input());
  }

  /** Replaces the first input of {@code node}, or unless {@code isLeft} its second one. */
  private static LogicalPlan replaceInput(LogicalPlan node, boolean isLeft, LogicalPlan input) {
    Iterator<Boolean> isReplaced = List.of(isLeft, !isLeft).iterator();
    return Plans.mapInputs(node, original -> isReplaced.next() ? input : original);
  }
}
