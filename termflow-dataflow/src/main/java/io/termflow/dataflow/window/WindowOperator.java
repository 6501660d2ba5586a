package io.termflow.dataflow.window;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Maintains window functions and ordered aggregates. It stores only its input: for each group that
 * changed, it evaluates the calls on the old and on the new rows, and emits the difference. The
 * work is therefore proportional to the size of the changed groups, and a step is never smaller
 * than one group.
 */
public final class WindowOperator implements Operator {
  private static final int MAX_GROUP_ROW_COUNT = 1 << 24;

  private final OperatorContext context;
  private final PlanNode.Window window;
  private final List<DataType> inputTypes;
  private final List<SortKey> totalOrder;
  private final KeyedRows input;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];

  /** The first rows of the changed groups, which are stable until rows are deleted. */
  private final BitSet changedGroups = new BitSet();

  private boolean isFinishing;
  private int touchedIndex;
  private int nextGroup;

  public WindowOperator(OperatorContext context, PlanNode.Window window) {
    this.context = context;
    this.window = window;
    inputTypes = window.input().getOutputTypes();
    totalOrder =
        Stream.concat(
                window.order().stream(),
                IntStream.range(0, inputTypes.size())
                    .mapToObj(column -> new SortKey(column, false, false)))
            .toList();
    input =
        new KeyedRows(
            context,
            new PlanNode.JoinInput(
                window.input(), window.groupKeys(), window.expiry(), window.partitionKeys()),
            false);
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
    nextGroup = 0;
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
    } else if (!changedGroups.isEmpty()) {
      updateGroups();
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
    input.findChains(input.gatherKeys(rows, count), rows);
    for (int index = 0; index < count; index++) {
      changedGroups.set(rows[index]);
    }
  }

  private void updateGroups() {
    IntList storedRows = new IntList();
    IntList groupEnds = new IntList();
    while (storedRows.size() < Batch.TARGET_ROW_COUNT && !changedGroups.isEmpty()) {
      nextGroup = changedGroups.nextSetBit(nextGroup);
      changedGroups.clear(nextGroup);
      for (int row = nextGroup; row >= 0; row = input.getNextInChain(row)) {
        storedRows.add(row);
      }
      groupEnds.add(storedRows.size());
    }
    Batch batch = input.gatherRows(storedRows.getArray(), storedRows.size());
    RowOrder order = new RowOrder(batch, inputTypes, totalOrder);
    GroupDifference difference = new GroupDifference(window, batch, inputTypes);
    for (int group = 0; group < groupEnds.size(); group++) {
      int[] sortedRows =
          IntStream.range(group == 0 ? 0 : groupEnds.get(group - 1), groupEnds.get(group))
              .boxed()
              .sorted(order::compareRowsTotally)
              .mapToInt(Integer::intValue)
              .toArray();
      difference.addGroup(
          sortedRows,
          repeatRows(sortedRows, storedRows, false),
          repeatRows(sortedRows, storedRows, true));
    }
    context.emitBatch(difference.buildBatch());
  }

  /** Lists each row as often as the old or the new multiset contains it. */
  private int[] repeatRows(int[] sortedRows, IntList storedRows, boolean isNew) {
    IntList repeated = new IntList();
    for (int row : sortedRows) {
      long weight =
          input.getWeight(storedRows.get(row)) + (isNew ? input.getDelta(storedRows.get(row)) : 0);
      if (weight > MAX_GROUP_ROW_COUNT - repeated.size()) {
        throw new TermflowException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a window partition or ordered aggregate has more than "
                + MAX_GROUP_ROW_COUNT
                + " rows");
      }
      for (long copy = 0; copy < weight; copy++) {
        repeated.add(row);
      }
    }
    return Arrays.copyOf(repeated.getArray(), repeated.size());
  }
}
