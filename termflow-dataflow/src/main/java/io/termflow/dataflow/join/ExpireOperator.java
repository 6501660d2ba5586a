package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import java.util.List;

/** Executes {@link PlanNode.Expire}. */
public final class ExpireOperator implements Operator {
  private final OperatorContext context;
  private final SealedRows rows;
  private boolean isFinishing;

  public ExpireOperator(OperatorContext context, PlanNode.Expire node) {
    this.context = context;
    rows =
        new SealedRows(
            context,
            new PlanNode.JoinInput(node.input(), List.of(), node.expiry(), List.of()),
            null);
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    rows.beginEpoch(timeMicros);
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    rows.addRows(batch);
  }

  @Override
  public void finishInputs() {
    rows.sealRows();
    isFinishing = true;
  }

  @Override
  public boolean hasPendingWork() {
    return isFinishing;
  }

  @Override
  public void runStep() {
    Batch expired = rows.readExpiredRows();
    Batch changes = expired == null ? rows.readInsertedRows() : Batches.negateWeights(expired);
    isFinishing = changes != null;
    if (changes != null) {
      context.emitBatch(changes);
    }
  }
}
