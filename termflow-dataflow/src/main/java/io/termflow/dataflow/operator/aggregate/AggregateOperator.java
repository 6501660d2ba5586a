package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.operator.Batches;
import io.termflow.dataflow.operator.ColumnLists;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.PreReduction;
import io.termflow.dataflow.operator.TableOperator;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.Aggregate} on a table with one row per group. */
public final class AggregateOperator extends TableOperator {
  private final AggregateLayout layout;
  private final boolean isInputReduced;
  private final @Nullable ExpiryFilter expiry;
  private final List<ValueHeap> heaps = new ArrayList<>();

  /** With {@code isInputReduced}, the input is the output of {@link #createPreReduction}. */
  public AggregateOperator(
      OperatorContext context, PlanNode.Aggregate node, boolean isInputReduced) {
    AggregateLayout layout = new AggregateLayout(node);
    super(context, node, layout.createSpec(), layout, ColumnLists.createRange(layout.keyCount));
    this.layout = layout;
    this.isInputReduced = isInputReduced;
    Expression inputExpiry = node.expiry();
    expiry =
        inputExpiry == null
            ? null
            : new ExpiryFilter(
                Expressions.remapColumns(inputExpiry, node.groupKeys()::indexOf), context);
    for (ExtremeAccumulator accumulator : layout.heapAccumulators) {
      heaps.add(
          new ValueHeap(
              context.state(), layout, accumulator, table, layout.types.size() + heaps.size()));
    }
  }

  /** Returns whether partial states can be merged, which a min or max under retraction prevents. */
  public static boolean canPreReduce(PlanNode.Aggregate node) {
    return new AggregateLayout(node).heapAccumulators.isEmpty();
  }

  /** Creates the operator for the exchange below {@code node}; its output starts with the keys. */
  public static Operator createPreReduction(OperatorContext context, PlanNode.Aggregate node) {
    AggregateLayout layout = new AggregateLayout(node);
    return new PreReduction(context, new TableSpec(layout.types).setKeyCount(layout.keyCount)) {
      @Override
      protected void reduceRows(Batch batch) {
        Batch input = batch.selectColumns(layout.inputColumns);
        table.findOrInsertRows(Batches.selectFirstColumns(input, layout.keyCount), rows);
        layout.accumulateRows(table, rows, input, false);
      }

      @Override
      protected Batch readReducedRows(int count) {
        return layout.readStates(table, rows, count);
      }

      @Override
      protected Batch bypassRows(Batch batch) {
        return batch.selectColumns(layout.inputColumns);
      }
    };
  }

  @Override
  public boolean finishRestore(long epoch, long restoredTimeMicros) {
    return heaps.stream().allMatch(ValueHeap::finishRestore);
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    super.beginEpoch(epoch, epochTimeMicros);
    if (layout.keyCount == 0 && context.taskIndex() == 0) {
      table.findOrInsertRows(new Batch(1, List.of(), null), rows);
    }
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    Batch input = isInputReduced ? batch : batch.selectColumns(layout.inputColumns);
    Batch keys = Batches.selectFirstColumns(input, layout.keyCount);
    int insertedCount = table.findOrInsertRows(keys, rows);
    if (expiry != null && insertedCount > 0 && scheduleGroups(expiry, keys, insertedCount)) {
      input = dropDeletedGroups(input);
    }
    layout.accumulateRows(table, rows, input, true);
    for (ValueHeap heap : heaps) {
      heap.addRows(rows, input);
    }
  }

  @Override
  protected void expireRows(int count) {
    heaps.forEach(heap -> heap.deleteGroups(rows, count));
    table.deleteRows(rows, count);
  }

  @Override
  protected void finishRows(int count) {
    heaps.forEach(heap -> heap.storeExtremes(rows, count));
    if (layout.rowCountColumn < 0 || layout.keyCount == 0) {
      return;
    }
    int emptyCount = 0;
    for (int index = 0; index < count; index++) {
      if (table.getWord(rows[index], layout.rowCountColumn) == 0) {
        rows[emptyCount++] = rows[index];
      }
    }
    table.deleteRows(rows, emptyCount);
  }

  @Override
  protected boolean hasSameOutput(RowStore imageStore, int image, int row) {
    for (int index = 0; index < layout.outputs.size(); index++) {
      if (!layout.outputs.get(index).hasSameOutput(imageStore, image, table, row)) {
        return false;
      }
    }
    for (int column = 0; column < layout.keyCount; column++) {
      if (!table.hasSameValue(row, column, imageStore, image)) {
        return false;
      }
    }
    return true;
  }

  @Override
  protected void checkOutput(int count) {
    layout.outputs.forEach(accumulator -> accumulator.checkOutput(table, rows, count));
  }

  /**
   * Evaluates the expiry for new groups only, and deletes those that have expired on arrival;
   * returns whether there was one.
   */
  private boolean scheduleGroups(ExpiryFilter filter, Batch keys, int insertedCount) {
    int[] positions = table.getInsertedIndexes();
    long[] seconds = filter.computeSeconds(keys.gather(positions, insertedCount), timeMicros);
    IntList expiredRows = new IntList();
    for (int index = 0; index < insertedCount; index++) {
      if (seconds[index] <= getEpochSecond()) {
        expiredRows.add(rows[positions[index]]);
      } else {
        table.setExpiry(rows[positions[index]], seconds[index]);
      }
    }
    table.deleteRows(expiredRows.getArray(), expiredRows.size());
    return !expiredRows.isEmpty();
  }

  private Batch dropDeletedGroups(Batch input) {
    int[] positions = new int[input.rowCount()];
    int count = 0;
    for (int position = 0; position < positions.length; position++) {
      if (table.isLive(rows[position])) {
        rows[count] = rows[position];
        positions[count++] = position;
      }
    }
    return input.gather(positions, count);
  }
}
