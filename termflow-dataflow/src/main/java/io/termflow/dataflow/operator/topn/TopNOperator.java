package io.termflow.dataflow.operator.topn;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.PairingHeap;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.Thresholds;

/**
 * Executes any {@link PlanNode.TopN}. The table is the multiset of input rows, which a {@link
 * TopNOrder} sorts. When the input ends, the rows whose positions changed are emitted.
 *
 * <p>With an append-only input, rows beyond the limit are discarded; if they can outlive earlier
 * rows, only those that {@link Dominance} finds, whenever a heap has doubled.
 */
public final class TopNOperator implements Operator {
  /**
   * The unmerged rows of an append-only input at which rows beyond the limit are discarded early.
   */
  private static final int MAX_UNMERGED_ROW_COUNT = Thresholds.selectValue(1 << 16, 8);

  private static final int MAX_UNMERGED_EXPIRING_ROW_COUNT =
      Thresholds.selectValue(Batch.TARGET_ROW_COUNT / 2, 4);

  private final PlanNode.TopN node;
  private final TopNLayout layout;
  private final ExpiryFilter expiry;
  private final StateTable table;
  private final TopNOrder order;
  private final TopNOutput output;
  private final int weightColumn;

  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private boolean isExpiring;
  private long timeMicros;
  private int unmergedRowCount;

  /**
   * Creates the operator, or with {@code isPreReduction} one for the exchange below {@code node},
   * which emits the rows that enter the task's own first rows and is not checkpointed.
   */
  public TopNOperator(OperatorContext context, PlanNode.TopN node, boolean isPreReduction) {
    this.node = node;
    layout = new TopNLayout(node);
    expiry = new ExpiryFilter(node.input(), node.expiry(), context);
    weightColumn = layout.types.size() + (node.expiry() == null ? 0 : 1);
    TableSpec spec =
        layout
            .createSpec(1)
            .setKeyCount(layout.types.size())
            // No retraction looks up a row of an append-only input.
            .setKeyPartial(node.isInputAppendOnly())
            .setImmutableCount(weightColumn)
            .setWeightColumn(weightColumn)
            .setDerivedWordCount(PairingHeap.WORD_COUNT + 1);
    StateStore state = context.state();
    if (isPreReduction) {
      table = state.createTransientTable(spec);
      order = new TopNOrder(node, layout, table, state::createTransientTable);
    } else {
      table = state.createTable(spec);
      order =
          table.obtainDerivedIndex(
              TopNOrder.class, () -> new TopNOrder(node, layout, table, state::createDerivedTable));
    }
    output =
        new TopNOutput(
            context,
            table,
            layout,
            isPreReduction ? 0 : node.offset(),
            !isPreReduction && node.hasRowNumber(),
            isPreReduction);
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    timeMicros = epochTimeMicros;
    isExpiring = table.hasExpiredRows(OperatorContext.getEpochSecond(timeMicros));
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    Batch live = expiry.selectLiveRows(batch, layout.inputColumns, timeMicros);
    if (node.isInputAppendOnly()) {
      live = order.dropRowsBeyondLimit(live);
      unmergedRowCount += live.rowCount();
      if (unmergedRowCount
          > Math.max(
              node.isExpiryUnordered() ? MAX_UNMERGED_EXPIRING_ROW_COUNT : MAX_UNMERGED_ROW_COUNT,
              table.getRowCount() / 2)) {
        beginMerge(TopNOrder.Merge.DISCARD);
      }
    }
    table.storeRows(live, rows, /* maxDuplicateCount= */ 0);
    for (int position = 0; position < live.rowCount(); position++) {
      table.addWeight(rows[position], live.getWeight(position));
    }
    order.relinkRows(rows, Batches.selectFirstColumns(live, layout.groupKeyCount));
  }

  @Override
  public void finishInputs() {
    beginMerge(TopNOrder.Merge.EMIT);
  }

  private void beginMerge(TopNOrder.Merge kind) {
    unmergedRowCount = 0;
    order.beginMerge(kind);
  }

  @Override
  public boolean hasPendingWork() {
    return isExpiring || order.isMerging();
  }

  @Override
  public void runStep() {
    if (!isExpiring) {
      order.mergeGroups(output);
      return;
    }
    long second = OperatorContext.getEpochSecond(timeMicros);
    int count = table.pollExpiredRows(second, rows);
    for (int index = 0; index < count; index++) {
      table.addWeight(rows[index], -table.getWord(rows[index], weightColumn));
    }
    order.relinkRows(rows, table.gatherRows(layout.groupKeyCount, rows, count, null));
    isExpiring = table.hasExpiredRows(second);
  }
}
