package io.termflow.sql.optimizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.normalizer.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Repeats a top-N below the join of a stream with a table. Events with the same join key match the
 * same rows, so only the first of them can be among the first results.
 */
public final class EagerTopN {
  private final PlannerContext context;
  private final boolean isOneOff;

  public EagerTopN(PlannerContext context, boolean isOneOff) {
    this.context = context;
    this.isOneOff = isOneOff;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(
        plan,
        node ->
            node instanceof TopN topN && topN.limit() > 0
                ? Plans.mapInputs(topN, input -> limitBelow(input, topN))
                : node);
  }

  /**
   * Returns {@code plan} without some rows that {@code topN}, which reads its columns, discards.
   */
  private LogicalPlan limitBelow(LogicalPlan plan, TopN topN) {
    if (plan instanceof Project project) {
      TopN inlined =
          (TopN) Plans.mapExpressions(topN, Columns.createInliner(project.assignments()));
      return Plans.getExpressions(inlined).stream()
              .anyMatch(key -> Columns.countNodes(key) > Columns.MAX_INLINED_NODE_COUNT)
          ? plan
          : Plans.mapInputs(project, input -> limitBelow(input, inlined));
    }
    if (!(plan instanceof Join join)
        || join.kind().isRightPreserved()
        || Streams.hasRowPerEvent(join.left()) == Streams.hasRowPerEvent(join.right())) {
      return plan;
    }
    return new Join(
        join.kind(),
        limitInput(join.left(), join, topN),
        join.kind().hasRightColumns() ? limitInput(join.right(), join, topN) : join.right(),
        join.condition(),
        join.markColumn());
  }

  private LogicalPlan limitInput(LogicalPlan input, Join join, TopN topN) {
    BitSet ids = Columns.getOutputIds(input);
    List<Expression> keys = new ArrayList<>(topN.keys());
    // Every row of a preserved input has a result, so its first rows have the first results.
    boolean decidesOrder =
        join.kind() == JoinKind.LEFT
            && input.equals(join.left())
            && Plans.getExpressions(topN).stream().allMatch(key -> Columns.readsOnly(key, ids));
    for (Expression conjunct :
        decidesOrder ? List.<Expression>of() : Expressions.splitConjuncts(join.condition())) {
      EquiCondition equality = EquiCondition.matchJoinKey(conjunct, ids);
      if (equality == null && Columns.readsAny(conjunct, ids)) {
        return input;
      }
      keys.add(equality == null ? conjunct : equality.inside());
    }
    keys.removeIf(key -> !Columns.readsAny(key, ids));
    TopN lower =
        new TopN(
            input,
            keys,
            topN.order().stream().filter(key -> Columns.readsAny(key.expression(), ids)).toList(),
            0,
            topN.offset() + topN.limit(),
            null,
            topN.ranking());
    if (!Streams.hasRowPerEvent(input)
        || !Plans.getExpressions(lower).stream()
            .allMatch(key -> Failures.canEvaluateEarly(key, ids))) {
      return input;
    }
    // The keys would fail for rows without a match too. A view without a window needs the rule to
    // bound its state.
    if (!decidesOrder
        && (isOneOff || Streams.usesNow(input))
        && Plans.getExpressions(topN).stream()
            .anyMatch(key -> Failures.hasPartialFunctionInside(key, input))) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
      return input;
    }
    return Plans.mapInputs(lower, _ -> limitBelow(input, lower));
  }
}
