package io.termflow.sql.normalizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.SetOperation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Derives the condition on an outer row under which a bound plan reads the result of a subquery.
 */
final class SubqueryUses {
  private final PlannerContext context;
  private final Apply subquery;
  private final BitSet outerIds;

  private final BitSet resultIds;
  private final BitSet conditionIds;

  /** The projected columns, each as an expression that names no other projected column. */
  private final Map<Integer, Expression> definitions = new HashMap<>();

  private final Set<Expression> conditions = new LinkedHashSet<>();

  /**
   * {@code subquery} is a node of {@code root}, and can name the columns {@code outerIds}, of which
   * the condition may read {@code conditionIds}.
   */
  SubqueryUses(
      PlannerContext context,
      LogicalPlan root,
      Apply subquery,
      BitSet outerIds,
      BitSet conditionIds) {
    this.conditionIds = conditionIds;
    this.context = context;
    this.subquery = subquery;
    this.outerIds = outerIds;
    resultIds = Columns.getOutputIds(subquery);
    resultIds.andNot(outerIds);
    visitNode(root);
    root.getColumns().forEach(this::addOperand);
  }

  Expression findCondition() {
    return conditions.contains(Expressions.TRUE)
        ? Expressions.TRUE
        : Expressions.joinDisjuncts(List.copyOf(conditions));
  }

  /**
   * Returns whether {@code node} contains the subquery. A projection above it is evaluated where
   * its columns are read. Any other is not inlined, because an outer join can replace its columns
   * by NULL.
   */
  private boolean visitNode(LogicalPlan node) {
    if (node.equals(subquery)) {
      return true;
    }
    boolean containsSubquery = Lists.mapList(Plans.getInputs(node), this::visitNode).contains(true);
    if (!containsSubquery || !(node instanceof Project project)) {
      listOperands(node).forEach(this::addOperand);
      return containsSubquery;
    }
    for (Assignment output : project.assignments()) {
      Expression value = inlineDefinitions(output.expression());
      if (Columns.countNodes(value) <= Columns.MAX_INLINED_NODE_COUNT
          && !outerIds.get(output.column().index())) {
        definitions.put(output.column().index(), value);
      } else {
        addUses(value, List.of());
      }
    }
    return true;
  }

  /**
   * The conjuncts of a condition are separate operands, because {@link SubqueryHoisting} orders
   * them.
   */
  private List<? extends Expression> listOperands(LogicalPlan node) {
    return switch (node) {
      case Filter filter -> Expressions.splitConjuncts(filter.predicate());
      case Join join -> Expressions.splitConjuncts(join.condition());
      case Aggregate aggregate ->
          Lists.concatenate(
              Assignment.getExpressions(aggregate.keys()),
              AggregateNormalizer.listOperands(aggregate.functions(), context));
      case SetOperation operation ->
          Lists.concatenate(operation.left().getColumns(), operation.right().getColumns()).stream()
              .filter(context::isUsed)
              .toList();
      // A scalar subquery is reduced to one row before its result is read.
      case Apply apply when apply.kind() == Apply.Kind.SCALAR -> apply.right().getColumns();
      default -> Plans.getExpressions(Plans.removeUnusedOutputs(node, context::isUsed));
    };
  }

  private void addOperand(Expression operand) {
    addUses(inlineDefinitions(operand), List.of());
  }

  private Expression inlineDefinitions(Expression expression) {
    return Expressions.substituteColumns(
        expression, column -> definitions.getOrDefault(column.index(), column));
  }

  /** {@code expression} is evaluated only if all of {@code path} are true. */
  private void addUses(Expression expression, List<Expression> path) {
    if (!Columns.readsAny(expression, resultIds)) {
      return;
    }
    if (!(expression instanceof Call call)) {
      // An omitted condition may protect the later ones, so no caller lets the result fail.
      conditions.add(
          Expressions.joinConjuncts(
              path.stream()
                  .filter(condition -> Columns.readsOnly(condition, conditionIds))
                  .toList()));
      return;
    }
    List<Expression> arguments = call.arguments();
    List<Expression> reached = new ArrayList<>(path);
    for (int index = 0; index < arguments.size(); index++) {
      Expression argument = arguments.get(index);
      if (call.name().equals(Expressions.CASE) && index % 2 == 1) {
        Expression isTaken = arguments.get(index - 1);
        addUses(
            argument,
            Lists.concatenate(
                reached,
                Lists.mapList(Expressions.splitConjuncts(isTaken), SubqueryUses::createIsTrue)));
        Expressions.splitDisjuncts(isTaken)
            .forEach(disjunct -> reached.add(Expressions.createNot(createIsTrue(disjunct))));
        continue;
      }
      addUses(argument, reached);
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
}
