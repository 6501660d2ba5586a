package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.PreReduction;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Executes {@link PlanNode.PartialAggregate}. Each weighted row is a group of its own. */
public final class PartialAggregateOperator extends PreReduction {
  private final OperatorContext context;
  private final PlanNode.PartialAggregate node;

  /** For each call and table row, the result, and whether it has had an argument. */
  private final long[][] results;

  private final boolean[][] hasResults;
  private int reducedRowCount;

  public PartialAggregateOperator(OperatorContext context, PlanNode.PartialAggregate node) {
    super(
        context,
        new TableSpec(ColumnLists.selectItems(node.input().getOutputTypes(), node.groupKeys()))
            .setKeyCount(node.groupKeys().size()));
    this.context = context;
    this.node = node;
    results = new long[node.calls().size()][0];
    hasResults = new boolean[node.calls().size()][0];
  }

  @Override
  protected void reduceRows(Batch batch) {
    int count = batch.rowCount();
    if (batch.weights() != null) {
      context.emitBatch(bypassRows(batch));
      return;
    }
    table.findOrInsertRows(batch.selectColumns(node.groupKeys()), rows);
    for (int index = 0; index < results.length; index++) {
      if (results[index].length < table.getRowCount()) {
        results[index] = Arrays.copyOf(results[index], table.getRowCount() * 3 / 2);
        hasResults[index] = Arrays.copyOf(hasResults[index], results[index].length);
      }
      AggregateCall call = node.calls().get(index);
      mergeValues(call, computeRowResults(call, batch), count, results[index], hasResults[index]);
    }
    reducedRowCount += count;
    if (reducedRowCount > PlanNode.PartialAggregate.MAX_GROUP_ROW_COUNT - Batch.TARGET_ROW_COUNT) {
      finishInputs();
    }
  }

  private void mergeValues(
      AggregateCall call, LongVector vector, int count, long[] merged, boolean[] hasValue) {
    long[] values = vector.values();
    boolean[] nulls = vector.nulls();
    if (call.kind() == AggregateCall.Kind.COUNT || call.kind() == AggregateCall.Kind.SUM) {
      for (int position = 0; position < count; position++) {
        if (nulls == null || !nulls[position]) {
          merged[rows[position]] += values[position];
          hasValue[rows[position]] = true;
        }
      }
      return;
    }
    ValueOrder order = ValueOrder.of(call.type());
    int sign = call.kind() == AggregateCall.Kind.MAX ? 1 : -1;
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      if ((nulls == null || !nulls[position])
          && (!hasValue[row] || sign * order.compareLongs(values[position], merged[row]) > 0)) {
        merged[row] = values[position];
        hasValue[row] = true;
      }
    }
  }

  @Override
  protected Batch readReducedRows(int count) {
    List<Vector> columns =
        new ArrayList<>(table.gatherRows(node.groupKeys().size(), rows, count, null).columns());
    for (int call = 0; call < results.length; call++) {
      long[] values = new long[count];
      boolean[] nulls = new boolean[count];
      boolean hasNull = false;
      for (int index = 0; index < count; index++) {
        values[index] = results[call][rows[index]];
        nulls[index] = !hasResults[call][rows[index]];
        hasNull |= nulls[index];
      }
      columns.add(new LongVector(values, hasNull ? nulls : null));
    }
    return new Batch(count, columns, null);
  }

  @Override
  protected void resetTable(long rowCount) {
    for (int call = 0; call < results.length; call++) {
      Arrays.fill(results[call], 0, table.getRowCount(), 0);
      Arrays.fill(hasResults[call], 0, table.getRowCount(), false);
    }
    reducedRowCount = 0;
    table.clear();
  }

  /** A change of a hot key's joined row would otherwise revisit each of its events. */
  @Override
  protected boolean mayBypass() {
    return false;
  }

  @Override
  protected Batch bypassRows(Batch batch) {
    List<Vector> columns = new ArrayList<>(batch.selectColumns(node.groupKeys()).columns());
    node.calls().forEach(call -> columns.add(computeRowResults(call, batch)));
    return new Batch(batch.rowCount(), columns, batch.weights());
  }

  /** Returns the result of {@code call} for a group of each single row. */
  private static LongVector computeRowResults(AggregateCall call, Batch batch) {
    if (call.kind() != AggregateCall.Kind.COUNT) {
      return (LongVector) batch.getColumn(call.argumentColumn());
    }
    long[] counts = new long[batch.rowCount()];
    Arrays.fill(counts, 1);
    boolean[] nulls =
        call.argumentColumn() < 0 ? null : batch.getColumn(call.argumentColumn()).nulls();
    for (int row = 0; nulls != null && row < counts.length; row++) {
      counts[row] = nulls[row] ? 0 : 1;
    }
    return new LongVector(counts, null);
  }
}
