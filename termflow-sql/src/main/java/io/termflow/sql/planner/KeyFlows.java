package io.termflow.sql.planner;

import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Traces the join keys and sort keys of a one-off plan to the columns of its sources. */
public final class KeyFlows {
  /**
   * The column at {@code position} among those that a source returns.
   *
   * @param isRestrictable whether the traced rows with one value depend on no row of the source
   *     with another value
   */
  public record SourceColumn(int sourceIndex, int position, boolean isRestrictable) {
    private SourceColumn withoutRestriction() {
      return new SourceColumn(sourceIndex, position, false);
    }
  }

  /** A row of {@code target} affects the result only if {@code origin} has its value. */
  public record KeyFlow(SourceColumn origin, SourceColumn target) {}

  /** An order of the source at {@code sourceIndex}, on the columns that it returns. */
  public record SourceOrder(int sourceIndex, List<SortKey> keys) {}

  private KeyFlows() {}

  static List<KeyFlow> listFlows(PlanNode root) {
    List<KeyFlow> flows = new ArrayList<>();
    // A restriction of a source would also apply to its other scans.
    List<Integer> sourceIndexes = new ArrayList<>();
    collectSourceIndexes(root, sourceIndexes);
    if (Set.copyOf(sourceIndexes).size() == sourceIndexes.size()) {
      addFlows(root, flows);
    }
    return flows;
  }

  /**
   * Returns an order of one source, such that any first rows of that source yield first rows of
   * {@code query}; null if there is none.
   */
  static @Nullable SourceOrder findSourceOrder(QueryPlan query) {
    PlanNode.TopN topN = query.findFinalTopN();
    return topN == null ? null : findSourceOrder(topN.input(), topN.order());
  }

  private static @Nullable SourceOrder findSourceOrder(PlanNode node, List<SortKey> order) {
    return switch (node) {
      case PlanNode _ when order.stream().anyMatch(key -> key.column() < 0) -> null;
      case PlanNode.Scan scan -> new SourceOrder(scan.sourceIndex(), order);
      case PlanNode.Filter filter -> findSourceOrder(filter.input(), order);
      case PlanNode.Project project ->
          findSourceOrder(project.input(), Columns.traceOrder(order, project.expressions()));
      case PlanNode.Join join -> {
        int leftWidth = join.left().node().getOutputTypes().size();
        if (!join.kind().isRightPreserved()
            && order.stream().allMatch(key -> key.column() < leftWidth)) {
          yield findSourceOrder(join.left().node(), order);
        }
        yield join.kind() == JoinKind.INNER || join.kind() == JoinKind.RIGHT
            ? findSourceOrder(
                join.right().node(),
                Lists.mapList(order, key -> key.withColumn(key.column() - leftWidth)))
            : null;
      }
      default -> null;
    };
  }

  private static void collectSourceIndexes(PlanNode node, List<Integer> sourceIndexes) {
    if (node instanceof PlanNode.Scan scan) {
      sourceIndexes.add(scan.sourceIndex());
    }
    node.getInputs().forEach(input -> collectSourceIndexes(input, sourceIndexes));
  }

  private static void addFlows(PlanNode node, List<KeyFlow> flows) {
    node.getInputs().forEach(input -> addFlows(input, flows));
    if (!(node instanceof PlanNode.Join join)) {
      return;
    }
    for (int key = 0; key < join.areNullsEqual().size(); key++) {
      SourceColumn left = traceColumn(join.left().node(), join.left().keys().get(key));
      SourceColumn right = traceColumn(join.right().node(), join.right().keys().get(key));
      if (left != null && right != null && !join.areNullsEqual().get(key)) {
        if (!join.kind().isRightPreserved() && right.isRestrictable) {
          flows.add(new KeyFlow(left, right));
        }
        if (!join.kind().isLeftPreserved() && left.isRestrictable) {
          flows.add(new KeyFlow(right, left));
        }
      }
    }
  }

  /** Returns the source column that has all values of {@code column} except NULL, or null. */
  private static @Nullable SourceColumn traceColumn(PlanNode node, int column) {
    return switch (node) {
      case PlanNode _ when column < 0 -> null;
      case PlanNode.Scan scan -> new SourceColumn(scan.sourceIndex(), column, true);
      case PlanNode.Filter filter -> traceColumn(filter.input(), column);
      case PlanNode.Project project ->
          traceColumn(project.input(), Columns.findValueColumn(project.expressions().get(column)));
      case PlanNode.Aggregate aggregate when column < aggregate.groupKeys().size() ->
          traceColumn(aggregate.input(), aggregate.groupKeys().get(column));
      case PlanNode.TopN topN when topN.groupKeys().contains(column) ->
          traceColumn(topN.input(), column);
      case PlanNode.TopN topN
          when column < topN.input().getOutputTypes().size()
              && traceColumn(topN.input(), column) instanceof SourceColumn origin ->
          origin.withoutRestriction();
      case PlanNode.Join join -> {
        int leftWidth = join.left().node().getOutputTypes().size();
        boolean isLeft = column < leftWidth;
        SourceColumn origin =
            isLeft
                ? traceColumn(join.left().node(), column)
                : join.kind().hasRightColumns()
                    ? traceColumn(join.right().node(), column - leftWidth)
                    : null;
        // Fewer rows of a padded input would add padded rows, on which an expression can fail.
        boolean isPadded = isLeft ? join.kind().isRightPreserved() : join.kind().isLeftPreserved();
        yield origin != null && isPadded ? origin.withoutRestriction() : origin;
      }
      default -> null;
    };
  }
}
