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
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maintains window functions and ordered aggregates. It stores only its input: it evaluates the
 * calls on the old and on the new rows of each slice that {@link GroupSlicer} selects, and emits
 * the difference. Unless all frames are short, a slice is a whole group. Sorting and evaluation
 * proceed in bounded steps; the linear passes between them take one step per slice.
 */
public final class WindowOperator implements Operator {
  private static final int MAX_SLICE_ROW_COUNT = 1 << 24;

  private final OperatorContext context;
  private final PlanNode.Window window;
  private final List<DataType> inputTypes;
  private final KeyedRows input;
  private final GroupSlicer slicer;
  private final FailureSite failures;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] firstRows = new int[Batch.TARGET_ROW_COUNT];

  /** The changed rows of each group, by the first row of its chain. */
  private final LinkedHashMap<Integer, IntList> changedGroups = new LinkedHashMap<>();

  private final ArrayDeque<int[]> slices = new ArrayDeque<>();
  private GroupSlicer.@Nullable PendingGroup pendingGroup;
  private @Nullable GroupDifference pendingDifference;
  private boolean isFinishing;
  private int touchedIndex;

  public WindowOperator(OperatorContext context, PlanNode.Window window) {
    this.context = context;
    this.window = window;
    failures = context.failures().createGroupSite(window);
    inputTypes = window.input().getOutputTypes();
    input =
        new KeyedRows(
            context,
            new PlanNode.JoinInput(
                window.input(), window.groupKeys(), window.expiry(), window.partitionKeys()),
            false);
    slicer = new GroupSlicer(input, window);
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    input.beginEpoch(timeMicros);
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    input.addChanges(batch);
  }

  @Override
  public void finishInputs() {
    isFinishing = !input.getTouchedRows().isEmpty();
    touchedIndex = 0;
  }

  @Override
  public boolean hasPendingWork() {
    return isFinishing || input.hasExpiredRows();
  }

  @Override
  public void runStep() {
    if (!isFinishing) {
      input.expireRows();
    } else if (touchedIndex < input.getTouchedRows().size()) {
      findChangedGroups();
    } else if (pendingDifference != null) {
      emitChanges(pendingDifference);
    } else if (hasUnreadSlices()) {
      evaluateSlices();
    } else {
      int count = input.takeTouchedRows(rows);
      for (int index = 0; index < count; index++) {
        input.applyDelta(rows[index]);
      }
      input.finishRows(rows, count);
      isFinishing = !input.getTouchedRows().isEmpty();
    }
  }

  private void findChangedGroups() {
    IntList touchedRows = input.getTouchedRows();
    int count = 0;
    for (int end = Math.min(touchedRows.size(), touchedIndex + rows.length);
        touchedIndex < end;
        touchedIndex++) {
      rows[count] = touchedRows.get(touchedIndex);
      count += input.getDelta(rows[count]) != 0 ? 1 : 0;
    }
    input.findChains(input.gatherKeys(rows, count), firstRows);
    for (int index = 0; index < count; index++) {
      changedGroups.computeIfAbsent(firstRows[index], _ -> new IntList()).add(rows[index]);
    }
  }

  private void evaluateSlices() {
    IntList storedRows = new IntList();
    IntList sliceEnds = new IntList();
    while (storedRows.size() < Batch.TARGET_ROW_COUNT
        && hasUnreadSlices()
        && (!slices.isEmpty() || sliceNextGroup())) {
      for (int row : slices.removeFirst()) {
        storedRows.add(row);
      }
      sliceEnds.add(storedRows.size());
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
    return !slices.isEmpty() || pendingGroup != null || !changedGroups.isEmpty();
  }

  /** Returns false if the group needs further steps. */
  private boolean sliceNextGroup() {
    if (pendingGroup == null) {
      Map.Entry<Integer, IntList> group = changedGroups.pollFirstEntry();
      pendingGroup = slicer.startGroup(group.getKey(), group.getValue());
    }
    if (slicer.runStep(pendingGroup, slices)) {
      pendingGroup = null;
    }
    return pendingGroup == null;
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
