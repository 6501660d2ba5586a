package io.termflow.dataflow.plan;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Identifies the nodes whose output is one table, which a {@link PlanNode.LookupJoin} can read. */
public final class PlanTables {
  private PlanTables() {}

  /** Returns the output columns that are the key of the table of {@code node}; null without one. */
  public static @Nullable List<Integer> findKeyColumns(PlanNode node) {
    return switch (node) {
      case PlanNode.KeyedTable table -> table.keys();
      case PlanNode.TemporalFilter filter -> createRange(filter.getOutputTypes().size());
      case PlanNode.Aggregate aggregate -> createRange(aggregate.groupKeys().size());
      case PlanNode.SlidingAggregate aggregate -> createRange(aggregate.groupKeys().size());
      case PlanNode.TopN topN when storesOnlyFirstRows(topN) -> topN.groupKeys();
      default -> null;
    };
  }

  /** Returns whether a row that is not the first of its group can never become it. */
  public static boolean storesOnlyFirstRows(PlanNode.TopN node) {
    return node.isInputAppendOnly()
        && node.offset() == 0
        && node.limit() == 1
        && node.ranking() == Ranking.ROW_NUMBER
        && !node.isExpiryUnordered();
  }

  private static List<Integer> createRange(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
