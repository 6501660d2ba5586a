package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * Executes {@link PlanNode.Delay}. A table row is an input row, its start second and its weight.
 */
public final class DelayOperator implements Operator {
  private final OperatorContext context;
  private final StateTable table;
  private final int startColumn;
  private final int columnCount;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private long epochSecond;

  public DelayOperator(OperatorContext context, PlanNode.Delay node) {
    this.context = context;
    startColumn = node.startColumn();
    List<DataType> types = new ArrayList<>(node.getOutputTypes());
    columnCount = types.size();
    types.addAll(List.of(TableSpec.WORD, TableSpec.WORD));
    table =
        context
            .state()
            .createTable(
                new TableSpec(types)
                    .setImmutableCount(types.size())
                    .setExpiryColumn(columnCount)
                    .setPartitionColumns(node.partitionKeys()));
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    epochSecond = OperatorContext.getEpochSecond(timeMicros);
  }

  @Override
  public void addInput(int inputIndex, Batch input) {
    Batch batch = Batches.dropNulls(input, startColumn);
    long[] starts = ((LongVector) batch.getColumn(startColumn)).values();
    int[] delayedRows = new int[batch.rowCount()];
    long[] seconds = new long[batch.rowCount()];
    long[] weights = new long[batch.rowCount()];
    int delayedCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      long second = OperatorContext.getExpirySecond(starts[row]);
      if (second <= epochSecond) {
        rows[row - delayedCount] = row;
      } else {
        seconds[delayedCount] = second;
        weights[delayedCount] = batch.getWeight(row);
        delayedRows[delayedCount++] = row;
      }
    }
    context.emitBatch(batch.gather(rows, batch.rowCount() - delayedCount));
    table.insertRows(
        Batches.appendColumn(
            Batches.appendColumn(batch.gather(delayedRows, delayedCount), seconds), weights),
        rows);
  }

  @Override
  public boolean hasPendingWork() {
    return table.hasExpiredRows(epochSecond);
  }

  @Override
  public void runStep() {
    int count = table.pollExpiredRows(epochSecond, rows);
    long[] weights = new long[count];
    table.gatherWords(columnCount + 1, rows, count, weights);
    context.emitBatch(table.gatherRows(columnCount, rows, count, weights));
    table.deleteRows(rows, count);
  }
}
