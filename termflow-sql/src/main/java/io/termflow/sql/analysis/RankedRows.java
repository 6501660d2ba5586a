package io.termflow.sql.analysis;

import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The input of a top-N that needs few of its rows, and columns that identify each of them. */
public record RankedRows(LogicalPlan input, BitSet uniqueIds) {
  /** A larger limit leaves too few rows to prune. */
  public static final int MAX_RANK_COUNT = 1024;

  /** Returns null if {@code topN} has groups or a large limit, or its input has no unique key. */
  public static @Nullable RankedRows find(LogicalPlan.TopN topN, PlannerContext context) {
    return topN.keys().isEmpty()
            && !topN.order().isEmpty()
            && topN.ranking() != Ranking.DENSE_RANK
            && topN.limit() > 0
            && topN.limit() <= MAX_RANK_COUNT - topN.offset()
        ? exposeUniqueKey(topN.input(), context)
        : null;
  }

  public List<Column> listUniqueColumns() {
    return input.getColumns().stream().filter(column -> uniqueIds.get(column.index())).toList();
  }

  /** Adds a unique key to the projections that drop it. */
  private static @Nullable RankedRows exposeUniqueKey(LogicalPlan plan, PlannerContext context) {
    List<BitSet> keys = PlanProperties.getUniqueKeys(plan);
    if (!keys.isEmpty()) {
      return new RankedRows(plan, keys.getFirst());
    }
    if (!(plan instanceof LogicalPlan.Project project
        && exposeUniqueKey(project.input(), context) instanceof RankedRows rows)) {
      return null;
    }
    List<Assignment> added = Lists.mapList(rows.listUniqueColumns(), context::createAssignment);
    return new RankedRows(
        new LogicalPlan.Project(rows.input, Lists.concatenate(project.assignments(), added)),
        Columns.collectIds(Assignment.getColumns(added)));
  }
}
