package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.TableOperator;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.Aggregate} on a table with one row per group. */
public final class AggregateOperator extends TableOperator {
  private final AggregateLayout layout;
  private final GroupWriter writer;
  private final List<ValueHeap> heaps = new ArrayList<>();

  /**
   * Creates the operator.
   *
   * @param selection the node above {@code node} that lets it omit groups, if there is one
   * @param isInputReduced whether the input is the output of {@link #createPreReduction}
   */
  public AggregateOperator(
      OperatorContext context,
      PlanNode.Aggregate node,
      PlanNode.@Nullable TopCandidates selection,
      boolean isInputReduced) {
    AggregateLayout layout = new AggregateLayout(node);
    super(
        context,
        node,
        layout.createSpec(selection == null ? 0 : 1),
        layout,
        ColumnLists.createRange(layout.keyCount));
    this.layout = layout;
    writer = new GroupWriter(context, node, layout, table, isInputReduced);
    if (selection != null) {
      selectCandidates(selection);
    }
    for (ExtremeAccumulator accumulator : layout.heapAccumulators) {
      heaps.add(
          ValueHeap.obtainHeap(
              context.state(), layout, accumulator, table, table.getTypes().size() + heaps.size()));
    }
  }

  /** Returns whether partial states can be merged, which a min or max under retraction prevents. */
  public static boolean canPreReduce(PlanNode.Aggregate node) {
    return new AggregateLayout(node).heapAccumulators.isEmpty();
  }

  /** Creates the operator for the exchange below {@code node}; its output starts with the keys. */
  public static Operator createPreReduction(OperatorContext context, PlanNode.Aggregate node) {
    return new AggregatePreReduction(context, new AggregateLayout(node));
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
    Batch input = writer.addRows(batch, rows, timeMicros);
    for (ValueHeap heap : heaps) {
      heap.addRows(rows, input);
    }
  }

  @Override
  protected boolean isInputAppendOnly() {
    return layout.rowCountColumn < 0;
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
    return layout.hasSameOutput(imageStore, image, table, row);
  }

  @Override
  protected void checkOutput(RowStore store, int[] checkedRows, int count) {
    layout.checkOutputs(store, checkedRows, count);
  }
}
