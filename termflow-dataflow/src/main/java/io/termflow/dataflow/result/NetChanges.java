package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Adds up weighted rows, so that a retraction and an insertion of the same row cancel. */
public final class NetChanges {
  private final StateStore state = new StateStore(0, 1);
  private final StateTable table;
  private final int weightColumn;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];

  public NetChanges(List<DataType> types) {
    weightColumn = types.size();
    List<DataType> tableTypes = new ArrayList<>(types);
    tableTypes.add(TableSpec.WORD);
    table =
        state.createTransientTable(
            new TableSpec(tableTypes).setKeyCount(weightColumn).setWeightColumn(weightColumn));
  }

  public void addBatch(Batch batch) {
    for (int start = 0; start < batch.rowCount(); start += rows.length) {
      table.addWeightedRows(
          batch.slice(start, Math.min(batch.rowCount(), start + rows.length)), rows);
    }
  }

  /** Frees the values of the rows that have canceled. */
  public void collectGarbage() {
    for (boolean isFinished = false; !isFinished; ) {
      isFinished = state.collectGarbage();
    }
  }

  public long getMemoryBytes() {
    return state.getStateBytes();
  }

  /** Passes each row whose weight is not 0 to {@code consumer} once, the retractions first. */
  public void emitBatches(Consumer<Batch> consumer) {
    emitBatches(-1, consumer);
    emitBatches(1, consumer);
  }

  private void emitBatches(int sign, Consumer<Batch> consumer) {
    for (int startRow = 0, count; (count = table.scanRows(startRow, rows)) > 0; ) {
      startRow = rows[count - 1] + 1;
      long[] weights = new long[count];
      int selectedCount = 0;
      for (int index = 0; index < count; index++) {
        long weight = table.getWord(rows[index], weightColumn);
        if (Long.signum(weight) == sign) {
          weights[selectedCount] = weight;
          rows[selectedCount++] = rows[index];
        }
      }
      if (selectedCount > 0) {
        consumer.accept(table.gatherRows(weightColumn, rows, selectedCount, weights));
      }
    }
  }
}
