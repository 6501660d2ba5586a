package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.SharedTable;

/** Emits the changes of a {@link SharedTable}, for its consumers other than lookup joins. */
public final class TableChangesOperator implements Operator {
  private final OperatorContext context;
  private final VersionedInput input;
  private boolean isFinishing;

  public TableChangesOperator(OperatorContext context, SharedTable table, int columnCount) {
    this.context = context;
    input = new TableInput(table, columnCount);
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    input.beginEpoch(timeMicros);
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    input.addRows(batch);
  }

  @Override
  public void finishInputs() {
    isFinishing = true;
  }

  @Override
  public boolean hasPendingWork() {
    return isFinishing;
  }

  @Override
  public void runStep() {
    isFinishing =
        input.readChanges(
            (oldRows, newRows) -> {
              if (oldRows != null) {
                context.emitBatch(oldRows.negateWeights());
              }
              if (newRows != null) {
                context.emitBatch(newRows);
              }
            });
  }
}
