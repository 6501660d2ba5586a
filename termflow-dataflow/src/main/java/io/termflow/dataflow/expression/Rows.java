package io.termflow.dataflow.expression;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a node is evaluated for: a batch, or a subset whose columns are gathered on demand.
 */
final class Rows {
  private final int count;
  private final long nowMicros;
  private final @Nullable Vector[] columns;
  private final @Nullable Rows parent;
  private final int @Nullable [] parentRows;

  Rows(int count, List<Vector> columns, long nowMicros) {
    this.count = count;
    this.nowMicros = nowMicros;
    // The quick compiler does not optimize the reflection in toArray.
    this.columns = new @Nullable Vector[columns.size()];
    for (int index = 0; index < this.columns.length; index++) {
      this.columns[index] = columns.get(index);
    }
    parent = null;
    parentRows = null;
  }

  private Rows(Rows parent, int[] parentRows, int count) {
    this.count = count;
    this.parent = parent;
    this.parentRows = parentRows;
    nowMicros = parent.nowMicros;
    columns = new @Nullable Vector[parent.columns.length];
  }

  static int[] createIndexes(int count) {
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      indexes[index] = index;
    }
    return indexes;
  }

  int getCount() {
    return count;
  }

  long getNowMicros() {
    return nowMicros;
  }

  Vector getColumn(int index) {
    Vector column = columns[index];
    if (column == null) {
      column = requireNonNull(parent).getColumn(index).gather(requireNonNull(parentRows), count);
      columns[index] = column;
    }
    return column;
  }

  /** Returns the ascending {@code rows[0..rowCount)}; null stands for all rows. */
  Rows createSubset(int @Nullable [] rows, int rowCount) {
    return rows == null || rowCount == count ? this : new Rows(this, rows, rowCount);
  }
}
