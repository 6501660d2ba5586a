package io.termflow.sql.physical;

import static java.util.Objects.requireNonNull;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.expression.SumBounds;
import io.termflow.dataflow.operator.ProjectedReader;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.PlanTables;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.OrderKey;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stores changing rows by their unique key, so that a change is an update in place, and costly work
 * is done for few of them.
 */
public final class KeyedTables {
  private KeyedTables() {}

  /**
   * Returns {@code source}, or a dataflow that lacks only rows which {@code topN} discards. The
   * columns {@code uniqueIds} identify a row, and {@code keptIds} stay defined.
   */
  static Dataflow pruneRows(
      Dataflow source, LogicalPlan.TopN topN, BitSet uniqueIds, BitSet keptIds) {
    if (!canStore(source, uniqueIds)
        || Lists.mapList(Plans.getExpressions(topN), source::resolveColumns).stream()
            .anyMatch(Failures::canFailInRange)) {
      return source;
    }
    OrderKey key = topN.order().getFirst();
    Expression rank = source.resolveColumns(key.expression());
    if (source.node() instanceof PlanNode.SlidingAggregate && rank instanceof Column column) {
      return selectCandidates(source, column.index(), topN);
    }
    Layout layout = new Layout();
    List<Integer> keys = addUniqueKey(source, uniqueIds, layout);
    int rankColumn = layout.addColumn(rank);
    return selectCandidates(
        storeRows(source, layout, keys, source.addColumns(layout, keptIds, true)),
        rankColumn,
        topN);
  }

  private static Dataflow selectCandidates(Dataflow table, int rankColumn, LogicalPlan.TopN topN) {
    OrderKey key = topN.order().getFirst();
    return table.withNode(
        new PlanNode.TableCandidates(
            table.node(),
            new SortKey(rankColumn, key.isDescending(), key.areNullsFirst()),
            (int) (topN.offset() + topN.limit())));
  }

  /**
   * Returns {@code source}, or a table of the operands of its costly {@code columns}. As a view's
   * result, that table computes them when they are read, instead of twice for each change.
   */
  static Dataflow deferColumns(Dataflow source, List<Column> columns, BitSet uniqueIds) {
    if (!canStore(source, uniqueIds)
        || !uniqueIds.get(columns.getFirst().index())
        || PlanTables.findKeyColumns(source.node()) != null
        || columns.stream()
            .map(source::resolveColumns)
            .anyMatch(value -> SumBounds.canFail(value, source.node()))) {
      return source;
    }
    Layout layout = new Layout();
    List<Integer> keys = addUniqueKey(source, uniqueIds, layout);
    Map<Integer, Expression> definitions = new TreeMap<>();
    for (Column column : columns) {
      Expression value = source.resolveColumns(column);
      definitions.put(
          column.index(),
          !uniqueIds.get(column.index()) && isCostly(value)
              ? Expressions.substituteColumns(
                  value, operand -> new Column(layout.addColumn(operand), operand.type()))
              : new Column(layout.addColumn(value), value.type()));
    }
    return definitions.values().stream().allMatch(Column.class::isInstance)
        ? source
        : storeRows(source, layout, keys, definitions);
  }

  /** A value that is not a long is encoded and interned. */
  private static boolean isCostly(Expression value) {
    return value instanceof Expression.Call
        && !value.type().isLong()
        && ProjectedReader.canCompute(value);
  }

  private static boolean canStore(Dataflow source, BitSet uniqueIds) {
    return !source.isAppendOnly()
        && source.expiry() == null
        && !uniqueIds.isEmpty()
        && uniqueIds.stream()
            .mapToObj(source.definitions()::get)
            .noneMatch(Failures::canFailInRange);
  }

  private static List<Integer> addUniqueKey(Dataflow source, BitSet uniqueIds, Layout layout) {
    return uniqueIds.stream()
        .mapToObj(id -> layout.addColumn(requireNonNull(source.definitions().get(id))))
        .distinct()
        .toList();
  }

  private static Dataflow storeRows(
      Dataflow source, Layout layout, List<Integer> keys, Map<Integer, Expression> definitions) {
    Dataflow input = source.materializeColumns(layout, new BitSet()).colocateRows(keys);
    return new Dataflow(
        new PlanNode.KeyedTable(input.node(), keys, input.partitionings().getFirst()),
        definitions,
        null,
        false,
        input.partitionings());
  }
}
