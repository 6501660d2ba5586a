package io.termflow.core.batch;

import org.jspecify.annotations.Nullable;

/**
 * One immutable column of a {@link Batch}. Its arrays may be longer than the batch, and are shared
 * freely, so nothing may write to them after construction.
 */
public sealed interface Vector permits LongVector, BytesVector {
  /** Returns a flag per row, or null if no row is NULL. */
  boolean @Nullable [] nulls();

  Value getValue(int row);

  /** Returns a vector of the rows {@code rows[0..rowCount)}. */
  Vector gather(int[] rows, int rowCount);

  default boolean isNull(int row) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[row];
  }
}
