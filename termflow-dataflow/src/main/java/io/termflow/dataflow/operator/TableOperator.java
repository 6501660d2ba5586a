package io.termflow.dataflow.operator;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.failure.FailureSearch;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.result.ResultTable;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.UndoLog;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An operator whose output is a function of the rows of one table. It expires rows when an epoch
 * begins, and when the input ends it emits the difference between each changed row and its image in
 * the undo log, so its output is consolidated. If the table itself serves as the task's result, or
 * as a {@link SharedTable}, it emits nothing.
 */
public abstract class TableOperator implements Operator {
  protected final OperatorContext context;
  protected final StateTable table;
  protected final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  protected long timeMicros;
  private final int[] images = new int[Batch.TARGET_ROW_COUNT];
  private final OutputFailures failures;
  private final FailureTable failureTable;
  private final ProjectedReader projection;

  private final @Nullable ResultTable resultTable;
  private final @Nullable SharedTable sharedTable;
  private final RowReader reader;
  private @Nullable CandidateSet candidates;
  private boolean isExpiring;

  /** Whether the result could have failing rows when the epoch began. */
  private boolean canImagesFail;

  private int nextChange = -1;

  /**
   * Creates the operator's table.
   *
   * @param keyColumns for each column of the table's unique key, the output column that equals it
   */
  protected TableOperator(
      OperatorContext context,
      PlanNode node,
      TableSpec spec,
      RowReader reader,
      List<Integer> keyColumns) {
    this.context = context;
    this.reader = reader;
    failures = new OutputFailures(context, node, reader);
    failureTable = context.failures().getTable();

    List<Expression> expressions = context.resultColumns();
    projection =
        new ProjectedReader(reader, node, expressions == null ? List.of() : expressions, context);
    List<Integer> resultColumns = projection.getProjectedColumns();
    // Otherwise the first result column would have no index.
    boolean isResult =
        resultColumns.isEmpty()
            || keyColumns.isEmpty()
            || keyColumns.contains(resultColumns.getFirst());
    List<Integer> lookupKeys = context.lookupKeys();
    if (lookupKeys != null && lookupKeys.size() < keyColumns.size()) {
      spec.setChainColumns(ColumnLists.findIndexes(keyColumns, lookupKeys));
    }
    if (expressions != null && isResult) {
      if (keyColumns.size() > 1 && !resultColumns.isEmpty()) {
        spec.setChainColumns(List.of(keyColumns.indexOf(resultColumns.getFirst())));
      }
      table = context.state().createTable(spec.setHistory(TableSpec.History.VERSIONS));
      resultTable =
          new ResultTable(
              table,
              projection,
              expressions.stream().map(Expression::type).toList(),
              resultColumns,
              keyColumns,
              this::retainValidRows,
              failureTable::hasResultFailed);
    } else {
      table = context.state().createTable(spec.setHistory(TableSpec.History.EPOCH));
      resultTable = null;
    }
    sharedTable =
        lookupKeys == null
            ? null
            : new SharedTable(table, reader, keyColumns, lookupKeys, this::hasOutput);
  }

  /** Names the filter without now(), or the projection, that receives the output. */
  public final void setConsumer(PlanNode.Unary consumer) {
    failures.setConsumer(consumer);
  }

  /**
   * Emits only the rows that {@code node} requires. The table is neither shared nor the result, and
   * its last column is an unused word.
   */
  protected final void selectCandidates(PlanNode.Candidates node) {
    candidates = new CandidateSet(node, this, reader, failures);
  }

  /** Requires a context with {@link OperatorContext#lookupKeys}. */
  public final SharedTable getSharedTable() {
    return requireNonNull(sharedTable);
  }

  /** Returns null unless the operator's table is the task's result. */
  public final @Nullable ResultTable getResultTable() {
    return resultTable;
  }

  /**
   * Returns true only if rows need no {@link #finishRows}, are all visible, and rarely change back.
   */
  protected boolean isInputAppendOnly() {
    return false;
  }

  /** Applies buffered input to the table, before the epoch's changes are collected. */
  protected void flushInput() {}

  /** Handles {@code rows[0..count)}, whose expiry is due. */
  protected void expireRows(int count) {
    table.deleteRows(rows, count);
  }

  /** Completes the changed live {@code rows[0..count)}, which it may delete or overwrite. */
  protected void finishRows(int count) {}

  /**
   * Called in every epoch of an operator that emits rows, once its changes, if any, are emitted.
   */
  protected void finishChanges() {}

  /** Returns whether {@link #isVisible} can be false. */
  protected boolean canHideRows() {
    return candidates != null;
  }

  /** Returns whether an existing row yields output. */
  protected boolean isVisible(RowStore store, int row) {
    return candidates == null || candidates.isCandidate(store, row);
  }

  /** Returns whether a row whose columns differ from its image yields the same output. */
  protected boolean hasSameOutput(RowStore imageStore, int image, int row) {
    return false;
  }

  /** Raises the errors that reading the output of {@code rows[0..count)} would raise. */
  protected void checkOutput(RowStore store, int[] checkedRows, int count) {}

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    timeMicros = epochTimeMicros;
    isExpiring = table.hasExpiredRows(getEpochSecond());
  }

  @Override
  public final void finishInputs() {
    flushInput();
    canImagesFail = failureTable.hasResultFailed();
    if (sharedTable != null) {
      sharedTable.clearChanges();
      sharedTable.setEveryRowOutput(!canHideRows() && !canImagesFail);
    }
    nextChange = table.getUndoLog().getChangeCount() > 0 ? 0 : -1;
    if (nextChange < 0) {
      finishEmission();
    }
  }

  @Override
  public boolean hasPendingWork() {
    return isExpiring || nextChange >= 0 || (candidates != null && candidates.isScanning());
  }

  @Override
  public void runStep() {
    if (isExpiring) {
      expireRows(table.pollExpiredRows(getEpochSecond(), rows));
      isExpiring = table.hasExpiredRows(getEpochSecond());
      return;
    }
    if (candidates != null && candidates.isScanning()) {
      candidates.runScanStep(rows);
      return;
    }
    if (resultTable != null && isInputAppendOnly() && !canImagesFail) {
      checkChangedRows();
      return;
    }
    UndoLog undoLog = table.getUndoLog();
    int maxEndChange = Math.min(undoLog.getChangeCount(), nextChange + rows.length);
    GatherLimit limit = new GatherLimit(table);
    int endChange = nextChange;
    int liveCount = 0;
    for (; endChange < maxEndChange && !limit.isReached(); endChange++) {
      int image = undoLog.getImage(endChange);
      int row = undoLog.getRow(image);
      if (undoLog.isLive(image)) {
        limit.addRow(undoLog.getImages(), image);
      }
      if (table.isLive(row)) {
        limit.addRow(table, row);
        rows[liveCount++] = row;
      }
    }
    table.prefetchRows(rows, liveCount);
    finishRows(liveCount);
    if (candidates != null) {
      candidates.updateFlags(nextChange, endChange, rows);
    }
    emitChanges(undoLog, endChange);
    nextChange = endChange == undoLog.getChangeCount() ? -1 : endChange;
    if (nextChange < 0) {
      finishEmission();
    }
  }

  protected final long getEpochSecond() {
    return OperatorContext.getEpochSecond(timeMicros);
  }

  private void finishEmission() {
    finishChanges();
    if (candidates != null) {
      candidates.planScan();
    }
  }

  /** Visits the changes in the order of their row ids, and leaves the undo log untouched. */
  private void checkChangedRows() {
    int scannedCount = table.scanChangedRows(nextChange, rows);
    GatherLimit limit = new GatherLimit(table);
    int count = 0;
    int liveCount = 0;
    for (; count < scannedCount && !limit.isReached(); count++) {
      if (table.isLive(rows[count])) {
        limit.addRow(table, rows[count]);
        rows[liveCount++] = rows[count];
      }
    }
    nextChange = count == scannedCount && count < rows.length ? -1 : rows[count - 1] + 1;
    recordResultFailures(table, rows, liveCount, 1);
  }

  private void emitChanges(UndoLog undoLog, int endChange) {
    RowStore imageStore = undoLog.getImages();
    IntList sharedChanges = new IntList();
    int imageCount = 0;
    int rowCount = 0;
    for (int change = nextChange; change < endChange; change++) {
      int image = undoLog.getImage(change);
      int row = undoLog.getRow(image);
      boolean wasLive = undoLog.isLive(image);
      boolean isLive = table.isLive(row);
      if (wasLive && isLive) {
        if (table.hasSameColumns(row, imageStore, image)) {
          table.markUnchanged(row);
          continue;
        }
        if (table.hasDerivedColumns() && table.hasSameStoredColumns(row, imageStore, image)) {
          table.markUnchanged(row);
        }
        if (resultTable == null
            && isVisible(imageStore, image) == isVisible(table, row)
            && hasSameOutput(imageStore, image, row)) {
          continue;
        }
      }
      if (sharedTable != null) {
        sharedChanges.add(image);
      }
      if (wasLive && isVisible(imageStore, image)) {
        images[imageCount++] = image;
      }
      if (isLive && isVisible(table, row)) {
        rows[rowCount++] = row;
      }
    }
    if (resultTable != null || sharedTable != null) {
      if (canImagesFail) {
        recordResultFailures(imageStore, images, imageCount, -1);
      }
      recordResultFailures(table, rows, rowCount, 1);
      for (int index = 0; index < sharedChanges.size(); index++) {
        getSharedTable().addChange(sharedChanges.get(index));
      }
      return;
    }
    failures.retractRows(imageStore, images, imageCount);
    failures.insertRows(table, rows, rowCount);
  }

  private Map<Integer, TermflowException> findResultFailures(
      RowStore store, int[] checkedRows, int count) {
    return FailureSearch.findFailures(
        count,
        (start, end) -> {
          int[] range = start == 0 ? checkedRows : Arrays.copyOfRange(checkedRows, start, end);
          checkOutput(store, range, end - start);
          projection.checkRows(store, range, end - start);
        });
  }

  private void recordResultFailures(RowStore store, int[] checkedRows, int count, int sign) {
    findResultFailures(store, checkedRows, count)
        .forEach(
            (position, error) -> {
              failures.addRow(store, checkedRows[position], sign, error);
              failureTable.markResultFailed();
              if (sharedTable != null) {
                sharedTable.setEveryRowOutput(false);
              }
            });
  }

  private int retainValidRows(RowStore store, int[] readRows, int count) {
    return failureTable.hasResultFailed()
        ? FailureSearch.removePositions(readRows, count, findResultFailures(store, readRows, count))
        : count;
  }

  private boolean hasOutput(RowStore store, int row) {
    return isVisible(store, row)
        && (!failureTable.hasResultFailed()
            || findResultFailures(store, new int[] {row}, 1).isEmpty());
  }
}
