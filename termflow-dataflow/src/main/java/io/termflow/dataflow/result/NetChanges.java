package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds up weighted rows, so that a retraction and an insertion of the same row cancel. */
public final class NetChanges {
  private final StateStore state;
  private final StateTable table;
  private final int weightColumn;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];

  /** The sign of the weights that {@link #pollBatch} selects from {@code nextRow} on, or 0. */
  private int sign = -1;

  private int nextRow;

  public NetChanges(List<DataType> types) {
    this(types, PageSpace.createResidentSpace());
  }

  public NetChanges(List<DataType> types, PageSpace space) {
    state = new StateStore(0, 1, space);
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
      state.enforceMemoryLimit();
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
    sign = -1;
    nextRow = 0;
    for (Batch batch; (batch = pollBatch()) != null; ) {
      if (batch.rowCount() > 0) {
        consumer.accept(batch);
      }
    }
  }

  /** Returns the rows of {@link #emitBatches} in steps, some of them empty, and then null. */
  public @Nullable Batch pollBatch() {
    if (sign == 0) {
      return null;
    }
    state.enforceMemoryLimit();
    int count = table.scanRowsWithinLimit(nextRow, rows);
    if (count == 0) {
      sign = sign < 0 ? 1 : 0;
    }
    nextRow = count == 0 ? 0 : rows[count - 1] + 1;
    long[] weights = new long[count];
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      long weight = table.getWord(rows[index], weightColumn);
      if (Long.signum(weight) == sign) {
        weights[selectedCount] = weight;
        rows[selectedCount++] = rows[index];
      }
    }
    return table.gatherRows(weightColumn, rows, selectedCount, weights);
  }
}
