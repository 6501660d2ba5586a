package io.termflow.core.batch;

import io.termflow.core.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds one vector by appending. It must not be used after {@link #build}. */
public abstract sealed class VectorBuilder permits LongVectorBuilder, BytesVectorBuilder {
  int rowCount;
  private boolean @Nullable [] nulls;

  public static VectorBuilder create(DataType type, int capacity) {
    return type.isLong() ? new LongVectorBuilder(capacity) : new BytesVectorBuilder(capacity);
  }

  public int getRowCount() {
    return rowCount;
  }

  public abstract void appendNull();

  public abstract void appendValue(Value value);

  /** Appends the rows {@code [startRow, endRow)} of {@code source}. */
  public abstract void appendRange(Vector source, int startRow, int endRow);

  public abstract Vector build();

  final void markNull(int row) {
    if (nulls == null) {
      nulls = new boolean[row + 16];
    } else if (row >= nulls.length) {
      nulls = Arrays.copyOf(nulls, row * 2);
    }
    nulls[row] = true;
  }

  final boolean @Nullable [] buildNulls() {
    return nulls == null || nulls.length >= rowCount ? nulls : Arrays.copyOf(nulls, rowCount);
  }
}
