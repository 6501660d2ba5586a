package io.termflow.dataflow.state;

/**
 * The rows of a table by their expiry. Entries are never updated or removed early: each is checked
 * against its row when its bucket is due.
 */
final class ExpiryIndex {
  private final StateTable table;
  private final int column;
  private final RowSchedule schedule;
  private final RowSet polledRows = new RowSet();

  ExpiryIndex(StateTable table, int column) {
    this.table = table;
    this.column = column;
    schedule = new RowSchedule(table.pool.space);
  }

  void scheduleRow(int row) {
    long second = table.getWord(row, column);
    if (second != StateTable.NEVER) {
      schedule.addRow(second, row);
    }
  }

  boolean hasDueBucket(long second) {
    return schedule.hasDueRows(second);
  }

  int pollRows(long second, int[] rows) {
    int entryCount = schedule.pollRows(second, rows);
    table.prefetchRows(rows, entryCount);
    GatherLimit limit = new GatherLimit(table);
    int count = 0;
    for (int index = 0; index < entryCount; index++) {
      int row = rows[index];
      if (!table.isLive(row) || polledRows.contains(row)) {
        continue;
      }
      if (table.getWord(row, column) > second || limit.isReached()) {
        scheduleRow(row);
      } else {
        limit.addRow(table, row);
        polledRows.add(row);
        rows[count++] = row;
      }
    }
    for (int index = 0; index < count; index++) {
      polledRows.remove(rows[index]);
    }
    return count;
  }

  /**
   * Discards some entries up to {@code second} of a table whose expired rows another task deletes;
   * returns true if no more can be discarded. {@code rows} is scratch space.
   */
  boolean discardStaleEntries(long second, int[] rows) {
    int count = pollRows(second, rows);
    for (int index = 0; index < count; index++) {
      scheduleRow(rows[index]);
    }
    return count > 0 || !hasDueBucket(second);
  }

  void freePages() {
    schedule.freePages();
  }

  long getUnpagedBytes() {
    return schedule.getUnpagedBytes();
  }
}
