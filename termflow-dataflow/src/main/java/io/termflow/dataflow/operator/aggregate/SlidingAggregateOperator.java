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
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link PlanNode.SlidingAggregate}. Its table has the current result of each group, which
 * expires with its latest row. A {@link PaneLog} and {@link ExtremeCandidates} hold what the expiry
 * of earlier rows changes. Checkpoints omit the results that follow from those, unless the table is
 * the task's result.
 */
public final class SlidingAggregateOperator extends TableOperator {
  private static final int ROWS_PER_TOLERATED_EXPIRED_ROW = Thresholds.selectValue(32, 2);

  private static final int PART_PANE_COUNT = Thresholds.selectValue(Batch.TARGET_ROW_COUNT, 7);

  /** The expiry of a new group that so far has only expired rows. */
  private static final long UNUSED = Long.MIN_VALUE;

  private final SlidingLayout calls;
  private final AggregateLayout layout;
  private final boolean isInputReduced;
  private final ExpiryFilter expiry;
  private final PaneBuffer buffer;
  private final @Nullable PaneLog log;
  private final List<ExtremeCandidates> extremes = new ArrayList<>();
  private final PaneConverter converter;

  /** The panes that left {@link #buffer}, and that later steps add to their groups. */
  private final Queue<Panes> pendingPanes = new ArrayDeque<>();

  private int nextPendingPane;

  /**
   * Creates the operator. With {@code isInputReduced}, its input is the output of the pre-reduction
   * of {@link PlanNode.SlidingAggregate#getPanes}.
   */
  public SlidingAggregateOperator(
      OperatorContext context,
      PlanNode.SlidingAggregate node,
      PlanNode.@Nullable Candidates selection,
      boolean isInputReduced) {
    SlidingLayout calls = new SlidingLayout(node);
    super(
        context,
        node,
        calls.createGroupSpec(selection == null ? 0 : 1),
        calls.groups,
        ColumnLists.createRange(calls.groups.keyCount));
    this.calls = calls;
    this.isInputReduced = isInputReduced;
    layout = calls.groups;
    expiry =
        new ExpiryFilter(
            node.input(), new Expression.Column(layout.keyCount, DataType.TIMESTAMPTZ), context);
    buffer = new PaneBuffer(calls.paneCalls, table.getSpace());
    log = calls.sums.calls.isEmpty() ? null : PaneLog.obtainLog(context.state(), table, calls.sums);
    for (PaneExtreme call : calls.extremes) {
      int firstWord =
          table.getTypes().size() + ExtremeCandidates.GROUP_WORD_COUNT * extremes.size();
      extremes.add(ExtremeCandidates.obtainCandidates(context.state(), table, call, firstWord));
    }
    converter = new PaneConverter(context.state(), calls, table, log, extremes);
    if (selection != null) {
      selectCandidates(selection);
    }
  }

  @Override
  public boolean finishRestore(long epoch, long epochTimeMicros) {
    return converter.convertPanes(OperatorContext.getEpochSecond(epochTimeMicros));
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    super.beginEpoch(epoch, epochTimeMicros);
    buffer.beginEpoch();
    if (layout.keyCount == 0
        && context.taskIndex() == 0
        && table.findOrInsertRows(new Batch(1, List.of(), null), rows) > 0) {
      table.setExpiry(rows[0], StateTable.NEVER);
    }
  }

  @Override
  public void addInput(int inputIndex, Batch input) {
    Batch batch = isInputReduced ? input : input.selectColumns(calls.input.inputColumns);
    boolean hasStates = batch.columns().size() > calls.input.types.size();
    long[] seconds = expiry.computeSeconds(batch, timeMicros);
    // Copying the live rows costs more than reducing a few expired ones to panes that are
    // discarded.
    if (clampSeconds(seconds) > batch.rowCount() / ROWS_PER_TOLERATED_EXPIRED_ROW) {
      int columnCount = batch.columns().size();
      batch = expiry.selectLiveRows(batch, ColumnLists.createRange(columnCount), timeMicros);
      seconds = Accumulator.getWords(batch, columnCount);
    }
    if (batch.rowCount() == 0) {
      return;
    }
    findGroups(Batches.selectFirstColumns(batch, layout.keyCount), seconds);
    buffer.addBatch(dropBytes(batch, seconds), hasStates, rows, seconds, table.getRowLimit());
    if (buffer.isFull()) {
      flushInput();
    }
  }

  @Override
  public boolean hasPendingWork() {
    return super.hasPendingWork()
        || !pendingPanes.isEmpty()
        || findDueCandidates() != null
        || (log != null && (log.hasExpiredPanes(getEpochSecond()) || log.hasSecondsToMerge()));
  }

  /** Panes expire before their groups. */
  @Override
  public void runStep() {
    ExtremeCandidates candidates = findDueCandidates();
    if (!pendingPanes.isEmpty()) {
      addNextPanes();
    } else if (candidates != null) {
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
  protected boolean flushInput() {
    pendingPanes.addAll(buffer.takePanes());
    return pendingPanes.isEmpty();
  }

  /** Gives the expired rows the epoch's second, and returns their number. */
  private int clampSeconds(long[] seconds) {
    long epochSecond = getEpochSecond();
    int expiredCount = 0;
    for (int position = 0; position < seconds.length; position++) {
      if (seconds[position] <= epochSecond) {
        seconds[position] = epochSecond;
        expiredCount++;
      }
    }
    return expiredCount;
  }

  /** Stores the group of each live row in {@code rows}, and any row id for an expired one. */
  private void findGroups(Batch keys, long[] seconds) {
    int insertedCount = table.findOrInsertRows(keys, rows);
    IntList unusedGroups = new IntList();
    for (int index = 0; index < insertedCount; index++) {
      int position = table.getInsertedIndexes()[index];
      if (seconds[position] > getEpochSecond()) {
        table.setExpiry(rows[position], seconds[position]);
      } else {
        table.setWord(rows[position], layout.keyCount, UNUSED);
        unusedGroups.add(rows[position]);
      }
    }
    if (unusedGroups.isEmpty()) {
      return;
    }
    for (int position = 0; position < keys.rowCount(); position++) {
      if (seconds[position] > getEpochSecond()
          && table.getWord(rows[position], layout.keyCount) == UNUSED) {
        table.setExpiry(rows[position], seconds[position]);
      }
    }
    int[] deletedGroups =
        Arrays.stream(unusedGroups.getArray(), 0, unusedGroups.size())
            .filter(group -> table.getWord(group, layout.keyCount) == UNUSED)
            .toArray();
    table.deleteRows(deletedGroups, deletedGroups.length);
  }

  /**
   * Adds the next part of the first {@link #pendingPanes}. Each call makes a pass over the part's
   * groups, which stay in the processor's cache.
   */
  private void addNextPanes() {
    Panes panes = pendingPanes.element();
    long[] seconds = panes.seconds();
    int start = nextPendingPane;
    while (start < seconds.length && seconds[start] <= getEpochSecond()) {
      start++;
    }
    int end = Math.min(seconds.length, start + PART_PANE_COUNT);
    // Dividing a short second would give it a further segment.
    while (end < seconds.length
        && seconds[start] != seconds[end]
        && seconds[end - 1] == seconds[end]) {
      end--;
    }
    if (start < end) {
      addLivePanes(panes.copyRange(start, end, panes.fields().length));
    }
    nextPendingPane = end;
    if (end == seconds.length) {
      pendingPanes.remove();
      nextPendingPane = 0;
    }
  }

  private void addLivePanes(Panes panes) {
    table.prefetchRows(panes.groups(), panes.getCount());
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
  private static Batch dropBytes(Batch batch, long[] anyValues) {
    return new Batch(
        batch.rowCount(),
        batch.columns().stream()
            .map(
                column ->
                    column instanceof LongVector
                        ? column
                        : new LongVector(anyValues, column.nulls()))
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
