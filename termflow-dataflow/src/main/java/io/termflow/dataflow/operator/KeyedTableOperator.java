package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.ColumnReader;
import io.termflow.dataflow.state.RowUpserter;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.KeyedTable}. A table row has the keys and then the other columns. */
public final class KeyedTableOperator extends TableOperator {
  private final List<Integer> inputColumns;
  private final RowUpserter upserter;

  public KeyedTableOperator(
      OperatorContext context, PlanNode.KeyedTable node, PlanNode.@Nullable Candidates selection) {
    List<Integer> allColumns = ColumnLists.createRange(node.getOutputTypes().size());
    List<Integer> columns = ColumnLists.appendMissing(node.keys(), allColumns);
    List<DataType> types = new ArrayList<>(ColumnLists.selectItems(node.getOutputTypes(), columns));
    if (selection != null) {
      types.add(TableSpec.WORD);
    }
    super(
        context,
        node,
        new TableSpec(types)
            .setKeyCount(node.keys().size())
            .setPartitionColumns(ColumnLists.findIndexes(columns, node.partitionKeys()))
            .setDerivedWordCount(1),
        new ColumnReader(ColumnLists.findIndexes(columns, allColumns), -1),
        node.keys());
    inputColumns = columns;
    upserter = new RowUpserter(table, columns.size());
    if (selection != null) {
      selectCandidates(selection);
    }
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    upserter.addChanges(batch.selectColumns(inputColumns), rows);
  }

  @Override
  protected void finishRows(int count) {
    upserter.applyChanges(rows, count);
  }

  @Override
  protected void finishChanges() {
    upserter.finishEpoch();
  }
}
