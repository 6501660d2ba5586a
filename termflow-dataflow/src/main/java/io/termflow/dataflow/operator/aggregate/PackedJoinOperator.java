package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.join.MultiplicityLimiter;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.ChainWalker;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.StateTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Executes {@link PlanNode.PackedJoin}. A stream row joins the old table rows when it arrives and
 * when it expires. At the end of the epoch, each changed table row joins the stored stream rows.
 */
public final class PackedJoinOperator implements Operator {
  private final MultiplicityLimiter limiter;
  private final PlanNode.PackedJoin node;
  private final AggregateLayout layout;
  private final ExpiryFilter expiry;
  private final StateTable groups;
  private final RowPanes panes;
  private final KeyedRows table;
  private final ArrayDeque<Batch> streamChanges = new ArrayDeque<>();
  private final ChainWalker walker = new ChainWalker();
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] scratchRows = new int[Batch.TARGET_ROW_COUNT];
  private final long[] tableDeltas = new long[Batch.TARGET_ROW_COUNT];
  private long timeMicros;
  private boolean isFinishing;

  // While the epoch finishes, rows[0..changedCount) are table rows that the walker pairs with
  // groups.
  private int changedCount;
  private int pairCount;
  private int pairIndex;
  private int joinedChunk = -1;

  public PackedJoinOperator(OperatorContext context, PlanNode.PackedJoin node) {
    limiter = new MultiplicityLimiter(context, node, node.stream().partitionKeys());
    this.node = node;
    PlanNode.JoinInput stream = node.stream();
    List<DataType> types = stream.node().getOutputTypes();
    List<Integer> packedColumns = node.listPackedColumns();
    List<Integer> groupColumns =
        ColumnLists.createRange(types.size()).stream()
            .filter(column -> !packedColumns.contains(column))
            .toList();
    layout =
        new AggregateLayout(
            new PlanNode.Aggregate(
                stream.node(),
                groupColumns,
                List.of(),
                true,
                stream.expiry(),
                stream.partitionKeys()));
    expiry = new ExpiryFilter(stream.node(), stream.expiry(), context);
    groups =
        context
            .state()
            .createTable(
                layout
                    .createSlidingSpec(0, 1)
                    .setChainColumns(ColumnLists.findIndexes(groupColumns, stream.keys())));
    panes = new RowPanes(context.state(), layout, groups, types, packedColumns);
    table = new KeyedRows(context, node.table(), false);
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    timeMicros = epochTimeMicros;
    table.beginEpoch(timeMicros);
  }

  @Override
  public void addInput(int inputIndex, Batch input) {
    Batch batch = input;
    for (int key : (inputIndex == 0 ? node.stream() : node.table()).keys()) {
      batch = Batches.dropNulls(batch, key);
    }
    if (inputIndex == 1) {
      table.addChanges(batch);
      return;
    }
    int columnCount = batch.columns().size();
    Batch live = expiry.selectLiveRows(batch, ColumnLists.createRange(columnCount), timeMicros);
    for (Batch part : Batches.splitWeights(live, RowPanes.MAX_WEIGHT)) {
      storeStreamRows(part, columnCount);
    }
  }

  private void storeStreamRows(Batch live, int columnCount) {
    long[] seconds = Accumulator.getWords(live, columnCount);
    layout.insertGroups(groups, live.selectColumns(layout.inputColumns), seconds, rows);
    layout.extendGroups(groups, rows, seconds, live.rowCount());
    panes.prefetchChunks(rows, live.rowCount(), scratchRows);
    panes.addRows(rows, seconds, live);
    streamChanges.add(Batches.selectFirstColumns(live, columnCount));
  }

  @Override
  public void finishInputs() {
    isFinishing = true;
  }

  @Override
  public boolean hasPendingWork() {
    long second = OperatorContext.getEpochSecond(timeMicros);
    return isFinishing
        || !streamChanges.isEmpty()
        || panes.hasExpiredPanes(second)
        || groups.hasExpiredRows(second);
  }

  @Override
  public void runStep() {
    long second = OperatorContext.getEpochSecond(timeMicros);
    if (!streamChanges.isEmpty()) {
      limiter.emitPairs(
          LookupJoins.joinChanges(
              streamChanges,
              node.stream().keys(),
              table,
              walker,
              (position, change, tableWeight) ->
                  limiter.computeWeight(
                      position, Math.max(0, -change), Math.max(0, change), tableWeight)));
    } else if (panes.hasExpiredPanes(second)) {
      panes.expirePanes(second, rows, scratchRows);
      Batch expired = panes.takeRows().negateWeights();
      for (int start = 0; start < expired.rowCount(); start += rows.length) {
        streamChanges.add(expired.slice(start, Math.min(expired.rowCount(), start + rows.length)));
      }
    } else if (!isFinishing) {
      groups.deleteRows(rows, groups.pollExpiredRows(second, rows));
    } else if (pairIndex < pairCount) {
      joinStoredRows();
    } else if (walker.hasRows()) {
      pairIndex = 0;
      // The derived word with a group's chunks is never 0.
      pairCount = walker.collectPairs(groups, layout.types.size());
    } else {
      takeTableChanges();
    }
  }

  private void takeTableChanges() {
    table.finishRows(rows, changedCount);
    changedCount = table.takeTouchedRows(rows);
    isFinishing = changedCount > 0;
    if (!isFinishing) {
      limiter.emitWithheldPairs();
    }
    groups.findChains(table.gatherKeys(rows, changedCount), walker.cursors);
    for (int index = 0; index < changedCount; index++) {
      tableDeltas[index] = table.getDelta(rows[index]);
      table.applyDelta(rows[index]);
      if (tableDeltas[index] == 0) {
        walker.cursors[index] = -1;
      }
    }
    walker.startChains(changedCount);
  }

  /** Joins about a batch of the stream rows of the groups that the walker has paired. */
  private void joinStoredRows() {
    IntList probes = new IntList();
    while (pairIndex < pairCount && probes.size() <= rows.length - PaneChunks.MAX_PANE_COUNT) {
      joinedChunk = panes.links.getNextChunk(walker.pairRows[pairIndex], joinedChunk);
      if (joinedChunk < 0) {
        pairIndex++;
        continue;
      }
      panes.collectChunk(walker.pairRows[pairIndex], joinedChunk);
      while (probes.size() < panes.getCollectedRowCount()) {
        probes.add(walker.pairProbes[pairIndex]);
      }
    }
    Batch stored = panes.takeRows();
    long[] weights = new long[probes.size()];
    for (int row = 0; row < weights.length; row++) {
      scratchRows[row] = rows[probes.get(row)];
      long tableWeight = table.getWeight(scratchRows[row]);
      weights[row] =
          limiter.computeWeight(
              row, tableWeight - tableDeltas[probes.get(row)], tableWeight, stored.getWeight(row));
    }
    List<Vector> columns = new ArrayList<>(stored.columns());
    columns.addAll(table.gatherRows(scratchRows, weights.length).columns());
    limiter.emitPairs(new Batch(weights.length, columns, weights));
  }
}
