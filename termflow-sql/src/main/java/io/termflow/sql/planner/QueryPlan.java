package io.termflow.sql.planner;

import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.analysis.Columns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A one-off query that is ready to run, as one epoch of a program with one task. The caller sorts
 * the result by {@code order}, applies {@code offset} and {@code limit}, and returns the first
 * {@code visibleColumnCount} columns. A source's order and limit only spare work: the plan is also
 * correct if a source returns more rows, or returns them in another order.
 *
 * @param limit -1 for no limit
 */
public record QueryPlan(
    DataflowPlan plan, List<SortKey> order, long offset, long limit, int visibleColumnCount) {
  /** Returns whether the rows of the only source are the result, so no program is needed. */
  public boolean isScanOnly() {
    return plan.root() instanceof PlanNode.Scan;
  }

  /** Returns the node below the last projection if it only applies this query's limit, or null. */
  public PlanNode.@Nullable TopN findFinalTopN() {
    PlanNode node = plan.root();
    List<SortKey> inputOrder = order;
    if (node instanceof PlanNode.Project project) {
      inputOrder = Columns.traceOrder(order, project.expressions());
      node = project.input();
    }
    return limit > 0
            && node instanceof PlanNode.TopN topN
            && topN.groupKeys().isEmpty()
            && !topN.hasRowNumber()
            && topN.offset() == 0
            && topN.limit() == offset + limit
            && topN.ranking() == Ranking.ROW_NUMBER
            && topN.order().equals(inputOrder)
        ? topN
        : null;
  }

  /**
   * Returns the expressions that map each row of the only source to a result row, or null if the
   * query does more than that.
   */
  public @Nullable List<Expression> getScanProjection() {
    return plan.root() instanceof PlanNode.Project(PlanNode.Scan _, List<Expression> expressions)
        ? expressions
        : null;
  }
}
