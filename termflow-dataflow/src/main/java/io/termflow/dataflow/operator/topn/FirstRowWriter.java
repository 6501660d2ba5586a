package io.termflow.dataflow.operator.topn;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.ValueOrder;

/** Keeps the first row of each group in a table whose unique key is the group. */
final class FirstRowWriter {
  private static final int MAX_SMALL_DICTIONARY_SIZE = 64;

  private final TopNLayout layout;
  private final StateTable table;

  /** The leading sort column if it is an integer, which decides most comparisons; otherwise -1. */
  private final int keyColumn;

  /** Complementing both operands reverses their order, so a greater masked key always precedes. */
  private final long keyMask;

  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final long[] storedKeys = new long[Batch.TARGET_ROW_COUNT];
  private final int[] candidates = new int[Batch.TARGET_ROW_COUNT];
  private final int[] replacedRows = new int[Batch.TARGET_ROW_COUNT];

  FirstRowWriter(TopNLayout layout, StateTable table) {
    this.layout = layout;
    this.table = table;
    SortKey key = layout.order.isEmpty() ? null : layout.order.getFirst();
    keyColumn =
        key != null && ValueOrder.of(layout.types.get(key.column())) == ValueOrder.INTEGER
            ? key.column()
            : -1;
    keyMask = key != null && key.isDescending() ? 0 : -1;
  }

  /** Adds rows that have the table's columns. */
  void addRows(Batch batch) {
    int insertedCount = table.findOrInsertRows(batch, rows);
    int[] insertedPositions = table.getInsertedIndexes();
    long[][] plainColumns = new long[batch.columns().size()][];
    for (int column = layout.groupKeyCount; column < plainColumns.length; column++) {
      if (batch.getColumn(column) instanceof LongVector(long[] values, boolean[] nulls)
          && nulls == null
          && !RowStore.containsNullWord(values, batch.rowCount())) {
        plainColumns[column] = values;
      }
    }
    // Holds the ids of a BYTES column from its first replacement on.
    long[][] valueIds = new long[plainColumns.length][];
    long[] keys = keyColumn < 0 ? null : plainColumns[keyColumn];
    int count = keys == null ? batch.rowCount() : selectCandidates(keys, batch.rowCount());
    // The better end of the batch goes first, so that ordered input replaces each row only once.
    boolean isReversed =
        keys != null && count > 0 && (keys[batch.rowCount() - 1] ^ keyMask) > (keys[0] ^ keyMask);
    int step = isReversed ? -1 : 1;
    int insertedIndex = isReversed ? insertedCount - 1 : 0;
    for (int index = isReversed ? count - 1 : 0; index >= 0 && index < count; index += step) {
      int position = keys == null ? index : candidates[index];
      // A new row equals its batch row, so it is always a candidate.
      if (insertedIndex >= 0
          && insertedIndex < insertedCount
          && insertedPositions[insertedIndex] == position) {
        insertedIndex += step;
        continue;
      }
      int row = rows[position];
      long word = keys == null ? RowStore.NULL_WORD : table.getWord(row, keyColumn);
      if ((keys != null && word != RowStore.NULL_WORD && word != keys[position])
          ? (keys[position] ^ keyMask) > (word ^ keyMask)
          : layout.comparator.compareBatchRow(batch, position, table, row) < 0) {
        replaceRow(row, batch, position, plainColumns, valueIds);
      }
    }
  }

  /**
   * Selects the positions whose key does not follow that of their stored row, and returns their
   * number. Neither loop branches on the keys, and the first is short so its cache misses overlap.
   */
  private int selectCandidates(long[] keys, int rowCount) {
    table.gatherWords(keyColumn, rows, rowCount, storedKeys);
    int count = 0;
    int replacedCount = 0;
    for (int position = 0; position < rowCount; position++) {
      long key = keys[position] ^ keyMask;
      long storedKey =
          storedKeys[position] == RowStore.NULL_WORD ? key : storedKeys[position] ^ keyMask;
      candidates[count] = position;
      count += 1 - getLessBit(key, storedKey);
      replacedRows[replacedCount] = rows[position];
      replacedCount += getLessBit(storedKey, key);
    }
    table.markUpdated(replacedRows, replacedCount);
    return count;
  }

  /**
   * Returns 1 if {@code left < right} and otherwise 0; the compiler could turn {@code <} into a
   * branch.
   */
  private static int getLessBit(long left, long right) {
    long difference = left - right;
    return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> 63);
  }

  /** Returns whether finding the ids of all rows costs about as much as finding a few. */
  private static boolean hasCheapIds(BytesVector vector) {
    return vector.dictionary().getFormat() != null
        || vector.dictionary().entryCount() <= MAX_SMALL_DICTIONARY_SIZE;
  }

  private void replaceRow(
      int row, Batch batch, int position, long[][] plainColumns, long[][] valueIds) {
    table.markUpdated(row);
    long[] page = table.getPage(row);
    int offset = table.getOffset(row);
    for (int column = layout.groupKeyCount; column < plainColumns.length; column++) {
      long[] values = plainColumns[column];
      Vector vector = batch.getColumn(column);
      if (values != null) {
        page[offset + column] = values[position];
      } else if (vector instanceof BytesVector bytes
          && !bytes.isNull(position)
          && hasCheapIds(bytes)) {
        if (valueIds[column] == null) {
          valueIds[column] = table.findWords(vector, batch.rowCount());
        }
        table.replaceWord(row, column, valueIds[column][position]);
      } else {
        table.setValue(row, column, vector, position);
      }
    }
  }
}
