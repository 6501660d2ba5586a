package io.termflow.dataflow.operator.topn;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.PreReduction;
import io.termflow.dataflow.operator.TableOperator;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.TableSpec;
import java.util.Arrays;
import java.util.List;

/** Executes a top-N with limit 1 over an append-only input, with one table row per group. */
public final class FirstRowOperator extends TableOperator {
  private final TopNLayout layout;
  private final ExpiryFilter expiry;
  private final FirstRowWriter writer;

  public FirstRowOperator(OperatorContext context, PlanNode.TopN node) {
    TopNLayout layout = new TopNLayout(node);
    super(
        context,
        node,
        layout.createSpec(0).setKeyCount(layout.groupKeyCount),
        new FirstRowReader(layout.tableColumns),
        node.groupKeys());
    this.layout = layout;
    writer = new FirstRowWriter(layout, table);
    expiry = new ExpiryFilter(node.input(), node.expiry(), context);
  }

  /** Creates the operator that passes only each group's first row to the exchange below a node. */
  public static Operator createPreReduction(OperatorContext context, PlanNode.TopN node) {
    TopNLayout layout = new TopNLayout(node);
    ExpiryFilter expiry = new ExpiryFilter(node.input(), node.expiry(), context);
    return new PreReduction(
        context, new TableSpec(layout.types).setKeyCount(layout.groupKeyCount)) {
      private final FirstRowWriter writer = new FirstRowWriter(layout, table);

      @Override
      protected void reduceRows(Batch batch) {
        Batch live = expiry.selectLiveRows(batch, layout.inputColumns, timeMicros);
        writer.addRows(Batches.selectFirstColumns(live, layout.types.size()));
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
    writer.addRows(expiry.selectLiveRows(batch, layout.inputColumns, timeMicros));
  }

  @Override
  protected boolean isInputAppendOnly() {
    return true;
  }

  /** Reads the stored columns, and after them the row number. */
  private record FirstRowReader(List<Integer> tableColumns) implements RowReader {
    @Override
    public Vector readColumn(int column, RowStore store, int[] rows, int count) {
      if (column < tableColumns.size()) {
        return store.gatherColumn(tableColumns.get(column), rows, count);
      }
      long[] rowNumbers = new long[count];
      Arrays.fill(rowNumbers, 1);
      return new LongVector(rowNumbers, null);
    }

    @Override
    public boolean hasSameValue(
        int column, RowStore store, int row, RowStore otherStore, int otherRow) {
      return column >= tableColumns.size()
          || store.hasSameValue(row, tableColumns.get(column), otherStore, otherRow);
    }
  }
}
