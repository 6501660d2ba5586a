package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A table in which checkpoints before {@link #REPLACING_VERSION} have panes of a sliding aggregate,
 * as {@link PaneChunks} with one field per call. A restore empties it.
 */
final class ChunkedPanes {
  static final int REPLACING_VERSION = 4;

  private static final int STEP_CHUNK_COUNT = Thresholds.selectValue(1024, 3);

  private final StateStore state;
  private final StateTable table;
  private final StateTable groups;
  private final PaneChunks chunks;
  private final int keyCount;
  private final int fieldCount;
  private int nextChunk;

  ChunkedPanes(StateStore state, AggregateLayout layout, StateTable groups, int fieldCount) {
    this.state = state;
    this.groups = groups;
    this.fieldCount = fieldCount;
    keyCount = layout.keyCount;
    List<DataType> types = new ArrayList<>(layout.types.subList(0, keyCount));
    types.addAll(Collections.nCopies(PaneChunks.countWords(fieldCount), TableSpec.WORD));
    table =
        state.createTable(
            new TableSpec(types)
                .setImmutableCount(keyCount)
                .setPartitionColumns(layout.partitionColumns));
    chunks = new PaneChunks(table, keyCount, fieldCount);
  }

  boolean isEmpty() {
    return table.getRowCount() == 0;
  }

  /** Requires {@link #isEmpty}. */
  void freePages() {
    table.freeUnusedPages();
  }

  /** Deletes one or more chunks, and returns their panes. */
  Panes takePanes() {
    state.beginConversion();
    int[] rows = new int[STEP_CHUNK_COUNT];
    int count = table.scanRowsWithinLimit(nextChunk, rows);
    nextChunk = rows[count - 1] + 1;
    int[] groupRows = new int[Batch.TARGET_ROW_COUNT];
    groups.findRows(table.gatherRows(keyCount, rows, count, null), groupRows);
    int paneCount = 0;
    for (int index = 0; index < count; index++) {
      paneCount += chunks.getEnd(rows[index]) - chunks.getStart(rows[index]);
    }
    Panes panes = Panes.allocate(paneCount, fieldCount);
    long[] words = new long[fieldCount + 1];
    for (int index = 0, pane = 0; index < count; index++) {
      int chunk = rows[index];
      for (int slot = chunks.getStart(chunk); slot < chunks.getEnd(chunk); slot++, pane++) {
        chunks.readPane(chunk, slot, words);
        panes.groups()[pane] = groupRows[index];
        panes.seconds()[pane] = words[0];
        for (int field = 0; field < fieldCount; field++) {
          panes.fields()[field][pane] = words[field + 1];
        }
      }
    }
    table.deleteRows(rows, count);
    return panes;
  }
}
