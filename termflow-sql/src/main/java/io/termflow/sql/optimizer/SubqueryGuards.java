package io.termflow.sql.optimizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a subquery from failing on the rows that do not use its result, such as those that take
 * another branch of a CASE. The condition for a use becomes a column of the outer rows, and each
 * call in the subquery that can fail yields NULL unless that column is true.
 */
final class SubqueryGuards {
  private final PlannerContext context;
  private final LogicalPlan root;

  /** {@code root} is a bound plan. */
  SubqueryGuards(PlannerContext context, LogicalPlan root) {
    this.context = context;
    this.root = root;
  }

  LogicalPlan rewritePlan() {
    return Plans.rewriteNodes(
        root,
        node ->
            node instanceof Apply apply
                    && SubqueryHoisting.isExpression(apply)
                    && SubqueryHoisting.canFail(apply)
                ? guardSubquery(apply)
                : node);
  }

  private LogicalPlan guardSubquery(Apply apply) {
    BitSet outerIds = Columns.getOutputIds(apply.left());
    BitSet resultIds = Columns.getOutputIds(apply);
    resultIds.andNot(outerIds);
    Set<Expression> uses = new LinkedHashSet<>();
    listOperandsOutside(root, apply)
        .forEach(operand -> collectUses(operand, List.of(), resultIds, outerIds, uses));
    if (uses.contains(Expressions.TRUE)
        || root.getColumns().stream().anyMatch(column -> resultIds.get(column.index()))) {
      return apply;
    }
    Assignment guard = context.createAssignment(Expressions.joinDisjuncts(List.copyOf(uses)));
    LogicalPlan right = guardPlan(apply.right(), guard.column(), outerIds);
    Expression condition = guardCalls(apply.condition(), guard.column(), outerIds);
    if (right.equals(apply.right()) && condition.equals(apply.condition())) {
      return apply;
    }
    context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
    return new Apply(
        apply.kind(), addGuard(apply.left(), guard), right, condition, apply.markColumn());
  }

  /** Omits {@code subquery} itself, whose ORDER BY can name its result. */
  private Stream<Expression> listOperandsOutside(LogicalPlan node, Apply subquery) {
    return node instanceof Apply apply
            && Objects.equals(apply.markColumn(), subquery.markColumn())
            && apply.right().getColumns().equals(subquery.right().getColumns())
        ? Stream.empty()
        : Stream.concat(
            listOperands(node).stream(),
            Plans.getInputs(node).stream().flatMap(input -> listOperandsOutside(input, subquery)));
  }

  /**
   * The conjuncts of a condition are separate operands, because {@link SubqueryHoisting} orders
   * them.
   */
  private List<Expression> listOperands(LogicalPlan node) {
    return switch (node) {
      case Filter filter -> Expressions.splitConjuncts(filter.predicate());
      case Join join -> Expressions.splitConjuncts(join.condition());
      case Aggregate aggregate ->
          Lists.concatenate(
              Assignment.getExpressions(aggregate.keys()),
              AggregateNormalizer.listOperands(aggregate.functions(), context));
      default -> Plans.getExpressions(Plans.removeUnusedOutputs(node, context::isUsed));
    };
  }

  /**
   * Adds to {@code uses} a condition on {@code outerIds} for each reference to {@code resultIds}.
   * {@code expression} is evaluated only if all of {@code path} are true.
   */
  private static void collectUses(
      Expression expression,
      List<Expression> path,
      BitSet resultIds,
      BitSet outerIds,
      Set<Expression> uses) {
    if (!Columns.readsAny(expression, resultIds)) {
      return;
    }
    if (!(expression instanceof Call call)) {
      // A condition that the outer rows cannot evaluate may guard the later ones.
      uses.add(
          Expressions.joinConjuncts(
              path.stream()
                  .takeWhile(condition -> Columns.readsOnly(condition, outerIds))
                  .toList()));
      return;
    }
    List<Expression> arguments = call.arguments();
    List<Expression> reached = new ArrayList<>(path);
    for (int index = 0; index < arguments.size(); index++) {
      Expression argument = arguments.get(index);
      boolean isBranchResult = call.name().equals(Expressions.CASE) && index % 2 == 1;
      collectUses(
          argument,
          isBranchResult
              ? Lists.concatenate(reached, List.of(createIsTrue(arguments.get(index - 1))))
              : reached,
          resultIds,
          outerIds,
          uses);
      if (isBranchResult) {
        reached.add(Expressions.createNot(createIsTrue(arguments.get(index - 1))));
      }
      switch (call.name()) {
        case Expressions.AND ->
            reached.add(Expressions.createNot(createIsTrue(Expressions.createNot(argument))));
        case Expressions.OR -> reached.add(Expressions.createNot(createIsTrue(argument)));
        case Expressions.COALESCE -> reached.add(Expressions.createIsNull(argument));
        default -> {}
      }
    }
  }

  private static Expression createIsTrue(Expression condition) {
    return Expressions.createCall(
        Expressions.COALESCE, condition.type(), condition, Expressions.FALSE);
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
    BitSet operandIds = plan instanceof Filter || plan instanceof Join ? outerIds : references;
    return Plans.mapExpressions(
        Plans.mapInputs(plan, input -> guardPlan(input, guard, outerIds)),
        operand ->
            Failures.isPartialTableFunction(plan) && !Columns.readsNone(operand)
                ? createGuarded(operand, guard)
                : guardCalls(operand, guard, operandIds));
  }

  /** Guards the outermost partial functions that read {@code operandIds}. */
  private static Expression guardCalls(Expression expression, Column guard, BitSet operandIds) {
    if (!(expression instanceof Call call) || !Columns.readsAny(call, operandIds)) {
      return expression;
    }
    return Failures.isPartialFunction(call)
        ? createGuarded(call, guard)
        : new Call(
            call.name(),
            Lists.mapList(call.arguments(), argument -> guardCalls(argument, guard, operandIds)),
            call.type());
  }

  private static Expression createGuarded(Expression value, Column guard) {
    return Expressions.createIf(guard, value, Expressions.createNull(value.type()));
  }
}
