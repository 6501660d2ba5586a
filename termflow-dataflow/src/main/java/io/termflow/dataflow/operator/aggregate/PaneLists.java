package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A list of {@link PaneChunks} for each group. The panes of a chunk are in the order of their
 * expiry.
 */
abstract class PaneLists {
  final StateTable groups;
  final PaneChunks chunks;
  final ChunkLinks links;

  /** The second and the fields of the pane that was read last. */
  final long[] current;

  /** The pane that {@link #appendPane} writes. */
  final long[] replacement;

  private static final Batch EMPTY_ROW = new Batch(1, List.of(), null);

  private final StateTable table;
  private final int keyCount;

  private final long[][] panes;
  private final int[] insertedRow = new int[1];

  PaneLists(
      StateStore state, AggregateLayout layout, StateTable groups, int endsWord, int fieldCount) {
    this.groups = groups;
    keyCount = layout.keyCount;
    List<DataType> types = new ArrayList<>(layout.types.subList(0, keyCount));
    types.addAll(Collections.nCopies(PaneChunks.countWords(fieldCount), TableSpec.WORD));
    table =
        state.createTable(
            new TableSpec(types)
                .setImmutableCount(keyCount)
                .setExpiryColumn(keyCount)
                .setPartitionColumns(layout.partitionColumns)
                .setDerivedWordCount(ChunkLinks.WORD_COUNT));
    chunks = new PaneChunks(table, keyCount, fieldCount);
    links =
        table.obtainDerivedIndex(
            ChunkLinks.class, () -> new ChunkLinks(groups, endsWord, table, keyCount));
    current = new long[fieldCount + 1];
    replacement = new long[fieldCount + 1];
    panes = new long[PaneChunks.MAX_PANE_COUNT + 1][fieldCount + 1];
  }

  /** Updates a group after its pane {@link #current} was removed from the list. */
  abstract void retractPane(int group);

  final boolean hasExpiredPanes(long second) {
    return table.hasExpiredRows(second);
  }

  /** Removes some panes that expire up to {@code second}. The arrays are scratch space. */
  final void expirePanes(long second, int[] rows, int[] groupRows) {
    int count = table.pollExpiredRows(second, rows);
    for (int index = 0; index < count; index++) {
      groupRows[index] = links.getGroup(rows[index]);
    }
    groups.markUpdated(groupRows, count);
    for (int index = 0; index < count; index++) {
      int chunk = rows[index];
      do {
        int start = chunks.getStart(chunk);
        int end = chunks.getEnd(chunk);
        chunks.readPane(chunk, start, current);
        if (start + 1 == end) {
          deleteChunk(chunk);
        } else {
          chunks.readPane(chunk, start + 1, replacement);
          chunks.retainPanes(chunk, start + 1, end, replacement[0]);
        }
        retractPane(groupRows[index]);
      } while (table.isLive(chunk) && chunks.getFirstSecond(chunk) <= second);
      if (table.isLive(chunk)) {
        table.setExpiry(chunk, chunks.getFirstSecond(chunk));
      }
    }
  }

  /** Loads the last chunk of each group, so that the cache misses overlap. */
  final void prefetchChunks(int[] groupRows, int count, int[] rows) {
    int chunkCount = 0;
    for (int index = 0; index < count; index++) {
      rows[chunkCount] = links.getLastChunk(groupRows[index]);
      chunkCount += rows[chunkCount] < 0 ? 0 : 1;
    }
    table.prefetchRows(rows, chunkCount);
  }

  /**
   * Adds {@link #replacement} to a list in constant time. Its last chunk takes the panes that
   * arrive in order, and its first chunk the late ones.
   */
  final void appendPane(int group) {
    int last = links.getLastChunk(group);
    boolean isLate = last >= 0 && !followsPanes(last);
    int chunk = isLate ? links.getNextChunk(group, -1) : last;
    if (chunk >= 0 && (!isLate || followsPanes(chunk))) {
      int end = chunks.getEnd(chunk);
      if (chunks.tryWritePane(chunk, end, replacement, end + 1)
          || chunks.tryWritePanes(chunk, panes, 0, loadWithReplacement(chunk, end))) {
        return;
      }
    }
    startChunk(group, isLate ? -1 : last);
  }

  /** Loads the panes before {@code end} and then {@link #replacement}; returns their count. */
  private int loadWithReplacement(int chunk, int end) {
    int count = 0;
    for (int index = chunks.getStart(chunk); index < end; index++) {
      chunks.readPane(chunk, index, panes[count++]);
    }
    System.arraycopy(replacement, 0, panes[count], 0, replacement.length);
    return count + 1;
  }

  private boolean followsPanes(int chunk) {
    chunks.readPane(chunk, chunks.getEnd(chunk) - 1, current);
    return replacement[0] >= current[0];
  }

  private void startChunk(int group, int previous) {
    System.arraycopy(replacement, 0, panes[0], 0, replacement.length);
    chunks.tryWritePanes(insertChunk(group, previous, replacement[0]), panes, 0, 1);
  }

  final void deleteChunk(int chunk) {
    links.unlinkChunk(chunk);
    insertedRow[0] = chunk;
    table.deleteRows(insertedRow, 1);
  }

  private int insertChunk(int group, int previous, long second) {
    table.insertRows(EMPTY_ROW, insertedRow);
    int chunk = insertedRow[0];
    for (int column = 0; column < keyCount; column++) {
      table.copyValue(chunk, column, groups, group, column);
    }
    table.setExpiry(chunk, second);
    links.linkChunk(group, previous, chunk);
    return chunk;
  }
}
