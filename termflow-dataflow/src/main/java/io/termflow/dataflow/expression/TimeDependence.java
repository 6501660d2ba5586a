package io.termflow.dataflow.expression;

import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.PlanNode.JoinInput;
import org.jspecify.annotations.Nullable;

/** Determines whether the rows of a plan depend on the time of its epoch. */
public final class TimeDependence {
  private TimeDependence() {}

  /** Does not consider the plans of the views that {@code node} reads. */
  public static boolean usesTime(PlanNode node) {
    boolean usesOwnTime =
        switch (node) {
          case PlanNode.Scan _,
              PlanNode.Values _,
              PlanNode.Union _,
              PlanNode.Exchange _,
              PlanNode.TableFunction _,
              PlanNode.RankFilter _,
              PlanNode.PartialAggregate _,
              PlanNode.Candidates _,
              PlanNode.AdditiveJoin _,
              PlanNode.KeyedTable _ ->
              false;
          case PlanNode.Filter filter -> Expressions.containsNow(filter.predicate());
          case PlanNode.Project project ->
              project.expressions().stream().anyMatch(Expressions::containsNow);
          case PlanNode.Aggregate aggregate -> aggregate.expiry() != null;
          case PlanNode.TopN topN -> topN.expiry() != null;
          case PlanNode.Window window -> window.expiry() != null;
          case PlanNode.Join join -> usesTime(join.left(), join.right(), join.residual());
          case PlanNode.LookupJoin join -> usesTime(join.left(), join.right(), join.residual());
          // The others exist for the sake of now().
          default -> true;
        };
    return usesOwnTime || node.getInputs().stream().anyMatch(TimeDependence::usesTime);
  }

  private static boolean usesTime(JoinInput left, JoinInput right, @Nullable Expression residual) {
    return left.expiry() != null
        || right.expiry() != null
        || (residual != null && Expressions.containsNow(residual));
  }
}
