package io.termflow.sql.optimizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a subquery that can fail above the filters and joins of a bound plan that do not read its
 * result. As in PostgreSQL, it is then not evaluated for the outer rows that those discard.
 */
final class SubqueryHoisting {
  private final PlannerContext context;

  SubqueryHoisting(PlannerContext context) {
    this.context = context;
  }

  LogicalPlan rewritePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(
        plan,
        node ->
            switch (node) {
              case Filter filter -> rewriteFilter(filter);
              case Join join -> rewriteJoin(join);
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
    // Such a function needs no join, so every filter on the outer rows reaches its input.
    if (apply.kind() == Apply.Kind.INNER && isFunctionCall(apply.right())) {
      return false;
    }
    return Failures.hasPartialFunction(apply.condition())
        || canFail(apply.right(), Columns.getOutputIds(apply.left()));
  }

  private static boolean canFail(LogicalPlan plan, BitSet outerIds) {
    return Plans.collectReferences(plan).intersects(outerIds)
        && (Failures.hasPartialFunction(plan)
            || Plans.getInputs(plan).stream().anyMatch(input -> canFail(input, outerIds)));
  }

  private static boolean isFunctionCall(LogicalPlan plan) {
    return plan instanceof Project || plan instanceof TableFunction
        ? isFunctionCall(Plans.getInputs(plan).getFirst())
        : plan.equals(LogicalPlan.SINGLE_ROW);
  }

  private LogicalPlan rewriteFilter(Filter filter) {
    LogicalPlan input = filter.input();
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
      case Aggregate aggregate
          when !aggregate.keys().isEmpty()
              && Columns.readsOnly(
                  conjunct,
                  Columns.collectIds(
                      Assignment.getColumns(aggregate.keys()).stream()
                          .filter(key -> ValueOrder.isCanonical(key.type()))
                          .toList())) ->
          pushToInput(plan, Columns.createInliner(aggregate.keys()).apply(conjunct));
      case Apply apply when Columns.readsOnly(conjunct, Columns.getOutputIds(apply.left())) -> {
        LogicalPlan left = pushConjunct(apply.left(), conjunct);
        yield left != null
            ? replaceLeft(apply, left)
            : canFail(apply) ? replaceLeft(apply, new Filter(apply.left(), conjunct)) : null;
      }
      case Join join -> {
        LogicalPlan left =
            join.kind().isRightPreserved() ? null : pushConjunct(join.left(), conjunct);
        LogicalPlan right =
            left != null || join.kind().isLeftPreserved()
                ? null
                : pushConjunct(join.right(), conjunct);
        yield left != null
            ? replaceInput(join, true, left, join.condition())
            : right != null ? replaceInput(join, false, right, join.condition()) : null;
      }
      default -> null;
    };
  }

  private static @Nullable LogicalPlan pushToInput(LogicalPlan plan, Expression conjunct) {
    LogicalPlan input = pushConjunct(Plans.getInputs(plan).getFirst(), conjunct);
    return input == null ? null : Plans.mapInputs(plan, _ -> input);
  }

  private LogicalPlan rewriteJoin(Join join) {
    for (boolean isLeft : List.of(true, false)) {
      LogicalPlan input = isLeft ? join.left() : join.right();
      LogicalPlan other = isLeft ? join.right() : join.left();
      boolean isPadded = isLeft ? join.kind().isRightPreserved() : join.kind().isLeftPreserved();
      // Above a join with events, the subquery of a keyed table would store every event.
      LogicalPlan hoisted =
          isPadded || (Streams.readsOnlyKeyedTables(input) && !Streams.readsOnlyKeyedTables(other))
              ? null
              : hoistSubqueries(join, isLeft);
      if (hoisted != null) {
        context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
        return hoisted;
      }
    }
    return join;
  }

  /** Returns null unless a subquery that can fail moves from one input to above {@code join}. */
  private @Nullable LogicalPlan hoistSubqueries(Join join, boolean isLeft) {
    LogicalPlan input = isLeft ? join.left() : join.right();
    if (input instanceof Project project
        && Columns.countNodes(join.condition()) <= Columns.MAX_INLINED_NODE_COUNT) {
      Expression condition = Columns.createInliner(project.assignments()).apply(join.condition());
      LogicalPlan hoisted =
          hoistSubqueries(replaceInput(join, isLeft, project.input(), condition), isLeft);
      return hoisted == null
          ? null
          : new Project(
              hoisted,
              Lists.concatenate(
                  project.assignments(),
                  Assignment.createIdentities((isLeft ? join.right() : join.left()).getColumns())));
    }
    if (!(input instanceof Apply apply) || !isExpression(apply)) {
      return null;
    }
    BitSet resultIds = Columns.getOutputIds(apply);
    resultIds.andNot(Columns.getOutputIds(apply.left()));
    if (Columns.readsAny(join.condition(), resultIds)) {
      return null;
    }
    Join lower = replaceInput(join, isLeft, apply.left(), join.condition());
    LogicalPlan hoisted = hoistSubqueries(lower, isLeft);
    return hoisted != null
        ? replaceLeft(apply, hoisted)
        : canFail(apply) ? replaceLeft(apply, rewriteJoin(lower)) : null;
  }

  private static Apply replaceLeft(Apply apply, LogicalPlan left) {
    return new Apply(apply.kind(), left, apply.right(), apply.condition(), apply.markColumn());
  }

  private static Join replaceInput(
      Join join, boolean isLeft, LogicalPlan input, Expression condition) {
    return new Join(
        join.kind(), isLeft ? input : join.left(), isLeft ? join.right() : input, condition);
  }
}
