package io.termflow.dataflow.state;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.paging.PagedLongArray;

/**
 * Applies weighted rows to a table that has at most one row per key at the end of each epoch. The
 * changes of a key may arrive in any order: the weighted sum of its rows, word by word, is its
 * final row. Keys therefore stay in place, and checkpoints write only the other columns.
 */
public final class RowUpserter {
  private static final int MAX_RETAINED_WORD_COUNT = 1 << 18;

  private final StateTable table;
  private final int keyCount;
  private final int columnCount;

  /** The derived word with the index of a changed row's first word in {@code sums}. */
  private final int offsetWord;

  /** For each changed row, its weight, and then each column's sum and number of NULLs. */
  private final PagedLongArray sums;

  private final int[] offsets = new int[Batch.TARGET_ROW_COUNT];
  private int wordCount;

  /**
   * {@code table} has a unique key and one derived word. Changes have its first {@code columnCount}
   * columns.
   */
  public RowUpserter(StateTable table, int columnCount) {
    this.columnCount = columnCount;
    this.table = table;
    keyCount = table.spec.keyCount;
    offsetWord = table.types.size();
    sums = new PagedLongArray(table.getSpace());
    table.setDerivedWordCleaner(sums::freePages);
  }

  /** Collects changes. {@code rows} is scratch space. */
  public void addChanges(Batch batch, int[] rows) {
    int insertedCount = table.findOrInsertRows(Batches.selectFirstColumns(batch, keyCount), rows);
    for (int index = 0; index < insertedCount; index++) {
      startSums(rows[table.getInsertedIndexes()[index]], 0);
    }
    int count = batch.rowCount();
    table.prefetchRows(rows, count);
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      if (!table.changedRows.contains(row)) {
        table.markUpdated(row);
        startSums(row, 1);
      }
      offsets[position] = (int) table.getWord(row, offsetWord);
      sums.addToWord(offsets[position], batch.getWeight(position));
    }
    for (int column = keyCount; column < columnCount; column++) {
      Vector vector = batch.getColumn(column);
      long[] words = vector instanceof LongVector longs ? longs.values() : new long[count];
      if (vector instanceof BytesVector bytes) {
        table.pool.findIds(bytes, count, true, words);
      }
      for (int position = 0; position < count; position++) {
        int index = getSumIndex(offsets[position], column);
        if (vector.isNull(position)) {
          sums.addToWord(index + 1, batch.getWeight(position));
        } else {
          sums.addToWord(index, batch.getWeight(position) * words[position]);
        }
      }
    }
  }

  /** Stores or deletes the changed {@code rows[0..count)}, and overwrites {@code rows}. */
  public void applyChanges(int[] rows, int count) {
    int deletedCount = 0;
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      int offset = (int) table.getWord(row, offsetWord);
      if (sums.getWord(offset) == 0) {
        rows[deletedCount++] = row;
        continue;
      }
      Checks.checkState(sums.getWord(offset) == 1, "the weight of a unique key is not 0 or 1");
      for (int column = keyCount; column < columnCount; column++) {
        int index = getSumIndex(offset, column);
        if (sums.getWord(index + 1) != 0) {
          table.setNull(row, column);
        } else {
          table.replaceWord(row, column, sums.getWord(index));
        }
      }
    }
    table.deleteRows(rows, deletedCount);
  }

  /** Follows the last {@link #applyChanges} of an epoch. */
  public void finishEpoch() {
    if (sums.getCapacity() > Math.min(MAX_RETAINED_WORD_COUNT, 4L * wordCount + offsets.length)) {
      sums.freePages();
    }
    wordCount = 0;
  }

  private void startSums(int row, int weight) {
    int offset = wordCount;
    wordCount = getSumIndex(offset, columnCount);
    sums.ensureCapacity(Integer.toUnsignedLong(wordCount));
    table.setWord(row, offsetWord, offset);
    sums.setWord(offset, weight);
    for (int column = keyCount; column < columnCount; column++) {
      boolean isNull = table.isNull(row, column);
      int index = getSumIndex(offset, column);
      sums.setWord(index, isNull ? 0 : weight * table.getWord(row, column));
      sums.setWord(index + 1, isNull ? weight : 0);
    }
  }

  private int getSumIndex(int offset, int column) {
    return offset + 1 + 2 * (column - keyCount);
  }
}
