package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.state.DerivedIndex;
import io.termflow.dataflow.state.RowSchedule;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The values that can still become the minimum or maximum of a sliding window, one per row. A value
 * is dropped once another is at least as good and expires no earlier, so the first of a group's
 * list is its result. The lists are derived, and so is the result if its column is.
 */
final class ExtremeCandidates extends DerivedIndex {
  /** The derived words of a group: the ends of its list, and when its first row is checked. */
  static final int GROUP_WORD_COUNT = 2;

  private static final int GROUP_COLUMN = 0;
  private static final int SECOND_COLUMN = 1;
  private static final int VALUE_COLUMN = 2;

  /** The derived word with the previous and the next row; 0 if the row is not linked. */
  private static final int LINKS_WORD = 3;

  private static final int NONE = -1;
  private static final int MIN_PREFETCHED_ROW_COUNT = Thresholds.selectValue(1024, 1);

  private final StateTable table;
  private final StateTable groups;
  private final PaneExtreme call;
  private final int endsWord;
  private final int checkWord;

  /** The groups, each by a second that is not after the expiry of its first row. */
  private final RowSchedule checks;

  /** Linking rows in the order of their expiry appends each to its list. */
  private final RowSchedule unlinkedRows;

  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] prefetchedRows = new int[Batch.TARGET_ROW_COUNT];

  private ExtremeCandidates(StateTable table, StateTable groups, PaneExtreme call, int endsWord) {
    this.table = table;
    this.groups = groups;
    this.call = call;
    this.endsWord = endsWord;
    checkWord = endsWord + 1;
    checks = new RowSchedule(table.getSpace());
    unlinkedRows = new RowSchedule(table.getSpace());
    groups.addOverwriteListener(this::dissolveLists);
  }

  static ExtremeCandidates obtainCandidates(
      StateStore state, StateTable groups, PaneExtreme call, int firstGroupWord) {
    StateTable table =
        state.createTable(
            new TableSpec(Collections.nCopies(LINKS_WORD, TableSpec.WORD))
                .setFirstVersion(ChunkedPanes.REPLACING_VERSION)
                .setReferences(groups, ExtremeCandidates::translateGroups)
                .setDerivedWordCount(1));
    return table.obtainDerivedIndex(
        ExtremeCandidates.class, () -> new ExtremeCandidates(table, groups, call, firstGroupWord));
  }

  /** Adds the values of {@code panes}, which are ordered by second. */
  void addPanes(Panes panes) {
    int[] groupRows = panes.groups();
    long[] presences = panes.fields()[call.field];
    long[] values = call.readValues(panes).values();
    for (int start = 0; start < groupRows.length; start += rows.length) {
      int count = Math.min(rows.length, groupRows.length - start);
      prefetchLists(groupRows, values, start, count);
      for (int pane = start; pane < start + count; pane++) {
        if (presences[pane] != 0) {
          addValue(groupRows[pane], panes.seconds()[pane], values[pane]);
        }
      }
    }
  }

  /**
   * Stores a candidate that the output of its group already reflects; {@link #finishLinks} follows.
   */
  void adoptValue(int group, long second, long value) {
    int row = insertRow(group);
    table.setWord(row, SECOND_COLUMN, second);
    table.setWord(row, VALUE_COLUMN, value);
    unlinkedRows.addRow(second, row);
  }

  boolean hasDueChecks(long second) {
    return checks.hasDueRows(second);
  }

  /** Deletes some of the values that expire up to {@code second}. */
  void expireValues(long second) {
    int count = pollChecks(second);
    for (int index = 0; index < count; index++) {
      rows[index] = getFirst(rows[index]);
    }
    prefetchNeighbors(rows, count);
    for (int index = 0; index < count; index++) {
      int first = rows[index];
      int group = getGroup(first);
      if (getSecond(first) <= second) {
        int next = getNext(first);
        table.deleteRow(first);
        connectRows(group, NONE, next);
        groups.markUpdated(group);
        updateResult(group);
      }
      scheduleCheck(group);
    }
  }

  @Override
  public void handleUpdate(int row) {
    if (!isLinkedInOrder(row)) {
      unlinkRow(row);
      markPending(row);
    } else if (getPrevious(row) == NONE) {
      deriveResult(getGroup(row));
    }
  }

  @Override
  protected void linkRows(int[] pendingRows, int count) {
    for (int index = 0; index < count; index++) {
      unlinkedRows.addRow(getSecond(pendingRows[index]), pendingRows[index]);
    }
  }

  @Override
  protected boolean finishLinks() {
    int count = unlinkedRows.pollRows(StateTable.NEVER, rows);
    table.prefetchRows(rows, count);
    int groupCount = prefetchGroups(rows, count);
    for (int index = 0; index < groupCount; index++) {
      prefetchedRows[index] = getLast(prefetchedRows[index]);
    }
    table.prefetchRows(prefetchedRows, groupCount);
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      if (table.isLive(row) && table.getWord(row, LINKS_WORD) == 0) {
        int group = getGroup(row);
        int previous = findPrevious(group, getSecond(row));
        connectRows(group, row, previous == NONE ? getFirst(group) : getNext(previous));
        connectRows(group, previous, row);
        if (previous == NONE) {
          deriveResult(group);
        }
      }
    }
    return !unlinkedRows.hasDueRows(StateTable.NEVER);
  }

  @Override
  protected void unlinkRows(int[] deletedRows, int count) {
    prefetchNeighbors(deletedRows, count);
    prefetchGroups(deletedRows, count);
    for (int index = 0; index < count; index++) {
      unlinkRow(deletedRows[index]);
    }
  }

  @Override
  protected boolean discardStaleEntries(long second) {
    int count = pollChecks(second);
    for (int index = 0; index < count; index++) {
      prefetchedRows[index] = getFirst(rows[index]);
    }
    table.prefetchRows(prefetchedRows, count);
    boolean hasExpiredRow = false;
    for (int index = 0; index < count; index++) {
      hasExpiredRow |= getSecond(getFirst(rows[index])) <= second;
      scheduleCheck(rows[index]);
    }
    return hasExpiredRow || !hasDueChecks(second);
  }

  @Override
  protected long getUnpagedBytes() {
    return checks.getUnpagedBytes() + unlinkedRows.getUnpagedBytes();
  }

  private static Batch translateGroups(Batch candidates, IntUnaryOperator newGroups) {
    long[] oldGroups = Accumulator.getWords(candidates, GROUP_COLUMN);
    long[] groupRows = new long[candidates.rowCount()];
    boolean[] nulls = new boolean[groupRows.length];
    for (int index = 0; index < groupRows.length; index++) {
      groupRows[index] = newGroups.applyAsInt((int) oldGroups[index]);
      nulls[index] = groupRows[index] < 0;
    }
    List<Vector> columns = new ArrayList<>(candidates.columns());
    columns.set(GROUP_COLUMN, new LongVector(groupRows, nulls));
    return new Batch(groupRows.length, columns, null);
  }

  /** Loads the last row of each list, and its predecessor if the pane's value will replace it. */
  private void prefetchLists(int[] groupRows, long[] values, int start, int count) {
    if (table.getRowCount() < MIN_PREFETCHED_ROW_COUNT) {
      return;
    }
    for (int index = 0; index < count; index++) {
      rows[index] = getLast(groupRows[start + index]);
    }
    table.prefetchRows(rows, count);
    int previousCount = 0;
    for (int index = 0; index < count; index++) {
      int last = rows[index];
      if (last != NONE) {
        rows[previousCount] = getPrevious(last);
        previousCount += getRank(last) <= call.extreme.computeRank(values[start + index]) ? 1 : 0;
      }
    }
    table.prefetchRows(rows, previousCount);
  }

  /** Loads {@code loadedRows[0..count)} and the next row of each. */
  private void prefetchNeighbors(int[] loadedRows, int count) {
    table.prefetchRows(loadedRows, count);
    for (int index = 0; index < count; index++) {
      prefetchedRows[index] = getNext(loadedRows[index]);
    }
    table.prefetchRows(prefetchedRows, count);
  }

  /**
   * Loads the live groups of the live {@code loadedRows[0..count)}, stores their ids in {@link
   * #prefetchedRows}, and returns their number.
   */
  private int prefetchGroups(int[] loadedRows, int count) {
    int groupCount = 0;
    for (int index = 0; index < count; index++) {
      if (table.isLive(loadedRows[index]) && groups.isLive(getGroup(loadedRows[index]))) {
        prefetchedRows[groupCount++] = getGroup(loadedRows[index]);
      }
    }
    groups.prefetchRows(prefetchedRows, groupCount);
    return groupCount;
  }

  /** Returns whether {@code row} is in a list, between an earlier and a later second. */
  private boolean isLinkedInOrder(int row) {
    int previous = getPrevious(row);
    int next = getNext(row);
    return table.getWord(row, LINKS_WORD) != 0
        && (previous == NONE || getSecond(previous) < getSecond(row))
        && (next == NONE || getSecond(row) < getSecond(next));
  }

  private void addValue(int group, long second, long value) {
    long rank = call.extreme.computeRank(value);
    int previous = getLast(group);
    int next = NONE;
    if (previous != NONE) {
      long lastSecond = getSecond(previous);
      if (lastSecond >= second && getRank(previous) >= rank) {
        return;
      }
      if (lastSecond > second) {
        previous = findPrevious(group, second);
        next = previous == NONE ? getFirst(group) : getNext(previous);
        int rival = previous != NONE && getSecond(previous) == second ? previous : next;
        if (getRank(rival) >= rank) {
          return;
        }
      }
    }
    // The new value takes the row of the first one that it makes obsolete.
    int row = NONE;
    for (; previous != NONE && getRank(previous) <= rank; previous = getPrevious(row)) {
      if (row != NONE) {
        table.deleteRow(row);
      }
      row = previous;
    }
    if (row == NONE) {
      row = insertRow(group);
      connectRows(group, previous, row);
    } else {
      table.markUpdated(row);
    }
    table.setWord(row, SECOND_COLUMN, second);
    table.setWord(row, VALUE_COLUMN, value);
    connectRows(group, row, next);
    if (previous == NONE) {
      groups.markUpdated(group);
      groups.setLong(group, call.output.column, value);
      scheduleCheck(group, second);
    }
  }

  /** Returns the last row that expires up to {@code second}, searching from the nearer end. */
  private int findPrevious(int group, long second) {
    int row = getLast(group);
    if (row == NONE || getSecond(row) <= second) {
      return row;
    }
    int first = getFirst(group);
    if (second - getSecond(first) < getSecond(row) - second) {
      row = first;
      while (getSecond(row) <= second) {
        row = getNext(row);
      }
      return getPrevious(row);
    }
    while (getSecond(row) > second) {
      row = getPrevious(row);
    }
    return row;
  }

  /** Moves some groups that have rows and a due check to {@code rows}; returns their number. */
  private int pollChecks(long second) {
    int entryCount = checks.pollRows(second, rows);
    groups.prefetchRows(rows, entryCount);
    int count = 0;
    for (int index = 0; index < entryCount; index++) {
      int group = rows[index];
      // An entry is stale if an earlier check has replaced it.
      if (groups.isLive(group) && getCheckSecond(group) <= second) {
        groups.setWord(group, checkWord, 0);
        rows[count] = group;
        count += getFirst(group) == NONE ? 0 : 1;
      }
    }
    return count;
  }

  private void scheduleCheck(int group) {
    int first = getFirst(group);
    if (first != NONE) {
      scheduleCheck(group, getSecond(first));
    }
  }

  private void scheduleCheck(int group, long second) {
    if (second < getCheckSecond(group)) {
      groups.setWord(group, checkWord, second ^ StateTable.NEVER);
      checks.addRow(second, group);
    }
  }

  private long getCheckSecond(int group) {
    return groups.getWord(group, checkWord) ^ StateTable.NEVER;
  }

  /** Follows a change of a group's first row that the operator did not make. */
  private void deriveResult(int group) {
    if (groups.hasDerivedColumns()) {
      updateResult(group);
    }
    scheduleCheck(group);
  }

  private void updateResult(int group) {
    int first = getFirst(group);
    if (first == NONE) {
      groups.setNull(group, call.output.column);
    } else {
      groups.setLong(group, call.output.column, table.getWord(first, VALUE_COLUMN));
    }
  }

  /** The id of an overwritten group may return with another key, and some of the same rows. */
  private void dissolveLists(int[] groupRows, int count) {
    for (int index = 0; index < count; index++) {
      for (int row = getFirst(groupRows[index]), next; row != NONE; row = next) {
        next = getNext(row);
        table.setWord(row, LINKS_WORD, 0);
        markPending(row);
      }
    }
  }

  private void unlinkRow(int row) {
    if (table.getWord(row, LINKS_WORD) != 0) {
      int group = getGroup(row);
      int previous = getPrevious(row);
      connectRows(group, previous, getNext(row));
      table.setWord(row, LINKS_WORD, 0);
      if (previous == NONE) {
        deriveResult(group);
      }
    }
  }

  private int insertRow(int group) {
    groups.markReferenced(group);
    int row = table.insertEmptyRow();
    table.setWord(row, GROUP_COLUMN, group);
    return row;
  }

  /** Makes two rows adjacent; {@link #NONE} stands for an end of the list. */
  private void connectRows(int group, int previous, int next) {
    if (previous == NONE) {
      setHalf(groups, group, endsWord, 0, next + 1);
    } else {
      setHalf(table, previous, LINKS_WORD, Integer.SIZE, next + 2);
    }
    if (next == NONE) {
      setHalf(groups, group, endsWord, Integer.SIZE, previous + 1);
    } else {
      setHalf(table, next, LINKS_WORD, 0, previous + 2);
    }
  }

  private static void setHalf(StateTable store, int row, int column, int shift, long half) {
    long[] page = store.getPage(row);
    int offset = store.getOffset(row) + column;
    page[offset] = (page[offset] & ~(0xFFFF_FFFFL << shift)) | half << shift;
  }

  private int getFirst(int group) {
    return (int) groups.getWord(group, endsWord) - 1;
  }

  private int getLast(int group) {
    return (int) (groups.getWord(group, endsWord) >>> Integer.SIZE) - 1;
  }

  private int getPrevious(int row) {
    return (int) table.getWord(row, LINKS_WORD) - 2;
  }

  private int getNext(int row) {
    return (int) (table.getWord(row, LINKS_WORD) >>> Integer.SIZE) - 2;
  }

  private int getGroup(int row) {
    return (int) table.getWord(row, GROUP_COLUMN);
  }

  private long getSecond(int row) {
    return table.getWord(row, SECOND_COLUMN);
  }

  private long getRank(int row) {
    return call.extreme.computeRank(table.getWord(row, VALUE_COLUMN));
  }
}
