package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteReader;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sets the rows of an indexed table by id, for a standby or a rollback. The indexes and the undo
 * log are maintained, so earlier versions stay readable. Derived words are unspecified afterwards,
 * unless all were 0 or an {@link OverwriteListener} maintains them.
 */
final class RowOverwriter {
  private static final int[] FIRST_ROWS = IntStream.range(0, Batch.TARGET_ROW_COUNT).toArray();

  private final StateTable table;

  /** A row that differs in one of these is deleted and inserted, instead of updated. */
  private final int[] indexedColumns;

  private final RowStore decodedRows;
  private final int[] selectedRows = new int[Batch.TARGET_ROW_COUNT];

  RowOverwriter(StateTable table) {
    this.table = table;
    List<Integer> chainColumns = table.spec.chainColumns;
    indexedColumns =
        IntStream.range(0, table.types.size())
            .filter(
                column ->
                    column < table.spec.keyCount
                        || (table.spec.references != null && column < table.spec.immutableCount)
                        || (chainColumns != null && chainColumns.contains(column)))
            .toArray();
    decodedRows = new RowStore(table.types, 0, table.pool);
    decodedRows.reserveRows(Batch.TARGET_ROW_COUNT);
  }

  /** Deletes those of the distinct {@code rows} that are live. */
  void deleteRows(int[] rows, int count) {
    int liveCount = 0;
    for (int index = 0; index < count; index++) {
      selectedRows[liveCount] = rows[index];
      liveCount += table.isLive(rows[index]) ? 1 : 0;
    }
    deleteSelectedRows(liveCount);
  }

  private void deleteSelectedRows(int count) {
    if (count > 0) {
      table.overwriteListeners.forEach(listener -> listener.handleDeletions(selectedRows, count));
      table.deleteRows(selectedRows, count);
    }
  }

  /**
   * Sets distinct rows to the encoded columns of a section. Those of {@link SectionKind#UPDATES}
   * are live and keep their keys. {@code words} is scratch space.
   */
  void decodeRows(
      SectionKind kind, int version, ByteReader input, int[] rows, int count, long[] words) {
    kind.readColumns(
        table.spec,
        version,
        input,
        count,
        words,
        (vector, column) -> decodedRows.scatterColumn(column, FIRST_ROWS, count, vector));
    if (kind == SectionKind.ROWS) {
      copyRows(rows, count, decodedRows, FIRST_ROWS, false);
    } else {
      table.prefetchRows(rows, count);
      for (int index = 0; index < count; index++) {
        updateRow(table.spec.immutableCount, rows[index], decodedRows, index, false);
      }
    }
  }

  /**
   * Sets distinct rows, live or not, to rows of {@code source}.
   *
   * @param isExpiryLost whether the expiry index may lack the entry of a live row
   */
  void copyRows(int[] rows, int count, RowStore source, int[] sourceRows, boolean isExpiryLost) {
    int replacedCount = 0;
    for (int index = 0; index < count; index++) {
      if (table.isLive(rows[index]) && !hasSameKeys(rows[index], source, sourceRows[index])) {
        selectedRows[replacedCount++] = rows[index];
      }
    }
    deleteSelectedRows(replacedCount);
    int insertedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      if (table.isLive(row)) {
        updateRow(0, row, source, sourceRows[index], isExpiryLost);
      } else {
        table.claimRow(row);
        table.copyColumns(row, source, sourceRows[index]);
        selectedRows[insertedCount++] = row;
      }
    }
    table.resetDerivedColumns(selectedRows, insertedCount);
    table.resetWords(
        table.types.size(),
        table.types.size() + table.spec.derivedWordCount,
        selectedRows,
        insertedCount);
    table.indexLoadedRows(selectedRows, insertedCount);
  }

  private boolean hasSameKeys(int row, RowStore source, int sourceRow) {
    for (int column : indexedColumns) {
      if (!table.hasSameValue(row, column, source, sourceRow)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns false, and logs nothing, if the stored columns from {@code firstColumn} on are equal.
   */
  private boolean copyDifferences(int firstColumn, int row, RowStore source, int sourceRow) {
    if (!table.hasDerivedColumns()) {
      int changedColumn = table.findDifference(row, firstColumn, source, sourceRow);
      if (changedColumn >= 0) {
        table.markUpdated(row);
        table.copyValues(row, changedColumn, source, sourceRow);
      }
      return changedColumn >= 0;
    }
    boolean isChanged = false;
    for (int column : table.storedColumns) {
      if (column >= firstColumn && !table.hasSameValue(row, column, source, sourceRow)) {
        table.markUpdated(row);
        table.copyValue(row, column, source, sourceRow, column);
        isChanged = true;
      }
    }
    return isChanged;
  }

  private void updateRow(
      int firstColumn, int row, RowStore source, int sourceRow, boolean isExpiryLost) {
    ExpiryIndex expiryIndex = table.getExpiryIndex();
    long oldExpiry = expiryIndex == null ? 0 : table.getWord(row, table.spec.expiryColumn);
    if (copyDifferences(firstColumn, row, source, sourceRow)) {
      for (int index = 0; index < table.overwriteListeners.size(); index++) {
        table.overwriteListeners.get(index).handleUpdate(row);
      }
    }
    if (expiryIndex != null
        && (isExpiryLost || table.getWord(row, table.spec.expiryColumn) < oldExpiry)) {
      expiryIndex.scheduleRow(row);
    }
  }
}
