package io.termflow.dataflow.result;

/**
 * One of {@code count} disjoint parts of a task's result, chosen by row id. Checkpoints preserve
 * row ids, so a slice of an epoch has the same rows on every worker.
 *
 * @param count a power of two
 * @param runOffset selects one row of each run of adjacent rows; -1 selects whole runs
 */
public record RowSlice(int index, int count, int runOffset) {
  public static final RowSlice ALL = new RowSlice(0, 1);

  /** Adjacent rows share cache lines, so they stay in one slice unless they are very wide. */
  private static final int RUN_BITS = 4;

  public static final int RUN_ROW_COUNT = 1 << RUN_BITS;

  public RowSlice(int index, int count) {
    this(index, count, -1);
  }

  public boolean hasWholeRuns() {
    return runOffset < 0;
  }

  public boolean containsRow(int row) {
    return (row >>> RUN_BITS & (count - 1)) == index
        && (hasWholeRuns() || (row & (RUN_ROW_COUNT - 1)) == runOffset);
  }
}
