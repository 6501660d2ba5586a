package io.termflow.core.batch;

import org.jspecify.annotations.Nullable;

/** A column of 64-bit values. The value of a NULL row is unspecified. */
public record LongVector(long[] values, boolean @Nullable [] nulls) implements Vector {
  @Override
  public Value getValue(int row) {
    return isNull(row) ? Value.NULL : Value.of(values[row]);
  }

  @Override
  public LongVector gather(int[] rows, int rowCount) {
    return new LongVector(
        Gather.gatherLongs(values, rows, rowCount), Gather.gatherNulls(nulls, rows, rowCount));
  }
}
