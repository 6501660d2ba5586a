package io.termflow.dataflow.state;

import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes and applies the changes of one table as sections of chunks. Sections address rows by id,
 * so an update or deletion carries no key, and a restore needs no hash lookup until it builds the
 * indexes once at the end. Sizes are counted in cells: one per row id and one per column value.
 */
@SuppressWarnings("EnumOrdinal")
final class TableCheckpoint {

  private static final int MAX_SECTION_VALUE_WORD_COUNT = 1 << 15;

  final StateTable table;

  /** The rows that were live at the last checkpoint. */
  private final RowSet persistedRows = new RowSet();

  /** The live rows whose columns the current sweep has all written. */
  private final RowSet sweptRows = new RowSet();

  private final List<RowSet> pendingRows = List.of(new RowSet(), new RowSet(), new RowSet());
  private int pendingKindIndex = SectionKind.ALL.size();
  private int nextRow;
  private long unsweptRowCount;
  private @Nullable RowOverwriter overwriter;

  /** While a rollback is possible, the rows that were written in full since the last savepoint. */
  private @Nullable IntList writtenRows;

  TableCheckpoint(StateTable table) {
    this.table = table;
  }

  long getLiveCells() {
    return table.getRowCount() * countCells(SectionKind.ROWS);
  }

  /** Returns the cells that the sweep lacks after the last {@link #planChanges}. */
  long getUnsweptCells() {
    return unsweptRowCount * countCells(SectionKind.ROWS);
  }

  /** Selects the epoch's changes for writing, and returns their cells. */
  long planChanges() {
    pendingKindIndex = nextRow = 0;
    if (!table.changedRows.isUsed() && !table.insertedRows.isUsed() && sweptRows.isUsed()) {
      return 0;
    }
    long cellCount = 0;
    unsweptRowCount = 0;
    for (int index = 0; index < getWordCount(); index++) {
      long live = table.liveRows.getWord(index);
      long inserted = table.insertedRows.getWord(index) & live;
      long updated = table.changedRows.getWord(index) & live & ~inserted;
      long deleted = persistedRows.getWord(index) & ~live;
      long swept = (sweptRows.getWord(index) & live) | inserted;
      if ((inserted | updated | deleted) != 0) {
        cellCount +=
            planWord(SectionKind.ROWS, index, inserted)
                + planWord(SectionKind.UPDATES, index, updated)
                + planWord(SectionKind.DELETIONS, index, deleted);
        persistedRows.setWord(index, live);
        sweptRows.setWord(index, swept);
      }
      unsweptRowCount += Long.bitCount(live & ~swept);
    }
    table.insertedRows.clear();
    return cellCount;
  }

  /** Selects a fraction of the unswept rows, preferring updated ones; returns the added cells. */
  long planSweep(double fraction) {
    long targetRowCount = (long) (unsweptRowCount * (1 - fraction));
    RowSet fullRows = pendingRows.get(SectionKind.ROWS.ordinal());
    RowSet updatedRows = pendingRows.get(SectionKind.UPDATES.ordinal());
    long cellCount = 0;
    for (RowSet candidates : List.of(updatedRows, table.liveRows)) {
      for (int index = 0; index < getWordCount() && unsweptRowCount > targetRowCount; index++) {
        long selected = candidates.getWord(index) & ~sweptRows.getWord(index);
        if (selected == 0) {
          continue;
        }
        if (unsweptRowCount - targetRowCount < Long.SIZE) {
          // A whole word of wide rows would be a burst of megabytes.
          selected = Long.expand((1L << (unsweptRowCount - targetRowCount)) - 1, selected);
        }
        long updated = updatedRows.getWord(index);
        cellCount +=
            Long.bitCount(selected) * countCells(SectionKind.ROWS)
                - Long.bitCount(selected & updated) * countCells(SectionKind.UPDATES);
        fullRows.setWord(index, fullRows.getWord(index) | selected);
        updatedRows.setWord(index, updated & ~selected);
        sweptRows.setWord(index, sweptRows.getWord(index) | selected);
        unsweptRowCount -= Long.bitCount(selected);
      }
    }
    return cellCount;
  }

  void restartSweep() {
    sweptRows.clear();
  }

  /** Writes the next planned section; returns false if there is none. */
  boolean writeSection(int tableIndex, ByteWriter output, int[] rows, long[] words) {
    for (; pendingKindIndex < SectionKind.ALL.size(); pendingKindIndex++, nextRow = 0) {
      int count = pendingRows.get(pendingKindIndex).collectRows(nextRow, rows);
      if (count == 0) {
        pendingRows.get(pendingKindIndex).clear();
        continue;
      }
      count = Math.clamp(MAX_SECTION_VALUE_WORD_COUNT / (table.valueWordCount + 1), 1, count);
      SectionKind kind = SectionKind.ALL.get(pendingKindIndex);
      count = takeSectionRows(kind, rows, count);
      for (int index = 0;
          writtenRows != null && pendingKindIndex == SectionKind.ROWS.ordinal() && index < count;
          index++) {
        writtenRows.add(rows[index]);
      }
      kind.writeHeader(output, tableIndex, rows, count, words);
      if (kind != SectionKind.DELETIONS) {
        table.prefetchRows(rows, count);
      }
      for (int column = kind.getFirstColumn(table.spec); column < table.types.size(); column++) {
        ColumnCodec.writeColumn(output, table.gatherColumn(column, rows, count, words), count);
      }
      return true;
    }
    return false;
  }

  /**
   * Applies a section whose table index was read, and returns its cells. An update of a row whose
   * insertion precedes the chain has no effect, because the sweep writes that row later.
   *
   * @param isIndexed whether the table has its indexes and readers, which the section then
   *     maintains
   */
  long applySection(ByteReader input, int[] rows, long[] words, boolean isIndexed) {
    SectionKind kind = SectionKind.ALL.get(input.readByte());
    int count = input.readVarInt();
    ColumnCodec.readRowIds(input, rows, count, words);
    if (!isIndexed) {
      loadRows(kind, input, rows, count, words);
    } else if (kind == SectionKind.DELETIONS) {
      getOverwriter().deleteRows(rows, count);
    } else {
      getOverwriter()
          .decodeRows(
              kind.getFirstColumn(table.spec), kind == SectionKind.ROWS, input, rows, count, words);
    }
    updateRowSet(sweptRows, kind, rows, count);
    return count * countCells(kind);
  }

  /** Makes the live rows the base of the next checkpoint. */
  void finishSections() {
    unsweptRowCount = 0;
    for (int index = 0; index < getWordCount(); index++) {
      long live = table.liveRows.getWord(index);
      persistedRows.setWord(index, live);
      sweptRows.setWord(index, sweptRows.getWord(index) & live);
      unsweptRowCount += Long.bitCount(live & ~sweptRows.getWord(index));
    }
    table.insertedRows.clear();
  }

  /** Returns a list that collects the rows that are written in full until the next call. */
  IntList startRecordingWrites() {
    writtenRows = new IntList();
    return writtenRows;
  }

  /**
   * Discards the planned delta, and takes the sweep back to a savepoint, except for the rows that
   * the caller passes to {@link #markUnswept}.
   *
   * @param hasSweepEnded whether the sweep of the savepoint was completed after it
   */
  void abortWrites(boolean hasSweepEnded) {
    RowSet plannedRows = pendingRows.get(SectionKind.ROWS.ordinal());
    for (int index = 0; index < getWordCount(); index++) {
      sweptRows.setWord(
          index, (hasSweepEnded ? -1 : sweptRows.getWord(index)) & ~plannedRows.getWord(index));
    }
    pendingRows.forEach(RowSet::clear);
  }

  void markUnswept(int row) {
    sweptRows.remove(row);
  }

  RowOverwriter getOverwriter() {
    if (overwriter == null) {
      overwriter = new RowOverwriter(table);
    }
    return overwriter;
  }

  /** Selects among the pending {@code rows[0..count)}, and leaves the others to later sections. */
  private int takeSectionRows(SectionKind kind, int[] rows, int count) {
    int selectedCount = SectionRows.selectRows(table, kind.getFirstColumn(table.spec), rows, count);
    nextRow = rows[selectedCount == count ? count - 1 : 0] + 1;
    for (int index = 0; selectedCount < count && index < selectedCount; index++) {
      pendingRows.get(kind.ordinal()).remove(rows[index]);
    }
    return selectedCount;
  }

  private void loadRows(SectionKind kind, ByteReader input, int[] rows, int count, long[] words) {
    table.reserveRowIds(rows[count - 1] + 1);
    for (int column = kind.getFirstColumn(table.spec); column < table.types.size(); column++) {
      table.scatterColumn(column, rows, count, ColumnCodec.readColumn(input, count, words));
    }
    updateRowSet(table.liveRows, kind, rows, count);
  }

  private static void updateRowSet(RowSet set, SectionKind kind, int[] rows, int count) {
    for (int index = 0; kind != SectionKind.UPDATES && index < count; index++) {
      if (kind == SectionKind.ROWS) {
        set.add(rows[index]);
      } else {
        set.remove(rows[index]);
      }
    }
  }

  private long planWord(SectionKind kind, int index, long word) {
    pendingRows.get(kind.ordinal()).setWord(index, word);
    return Long.bitCount(word) * countCells(kind);
  }

  private long countCells(SectionKind kind) {
    return 1L
        + table.types.size()
        - kind.getFirstColumn(table.spec)
        + (kind == SectionKind.ROWS ? table.valueWordCount : 0);
  }

  private int getWordCount() {
    return Math.ceilDiv(table.getRowLimit(), Long.SIZE);
  }
}
