package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.SharedTable;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Executes a FULL {@link PlanNode.LookupJoin} as a left join, and an anti join in the other
 * direction.
 */
public final class FullLookupJoinOperator implements Operator {
  private final Operator leftJoin;
  private final Operator unmatchedRight;

  /** See {@link LookupJoinOperator}. */
  public FullLookupJoinOperator(
      OperatorContext context,
      PlanNode.LookupJoin join,
      List<Expression> outputs,
      SharedTable leftRows,
      SharedTable rightRows) {
    int leftWidth = join.left().node().getOutputTypes().size();
    int rightWidth = join.right().node().getOutputTypes().size();
    IntUnaryOperator mirror =
        column ->
            column < leftWidth
                ? column + rightWidth
                : column < leftWidth + rightWidth ? column - leftWidth : column;
    leftJoin =
        new LookupJoinOperator(
            context,
            new PlanNode.LookupJoin(
                JoinKind.LEFT, join.left(), join.right(), join.areNullsEqual(), null),
            outputs,
            leftRows,
            rightRows);
    unmatchedRight =
        new LookupJoinOperator(
            context,
            new PlanNode.LookupJoin(
                JoinKind.ANTI,
                /* left= */ join.right(),
                /* right= */ join.left(),
                join.areNullsEqual(),
                null),
            outputs.stream().map(output -> Expressions.remapColumns(output, mirror)).toList(),
            /* leftRows= */ rightRows,
            /* rightRows= */ leftRows);
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    leftJoin.beginEpoch(epoch, timeMicros);
    unmatchedRight.beginEpoch(epoch, timeMicros);
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    leftJoin.addInput(inputIndex, batch);
  }

  @Override
  public void finishInputs() {
    leftJoin.finishInputs();
    unmatchedRight.finishInputs();
  }

  @Override
  public boolean hasPendingWork() {
    return unmatchedRight.hasPendingWork();
  }

  @Override
  public void runStep() {
    (leftJoin.hasPendingWork() ? leftJoin : unmatchedRight).runStep();
  }
}
