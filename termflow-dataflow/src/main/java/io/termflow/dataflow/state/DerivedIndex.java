package io.termflow.dataflow.state;

/**
 * A structure in the derived words of a checkpointed table, such as a heap. Its operator maintains
 * it during epochs. A restore, a standby and a rollback maintain it through this class, so that a
 * new term costs only as much as the rows that changed. It therefore outlives its operator, and
 * must not refer to it.
 *
 * <p>Deletions are reported at once, while other tables may be at an earlier or a later epoch.
 * Insertions are reported when all tables have reached the end of one epoch.
 */
public abstract class DerivedIndex implements OverwriteListener {
  private final RowSet pendingRows = new RowSet();
  private int nextPendingRow;

  /**
   * Adds live rows that were inserted, with derived words of 0, or passed to {@link #markPending}.
   */
  protected abstract void linkRows(int[] rows, int count);

  /** Removes live rows that are about to be deleted; some may be {@link #isPending}. */
  protected abstract void unlinkRows(int[] rows, int count);

  /**
   * Does a part of the work that follows the last {@link #linkRows}; returns true if none is left.
   */
  protected boolean finishLinks() {
    return true;
  }

  /**
   * On a standby, frees some of what only an operator's expiry up to {@code second} would remove;
   * returns true if nothing is left.
   */
  protected boolean discardStaleEntries(long second) {
    return true;
  }

  /** Returns the size of the structures outside pages. */
  protected long getUnpagedBytes() {
    return 0;
  }

  /** Called when the operator is discarded, possibly in the middle of an epoch. */
  protected void abortEpoch() {}

  protected final void markPending(int row) {
    pendingRows.add(row);
    nextPendingRow = 0;
  }

  protected final boolean isPending(int row) {
    return pendingRows.contains(row);
  }

  @Override
  public final void handleInsertions(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      markPending(rows[index]);
    }
  }

  @Override
  public final void handleDeletions(int[] rows, int count) {
    unlinkRows(rows, count);
    removePendingRows(rows, count);
  }

  /**
   * Links some rows, using {@code rows} as scratch space; returns true when the index is current.
   */
  final boolean updateIndex(StateTable table, int[] rows) {
    int count =
        GatherLimit.limitRowCount(table, rows, pendingRows.collectRows(nextPendingRow, rows));
    if (count == 0) {
      pendingRows.clear();
      return finishLinks();
    }
    nextPendingRow = rows[count - 1] + 1;
    removePendingRows(rows, count);
    linkRows(rows, count);
    return false;
  }

  private void removePendingRows(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      pendingRows.remove(rows[index]);
    }
  }
}
