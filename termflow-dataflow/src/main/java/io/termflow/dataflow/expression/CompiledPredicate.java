package io.termflow.dataflow.expression;

import io.termflow.core.batch.Batch;

/** A reusable filter for one thread. */
public interface CompiledPredicate {
  /**
   * Writes the ascending indexes of the rows for which the predicate is true, and returns their
   * count. {@code selectedRows} has capacity for every row of {@code batch}.
   */
  int selectRows(Batch batch, long nowMicros, int[] selectedRows);

  /** Returns the rows for which the predicate is true, with their weights. */
  default Batch filterBatch(Batch batch, long nowMicros) {
    int[] selectedRows = new int[batch.rowCount()];
    int count = selectRows(batch, nowMicros, selectedRows);
    return count == batch.rowCount() ? batch : batch.gather(selectedRows, count);
  }
}
