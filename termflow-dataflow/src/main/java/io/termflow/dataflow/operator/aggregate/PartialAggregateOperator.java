package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.PreReduction;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Executes {@link PlanNode.PartialAggregate}. Each weighted row is a group of its own. */
public final class PartialAggregateOperator extends PreReduction {
  private static final double MIN_REDUCTION_FACTOR = 1.3;

  /** Beyond {@link #MAX_ROW_COUNT} rows, the table grows only while it reduces by this factor. */
  private static final double MIN_GROWING_REDUCTION_FACTOR = 1.1;

  private static final int MAX_GROWN_ROW_COUNT = Thresholds.selectValue(1 << 19, 32);

  /** A grown table frees its memory when it has used less than one in this many of its rows. */
  private static final int MAX_ALLOCATED_ROWS_PER_ROW = 8;

  /** The hash index has up to this many slots per row. */
  private static final int INDEX_WORDS_PER_ROW = 4;

  private static final long SPARSE_ROWS_PER_SAMPLE = Thresholds.selectValue(128, 4);

  private final OperatorContext context;
  private final PlanNode.PartialAggregate node;

  /** For each call and table row, the result, and whether it has had an argument. */
  private final long[][] results;

  private final boolean[][] hasResults;
  private final long[] recentHashes = new long[256];
  private int reducedRowCount;
  private int allocatedRowCount;

  /** After a table that hardly reduced its input, only the hot keys of so many rows reach it. */
  private long sparseRowCount;

  private boolean hasSparseInput;

  public PartialAggregateOperator(OperatorContext context, PlanNode.PartialAggregate node) {
    super(
        context,
        new TableSpec(ColumnLists.selectItems(node.input().getOutputTypes(), node.groupKeys()))
            .setKeyCount(node.groupKeys().size()));
    this.context = context;
    this.node = node;
    results = new long[node.calls().size()][0];
    hasResults = new boolean[node.calls().size()][0];
  }

  @Override
  protected void reduceRows(Batch input) {
    if (input.weights() != null) {
      context.emitBatch(bypassRows(input));
      return;
    }
    Batch batch = sparseRowCount > 0 ? bypassRareKeys(input) : input;
    int count = batch.rowCount();
    table.findOrInsertRows(batch.selectColumns(node.groupKeys()), rows);
    for (int index = 0; index < results.length; index++) {
      if (results[index].length < table.getRowCount()) {
        results[index] = Arrays.copyOf(results[index], table.getRowCount() * 3 / 2);
        hasResults[index] = Arrays.copyOf(hasResults[index], results[index].length);
      }
      AggregateCall call = node.calls().get(index);
      mergeValues(call, computeRowResults(call, batch), count, results[index], hasResults[index]);
    }
    reducedRowCount += count;
    if (reducedRowCount > PlanNode.PartialAggregate.MAX_GROUP_ROW_COUNT - Batch.TARGET_ROW_COUNT) {
      finishInputs();
    }
  }

  /** Emits the rows whose key has not just occurred, and returns the others. */
  private Batch bypassRareKeys(Batch batch) {
    long[] hashes = Partitioner.hashRows(batch, node.groupKeys());
    int[] repeatedRows = new int[hashes.length];
    int repeatedCount = 0;
    int rareCount = 0;
    for (int position = 0; position < hashes.length; position++) {
      int slot = (int) hashes[position] & (recentHashes.length - 1);
      int increment = recentHashes[slot] == hashes[position] ? 1 : 0;
      recentHashes[slot] = hashes[position];
      repeatedRows[repeatedCount] = rows[rareCount] = position;
      repeatedCount += increment;
      rareCount += 1 - increment;
    }
    sparseRowCount -= hashes.length;
    hasSparseInput = true;
    context.emitBatch(bypassRows(batch.gather(rows, rareCount)));
    return batch.gather(repeatedRows, repeatedCount);
  }

  private void mergeValues(
      AggregateCall call, LongVector vector, int count, long[] merged, boolean[] hasValue) {
    long[] values = vector.values();
    boolean[] nulls = vector.nulls();
    if (call.kind() == AggregateCall.Kind.COUNT || call.kind() == AggregateCall.Kind.SUM) {
      for (int position = 0; position < count; position++) {
        if (nulls == null || !nulls[position]) {
          merged[rows[position]] += values[position];
          hasValue[rows[position]] = true;
        }
      }
      return;
    }
    ValueOrder order = ValueOrder.of(call.type());
    int sign = call.kind() == AggregateCall.Kind.MAX ? 1 : -1;
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      if ((nulls == null || !nulls[position])
          && (!hasValue[row] || sign * order.compareLongs(values[position], merged[row]) > 0)) {
        merged[row] = values[position];
        hasValue[row] = true;
      }
    }
  }

  @Override
  protected Batch readReducedRows(int count) {
    List<Vector> columns =
        new ArrayList<>(table.gatherRows(node.groupKeys().size(), rows, count, null).columns());
    for (int call = 0; call < results.length; call++) {
      long[] values = new long[count];
      boolean[] nulls = new boolean[count];
      boolean hasNull = false;
      for (int index = 0; index < count; index++) {
        values[index] = results[call][rows[index]];
        nulls[index] = !hasResults[call][rows[index]];
        hasNull |= nulls[index];
      }
      columns.add(new LongVector(values, hasNull ? nulls : null));
    }
    return new Batch(count, columns, null);
  }

  @Override
  protected void resetTable(long rowCount) {
    for (int call = 0; call < results.length; call++) {
      Arrays.fill(results[call], 0, table.getRowCount(), 0);
      Arrays.fill(hasResults[call], 0, table.getRowCount(), false);
    }
    if (!hasSparseInput && reducedRowCount < MIN_REDUCTION_FACTOR * rowCount) {
      sparseRowCount = SPARSE_ROWS_PER_SAMPLE * reducedRowCount;
    }
    hasSparseInput = false;
    reducedRowCount = 0;
    table.clear();
    allocatedRowCount = Math.max(allocatedRowCount, (int) rowCount);
    if (allocatedRowCount > Math.max(2L * MAX_ROW_COUNT, MAX_ALLOCATED_ROWS_PER_ROW * rowCount)) {
      table.freeUnusedPages();
      Arrays.fill(results, new long[0]);
      Arrays.fill(hasResults, new boolean[0]);
      allocatedRowCount = 0;
    }
  }

  /**
   * A row that merges saves its storage and two lookups in the join, which outweigh a cache miss.
   */
  @Override
  protected int getRowLimit() {
    if (reducedRowCount < MIN_GROWING_REDUCTION_FACTOR * table.getRowCount()) {
      return MAX_ROW_COUNT;
    }
    long rowBytes =
        Long.BYTES * (node.groupKeys().size() + INDEX_WORDS_PER_ROW + 2L * results.length);
    return Math.clamp(
        table.getSpace().getMergeBufferBytes() / rowBytes, MAX_ROW_COUNT, MAX_GROWN_ROW_COUNT);
  }

  /** A change of a hot key's joined row would otherwise revisit each of its events. */
  @Override
  protected boolean mayBypass() {
    return false;
  }

  @Override
  protected Batch bypassRows(Batch batch) {
    List<Vector> columns = new ArrayList<>(batch.selectColumns(node.groupKeys()).columns());
    node.calls().forEach(call -> columns.add(computeRowResults(call, batch)));
    return new Batch(batch.rowCount(), columns, batch.weights());
  }

  /** Returns the result of {@code call} for a group of each single row. */
  private static LongVector computeRowResults(AggregateCall call, Batch batch) {
    if (call.kind() != AggregateCall.Kind.COUNT) {
      return (LongVector) batch.getColumn(call.argumentColumn());
    }
    long[] counts = new long[batch.rowCount()];
    Arrays.fill(counts, 1);
    boolean[] nulls =
        call.argumentColumn() < 0 ? null : batch.getColumn(call.argumentColumn()).nulls();
    for (int row = 0; nulls != null && row < counts.length; row++) {
      counts[row] = nulls[row] ? 0 : 1;
    }
    return new LongVector(counts, null);
  }
}
