package io.termflow.core.batch;

import java.util.Arrays;

/** Builds a {@link LongVector}. */
public final class LongVectorBuilder extends VectorBuilder {
  private long[] values;

  public LongVectorBuilder(int capacity) {
    values = new long[capacity];
  }

  public void appendLong(long value) {
    reserveRows(1);
    values[rowCount++] = value;
  }

  @Override
  public void appendNull() {
    markNull(rowCount);
    appendLong(0);
  }

  @Override
  public void appendValue(Value value) {
    if (value.isNull()) {
      appendNull();
    } else {
      appendLong(value.getLong());
    }
  }

  @Override
  public void appendRange(Vector source, int startRow, int endRow) {
    reserveRows(endRow - startRow);
    System.arraycopy(((LongVector) source).values(), startRow, values, rowCount, endRow - startRow);
    boolean[] sourceNulls = source.nulls();
    for (int row = startRow; sourceNulls != null && row < endRow; row++) {
      if (sourceNulls[row]) {
        markNull(rowCount + row - startRow);
      }
    }
    rowCount += endRow - startRow;
  }

  @Override
  public LongVector build() {
    return new LongVector(values, buildNulls());
  }

  private void reserveRows(int count) {
    if (rowCount + count > values.length) {
      values = Arrays.copyOf(values, Math.max(rowCount + count, values.length * 2));
    }
  }
}
