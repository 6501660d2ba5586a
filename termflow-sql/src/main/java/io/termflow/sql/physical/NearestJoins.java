package io.termflow.sql.physical;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.expression.Inequality;
import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import java.util.List;

/**
 * Finds an inequality join below a top-1 whose order prefers the match nearest to the bound. All
 * pairs of one bounding row are in one group, so no other pair can be first.
 */
public final class NearestJoins {
  private NearestJoins() {}

  /**
   * Returns a node with the same first row in {@code order} for each value of {@code groupKeys}.
   */
  static PlanNode markJoin(PlanNode input, List<Integer> groupKeys, List<SortKey> order) {
    if (order.isEmpty()) {
      return input;
    }
    List<DataType> types = input.getOutputTypes();
    return rewriteNode(
        input,
        Lists.mapList(
            Lists.concatenate(groupKeys, List.of(order.getFirst().column())),
            column -> new Expression.Column(column, types.get(column))),
        order.getFirst().isDescending());
  }

  /** Returns whether {@code node} has {@link PlanDefect#IGNORED_RETRACTIONS}. */
  public static boolean ignoresRetractions(PlanNode node) {
    return node instanceof PlanNode.TopN topN
        && topN.isInputAppendOnly()
        && topN.ranking() != Ranking.ROW_NUMBER
        && FailureSites.listNodes(topN).stream()
            .anyMatch(input -> input instanceof PlanNode.Join join && join.nearestColumn() >= 0);
  }

  /** {@code keys} are the group keys, followed by the first order key. */
  private static PlanNode rewriteNode(PlanNode node, List<Expression> keys, boolean isDescending) {
    return switch (node) {
      case PlanNode.Exchange exchange ->
          new PlanNode.Exchange(rewriteNode(exchange.input(), keys, isDescending), exchange.keys());
      case PlanNode.Project project ->
          new PlanNode.Project(
              rewriteNode(
                  project.input(),
                  Lists.mapList(
                      keys,
                      key ->
                          Expressions.substituteColumns(
                              key, column -> project.expressions().get(column.index()))),
                  isDescending),
              project.expressions());
      case PlanNode.Join join
          when keys.getLast() instanceof Expression.Column column
              && isNearestFirst(
                  join, keys.subList(0, keys.size() - 1), column.index(), isDescending) ->
          new PlanNode.Join(
              join.kind(),
              unsealInput(join.left()),
              unsealInput(join.right()),
              join.areNullsEqual(),
              join.residual(),
              column.index());
      default -> node;
    };
  }

  private static PlanNode.JoinInput unsealInput(PlanNode.JoinInput input) {
    return new PlanNode.JoinInput(
        input.node(), input.keys(), input.expiry(), input.partitionKeys(), input.isAppendOnly());
  }

  private static boolean isNearestFirst(
      PlanNode.Join join, List<Expression> groupKeys, int column, boolean isDescending) {
    Inequality condition = Inequality.matchJoin(join, column);
    int leftWidth = join.left().node().getOutputTypes().size();
    boolean isLeft = column < leftWidth;
    return join.kind() == JoinKind.INNER
        && condition != null
        && condition.isUpperBound() == isDescending
        && Columns.collectIds(groupKeys).stream()
            .allMatch(
                key ->
                    (key < leftWidth) != isLeft
                        || (isLeft
                            ? join.left().keys().contains(key)
                            : join.right().keys().contains(key - leftWidth)));
  }
}
