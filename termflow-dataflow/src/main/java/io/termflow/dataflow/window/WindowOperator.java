package io.termflow.dataflow.window;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains window functions and ordered aggregates. It stores only its input: it evaluates the
 * calls on the old and on the new rows of each slice that {@link GroupSlicer} selects, and emits
 * the difference. Evaluation proceeds in bounded steps; the linear passes before it take one step
 * per slice.
 */
public final class WindowOperator implements Operator {
  /** Bounds the memory for the evaluation of a whole group. Short frames need no limit. */
  static final int MAX_GROUP_ROW_COUNT = 1 << 24;

  private final OperatorContext context;
  private final PlanNode.Window window;
  private final List<DataType> inputTypes;
  private final KeyedRows input;
  private final GroupSlicer slicer;
  private final FailureSite failures;
  private final OrderedRows index;
  private final SliceMemory memory;
  private final @Nullable ShiftDifference shifts;
  private @Nullable GroupDifference pendingDifference;
  private boolean isFinishing;

  public WindowOperator(OperatorContext context, PlanNode.Window window) {
    this.context = context;
    this.window = window;
    failures = context.failures().createGroupSite(window);
    inputTypes = window.input().getOutputTypes();
    index = createIndex(context, window, false);
    input = index.rows;
    memory = new SliceMemory(input.getStore().getSpace());
    slicer = GroupSlicer.create(index, window);
    shifts = ShiftDifference.canCompute(window) ? new ShiftDifference(window, input) : null;
  }

  /** Returns whether the evaluation of a changed group can start at a {@link GroupPrefix}. */
  public static boolean remembersPrefixes(PlanNode.Window window) {
    return !MarginSlicer.canSlice(window) && SuffixSlicer.areCallsRunning(window);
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
    } else if (slicer.hasUnreadSlices()) {
      evaluateSlices();
    } else {
      index.finishChangedRows();
      isFinishing = !input.getTouchedRows().isEmpty();
    }
  }

  private void evaluateSlices() {
    WordList storedRows = memory.createList(16);
    IntList sliceEnds = new IntList();
    List<GroupPrefix> prefixes = new ArrayList<>();
    GatherLimit limit = new GatherLimit(input.getStore());
    while (storedRows.getSize() < Batch.TARGET_ROW_COUNT
        && !limit.isReached()
        && slicer.hasUnreadSlices()) {
      int sliceStart = storedRows.getSize();
      GroupPrefix prefix = slicer.appendNextSlice(storedRows);
      for (int position = sliceStart; position < storedRows.getSize(); position++) {
        limit.addRow(input.getStore(), storedRows.getInt(position));
      }
      if (prefix != null) {
        sliceEnds.add(storedRows.getSize());
        prefixes.add(prefix);
      }
    }
    if (shifts != null
        && !limit.isReached()
        && shifts.computeChanges(storedRows, sliceEnds) instanceof Batch changes) {
      context.emitBatch(changes);
      memory.freeLists();
      return;
    }
    ObjIntConsumer<GroupPrefix> consumer = slicer.getPrefixConsumer();
    GroupDifference difference =
        new GroupDifference(
            window,
            new SliceRows(input.getStore(), index.tree.order, storedRows, memory),
            inputTypes,
            failures,
            consumer == null
                ? null
                : (prefix, row) -> consumer.accept(prefix, storedRows.getInt(row)));
    for (int slice = 0, start = 0; slice < sliceEnds.size(); start = sliceEnds.get(slice++)) {
      int end = sliceEnds.get(slice);
      difference.addGroup(
          prefixes.get(slice),
          listCopies(difference, storedRows, start, end, false),
          listCopies(difference, storedRows, start, end, true));
    }
    emitChanges(difference);
  }

  private void emitChanges(GroupDifference difference) {
    context.emitBatch(difference.computeBatch());
    pendingDifference = difference.isFinished() ? null : difference;
    if (pendingDifference == null) {
      memory.freeLists();
    }
  }

  /**
   * Lists the indexes in {@code [start, end)} of {@code storedRows} as the old or new multiset has
   * their rows. A group that exceeds the limit is recorded as a failure, and counts as empty.
   */
  private RowCopies listCopies(
      GroupDifference difference, WordList storedRows, int start, int end, boolean isNew) {
    WordList weights = memory.createList(end - start);
    long rowCount = 0;
    int firstIndex = end;
    for (int index = start; index < end; index++) {
      int row = storedRows.getInt(index);
      long weight = isNew ? input.getNewWeight(row) : input.getWeight(row);
      weights.addWord(weight);
      rowCount += Math.min(weight, Integer.MAX_VALUE);
      firstIndex = weight > 0 ? Math.min(index, firstIndex) : firstIndex;
    }
    if (slicer.getCopyMargin() == GroupSlicer.ALL_COPIES && rowCount > MAX_GROUP_ROW_COUNT) {
      difference.addFailure(
          firstIndex,
          isNew ? 1 : -1,
          new TermflowException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a window partition or ordered aggregate has more than "
                  + MAX_GROUP_ROW_COUNT
                  + " rows"));
      weights.removeTail(0);
    }
    return new RowCopies(start, weights, slicer.getCopyMargin(), memory);
  }
}
