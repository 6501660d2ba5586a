package io.termflow.dataflow.operator.topn;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.operator.Batches;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.PreReduction;
import io.termflow.dataflow.operator.TableOperator;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;

/** Executes a top-N with limit 1 over an append-only input, with one table row per group. */
public final class FirstRowOperator extends TableOperator {
  private final TopNLayout layout;
  private final ExpiryFilter expiry;

  public FirstRowOperator(OperatorContext context, PlanNode.TopN node) {
    TopNLayout layout = new TopNLayout(node);
    super(
        context,
        node,
        layout.createSpec(0).setKeyCount(layout.groupKeyCount),
        createReader(layout),
        node.groupKeys());
    this.layout = layout;
    expiry = new ExpiryFilter(node.expiry(), context);
  }

  public static boolean canExecute(PlanNode.TopN node) {
    return node.isInputAppendOnly() && node.offset() == 0 && node.limit() == 1;
  }

  /** Creates the operator that passes only each group's first row to the exchange below a node. */
  public static Operator createPreReduction(OperatorContext context, PlanNode.TopN node) {
    TopNLayout layout = new TopNLayout(node);
    ExpiryFilter expiry = new ExpiryFilter(node.expiry(), context);
    return new PreReduction(
        context, new TableSpec(layout.types).setKeyCount(layout.groupKeyCount)) {
      @Override
      protected void reduceRows(Batch batch) {
        Batch live = expiry.selectLiveRows(batch, layout.inputColumns, timeMicros);
        keepFirstRows(layout, table, Batches.selectFirstColumns(live, layout.types.size()), rows);
      }

      @Override
      protected Batch readReducedRows(int count) {
        return table
            .gatherRows(layout.types.size(), rows, count, null)
            .selectColumns(layout.tableColumns);
      }

      @Override
      protected Batch bypassRows(Batch batch) {
        return batch;
      }
    };
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    keepFirstRows(
        layout, table, expiry.selectLiveRows(batch, layout.inputColumns, timeMicros), rows);
  }

  private static RowReader createReader(TopNLayout layout) {
    return (column, store, rows, count) -> {
      if (column < layout.tableColumns.size()) {
        return store.gatherColumn(layout.tableColumns.get(column), rows, count);
      }
      long[] rowNumbers = new long[count];
      Arrays.fill(rowNumbers, 1);
      return new LongVector(rowNumbers, null);
    };
  }

  private static void keepFirstRows(TopNLayout layout, StateTable table, Batch batch, int[] rows) {
    table.findOrInsertRows(batch, rows);
    Vector[] vectors = batch.columns().toArray(new Vector[0]);
    // Most comparisons are decided by a leading integer key.
    SortKey key = layout.order.isEmpty() ? null : layout.order.getFirst();
    long[] keyValues =
        key != null
                && ValueOrder.of(layout.types.get(key.column())) == ValueOrder.INTEGER
                && vectors[key.column()].nulls() == null
            ? ((LongVector) vectors[key.column()]).values()
            : null;
    int keyColumn = key == null ? 0 : key.column();
    boolean isDescending = key != null && key.isDescending();
    for (int position = 0; position < batch.rowCount(); position++) {
      int row = rows[position];
      long word = keyValues == null ? RowStore.NULL_WORD : table.getWord(row, keyColumn);
      boolean isFirst =
          keyValues != null && word != RowStore.NULL_WORD && word != keyValues[position]
              ? (keyValues[position] > word) == isDescending
              : layout.comparator.compareBatchRow(batch, position, table, row) < 0;
      if (isFirst) {
        table.markUpdated(row);
        for (int column = layout.groupKeyCount; column < vectors.length; column++) {
          table.setValue(row, column, vectors[column], position);
        }
      }
    }
  }
}
