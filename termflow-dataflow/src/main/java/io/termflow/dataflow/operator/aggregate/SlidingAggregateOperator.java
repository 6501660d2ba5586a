package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.TableOperator;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link PlanNode.SlidingAggregate}. Its table has the current result of each group, which
 * expires with its latest row. {@link PaneLists} hold what the expiry of earlier rows changes. The
 * input is the output of the pre-reduction of {@link PlanNode.SlidingAggregate#getPanes}.
 */
public final class SlidingAggregateOperator extends TableOperator {
  private final AggregateLayout layout;
  private final AggregateLayout inputLayout;
  private final ExpiryFilter expiry;
  private final List<PaneLists> paneLists = new ArrayList<>();

  /** For each accumulator of a call that never changes by expiry, the one in the input's layout. */
  private final Map<ExtremeAccumulator, Accumulator> monotonicInputs = new LinkedHashMap<>();

  private final int[] scratchRows = new int[Batch.TARGET_ROW_COUNT];

  public SlidingAggregateOperator(OperatorContext context, PlanNode.SlidingAggregate node) {
    PlanNode.Aggregate panes = node.getPanes();
    AggregateLayout layout =
        new AggregateLayout(
            new PlanNode.Aggregate(
                node.input(),
                node.groupKeys(),
                node.calls(),
                true,
                panes.expiry(),
                node.partitionKeys()),
            /* hasExactFloatSums= */ true);
    List<List<Integer>> callsByList = assignLists(node);
    super(
        context,
        node,
        layout.createSlidingSpec(callsByList.size()),
        layout,
        ColumnLists.createRange(layout.keyCount));
    this.layout = layout;
    inputLayout = new AggregateLayout(panes);
    expiry =
        new ExpiryFilter(
            node.input(), new Expression.Column(layout.keyCount, DataType.TIMESTAMPTZ), context);
    for (List<Integer> calls : callsByList) {
      int endsWord = layout.types.size() + paneLists.size();
      List<Accumulator> inputs = ColumnLists.selectItems(inputLayout.outputs, calls);
      List<Accumulator> outputs = ColumnLists.selectItems(layout.outputs, calls);
      int column = outputs.getFirst().column;
      paneLists.add(
          switch (inputs.getFirst()) {
            case ExtremeAccumulator extreme ->
                new ExtremePanes(context.state(), layout, table, endsWord, extreme, column);
            case FloatSum sum ->
                new FloatSumPanes(
                    context.state(),
                    layout,
                    table,
                    endsWord,
                    sum,
                    (ExactFloatSum) outputs.getFirst());
            default -> new SumPanes(context.state(), layout, table, endsWord, inputs, outputs);
          });
    }
    for (int call : node.monotonicCalls()) {
      monotonicInputs.put(
          (ExtremeAccumulator) layout.outputs.get(call), inputLayout.outputs.get(call));
    }
  }

  /** Returns the indexes of the calls that share each list of panes. */
  private static List<List<Integer>> assignLists(PlanNode.SlidingAggregate node) {
    List<List<Integer>> lists = new ArrayList<>();
    List<Integer> sums = new ArrayList<>();
    for (int call = 0; call < node.calls().size(); call++) {
      AggregateCall.Kind kind = node.calls().get(call).kind();
      if (kind == AggregateCall.Kind.COUNT
          || (kind == AggregateCall.Kind.SUM
              && ValueOrder.of(node.calls().get(call).type()) != ValueOrder.FLOAT)) {
        sums.add(call);
      } else if (!node.monotonicCalls().contains(call)) {
        lists.add(List.of(call));
      }
    }
    for (int start = 0; start < sums.size(); start += PaneChunks.MAX_FIELD_COUNT) {
      lists.add(sums.subList(start, Math.min(sums.size(), start + PaneChunks.MAX_FIELD_COUNT)));
    }
    return lists;
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    super.beginEpoch(epoch, epochTimeMicros);
    if (layout.keyCount == 0
        && context.taskIndex() == 0
        && table.findOrInsertRows(new Batch(1, List.of(), null), rows) > 0) {
      table.setExpiry(rows[0], StateTable.NEVER);
    }
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    int columnCount = batch.columns().size();
    boolean hasStates = columnCount > inputLayout.types.size();
    Batch live = expiry.selectLiveRows(batch, ColumnLists.createRange(columnCount), timeMicros);
    long[] seconds = Accumulator.getWords(live, columnCount);
    layout.extendGroups(table, Batches.selectFirstColumns(live, layout.keyCount), seconds, rows);
    monotonicInputs.forEach(
        (output, input) ->
            output.addValues(
                table,
                rows,
                live.rowCount(),
                live.getColumn(hasStates ? input.column : input.argument)));
    for (PaneLists lists : paneLists) {
      lists.prefetchChunks(rows, live.rowCount(), scratchRows);
      lists.addRows(rows, seconds, live, hasStates);
    }
  }

  @Override
  public boolean hasPendingWork() {
    return super.hasPendingWork() || findExpiredPanes() != null;
  }

  @Override
  public void runStep() {
    PaneLists expired = findExpiredPanes();
    if (expired == null) {
      super.runStep();
    } else {
      expired.expirePanes(getEpochSecond(), rows, scratchRows);
    }
  }

  @Override
  protected boolean isInputAppendOnly() {
    return true;
  }

  @Override
  protected boolean hasSameOutput(RowStore imageStore, int image, int row) {
    return layout.hasSameOutput(imageStore, image, table, row);
  }

  @Override
  protected void checkOutput(RowStore store, int[] checkedRows, int count) {
    layout.checkOutputs(store, checkedRows, count);
  }

  private @Nullable PaneLists findExpiredPanes() {
    for (PaneLists lists : paneLists) {
      if (lists.hasExpiredPanes(getEpochSecond())) {
        return lists;
      }
    }
    return null;
  }
}
