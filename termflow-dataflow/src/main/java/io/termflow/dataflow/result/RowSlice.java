package io.termflow.dataflow.result;

/**
 * One of {@code count} disjoint parts of a task's result, chosen by row id. Checkpoints preserve
 * row ids, so a slice of an epoch has the same rows on every worker.
 *
 * @param count a power of two
 */
public record RowSlice(int index, int count) {
  public static final RowSlice ALL = new RowSlice(0, 1);

  /** Adjacent rows share cache lines, so they stay in one slice. */
  private static final int RUN_BITS = 4;

  public boolean containsRow(int row) {
    return (row >>> RUN_BITS & (count - 1)) == index;
  }
}
