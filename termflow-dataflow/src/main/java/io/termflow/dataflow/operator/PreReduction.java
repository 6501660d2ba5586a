package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.Thresholds;

/**
 * Combines rows of equal keys before an exchange. Its table is small enough to stay in cache, and
 * is emitted whenever it is full or the epoch ends. After a table that did not reduce its input to
 * a third, rows bypass it for a while.
 */
public abstract class PreReduction implements Operator {
  protected static final int MAX_ROW_COUNT = Thresholds.selectValue(1 << 15, 8);
  private static final int MIN_REDUCTION_FACTOR = 3;
  private static final int BYPASS_FACTOR = 128;

  protected final StateTable table;
  protected final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  protected long timeMicros;
  private final OperatorContext context;
  private long inputRowCount;
  private long outputRowCount;
  private long remainingBypassRowCount;
  private int nextEmittedRow = -1;

  protected PreReduction(OperatorContext context, TableSpec spec) {
    this.context = context;
    table = context.state().createTransientTable(spec);
  }

  /** Adds input rows to the table. */
  protected abstract void reduceRows(Batch batch);

  /** Returns what the consumer receives for the table's {@code rows[0..count)}. */
  protected abstract Batch readReducedRows(int count);

  /** Empties the table after all of its rows were read, which gave {@code rowCount} rows. */
  protected void resetTable(long rowCount) {
    table.clear();
  }

  /** Returns the number of rows from which the table is emitted before the epoch ends. */
  protected int getRowLimit() {
    return MAX_ROW_COUNT;
  }

  /** Returns false if merging a few hot keys is worth passing all rows through the table. */
  protected boolean mayBypass() {
    return true;
  }

  /** Returns whether {@code batch} bypasses the table, however well that reduces its input. */
  protected boolean mustBypass(Batch batch) {
    return false;
  }

  /** Returns what the consumer receives for input rows that bypass the table. */
  protected abstract Batch bypassRows(Batch batch);

  @Override
  public final void beginEpoch(long epoch, long epochTimeMicros) {
    timeMicros = epochTimeMicros;
  }

  @Override
  public final void addInput(int inputIndex, Batch batch) {
    if (remainingBypassRowCount > 0 || mustBypass(batch)) {
      remainingBypassRowCount -= batch.rowCount();
      context.emitBatch(bypassRows(batch));
      return;
    }
    reduceRows(batch);
    inputRowCount += batch.rowCount();
    if (table.getRowCount() >= getRowLimit()) {
      finishInputs();
    }
  }

  @Override
  public final void finishInputs() {
    nextEmittedRow = inputRowCount > 0 && table.getRowCount() > 0 ? 0 : -1;
  }

  @Override
  public final boolean hasPendingWork() {
    return nextEmittedRow >= 0;
  }

  @Override
  public final void runStep() {
    int count = table.scanRowsWithinLimit(nextEmittedRow, rows);
    nextEmittedRow += count;
    Batch reduced = readReducedRows(count);
    outputRowCount += reduced.rowCount();
    context.emitBatch(reduced);
    if (nextEmittedRow == table.getRowCount()) {
      if (mayBypass() && inputRowCount < MIN_REDUCTION_FACTOR * outputRowCount) {
        remainingBypassRowCount = BYPASS_FACTOR * inputRowCount;
      }
      resetTable(outputRowCount);
      inputRowCount = outputRowCount = 0;
      nextEmittedRow = -1;
    }
  }
}
