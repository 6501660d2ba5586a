package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces equal rows with one weighted row, before an operator that multiplies or stores its
 * input.
 */
public final class RowMerger extends PreReduction {
  private static final long LARGE_BATCH_BYTES = 1 << 20;

  private final int columnCount;
  private final boolean bypassesLargeBatches;

  /**
   * Merged rows are emitted after the task has returned their credit. With {@code
   * bypassesLargeBatches}, the consumer gets those of a large batch at once.
   */
  public RowMerger(OperatorContext context, List<DataType> types, boolean bypassesLargeBatches) {
    List<DataType> tableTypes = new ArrayList<>(types);
    tableTypes.add(TableSpec.WORD);
    super(
        context, new TableSpec(tableTypes).setKeyCount(types.size()).setWeightColumn(types.size()));
    columnCount = types.size();
    this.bypassesLargeBatches = bypassesLargeBatches;
  }

  @Override
  protected boolean mustBypass(Batch batch) {
    return bypassesLargeBatches && Batches.countValueBytes(batch) > LARGE_BATCH_BYTES;
  }

  @Override
  protected void reduceRows(Batch batch) {
    table.findOrInsertRows(batch, rows);
    for (int position = 0; position < batch.rowCount(); position++) {
      table.addWeight(rows[position], batch.getWeight(position));
    }
  }

  @Override
  protected Batch readReducedRows(int count) {
    long[] weights = new long[count];
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      weights[remainingCount] = table.getWord(rows[index], columnCount);
      rows[remainingCount] = rows[index];
      remainingCount += weights[remainingCount] != 0 ? 1 : 0;
    }
    return table.gatherRows(columnCount, rows, remainingCount, weights);
  }

  @Override
  protected Batch bypassRows(Batch batch) {
    return batch;
  }
}
