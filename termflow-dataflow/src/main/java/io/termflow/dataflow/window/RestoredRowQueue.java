package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.Thresholds;
import java.util.Arrays;
import java.util.TreeMap;

/**
 * Returns the restored rows of a table in about the order of one column: by their expiry second,
 * and within a run of rows by the column's word. A {@link RowTreap} then appends most rows to their
 * lists, instead of searching for their positions. No result depends on the order.
 */
final class RestoredRowQueue {
  /** One step sorts a run. */
  private static final int MAX_RUN_ROW_COUNT = Thresholds.selectValue(1 << 17, 8);

  private static final int ROW_BITS = Integer.SIZE - 1;

  private final StateTable table;
  private final int expiryColumn;
  private final int sortColumn;
  private final TreeMap<Long, IntList> rowsBySecond = new TreeMap<>();
  private IntList runRows = new IntList();

  /** The word of each of {@code runRows}; once sorted, its rank above the row id. */
  private long[] runWords = {};

  /** The next index in the sorted run; -1 while the run is collected. */
  private int nextIndex = -1;

  /** Either column is -1 if the table has none. */
  RestoredRowQueue(StateTable table, int expiryColumn, int sortColumn) {
    this.table = table;
    this.expiryColumn = expiryColumn;
    this.sortColumn = sortColumn;
  }

  void addRows(int[] rows, int count) {
    for (int index = 0; index < count; ) {
      long second = getSecond(rows[index]);
      IntList secondRows = rowsBySecond.computeIfAbsent(second, _ -> new IntList());
      do {
        secondRows.add(rows[index++]);
      } while (index < count && getSecond(rows[index]) == second);
    }
  }

  boolean isEmpty() {
    return rowsBySecond.isEmpty() && runRows.isEmpty();
  }

  /** Moves some live rows to {@code rows}, and returns their number, which may be 0. */
  int pollRows(int[] rows) {
    if (nextIndex < 0 && !collectRun(rows)) {
      return 0;
    }
    int count = 0;
    for (int end = Math.min(runRows.size(), nextIndex + rows.length); nextIndex < end; ) {
      rows[count] = (int) runWords[nextIndex++] & Integer.MAX_VALUE;
      count += table.isLive(rows[count]) ? 1 : 0;
    }
    if (nextIndex == runRows.size()) {
      runRows = new IntList();
      runWords = new long[0];
      nextIndex = -1;
    }
    return count;
  }

  /** Returns true when the run is complete and sorted. {@code rows} is scratch space. */
  private boolean collectRun(int[] rows) {
    while (!rowsBySecond.isEmpty() && runRows.size() < MAX_RUN_ROW_COUNT) {
      IntList secondRows = rowsBySecond.firstEntry().getValue();
      appendToRun(rows, secondRows.removeInto(rows));
      if (!secondRows.isEmpty()) {
        return false;
      }
      rowsBySecond.pollFirstEntry();
      if (runRows.size() >= Batch.TARGET_ROW_COUNT) {
        break;
      }
    }
    sortRun();
    return true;
  }

  private void appendToRun(int[] rows, int count) {
    int start = runRows.size();
    if (runWords.length < start + count) {
      runWords = Arrays.copyOf(runWords, Math.max(start + count, 2 * start));
    }
    if (sortColumn >= 0) {
      long[] words = new long[count];
      table.gatherWords(sortColumn, rows, count, words);
      System.arraycopy(words, 0, runWords, start, count);
    }
    for (int index = 0; index < count; index++) {
      runRows.add(rows[index]);
    }
  }

  /** Keeps the 32 most significant bits in which the words differ. */
  private void sortRun() {
    int count = runRows.size();
    long minWord = Long.MAX_VALUE;
    long maxWord = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      if (runWords[index] != RowStore.NULL_WORD) {
        minWord = Math.min(minWord, runWords[index]);
        maxWord = Math.max(maxWord, runWords[index]);
      }
    }
    int shift = Math.max(0, Integer.SIZE - Long.numberOfLeadingZeros(maxWord - minWord));
    for (int index = 0; index < count; index++) {
      long rank = runWords[index] == RowStore.NULL_WORD ? 0 : (runWords[index] - minWord) >>> shift;
      runWords[index] = rank << ROW_BITS | runRows.get(index);
    }
    Arrays.sort(runWords, 0, count);
    nextIndex = 0;
  }

  private long getSecond(int row) {
    return expiryColumn < 0 ? 0 : table.getWord(row, expiryColumn);
  }
}
