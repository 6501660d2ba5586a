package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.failure.FailureSearch;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.value.SumOverflows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns of an aggregate's table: the group keys, the expiry second if groups expire, and the
 * states of the accumulators. Accumulators read batches of the group keys followed by the distinct
 * arguments. Batches of partial states are recognized by having more columns than that.
 */
final class AggregateLayout implements RowReader {
  final int keyCount;
  final List<Integer> inputColumns;
  final List<Integer> partitionColumns;
  final List<DataType> types;

  /** The accumulators that receive the input. */
  final List<Accumulator> accumulators = new ArrayList<>();

  /** The accumulators whose state a {@link ValueHeap} sets. */
  final List<ExtremeAccumulator> heapAccumulators = new ArrayList<>();

  /** The accumulator of each call. */
  final List<Accumulator> outputs = new ArrayList<>();

  /** The column with the number of rows of a group under retraction; otherwise -1. */
  final int rowCountColumn;

  /** The column of each exact sum that is 0 while the sum is NULL. */
  final int[] sumPresenceColumns;

  private final PlanNode.Aggregate node;
  private final Map<AggregateCall, Accumulator> accumulatorsByCall = new HashMap<>();
  private final boolean mustMarkUpdates;
  private final boolean hasExactFloatSums;

  AggregateLayout(PlanNode.Aggregate node) {
    this(node, !node.isInputAppendOnly());
  }

  AggregateLayout(PlanNode.Aggregate node, boolean hasExactFloatSums) {
    this.hasExactFloatSums = hasExactFloatSums;
    this.node = node;
    keyCount = node.groupKeys().size();
    inputColumns =
        ColumnLists.appendMissing(
            node.groupKeys(),
            node.calls().stream()
                .map(AggregateCall::argumentColumn)
                .filter(column -> column >= 0)
                .toList());
    partitionColumns = ColumnLists.findIndexes(node.groupKeys(), node.partitionKeys());
    types =
        new ArrayList<>(ColumnLists.selectItems(node.input().getOutputTypes(), node.groupKeys()));
    if (node.expiry() != null) {
      types.add(TableSpec.WORD);
    }
    rowCountColumn =
        node.isInputAppendOnly()
            ? -1
            : getAccumulator(new AggregateCall(AggregateCall.Kind.COUNT, -1, DataType.BIGINT))
                .column;
    node.calls().forEach(call -> outputs.add(getAccumulator(call)));
    sumPresenceColumns =
        accumulators.stream()
            .filter(SumAccumulator.class::isInstance)
            .mapToInt(sum -> sum.column)
            .toArray();
    mustMarkUpdates = !accumulators.stream().allMatch(Accumulator::marksUpdates);
  }

  @Override
  public Vector readColumn(int column, RowStore store, int[] rows, int count) {
    if (column < keyCount) {
      return store.gatherColumn(column, rows, count);
    }
    Accumulator output = outputs.get(column - keyCount);
    try {
      return output.readOutput(store, rows, count);
    } catch (TermflowException failure) {
      AggregateCall call = node.calls().get(column - keyCount);
      if (!call.isPartialSum()) {
        throw failure;
      }
      return readPartialSums(output, call.type(), store, rows, count);
    }
  }

  @Override
  public boolean hasSameValue(
      int column, RowStore store, int row, RowStore otherStore, int otherRow) {
    return column < keyCount
        ? store.hasSameValue(row, column, otherStore, otherRow)
        : outputs.get(column - keyCount).hasSameOutput(store, row, otherStore, otherRow);
  }

  /** Raises the errors that {@link #readColumn} would raise for any column. */
  void checkOutputs(RowStore store, int[] rows, int count) {
    for (int call = 0; call < outputs.size(); call++) {
      if (!node.calls().get(call).isPartialSum()) {
        outputs.get(call).checkOutput(store, rows, count);
      }
    }
  }

  private static Vector readPartialSums(
      Accumulator sum, DataType type, RowStore store, int[] rows, int count) {
    VectorBuilder sums = VectorBuilder.create(type, count);
    for (int index = 0; index < count; index++) {
      try {
        sums.appendValue(sum.readOutput(store, new int[] {rows[index]}, 1).getValue(0));
      } catch (TermflowException failure) {
        FailureSearch.requireDataError(failure);
        sums.appendValue(SumOverflows.createMarker(type));
      }
    }
    return sums.build();
  }

  /** Returns the specification of a table that has {@code extraWordCount} more columns. */
  TableSpec createSpec(int extraWordCount) {
    TableSpec spec =
        new TableSpec(appendWords(extraWordCount))
            .setKeyCount(keyCount)
            .setPartitionColumns(partitionColumns)
            .setDerivedWordCount(heapAccumulators.size());
    return node.expiry() == null
        ? spec
        : spec.setExpiryColumn(keyCount).setImmutableCount(keyCount + 1);
  }

  /** Returns the specification of groups that expire with their latest row, and have panes. */
  TableSpec createSlidingSpec(int extraWordCount, int derivedWordCount) {
    return new TableSpec(appendWords(extraWordCount))
        .setKeyCount(keyCount)
        .setExpiryColumn(keyCount)
        .setPartitionColumns(partitionColumns)
        .setDerivedWordCount(derivedWordCount);
  }

  /**
   * Stores the group of each of {@code keys} in {@code rows}; a new one expires at {@code seconds}.
   */
  void insertGroups(StateTable table, Batch keys, long[] seconds, int[] rows) {
    int insertedCount = table.findOrInsertRows(keys, rows);
    for (int index = 0; index < insertedCount; index++) {
      int position = table.getInsertedIndexes()[index];
      table.setExpiry(rows[position], seconds[position]);
    }
  }

  /**
   * Keeps each of the groups {@code rows[0..count)} at least until its entry in {@code seconds}.
   */
  void extendGroups(StateTable table, int[] rows, long[] seconds, int count) {
    // Whether a row extends its group is unpredictable, so the selection does not branch on it.
    int[] extendedRows = new int[count];
    long[] newSeconds = new long[count];
    table.gatherWords(keyCount, rows, count, newSeconds);
    int extendedCount = 0;
    for (int position = 0; position < count; position++) {
      int increment = seconds[position] > newSeconds[position] ? 1 : 0;
      extendedRows[extendedCount] = rows[position];
      newSeconds[extendedCount] = seconds[position];
      extendedCount += increment;
    }
    for (int index = 0; index < extendedCount; index++) {
      int row = extendedRows[index];
      table.markUpdated(row);
      table.setWord(row, keyCount, Math.max(newSeconds[index], table.getWord(row, keyCount)));
    }
  }

  /** Returns the partial states in {@code rows[0..count)}, with a constant column as a marker. */
  Batch readStates(StateTable table, int[] rows, int count) {
    return Batches.appendColumn(table.gatherRows(types.size(), rows, count, null), new long[count]);
  }

  /** Adds rows or partial states to the groups {@code rows}. */
  void accumulateRows(StateTable table, int[] rows, Batch batch, boolean isTracked) {
    if (isTracked && mustMarkUpdates) {
      table.markUpdated(rows, batch.rowCount());
    }
    for (Accumulator accumulator : accumulators) {
      if (batch.columns().size() > types.size()) {
        accumulator.mergeStates(table, rows, batch);
      } else {
        accumulator.addRows(table, rows, batch);
      }
    }
  }

  /** Returns whether a group and its image have the same keys and results. */
  boolean hasSameOutput(RowStore imageStore, int image, RowStore table, int row) {
    for (int index = 0; index < outputs.size(); index++) {
      if (!outputs.get(index).hasSameOutput(imageStore, image, table, row)) {
        return false;
      }
    }
    for (int column = 0; column < keyCount; column++) {
      if (!table.hasSameValue(row, column, imageStore, image)) {
        return false;
      }
    }
    return true;
  }

  private List<DataType> appendWords(int count) {
    List<DataType> allTypes = new ArrayList<>(types);
    allTypes.addAll(Collections.nCopies(count, TableSpec.WORD));
    return allTypes;
  }

  private Accumulator getAccumulator(AggregateCall call) {
    Accumulator accumulator = accumulatorsByCall.get(call);
    if (accumulator == null) {
      accumulator =
          createAccumulator(call, types.size(), inputColumns.indexOf(call.argumentColumn()));
      accumulatorsByCall.put(call, accumulator);
      types.addAll(accumulator.getStateTypes());
      if (accumulator instanceof ExtremeAccumulator extreme && !node.isInputAppendOnly()) {
        heapAccumulators.add(extreme);
      } else {
        accumulators.add(accumulator);
      }
    }
    return accumulator;
  }

  private Accumulator createAccumulator(AggregateCall call, int column, int argument) {
    return switch (call.kind()) {
      case COUNT -> new CountAccumulator(column, argument);
      case MIN -> new ExtremeAccumulator(column, argument, call.type(), false);
      case MAX -> new ExtremeAccumulator(column, argument, call.type(), true);
      case SUM ->
          createSum(
              column, argument, node.input().getOutputTypes().get(call.argumentColumn()), call);
    };
  }

  private Accumulator createSum(int column, int argument, DataType type, AggregateCall call) {
    DataType resultType = call.type();
    boolean isAppendOnly = node.isInputAppendOnly();
    return switch (type.kind()) {
      case REAL, DOUBLE ->
          hasExactFloatSums
              ? new ExactFloatSum(column, argument, resultType, call.hasCompactState())
              : new FloatSum(column, argument, resultType);
      case INTERVAL -> new IntervalSum(column, argument, isAppendOnly);
      default ->
          FixedPointSum.canSum(type)
              ? new FixedPointSum(column, argument, type, resultType, isAppendOnly)
              : new VariableScaleSum(column, argument, resultType);
    };
  }
}
