package io.termflow.dataflow.expression;

import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.function.LongRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Loops that select rows without branching on the data: each writes every row and advances only
 * past a match. The parameters are those of {@link Evaluator#selectRows}.
 */
final class Selections {
  private Selections() {}

  /** {@code booleans} has one value per candidate. */
  static int selectTrue(LongVector booleans, int @Nullable [] candidates, int count, int[] output) {
    long[] values = booleans.values();
    boolean[] nulls = booleans.nulls();
    int selected = 0;
    for (int index = 0; index < count; index++) {
      output[selected] = candidates == null ? index : candidates[index];
      selected += (int) values[index] & (nulls != null && nulls[index] ? 0 : 1);
    }
    return selected;
  }

  /**
   * Tests in a loop of its own, which the JIT compiler can vectorize, and then compacts in place.
   */
  static int selectRange(long[] values, LongRange range, int count, int[] output) {
    for (int row = 0; row < count; row++) {
      output[row] = (int) range.matchValue(values[row]);
    }
    int selected = 0;
    for (int row = 0; row < count; row++) {
      int match = output[row];
      output[selected] = row;
      selected += match;
    }
    return selected;
  }

  static int narrowRange(
      long[] values, LongRange range, int[] candidates, int count, int[] output) {
    int selected = 0;
    for (int index = 0; index < count; index++) {
      int row = candidates[index];
      output[selected] = row;
      selected += (int) range.matchValue(values[row]);
    }
    return selected;
  }

  /** {@code entryMatches} has 0 or 1 for each dictionary code. */
  static int selectCodes(
      int[] codes, long[] entryMatches, int @Nullable [] candidates, int count, int[] output) {
    int selected = 0;
    for (int index = 0; index < count; index++) {
      int row = candidates == null ? index : candidates[index];
      output[selected] = row;
      selected += (int) entryMatches[codes[row]];
    }
    return selected;
  }

  /** Removes the NULL rows from {@code rows[0..count)}, and returns the new count. */
  static int removeNulls(boolean @Nullable [] nulls, int[] rows, int count) {
    if (nulls == null) {
      return count;
    }
    int kept = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      rows[kept] = row;
      kept += nulls[row] ? 0 : 1;
    }
    return kept;
  }

  /** Returns a flag for each of {@code rowCount} rows that is not among {@code rows[0..count)}. */
  static boolean[] markUnselected(int[] rows, int count, int rowCount) {
    boolean[] flags = new boolean[rowCount];
    Arrays.fill(flags, true);
    for (int index = 0; index < count; index++) {
      flags[rows[index]] = false;
    }
    return flags;
  }
}
