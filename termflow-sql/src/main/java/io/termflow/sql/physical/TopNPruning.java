package io.termflow.sql.physical;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.RankedRows;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps most groups of an aggregate, or most events, from reaching the top-N that ranks them. */
public final class TopNPruning {
  private TopNPruning() {}

  /** Returns {@code source}, or a dataflow that lacks only rows which {@code topN} discards. */
  static Dataflow pruneGroups(Dataflow source, LogicalPlan.TopN topN) {
    if (!(source.node() instanceof PlanNode.Aggregate aggregate)
        || source.expiry() != null
        || aggregate.groupKeys().isEmpty()
        || topN.ranking() == Ranking.DENSE_RANK
        || topN.order().isEmpty()
        || topN.limit() <= 0
        || topN.limit() > RankedRows.MAX_RANK_COUNT - topN.offset()) {
      return source;
    }
    OrderKey key = topN.order().getFirst();
    if (!(source.resolveColumns(key.expression()) instanceof Column column)) {
      return source;
    }
    int rankCount = (int) (topN.offset() + topN.limit());
    List<Integer> groupKeys = findGroupKeys(source, topN, aggregate);
    if (groupKeys != null && isMonotonic(aggregate, column, topN)) {
      return source.withNode(filterInput(aggregate, groupKeys, key.isDescending(), rankCount));
    }
    return topN.keys().isEmpty() && !source.isAppendOnly()
        ? source.withNode(
            new PlanNode.TopCandidates(
                aggregate,
                new SortKey(column.index(), key.isDescending(), key.areNullsFirst()),
                rankCount))
        : source;
  }

  /**
   * Lets each task drop the rows of an expiring stream that follow enough others of the same expiry
   * second, before a top-N without groups collects them on one task.
   */
  static Dataflow pruneEvents(Dataflow stream, LogicalPlan.TopN topN, List<SortKey> order) {
    List<DataType> types = stream.node().getOutputTypes();
    Expression expiry = requireNonNull(stream.expiry());
    if (order.isEmpty()
        || !types.get(order.getFirst().column()).isLong()
        || Expressions.canFail(expiry)
        || topN.ranking() == Ranking.DENSE_RANK
        || topN.limit() <= 0
        || topN.limit() > RankedRows.MAX_RANK_COUNT - topN.offset()) {
      return stream;
    }
    List<Expression> columns =
        Lists.mapList(
            stream.getAllPositions(), position -> new Column(position, types.get(position)));
    SortKey key = order.getFirst();
    Expression value = columns.get(key.column());
    PlanNode filter =
        new PlanNode.RankFilter(
            new PlanNode.Project(
                stream.node(),
                Lists.concatenate(
                    columns,
                    // The filter drops NULLs, so they get groups of their own, without a threshold.
                    List.of(
                        TemporalBounds.roundUpToSecond(expiry), Expressions.createIsNull(value)))),
            List.of(types.size(), types.size() + 1),
            stream.getAllPositions(),
            key.column(),
            key.isDescending(),
            (int) (topN.offset() + topN.limit()));
    return stream.withNode(new PlanNode.Project(filter, columns));
  }

  /**
   * Returns the aggregate's input columns that form the groups of {@code topN}; null if there are
   * none, or if the rows of such a group can expire at different times.
   */
  private static @Nullable List<Integer> findGroupKeys(
      Dataflow source, LogicalPlan.TopN topN, PlanNode.Aggregate aggregate) {
    List<Integer> keys = new ArrayList<>();
    for (Expression key : topN.keys()) {
      if (!(source.resolveColumns(key) instanceof Column column)
          || column.index() >= aggregate.groupKeys().size()) {
        return null;
      }
      keys.add(aggregate.groupKeys().get(column.index()));
    }
    Expression expiry = aggregate.expiry();
    return expiry == null || Expressions.collectColumns(expiry).stream().allMatch(keys::contains)
        ? keys
        : null;
  }

  /** Returns whether {@code column} is the only call, and moves a row only forward in the order. */
  private static boolean isMonotonic(
      PlanNode.Aggregate aggregate, Column column, LogicalPlan.TopN topN) {
    OrderKey key = topN.order().getFirst();
    return aggregate.isInputAppendOnly()
        && aggregate.calls().size() == 1
        && column.index() == aggregate.groupKeys().size()
        && column.type().isLong()
        && aggregate.calls().getFirst().kind()
            == (key.isDescending() ? AggregateCall.Kind.MAX : AggregateCall.Kind.MIN)
        && (!key.areNullsFirst()
            || PlanProperties.isNotNull(
                key.expression(), PlanProperties.getNotNullIds(topN.input())));
  }

  private static PlanNode filterInput(
      PlanNode.Aggregate aggregate, List<Integer> groupKeys, boolean isDescending, int rankCount) {
    PlanNode.Exchange exchange = aggregate.input() instanceof PlanNode.Exchange node ? node : null;
    PlanNode filter =
        new PlanNode.RankFilter(
            exchange == null ? aggregate.input() : exchange.input(),
            groupKeys,
            aggregate.groupKeys().stream().filter(key -> !groupKeys.contains(key)).toList(),
            aggregate.calls().getFirst().argumentColumn(),
            isDescending,
            rankCount);
    return new PlanNode.Aggregate(
        exchange == null ? filter : new PlanNode.Exchange(filter, exchange.keys()),
        aggregate.groupKeys(),
        aggregate.calls(),
        true,
        aggregate.expiry(),
        aggregate.partitionKeys());
  }
}
