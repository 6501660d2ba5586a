package io.termflow.dataflow.expression;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import org.jspecify.annotations.Nullable;

/** A node of a compiled expression. It is never called for zero rows. */
interface Evaluator {
  Vector evaluate(Rows rows);

  /**
   * Writes those of {@code candidates[0..count)} for which this boolean is true to {@code output},
   * which may be the same array, and returns their count. Null candidates stand for all rows.
   */
  default int selectRows(Rows rows, int @Nullable [] candidates, int count, int[] output) {
    return Selections.selectTrue(
        (LongVector) evaluate(rows.createSubset(candidates, count)), candidates, count, output);
  }

  /** Reads an input column. */
  record ColumnReader(int index) implements Evaluator {
    @Override
    public Vector evaluate(Rows rows) {
      return rows.getColumn(index);
    }
  }
}
