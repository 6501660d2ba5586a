package io.termflow.dataflow.window;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.failure.FailureSite;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains window functions and ordered aggregates. It stores only its input: it evaluates the
 * calls on the old and on the new rows of each slice that {@link GroupSlicer} selects, and emits
 * the difference. Unless all frames are short, a slice is a whole group. Evaluation proceeds in
 * bounded steps; the linear passes before it take one step per slice.
 */
public final class WindowOperator implements Operator {
  private static final int MAX_SLICE_ROW_COUNT = 1 << 24;

  private final OperatorContext context;
  private final PlanNode.Window window;
  private final List<DataType> inputTypes;
  private final KeyedRows input;
  private final GroupSlicer slicer;
  private final FailureSite failures;
  private final OrderedRows index;
  private @Nullable GroupDifference pendingDifference;
  private boolean isFinishing;

  public WindowOperator(OperatorContext context, PlanNode.Window window) {
    this.context = context;
    this.window = window;
    failures = context.failures().createGroupSite(window);
    inputTypes = window.input().getOutputTypes();
    index = createIndex(context, window, false);
    input = index.rows;
    slicer = new GroupSlicer(index, window);
  }

  static OrderedRows createIndex(
      OperatorContext context, PlanNode.Window window, boolean hasTotals) {
    return new OrderedRows(
        context,
        new PlanNode.JoinInput(
            window.input(),
            window.groupKeys(),
            window.expiry(),
            window.partitionKeys(),
            window.isInputAppendOnly()),
        Stream.concat(window.order().stream(), window.tieBreakers().stream()).toList(),
        hasTotals);
  }

  @Override
  public boolean finishRestore(long epoch, long timeMicros) {
    return index.finishRestore();
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    input.beginEpoch(timeMicros);
    slicer.beginEpoch();
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    input.addChanges(batch);
  }

  @Override
  public void finishInputs() {
    isFinishing = !input.getTouchedRows().isEmpty();
  }

  @Override
  public boolean hasPendingWork() {
    return isFinishing || input.hasExpiredRows();
  }

  @Override
  public void runStep() {
    if (!isFinishing) {
      input.expireRows();
    } else if (index.hasUnlinkedChanges()) {
      index.linkChangedRows(slicer.changedRows);
    } else if (pendingDifference != null) {
      emitChanges(pendingDifference);
    } else if (hasUnreadSlices()) {
      evaluateSlices();
    } else {
      index.finishChangedRows();
      isFinishing = !input.getTouchedRows().isEmpty();
    }
  }

  private void evaluateSlices() {
    IntList storedRows = new IntList();
    IntList sliceEnds = new IntList();
    while (storedRows.size() < Batch.TARGET_ROW_COUNT && hasUnreadSlices()) {
      if (slicer.appendNextSlice(storedRows)) {
        sliceEnds.add(storedRows.size());
      }
    }
    GroupDifference difference =
        new GroupDifference(
            window,
            input.gatherRows(storedRows.getArray(), storedRows.size()),
            inputTypes,
            failures);
    for (int slice = 0, start = 0; slice < sliceEnds.size(); start = sliceEnds.get(slice++)) {
      int end = sliceEnds.get(slice);
      difference.addGroup(
          repeatRows(storedRows, start, end, false), repeatRows(storedRows, start, end, true));
    }
    emitChanges(difference);
  }

  private boolean hasUnreadSlices() {
    return !slicer.changedRows.isEmpty();
  }

  private void emitChanges(GroupDifference difference) {
    context.emitBatch(difference.computeBatch());
    pendingDifference = difference.isFinished() ? null : difference;
  }

  /** Lists each index of {@code storedRows} as often as the old or new multiset has its row. */
  private int[] repeatRows(IntList storedRows, int start, int end, boolean isNew) {
    IntList repeated = new IntList();
    for (int index = start; index < end; index++) {
      long weight =
          isNew
              ? input.getNewWeight(storedRows.get(index))
              : input.getWeight(storedRows.get(index));
      if (weight > MAX_SLICE_ROW_COUNT - repeated.size()) {
        throw new TermflowException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a window partition or ordered aggregate has more than "
                + MAX_SLICE_ROW_COUNT
                + " rows");
      }
      for (long copy = 0; copy < weight; copy++) {
        repeated.add(index);
      }
    }
    return Arrays.copyOf(repeated.getArray(), repeated.size());
  }
}
