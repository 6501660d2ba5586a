package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;

/** Counts the rows of each key, to find a key that is not unique. */
public final class KeyCounts {
  private final StateStore state = new StateStore(0, 1, PageSpace.createResidentSpace());
  private final StateTable table;
  private final int weightColumn;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private long totalCount;

  public KeyCounts(List<DataType> keyTypes) {
    weightColumn = keyTypes.size();
    List<DataType> tableTypes = new ArrayList<>(keyTypes);
    tableTypes.add(TableSpec.WORD);
    table =
        state.createTransientTable(
            new TableSpec(tableTypes).setKeyCount(weightColumn).setWeightColumn(weightColumn));
  }

  /** {@code keys} has only the key columns. */
  public void addKeys(Batch keys) {
    for (int start = 0; start < keys.rowCount(); start += rows.length) {
      table.addWeightedRows(
          keys.slice(start, Math.min(keys.rowCount(), start + rows.length)), rows);
    }
    for (int row = 0; row < keys.rowCount(); row++) {
      totalCount += keys.getWeight(row);
    }
    state.collectGarbage();
  }

  /** No count may be negative. */
  public boolean hasDuplicate() {
    return totalCount != table.getRowCount();
  }

  /** Returns a key that has several rows. It requires {@link #hasDuplicate}. */
  public List<Value> findDuplicate() {
    for (int start = 0, count;
        (count = table.scanRows(start, rows)) > 0;
        start = rows[count - 1] + 1) {
      for (int index = 0; index < count; index++) {
        if (table.getWord(rows[index], weightColumn) > 1) {
          return table.gatherRows(weightColumn, new int[] {rows[index]}, 1, null).getRow(0);
        }
      }
    }
    throw new IllegalStateException("no key has several rows");
  }

  public long getMemoryBytes() {
    return state.getStateBytes();
  }
}
