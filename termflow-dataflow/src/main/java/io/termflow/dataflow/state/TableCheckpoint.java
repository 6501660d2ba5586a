package io.termflow.dataflow.state;

import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes and applies the changes of one table as sections of chunks. Sections address rows by id,
 * so an update or deletion carries no key, and a restore needs no hash lookup until it builds the
 * indexes once at the end. Sizes are estimated from the bytes per row of recent sections.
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

  /** By kind, the rows and the bytes of recent sections. */
  private final long[] sampledRowCounts = new long[SectionKind.ALL.size()];

  private final long[] sampledByteCounts = new long[SectionKind.ALL.size()];
  private int pendingKindIndex = SectionKind.ALL.size();
  private int nextRow;
  private long unsweptRowCount;
  private @Nullable RowOverwriter overwriter;

  /** While a rollback is possible, the rows that were written in full since the last savepoint. */
  private @Nullable IntList writtenRows;

  TableCheckpoint(StateTable table) {
    this.table = table;
  }

  double getLiveBytes() {
    return table.getRowCount() * estimateRowBytes(SectionKind.ROWS);
  }

  /** Returns the bytes that the sweep lacks after the last {@link #planChanges}. */
  double getUnsweptBytes() {
    return unsweptRowCount * estimateRowBytes(SectionKind.ROWS);
  }

  boolean hasReferences() {
    return table.spec.references != null;
  }

  boolean isSwept() {
    return unsweptRowCount == 0;
  }

  /** Selects the epoch's changes for writing, and returns their bytes. */
  double planChanges() {
    pendingKindIndex = nextRow = 0;
    if (!table.changedRows.isUsed()
        && !table.insertedRows.isUsed()
        && !table.referencedRows.isUsed()
        && sweptRows.isUsed()) {
      return 0;
    }
    double byteCount = 0;
    double fullBytes = estimateRowBytes(SectionKind.ROWS);
    double updateBytes = estimateRowBytes(SectionKind.UPDATES);
    double deletionBytes = estimateRowBytes(SectionKind.DELETIONS);
    unsweptRowCount = 0;
    for (int index = 0; index < getWordCount(); index++) {
      long live = table.liveRows.getWord(index);
      long referenced = table.referencedRows.getWord(index) & ~sweptRows.getWord(index);
      long full = (table.insertedRows.getWord(index) | referenced) & live;
      long updated = table.changedRows.getWord(index) & live & ~full;
      long deleted = persistedRows.getWord(index) & ~live;
      long swept = (sweptRows.getWord(index) & live) | full;
      if ((full | updated | deleted) != 0) {
        byteCount +=
            planWord(SectionKind.ROWS, index, full) * fullBytes
                + planWord(SectionKind.UPDATES, index, updated) * updateBytes
                + planWord(SectionKind.DELETIONS, index, deleted) * deletionBytes;
        persistedRows.setWord(index, live);
        sweptRows.setWord(index, swept);
      }
      unsweptRowCount += Long.bitCount(live & ~swept);
    }
    table.insertedRows.clear();
    table.referencedRows.clear();
    return byteCount;
  }

  /** Selects a fraction of the unswept rows, preferring updated ones. */
  void planSweep(double fraction) {
    long targetRowCount = (long) (unsweptRowCount * (1 - fraction));
    RowSet fullRows = pendingRows.get(SectionKind.ROWS.ordinal());
    RowSet updatedRows = pendingRows.get(SectionKind.UPDATES.ordinal());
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
        fullRows.setWord(index, fullRows.getWord(index) | selected);
        updatedRows.setWord(index, updatedRows.getWord(index) & ~selected);
        sweptRows.setWord(index, sweptRows.getWord(index) | selected);
        unsweptRowCount -= Long.bitCount(selected);
      }
    }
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
      int startLength = output.getLength();
      kind.writeHeader(output, tableIndex, rows, count, words);
      if (kind != SectionKind.DELETIONS) {
        table.prefetchRows(rows, count);
      }
      for (int column : table.storedColumns) {
        if (column >= kind.getFirstColumn(table.spec)) {
          ColumnCodec.writeColumn(output, table.gatherColumn(column, rows, count, words), count);
        }
      }
      decaySamples(kind);
      sampleSection(kind, count, output.getLength() - startLength);
      return true;
    }
    return false;
  }

  /**
   * Applies a section whose table index was read. An update of a row whose insertion precedes the
   * chain has no effect, because the sweep writes that row later.
   *
   * @param isIndexed whether the table has its indexes and readers, which the section then
   *     maintains
   */
  void applySection(ByteReader input, int version, int[] rows, long[] words, boolean isIndexed) {
    int startPosition = input.getPosition();
    SectionKind kind = SectionKind.ALL.get(input.readByte());
    int count = input.readVarInt();
    ColumnCodec.readRowIds(input, rows, count, words);
    if (!isIndexed) {
      loadRows(kind, version, input, rows, count, words);
    } else if (kind == SectionKind.DELETIONS) {
      getOverwriter().deleteRows(rows, count);
    } else {
      getOverwriter().decodeRows(kind, version, input, rows, count, words);
    }
    updateRowSet(sweptRows, kind, rows, count);
    // A table has no row count while it is loaded, so the samples then cover the whole chain.
    if (isIndexed) {
      decaySamples(kind);
    }
    sampleSection(kind, count, input.getPosition() - startPosition);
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
    table.referencedRows.clear();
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

  private void loadRows(
      SectionKind kind, int version, ByteReader input, int[] rows, int count, long[] words) {
    table.reserveRowIds(rows[count - 1] + 1);
    kind.readColumns(
        table.spec,
        version,
        input,
        count,
        words,
        (vector, column) -> table.scatterColumn(column, rows, count, vector));
    if (kind == SectionKind.ROWS) {
      table.resetDerivedColumns(rows, count);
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

  /** Returns the number of rows in {@code word}. */
  private int planWord(SectionKind kind, int index, long word) {
    pendingRows.get(kind.ordinal()).setWord(index, word);
    return Long.bitCount(word);
  }

  /** The sample covers about the live rows, so that a few small sections hardly change it. */
  private void decaySamples(SectionKind kind) {
    int index = kind.ordinal();
    if (sampledRowCounts[index] > 2L * table.getRowCount() + 1) {
      long keptRowCount = sampledRowCounts[index] / 2;
      sampledByteCounts[index] = (long) (keptRowCount * estimateRowBytes(kind));
      sampledRowCounts[index] = keptRowCount;
    }
  }

  private void sampleSection(SectionKind kind, int rowCount, int byteCount) {
    int index = kind.ordinal();
    sampledRowCounts[index] += rowCount;
    sampledByteCounts[index] += byteCount;
  }

  /** Returns a positive size; before the first section, one byte for the id and each column. */
  private double estimateRowBytes(SectionKind kind) {
    long rowCount = sampledRowCounts[kind.ordinal()];
    return rowCount == 0
        ? 1 + table.types.size() - kind.getFirstColumn(table.spec)
        : (sampledByteCounts[kind.ordinal()] + 1.0) / rowCount;
  }

  private int getWordCount() {
    return Math.ceilDiv(table.getRowLimit(), Long.SIZE);
  }
}
