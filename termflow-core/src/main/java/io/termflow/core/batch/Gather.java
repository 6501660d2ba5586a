package io.termflow.core.batch;

import org.jspecify.annotations.Nullable;

/** Array kernels that copy selected rows. */
final class Gather {
  private Gather() {}

  static long[] gatherLongs(long[] values, int[] rows, int rowCount) {
    long[] result = new long[rowCount];
    for (int index = 0; index < rowCount; index++) {
      result[index] = values[rows[index]];
    }
    return result;
  }

  /** Returns null if none of the selected rows is NULL. */
  static boolean @Nullable [] gatherNulls(boolean @Nullable [] nulls, int[] rows, int rowCount) {
    if (nulls == null) {
      return null;
    }
    boolean[] result = new boolean[rowCount];
    boolean hasNull = false;
    for (int index = 0; index < rowCount; index++) {
      result[index] = nulls[rows[index]];
      hasNull |= result[index];
    }
    return hasNull ? result : null;
  }
}
