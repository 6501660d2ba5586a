package io.termflow.sql.normalizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps a subquery from failing on the rows that do not use its result, such as those that take
 * another branch of a CASE. The condition for a use becomes a column of the outer rows, and each
 * call in the subquery that can fail yields NULL unless that column is true.
 */
public final class SubqueryGuards {
  /**
   * A guard that reads an earlier subquery doubles the plan, because the domain copies that
   * subquery.
   */
  private static final int MAX_DEPENDENT_GUARD_COUNT = 3;

  private final PlannerContext context;
  private final LogicalPlan root;
  private final BitSet guardIds = new BitSet();

  /** {@code root} is a bound plan. */
  public SubqueryGuards(PlannerContext context, LogicalPlan root) {
    this.context = context;
    this.root = root;
  }

  public LogicalPlan rewritePlan() {
    return rewriteNode(root, new BitSet(), List.of());
  }

  /**
   * {@code enclosingIds} are the columns of the enclosing queries. The filter above {@code node}
   * has {@code conjuncts}.
   */
  private LogicalPlan rewriteNode(
      LogicalPlan node, BitSet enclosingIds, List<Expression> conjuncts) {
    if (!(node instanceof Apply original)) {
      return Plans.mapInputs(
          node,
          input ->
              rewriteNode(
                  input,
                  enclosingIds,
                  node instanceof Filter filter
                      ? Expressions.splitConjuncts(filter.predicate())
                      : List.of()));
    }
    BitSet outerIds = Columns.addIds(enclosingIds, original.left().getColumns());
    Apply apply =
        new Apply(
            original.kind(),
            rewriteNode(original.left(), enclosingIds, conjuncts),
            rewriteNode(original.right(), outerIds, List.of()),
            original.condition(),
            original.markColumn());
    if (SubqueryHoisting.isExpression(original)
        && !Plans.collectReferences(original.right()).intersects(outerIds)
        && Failures.canFail(original.right())) {
      Expression isUsed =
          new SubqueryUses(context, root, original, outerIds, outerIds).findCondition();
      if (!isUsed.equals(Expressions.TRUE)) {
        apply =
            new Apply(
                apply.kind(),
                apply.left(),
                SubqueryGates.rewriteSubquery(
                    apply, Lists.concatenate(List.of(isUsed), conjuncts), context),
                apply.condition(),
                apply.markColumn());
      }
    }
    return SubqueryHoisting.isExpression(original)
            && (SubqueryHoisting.canFail(original, outerIds)
                || canOverflow(original.right(), outerIds))
        ? guardSubquery(
            apply,
            outerIds,
            new SubqueryUses(
                    context,
                    root,
                    original,
                    outerIds,
                    Columns.addIds(enclosingIds, findConditionInput(apply.left()).getColumns()))
                .findCondition())
        : apply;
  }

  private static boolean canOverflow(LogicalPlan plan, BitSet outerIds) {
    return Plans.collectReferences(plan).intersects(outerIds)
        && (Plans.getExpressions(plan).stream()
                .anyMatch(
                    expression ->
                        Expressions.containsNode(
                            expression, node -> Failures.canOverflowOn(node, outerIds)))
            || Plans.getInputs(plan).stream().anyMatch(input -> canOverflow(input, outerIds)));
  }

  /** Returns the part of {@code left} whose columns a further guard may read. */
  private LogicalPlan findConditionInput(LogicalPlan left) {
    List<LogicalPlan> dependentGuards = new ArrayList<>();
    for (LogicalPlan node = left;
        node instanceof Apply || node instanceof Project;
        node = Plans.getInputs(node).getFirst()) {
      if (node instanceof Project project
          && project.input() instanceof Apply
          && !project.assignments().isEmpty()
          && guardIds.get(project.getColumns().getLast().index())) {
        dependentGuards.add(node);
      }
    }
    return dependentGuards.size() < MAX_DEPENDENT_GUARD_COUNT ? left : dependentGuards.getFirst();
  }

  private LogicalPlan guardSubquery(Apply apply, BitSet outerIds, Expression isUsed) {
    if (isUsed.equals(Expressions.TRUE)) {
      return apply;
    }
    // The guard is also computed for rows that a later filter discards, so it must not fail.
    Assignment guard =
        context.createAssignment(
            Expressions.joinDisjuncts(
                Lists.mapList(
                    Expressions.splitDisjuncts(isUsed),
                    use -> Failures.replaceFailure(use, Expressions.FALSE))));
    guardIds.set(guard.column().index());
    LogicalPlan right = guardPlan(apply.right(), guard.column(), outerIds);
    Expression condition = guardCalls(apply.condition(), guard.column(), outerIds, outerIds);
    if (right.equals(apply.right()) && condition.equals(apply.condition())) {
      return apply;
    }
    if (SubqueryHoisting.canFail(apply, outerIds)) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_SKIP);
    }
    return new Apply(
        apply.kind(), addGuard(apply.left(), guard), right, condition, apply.markColumn());
  }

  /**
   * Defines {@code guard} below the earlier subqueries, which the domain of this one then need not
   * copy.
   */
  private static LogicalPlan addGuard(LogicalPlan plan, Assignment guard) {
    return plan instanceof Apply apply
            && Columns.readsOnly(guard.expression(), Columns.getOutputIds(apply.left()))
        ? new Apply(
            apply.kind(),
            addGuard(apply.left(), guard),
            apply.right(),
            apply.condition(),
            apply.markColumn())
        : Plans.addColumns(plan, List.of(guard));
  }

  /** Leaves out the parts of {@code plan} that all outer rows share. */
  private static LogicalPlan guardPlan(LogicalPlan plan, Column guard, BitSet outerIds) {
    BitSet references = Plans.collectReferences(plan);
    if (!references.intersects(outerIds)) {
      return plan;
    }
    // A guard on the inner operand of a condition would keep it from being a join key.
    BitSet operandIds =
        (plan instanceof Filter || plan instanceof Join) && readsTable(plan)
            ? outerIds
            : references;
    return Plans.mapExpressions(
        Plans.mapInputs(plan, input -> guardPlan(input, guard, outerIds)),
        operand ->
            Failures.isPartialTableFunction(plan) && !Columns.readsNone(operand)
                ? createGuarded(operand, guard)
                : guardCalls(operand, guard, operandIds, outerIds));
  }

  private static boolean readsTable(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Scan
        || Plans.getInputs(plan).stream().anyMatch(SubqueryGuards::readsTable);
  }

  /** Guards the outermost calls that can fail and read {@code operandIds}. */
  private static Expression guardCalls(
      Expression expression, Column guard, BitSet operandIds, BitSet outerIds) {
    if (!(expression instanceof Call call) || !Columns.readsAny(call, operandIds)) {
      return expression;
    }
    return Failures.isPartialFunction(call) || Failures.canOverflowOn(call, outerIds)
        ? createGuarded(call, guard)
        : new Call(
            call.name(),
            Lists.mapList(
                call.arguments(), argument -> guardCalls(argument, guard, operandIds, outerIds)),
            call.type());
  }

  private static Expression createGuarded(Expression value, Column guard) {
    return Expressions.createIf(guard, value, Expressions.createNull(value.type()));
  }
}
