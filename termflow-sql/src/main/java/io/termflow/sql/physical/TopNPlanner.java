package io.termflow.sql.physical;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.LogicalPlan;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Plans LIMIT, DISTINCT ON and a bounded row_number(). */
final class TopNPlanner {
  private TopNPlanner() {}

  static Dataflow planTopN(
      Dataflow source, LogicalPlan.TopN topN, BitSet usedIds, PlannerContext context) {
    Layout layout = new Layout();
    List<Integer> groupKeys = layout.addKeys(source, topN.keys()).stream().distinct().toList();
    List<SortKey> order = layout.addOrder(source, topN.order(), groupKeys);
    Map<Integer, Expression> definitions = source.addColumns(layout, usedIds, true);
    Dataflow input = source.materializeColumns(layout, new BitSet());
    if (groupKeys.isEmpty()
        && input.findPartitioning(groupKeys) == null
        && input.isExpiringStream()
        && context.isEnabled(TopNPruning.class)
        && !expiresInOrder(
            requireNonNull(input.expiry()), groupKeys, order, input.node().getOutputTypes())) {
      input = TopNPruning.pruneEvents(input, topN, order);
    }
    input = input.colocateRows(groupKeys);
    Expression expiry = input.expiry();
    PlanNode node =
        expiry == null
                && topN.offset() == 0
                && topN.limit() == 1
                && context.isEnabled(NearestJoins.class)
            ? NearestJoins.markJoin(input.node(), groupKeys, order)
            : input.node();
    // A group key fails for all pairs of its bounding row, but an order key only for some.
    if (!node.equals(input.node())
        && !Failures.allowsPruning(
            Lists.mapList(order, key -> layout.getExpressions().get(key.column())), context)) {
      node = input.node();
    }
    List<Integer> partitionKeys = input.partitionings().getFirst();
    // A nearest join retracts pairs, which only a top-1 without ties may ignore.
    boolean isAppendOnly =
        input.isAppendOnly() && (topN.ranking() == Ranking.ROW_NUMBER || node.equals(input.node()));
    if (expiry != null && !isAppendOnly) {
      node = new PlanNode.TemporalFilter(node, null, expiry, partitionKeys);
      expiry = null;
      isAppendOnly = false;
    }
    Column rowNumber = topN.rowNumber();
    boolean hasRowNumber = rowNumber != null && usedIds.get(rowNumber.index());
    if (rowNumber != null && hasRowNumber) {
      definitions.putAll(
          Dataflow.definePositions(List.of(rowNumber), node.getOutputTypes().size()));
    }
    return new Dataflow(
        new PlanNode.TopN(
            node,
            groupKeys,
            order,
            topN.offset(),
            topN.limit(),
            hasRowNumber,
            isAppendOnly,
            expiry,
            partitionKeys,
            topN.ranking(),
            expiry != null && !expiresInOrder(expiry, groupKeys, order, node.getOutputTypes())),
        definitions,
        null,
        false,
        input.partitionings());
  }

  /** Returns whether no row expires before one that follows it in its group. */
  private static boolean expiresInOrder(
      Expression expiry, List<Integer> groupKeys, List<SortKey> order, List<DataType> types) {
    if (Expressions.collectColumns(expiry).stream().allMatch(groupKeys::contains)) {
      return true;
    }
    return !order.isEmpty()
        && order.getFirst().isDescending()
        && TemporalBounds.isMonotonic(
            expiry, new Column(order.getFirst().column(), types.get(order.getFirst().column())));
  }
}
