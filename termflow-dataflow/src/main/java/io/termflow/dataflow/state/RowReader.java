package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import java.util.ArrayList;
import java.util.List;

/** Converts the rows of a state table, or their images in its undo log, to output rows. */
public interface RowReader {
  Vector readColumn(int column, RowStore store, int[] rows, int count);

  /** Returns the table's column that holds a row's multiplicity, or -1 if that is always 1. */
  default int getWeightColumn() {
    return -1;
  }

  /**
   * Returns true only if {@code column} has identical values in two rows or images of one table.
   */
  default boolean hasSameValue(
      int column, RowStore store, int row, RowStore otherStore, int otherRow) {
    return false;
  }

  default Batch readRows(List<Integer> columns, RowStore store, int[] rows, int count) {
    List<Vector> vectors = new ArrayList<>(columns.size());
    for (int column : columns) {
      vectors.add(readColumn(column, store, rows, count));
    }
    long[] weights = null;
    if (getWeightColumn() >= 0) {
      weights = new long[count];
      store.gatherWords(getWeightColumn(), rows, count, weights);
    }
    return new Batch(count, vectors, weights);
  }
}
