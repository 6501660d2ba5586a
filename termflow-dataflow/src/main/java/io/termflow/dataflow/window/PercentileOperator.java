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
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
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

  private static final int STEP_ROW_COUNT = Thresholds.selectValue(256, 3);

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
    } else if (index.hasUnlinkedChanges()) {
      index.linkChangedRows(changedRows);
      if (!index.hasUnlinkedChanges()) {
        sortChangesByGroup();
      }
    } else if (!changedRows.isEmpty()) {
      updateWeights();
      emitChanges();
    } else {
      index.finishChangedRows();
    }
  }

  /**
   * Lets one step evaluate a group before and after its changes, while its rows are in the cache.
   */
  private void sortChangesByGroup() {
    long[] keys = new long[changedRows.size()];
    Arrays.setAll(
        keys,
        position ->
            ((long) index.tree.getGroup(changedRows.get(position)) << Integer.SIZE)
                | changedRows.get(position));
    Arrays.sort(keys);
    changedRows.clear();
    for (long key : keys) {
      changedRows.add((int) key);
    }
  }

  private void updateWeights() {
    int[] rows = new int[Math.min(STEP_ROW_COUNT, changedRows.size())];
    changedRows.removeInto(rows);
    index.tree.prefetchPositions(
        rows,
        rows.length,
        readValue(rows[0], window.calls().getFirst().argumentColumns().getLast())
                instanceof Value.LongValue(long bits)
            ? Double.longBitsToDouble(bits)
            : 0);
    // In this order only the last group can have further changes, so no partial result is emitted.
    for (int position = rows.length - 1; position >= 0; position--) {
      int row = rows[position];
      changedGroups.computeIfAbsent(
          index.tree.getGroup(row), _ -> new ChangedGroup(row, evaluateGroup(row, -1)));
      index.tree.addWeight(row, index.rows.getDelta(row));
    }
  }

  private void emitChanges() {
    List<List<Value>> oldResults = new ArrayList<>();
    List<List<Value>> newResults = new ArrayList<>();
    // The last group may have further changes.
    while (changedGroups.size() > (changedRows.isEmpty() ? 0 : 1)) {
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
    boolean hasNulls =
        index
            .rows
            .getStore()
            .isNull(
                key.areNullsFirst() ? index.tree.getFirst(group) : index.tree.getLast(group),
                key.column());
    long boundary =
        !hasNulls
            ? (key.areNullsFirst() ? 0 : rowCount)
            : index.tree.sumPrefixWeight(
                group,
                member ->
                    index.rows.getStore().isNull(member, key.column()) == key.areNullsFirst());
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
                        // Every row with a value has the same fraction.
                        readValue(
                            !hasNulls && column != call.argumentColumns().getFirst()
                                ? index.tree.findAnyWeightedRow(group)
                                : index.tree.findRowAt(group, start + position),
                            column)));
      }
    } catch (TermflowException error) {
      failures.addRow(index.rows.gatherKeys(new int[] {row}, 1), 0, weight, error);
      return null;
    }
    return result;
  }

  private Value readValue(int row, int column) {
    RowStore store = index.rows.getStore();
    if (store.isNull(row, column)) {
      return Value.NULL;
    }
    return store.getTypes().get(column).isLong()
        ? Value.of(store.getWord(row, column))
        : Value.of(store.getBytes(row, column));
  }
}
