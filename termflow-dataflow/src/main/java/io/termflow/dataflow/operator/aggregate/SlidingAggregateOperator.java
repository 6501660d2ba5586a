package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.TableOperator;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link PlanNode.SlidingAggregate}. Its table has the current result of each group, which
 * expires with its latest row. A {@link PaneLog} and {@link ExtremeCandidates} hold what the expiry
 * of earlier rows changes. Checkpoints omit the results that follow from those, unless the table is
 * the task's result.
 */
public final class SlidingAggregateOperator extends TableOperator {
  private final SlidingLayout calls;
  private final AggregateLayout layout;
  private final boolean isInputReduced;
  private final ExpiryFilter expiry;
  private final PaneBuffer buffer;
  private final @Nullable PaneLog log;
  private final List<ExtremeCandidates> extremes = new ArrayList<>();
  private final PaneConverter converter;

  /**
   * Creates the operator. With {@code isInputReduced}, its input is the output of the pre-reduction
   * of {@link PlanNode.SlidingAggregate#getPanes}.
   */
  public SlidingAggregateOperator(
      OperatorContext context, PlanNode.SlidingAggregate node, boolean isInputReduced) {
    SlidingLayout calls = new SlidingLayout(node);
    super(
        context,
        node,
        calls.createGroupSpec(),
        calls.groups,
        ColumnLists.createRange(calls.groups.keyCount));
    this.calls = calls;
    this.isInputReduced = isInputReduced;
    layout = calls.groups;
    expiry =
        new ExpiryFilter(
            node.input(), new Expression.Column(layout.keyCount, DataType.TIMESTAMPTZ), context);
    buffer = new PaneBuffer(calls.paneCalls);
    log = calls.sums.calls.isEmpty() ? null : PaneLog.obtainLog(context.state(), table, calls.sums);
    for (PaneExtreme call : calls.extremes) {
      int firstWord = layout.types.size() + ExtremeCandidates.GROUP_WORD_COUNT * extremes.size();
      extremes.add(ExtremeCandidates.obtainCandidates(context.state(), table, call, firstWord));
    }
    converter = new PaneConverter(context.state(), calls, table, log, extremes);
  }

  @Override
  public boolean finishRestore(long epoch, long epochTimeMicros) {
    return converter.convertPanes(OperatorContext.getEpochSecond(epochTimeMicros));
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    super.beginEpoch(epoch, epochTimeMicros);
    if (layout.keyCount == 0
        && context.taskIndex() == 0
        && table.findOrInsertRows(new Batch(1, List.of(), null), rows) > 0) {
      table.setExpiry(rows[0], StateTable.NEVER);
    }
  }

  @Override
  public void addInput(int inputIndex, Batch input) {
    Batch batch = isInputReduced ? input : input.selectColumns(calls.input.inputColumns);
    int columnCount = batch.columns().size();
    Batch live = expiry.selectLiveRows(batch, ColumnLists.createRange(columnCount), timeMicros);
    if (live.rowCount() == 0) {
      return;
    }
    long[] seconds = Accumulator.getWords(live, columnCount);
    layout.insertGroups(table, Batches.selectFirstColumns(live, layout.keyCount), seconds, rows);
    buffer.addBatch(dropBytes(live), columnCount > calls.input.types.size(), rows, seconds);
    if (buffer.isFull()) {
      flushInput();
    }
  }

  @Override
  public boolean hasPendingWork() {
    return super.hasPendingWork()
        || findDueCandidates() != null
        || (log != null && (log.hasExpiredPanes(getEpochSecond()) || log.hasSecondsToMerge()));
  }

  /** Panes expire before their groups. */
  @Override
  public void runStep() {
    ExtremeCandidates candidates = findDueCandidates();
    if (candidates != null) {
      candidates.expireValues(getEpochSecond());
    } else if (log != null && log.hasExpiredPanes(getEpochSecond())) {
      log.expirePanes(getEpochSecond());
    } else if (log != null && log.hasSecondsToMerge()) {
      log.mergeSegments();
    } else {
      super.runStep();
    }
  }

  @Override
  protected void flushInput() {
    if (buffer.isEmpty()) {
      return;
    }
    Panes panes = buffer.takePanes();
    layout.extendGroups(table, panes.groups(), panes.seconds(), panes.getCount());
    for (PaneExtreme call : calls.monotonicExtremes) {
      call.extreme.addValues(table, panes.groups(), panes.getCount(), call.readValues(panes));
    }
    extremes.forEach(candidates -> candidates.addPanes(panes));
    if (log != null) {
      log.addPanes(panes, getEpochSecond());
    }
  }

  @Override
  protected boolean isInputAppendOnly() {
    return true;
  }

  @Override
  protected boolean hasSameOutput(RowStore imageStore, int image, int row) {
    return layout.hasSameOutput(imageStore, image, table, row);
  }

  @Override
  protected void checkOutput(RowStore store, int[] checkedRows, int count) {
    layout.checkOutputs(store, checkedRows, count);
  }

  /** Keeps only the NULL flags of BYTES columns, which is all that a call reads of them. */
  private static Batch dropBytes(Batch batch) {
    long[] values = Accumulator.getWords(batch, batch.columns().size() - 1);
    return new Batch(
        batch.rowCount(),
        batch.columns().stream()
            .map(
                column ->
                    column instanceof LongVector ? column : new LongVector(values, column.nulls()))
            .toList(),
        batch.weights());
  }

  private @Nullable ExtremeCandidates findDueCandidates() {
    for (ExtremeCandidates candidates : extremes) {
      if (candidates.hasDueChecks(getEpochSecond())) {
        return candidates;
      }
    }
    return null;
  }
}
