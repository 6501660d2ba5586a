package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.List;

/** Finds the rows of one batch by their key, which is unique in it. */
public final class KeyLocator {
  private final StateTable table;
  private final List<Integer> keyIndexes;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];

  /** By row id of {@link #table}, the index in the batch. */
  private final int[] indexes;

  public KeyLocator(Batch batch, List<DataType> types, List<Integer> keyIndexes) {
    this.keyIndexes = keyIndexes;
    table =
        new StateStore(0, 1, PageSpace.createResidentSpace())
            .createTransientTable(
                new TableSpec(keyIndexes.stream().map(types::get).toList())
                    .setKeyCount(keyIndexes.size()));
    indexes = new int[batch.rowCount()];
    Batch keys = batch.selectColumns(keyIndexes);
    for (int start = 0; start < keys.rowCount(); start += rows.length) {
      Batch slice = keys.slice(start, Math.min(keys.rowCount(), start + rows.length));
      table.findOrInsertRows(slice, rows);
      for (int row = 0; row < slice.rowCount(); row++) {
        indexes[rows[row]] = start + row;
      }
    }
  }

  /** Returns, for each row of {@code other}, the index of the row with its key, or -1. */
  public int[] findIndexes(Batch other) {
    int[] found = new int[other.rowCount()];
    Batch keys = other.selectColumns(keyIndexes);
    for (int start = 0; start < keys.rowCount(); start += rows.length) {
      Batch slice = keys.slice(start, Math.min(keys.rowCount(), start + rows.length));
      table.findRows(slice, rows);
      for (int row = 0; row < slice.rowCount(); row++) {
        found[start + row] = rows[row] < 0 ? -1 : indexes[rows[row]];
      }
    }
    return found;
  }
}
