package io.termflow.dataflow.operator.topn;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.RowComparator;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The columns that the tables of a top-N start with: the group keys, the other input columns and,
 * if rows expire, the expiry second.
 */
final class TopNLayout {
  final int groupKeyCount;

  /** For each table column before the expiry, the input column. */
  final List<Integer> inputColumns;

  /** For each input column, the table column. */
  final List<Integer> tableColumns;

  final List<DataType> types;
  final List<SortKey> order;
  final RowComparator comparator;

  /** Is 0 for rows that share a position. */
  final RowComparator rankComparator;

  private final PlanNode.TopN node;

  TopNLayout(PlanNode.TopN node) {
    this.node = node;
    List<DataType> inputTypes = node.input().getOutputTypes();
    List<Integer> allColumns = ColumnLists.createRange(inputTypes.size());
    groupKeyCount = node.groupKeys().size();
    inputColumns = ColumnLists.appendMissing(node.groupKeys(), allColumns);
    tableColumns = ColumnLists.findIndexes(inputColumns, allColumns);
    types = ColumnLists.selectItems(inputTypes, inputColumns);
    order =
        node.order().stream()
            .filter(key -> !node.groupKeys().contains(key.column()))
            .map(
                key ->
                    new SortKey(
                        tableColumns.get(key.column()), key.isDescending(), key.areNullsFirst()))
            .toList();
    comparator = new RowComparator(types, groupKeyCount, order);
    rankComparator =
        node.ranking() == Ranking.ROW_NUMBER
            ? comparator
            : new RowComparator(types, types.size(), order);
  }

  /** Returns the specification of a table that has {@code extraWordCount} more columns. */
  TableSpec createSpec(int extraWordCount) {
    List<DataType> allTypes = new ArrayList<>(types);
    allTypes.addAll(
        Collections.nCopies((node.expiry() == null ? 0 : 1) + extraWordCount, TableSpec.WORD));
    return new TableSpec(allTypes)
        .setExpiryColumn(node.expiry() == null ? -1 : types.size())
        .setPartitionColumns(ColumnLists.selectItems(tableColumns, node.partitionKeys()));
  }
}
