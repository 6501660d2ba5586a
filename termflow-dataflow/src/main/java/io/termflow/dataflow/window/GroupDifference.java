package io.termflow.dataflow.window;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes, a batch at a time, the output rows that differ between the old and the new rows of
 * groups.
 */
final class GroupDifference {
  private static final int MIN_PREFIX_DISTANCE = Thresholds.selectValue(32, 1);

  private final PlanNode.Window window;
  private final @Nullable ObjIntConsumer<GroupPrefix> prefixConsumer;
  private final SliceRows sliceRows;
  private final FailureSite failures;
  private final List<DataType> types;
  private final Queue<Group> groups = new ArrayDeque<>();
  private final IntList outputRows = new IntList();
  private final List<VectorBuilder> results = new ArrayList<>();
  private LongVectorBuilder weights = new LongVectorBuilder(0);

  /** {@code sliceRows} holds the sorted, distinct input rows of all groups that will be added. */
  GroupDifference(
      PlanNode.Window window,
      SliceRows sliceRows,
      List<DataType> types,
      FailureSite failures,
      @Nullable ObjIntConsumer<GroupPrefix> prefixConsumer) {
    this.prefixConsumer = prefixConsumer;
    this.failures = failures;
    this.window = window;
    this.sliceRows = sliceRows;
    this.types = types;
  }

  void addGroup(GroupPrefix prefix, RowCopies oldCopies, RowCopies newCopies) {
    if (oldCopies.rows.getSize() > 0 || newCopies.rows.getSize() > 0) {
      groups.add(new Group(prefix, oldCopies, newCopies));
    }
  }

  /** Records {@code weight} failures of the batch's {@code row}, or of its group. */
  void addFailure(int row, long weight, TermflowException error) {
    failures.addRow(gatherOutputColumns(new int[] {row}, 1), 0, weight, error);
  }

  boolean isFinished() {
    return groups.isEmpty();
  }

  /** Evaluates the next rows, and returns their changes. */
  Batch computeBatch() {
    outputRows.clear();
    weights = new LongVectorBuilder(0);
    results.clear();
    window
        .calls()
        .forEach(call -> results.add(VectorBuilder.create(call.type(), Batch.TARGET_ROW_COUNT)));
    GatherLimit limit = new GatherLimit(sliceRows.store());
    for (int count = 0;
        count < Batch.TARGET_ROW_COUNT && !limit.isReached() && !groups.isEmpty();
        count++) {
      if (!groups.element().evaluateRow(limit)) {
        groups.remove();
      }
    }

    List<Vector> columns =
        new ArrayList<>(gatherOutputColumns(outputRows.getArray(), outputRows.size()).columns());
    results.forEach(result -> columns.add(result.build()));
    return new Batch(outputRows.size(), columns, weights.build().values());
  }

  private final class Group {
    private final RowCopies oldCopies;
    private final RowCopies newCopies;
    private final SortedRows newSortedRows;
    private final IntFunction<Value[]> oldValues;
    private final IntFunction<Value[]> newValues;
    private int oldPosition;
    private int newPosition;
    private int lastPrefixLength;

    Group(GroupPrefix prefix, RowCopies oldCopies, RowCopies newCopies) {
      this.oldCopies = oldCopies;
      this.newCopies = newCopies;
      newSortedRows = new SortedRows(sliceRows, types, window.order(), newCopies, prefix);
      oldValues =
          createEvaluator(new SortedRows(sliceRows, types, window.order(), oldCopies, prefix));
      newValues = createEvaluator(newSortedRows);
    }

    /** Returns whether more rows remain. */
    boolean evaluateRow(GatherLimit limit) {
      WordList oldRows = oldCopies.rows;
      WordList newRows = newCopies.rows;
      int oldRow =
          oldPosition < oldRows.getSize() ? oldRows.getInt(oldPosition) : Integer.MAX_VALUE;
      int newRow =
          newPosition < newRows.getSize() ? newRows.getInt(newPosition) : Integer.MAX_VALUE;
      boolean hasOld = window.isRowPerGroup() ? oldRows.getSize() > 0 : oldRow <= newRow;
      boolean hasNew = window.isRowPerGroup() ? newRows.getSize() > 0 : newRow <= oldRow;
      long oldWeight = hasOld ? oldCopies.getWeight(oldPosition) : 0;
      long newWeight = hasNew ? newCopies.getWeight(newPosition) : 0;
      Value[] oldResult =
          hasOld ? evaluateCalls(oldValues, oldPosition++, oldRow, -oldWeight) : null;
      Value[] newResult =
          hasNew ? evaluateCalls(newValues, newPosition++, newRow, newWeight) : null;
      if (Arrays.equals(oldResult, newResult)) {
        addRow(newRow, newResult, newWeight - oldWeight, limit);
      } else {
        addRow(oldRow, oldResult, -oldWeight, limit);
        addRow(newRow, newResult, newWeight, limit);
      }
      if (prefixConsumer != null && newResult != null) {
        offerPrefix(prefixConsumer, newResult);
      }
      return !window.isRowPerGroup()
          && (oldPosition < oldRows.getSize() || newPosition < newRows.getSize());
    }

    private void offerPrefix(ObjIntConsumer<GroupPrefix> consumer, Value[] lastResult) {
      if (newPosition - lastPrefixLength >= MIN_PREFIX_DISTANCE
          && newPosition < newCopies.rows.getSize()
          && newSortedRows.getPeerStart(newPosition) == newPosition) {
        lastPrefixLength = newPosition;
        GroupPrefix base = newSortedRows.prefix;
        consumer.accept(
            new GroupPrefix(
                base.rowCount() + newPosition,
                base.peerGroupCount() + newSortedRows.getPeerGroup(newPosition),
                List.of(lastResult)),
            newCopies.rows.getInt(newPosition));
      }
    }
  }

  private Batch gatherOutputColumns(int[] indexes, int count) {
    return sliceRows.gatherRows(
        window.isRowPerGroup() ? window.groupKeys() : ColumnLists.createRange(types.size()),
        indexes,
        count);
  }

  /** Returns null, and records the batch's {@code row} with {@code weight}, if a call fails. */
  private Value @Nullable [] evaluateCalls(
      IntFunction<Value[]> evaluator, int position, int row, long weight) {
    try {
      return evaluator.apply(position);
    } catch (TermflowException error) {
      addFailure(row, weight, error);
      return null;
    }
  }

  /** Only a call that is evaluated on whole groups can fail here, and then fails for each row. */
  private static IntFunction<Value> prepareCall(
      WindowCall call, SortedRows rows, Value prefixResult) {
    try {
      return WindowFunctions.createEvaluator(call, rows, prefixResult);
    } catch (TermflowException error) {
      return _ -> {
        throw error;
      };
    }
  }

  private IntFunction<Value[]> createEvaluator(SortedRows rows) {
    List<IntFunction<Value>> calls = new ArrayList<>(window.calls().size());
    for (int call = 0; call < window.calls().size(); call++) {
      calls.add(prepareCall(window.calls().get(call), rows, rows.prefix.getResult(call)));
    }
    return position -> {
      Value[] values = new Value[calls.size()];
      for (int call = 0; call < values.length; call++) {
        values[call] = calls.get(call).apply(position);
      }
      return values;
    };
  }

  private void addRow(int row, Value @Nullable [] values, long weight, GatherLimit limit) {
    if (values != null && weight != 0) {
      outputRows.add(row);
      limit.addRow(sliceRows.store(), sliceRows.rowIds().getInt(row));
      weights.appendLong(weight);
      for (int call = 0; call < values.length; call++) {
        results.get(call).appendValue(values[call]);
        if (values[call] instanceof Value.BytesValue bytes) {
          limit.addBytes(bytes.getBytes().length);
        }
      }
    }
  }
}
