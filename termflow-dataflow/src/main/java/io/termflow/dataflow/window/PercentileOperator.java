package io.termflow.dataflow.window;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.state.IntList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maintains percentiles by weighted position, at a logarithmic cost for each changed distinct row
 * and each changed group. It stores the same table as {@link WindowOperator}.
 */
public final class PercentileOperator implements Operator {
  /** {@code oldResult} is null if the group was empty or failed; {@code row} is any of its rows. */
  private record ChangedGroup(int row, @Nullable List<Value> oldResult) {}

  private static final int STEP_ROW_COUNT = 1024;

  private final OperatorContext context;
  private final PlanNode.Window window;
  private final List<DataType> outputTypes;
  private final FailureSite failures;
  private final OrderedRows index;
  private final IntList changedRows = new IntList();
  private final LinkedHashMap<Integer, ChangedGroup> changedGroups = new LinkedHashMap<>();
  private boolean isFinishing;

  public PercentileOperator(OperatorContext context, PlanNode.Window window) {
    this.context = context;
    this.window = window;
    outputTypes = window.getOutputTypes();
    failures = context.failures().createGroupSite(window);
    index = WindowOperator.createIndex(context, window, true);
  }

  /** Returns whether the node has only percentiles . */
  public static boolean canExecute(PlanNode.Window window) {
    return window.isRowPerGroup()
        && window.order().size() == 1
        && window.calls().stream()
            .allMatch(
                call ->
                    switch (call.kind()) {
                      case PERCENTILE_CONT, PERCENTILE_DISC -> true;

                      default -> false;
                    });
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    index.rows.beginEpoch(timeMicros);
    isFinishing = false;
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    index.rows.addChanges(batch);
  }

  @Override
  public void finishInputs() {
    isFinishing = true;
  }

  @Override
  public boolean hasPendingWork() {
    return isFinishing ? index.hasChanges() : index.rows.hasExpiredRows();
  }

  @Override
  public void runStep() {
    if (!isFinishing) {
      index.rows.expireRows();
    } else if (!changedRows.isEmpty()) {
      updateWeights();
    } else if (index.hasUnlinkedChanges()) {
      index.linkChangedRows(changedRows);
    } else if (!changedGroups.isEmpty()) {
      emitChanges();
    } else {
      index.finishChangedRows();
    }
  }

  private void updateWeights() {
    for (int count = 0; count < STEP_ROW_COUNT && !changedRows.isEmpty(); count++) {
      int row = changedRows.removeLast();
      changedGroups.computeIfAbsent(
          index.tree.getGroup(row), _ -> new ChangedGroup(row, evaluateGroup(row, -1)));
      index.tree.addWeight(row, index.rows.getDelta(row));
    }
  }

  private void emitChanges() {
    List<List<Value>> oldResults = new ArrayList<>();
    List<List<Value>> newResults = new ArrayList<>();
    for (int count = 0; count < STEP_ROW_COUNT && !changedGroups.isEmpty(); count++) {
      ChangedGroup group = changedGroups.pollFirstEntry().getValue();
      List<Value> result = evaluateGroup(group.row, 1);
      if (group.oldResult != null && !group.oldResult.equals(result)) {
        oldResults.add(group.oldResult);
      }
      if (result != null && !result.equals(group.oldResult)) {
        newResults.add(result);
      }
    }
    context.emitBatch(Batch.fromRows(outputTypes, oldResults).negateWeights());
    context.emitBatch(Batch.fromRows(outputTypes, newResults));
  }

  /**
   * Returns the output of the row's group, if it has one; a failure is recorded with {@code
   * weight}.
   */
  private @Nullable List<Value> evaluateGroup(int row, long weight) {
    int group = index.tree.getGroup(row);
    long rowCount = index.tree.getGroupWeight(group);
    if (rowCount == 0) {
      return null;
    }
    List<Value> result = new ArrayList<>(outputTypes.size());
    window.groupKeys().forEach(column -> result.add(readValue(row, column)));
    SortKey key = window.order().getFirst();
    long boundary =
        index.tree.sumPrefixWeight(
            group,
            member -> index.rows.getStore().isNull(member, key.column()) == key.areNullsFirst());
    long start = key.areNullsFirst() ? boundary : 0;
    long valueCount = key.areNullsFirst() ? rowCount - boundary : boundary;
    try {
      for (WindowCall call : window.calls()) {
        result.add(
            valueCount == 0
                ? Value.NULL
                : OrderedSetAggregates.computePercentile(
                    call,
                    valueCount,
                    (column, position) ->
                        readValue(index.tree.findRowAt(group, start + position), column)));
      }
    } catch (TermflowException error) {
      failures.addRow(index.rows.gatherKeys(new int[] {row}, 1), 0, weight, error);
      return null;
    }
    return result;
  }

  private Value readValue(int row, int column) {
    return index.rows.getStore().gatherColumn(column, new int[] {row}, 1).getValue(0);
  }
}
