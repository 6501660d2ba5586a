package io.termflow.dataflow.expression;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.budget.TemporaryMemory;
import io.termflow.dataflow.value.BatchTooLargeException;
import java.util.List;

/** Computes expressions for the rows of one batch, in slices if the results are large. */
public final class SlicedProjection {
  private final List<CompiledExpression> expressions;
  private final Batch input;
  private final long nowMicros;
  private int startRow;
  private int maxRowCount;

  public SlicedProjection(List<CompiledExpression> expressions, Batch input, long nowMicros) {
    this.expressions = expressions;
    this.input = input;
    this.nowMicros = nowMicros;
    maxRowCount = input.rowCount();
  }

  public boolean hasRows() {
    return startRow < input.rowCount();
  }

  /** Returns the results of the next rows, with their weights. */
  public Batch computeSlice() {
    while (true) {
      Batch slice = input.slice(startRow, Math.min(input.rowCount(), startRow + maxRowCount));
      try {
        List<Vector> columns =
            TemporaryMemory.runPart(
                () ->
                    expressions.stream()
                        .map(expression -> expression.evaluate(slice, nowMicros))
                        .toList());
        startRow += slice.rowCount();
        return new Batch(slice.rowCount(), columns, slice.weights());
      } catch (BatchTooLargeException failure) {
        if (slice.rowCount() == 1) {
          throw failure;
        }
        maxRowCount = Math.ceilDiv(slice.rowCount(), 8);
      }
    }
  }
}
