package io.termflow.dataflow.expression;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.BatchTooLargeException;
import io.termflow.dataflow.value.Limits;
import java.util.List;

/** Evaluates an expression in slices of a batch, if its intermediate values are too large. */
record SplittingEvaluator(Evaluator root, DataType type)
    implements CompiledExpression, CompiledPredicate {
  @Override
  public Vector evaluate(Batch batch, long nowMicros) {
    if (batch.rowCount() == 0) {
      return VectorBuilder.create(type, 0).build();
    }
    try {
      return root.evaluate(createRows(batch, nowMicros));
    } catch (BatchTooLargeException _) {
      return evaluateSlices(batch, nowMicros);
    }
  }

  @Override
  public int selectRows(Batch batch, long nowMicros, int[] selectedRows) {
    if (batch.rowCount() == 0) {
      return 0;
    }
    Rows rows = createRows(batch, nowMicros);
    try {
      return root.selectRows(rows, null, batch.rowCount(), selectedRows);
    } catch (BatchTooLargeException _) {
      Evaluator sliced = _ -> evaluateSlices(batch, nowMicros);
      return sliced.selectRows(rows, null, batch.rowCount(), selectedRows);
    }
  }

  /** Throws {@link BatchTooLargeException} if one row or the result itself is too large. */
  private Vector evaluateSlices(Batch batch, long nowMicros) {
    VectorBuilder result = VectorBuilder.create(type, batch.rowCount());
    SlicedProjection slices =
        new SlicedProjection(
            List.of((slice, time) -> root.evaluate(createRows(slice, time))), batch, nowMicros);
    while (slices.hasRows()) {
      Batch slice = slices.computeSlice();
      result.appendRange(slice.getColumn(0), 0, slice.rowCount());
      if (result instanceof BytesVectorBuilder bytes) {
        Limits.checkVectorLength(bytes.getDataLength());
      }
    }
    return result.build();
  }

  private static Rows createRows(Batch batch, long nowMicros) {
    return new Rows(batch.rowCount(), batch.columns(), nowMicros);
  }
}
