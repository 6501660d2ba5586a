package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.OutputFailures;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.ChainWalker;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.UndoLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Executes {@link PlanNode.AdditiveJoin} on the aggregate's own table. A changed group emits one
 * row with the differences of its sums. It counts the rows that it has emitted, so it can retract
 * them all as one row with its totals and the others with zeros. In each column, the emitted rows
 * of a group are either all NULL or none is.
 *
 * <p>The groups' changes are joined with the old right rows, and then the right changes with the
 * new groups. A group whose sum overflows is a failing row, and has no emitted rows.
 */
public final class AdditiveJoinOperator implements Operator {
  private enum Phase {
    COLLECT,
    FLUSH_LEFT,
    FLUSH_RIGHT
  }

  /** The count of emitted rows of a group that is recorded as a failing row. */
  private static final long FAILED = -1;

  private final OperatorContext context;
  private final PlanNode.Join join;
  private final AggregateLayout layout;
  private final StateTable table;
  private final GroupWriter writer;
  private final KeyedRows right;
  private final OutputFailures failures;

  /** For each left column of the join, the output column of the aggregate. */
  private final List<Integer> leftColumns;

  private final int emittedCountColumn;
  private final ChainWalker walker = new ChainWalker();
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] images = new int[Batch.TARGET_ROW_COUNT];

  /** The left changes to join; while the walker has rows, it probes the first. */
  private final ArrayDeque<Batch> leftChanges = new ArrayDeque<>();

  /** While {@code rows[0..rightCount)} are right rows that the walker probes, their changes. */
  private long[] rightDeltas = {};

  private int rightCount;
  private Phase phase = Phase.COLLECT;
  private int nextChange;
  private long timeMicros;

  public AdditiveJoinOperator(
      OperatorContext context, PlanNode.AdditiveJoin node, boolean isInputReduced) {
    this.context = context;
    join = node.input();
    layout = new AggregateLayout(node.getAggregate());
    leftColumns = node.getLeftColumns();
    emittedCountColumn = layout.types.size();
    table =
        context
            .state()
            .createTable(
                layout
                    .createSpec(1)
                    .setChainColumns(ColumnLists.selectItems(leftColumns, join.left().keys()))
                    .setHistory(TableSpec.History.EPOCH));
    writer = new GroupWriter(context, node.getAggregate(), layout, table, isInputReduced);
    failures = new OutputFailures(context, node.getAggregate(), layout);
    right = new KeyedRows(context, join.right(), false);
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    timeMicros = epochTimeMicros;
    right.beginEpoch(timeMicros);
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    if (inputIndex == 0) {
      writer.addRows(batch, rows, timeMicros);
      return;
    }
    Batch matchable = batch;
    for (int key : join.right().keys()) {
      matchable = Batches.dropNulls(matchable, key);
    }
    right.addChanges(matchable);
  }

  @Override
  public void finishInputs() {
    phase = Phase.FLUSH_LEFT;
    nextChange = 0;
  }

  @Override
  public boolean hasPendingWork() {
    return phase != Phase.COLLECT
        || !leftChanges.isEmpty()
        || table.hasExpiredRows(OperatorContext.getEpochSecond(timeMicros))
        || right.hasExpiredRows();
  }

  @Override
  public void runStep() {
    if (!leftChanges.isEmpty()) {
      context.emitBatch(
          LookupJoins.joinChanges(
              leftChanges, join.left().keys(), right, walker, (_, left, right) -> left * right));
    } else if (phase == Phase.FLUSH_LEFT) {
      flushGroups();
    } else if (phase == Phase.FLUSH_RIGHT) {
      joinRightChanges();
    } else if (right.hasExpiredRows()) {
      right.expireRows();
    } else {
      int count = table.pollExpiredRows(OperatorContext.getEpochSecond(timeMicros), rows);
      int emittedGroupCount = 0;
      for (int index = 0; index < count; index++) {
        if (table.getWord(rows[index], emittedCountColumn) == FAILED) {
          failures.recordFailingRows(table, new int[] {rows[index]}, 1, -1);
        } else {
          images[emittedGroupCount++] = rows[index];
        }
      }
      retractGroups(table, images, emittedGroupCount);
      table.deleteRows(rows, count);
    }
  }

  private void flushGroups() {
    UndoLog undoLog = table.getUndoLog();
    RowStore imageStore = undoLog.getImages();
    int maxChangeCount = Math.min(undoLog.getChangeCount() - nextChange, rows.length);
    GatherLimit limit = new GatherLimit(table);
    int changeCount = 0;
    for (; changeCount < maxChangeCount && !limit.isReached(); changeCount++) {
      images[changeCount] = undoLog.getImage(nextChange++);
      rows[changeCount] = undoLog.getRow(images[changeCount]);
      if (table.isLive(rows[changeCount])) {
        limit.addRow(table, rows[changeCount]);
      }
    }
    table.prefetchRows(rows, changeCount);
    IntList newRows = new IntList();
    IntList replacedImages = new IntList();
    int count = 0;
    for (int index = 0; index < changeCount; index++) {
      int row = rows[index];
      if (!table.isLive(row)) {
        continue;
      }
      long emittedCount = table.getWord(row, emittedCountColumn);
      boolean hasSmallSums = hasSmallSums(table, row);
      if (emittedCount > 0
          && hasSmallSums
          && hasSmallSums(imageStore, images[index])
          && hasSameNulls(imageStore, images[index], row)) {
        table.setWord(row, emittedCountColumn, emittedCount + 1);
        images[count] = images[index];
        rows[count++] = row;
        continue;
      }
      if (emittedCount > 0) {
        replacedImages.add(images[index]);
      } else if (emittedCount == FAILED) {
        failures.recordFailingRows(imageStore, new int[] {images[index]}, 1, -1);
      }
      if (!hasSmallSums && failures.recordFailingRows(table, new int[] {row}, 1, 1) > 0) {
        table.setWord(row, emittedCountColumn, FAILED);
      } else {
        table.setWord(row, emittedCountColumn, 1);
        newRows.add(row);
      }
    }
    if (count > 0) {
      leftChanges.add(readDifferences(imageStore, count));
    }
    retractGroups(imageStore, replacedImages.getArray(), replacedImages.size());
    if (!newRows.isEmpty()) {
      leftChanges.add(layout.readRows(leftColumns, table, newRows.getArray(), newRows.size()));
    }
    phase = nextChange < undoLog.getChangeCount() ? phase : Phase.FLUSH_RIGHT;
  }

  /** Returns whether each sum of a group fits 63 bits, so that a difference of two fits bigint. */
  private boolean hasSmallSums(RowStore store, int row) {
    long excessBits = 0;
    for (int column : layout.sumPresenceColumns) {
      long lowDigit = store.getWord(row, column + 1);
      excessBits |= store.getWord(row, column + 2) | ((lowDigit ^ (lowDigit << 1)) >>> 63);
    }
    return excessBits == 0;
  }

  private boolean hasSameNulls(RowStore imageStore, int image, int row) {
    for (int column : layout.sumPresenceColumns) {
      if (imageStore.getWord(image, column) != table.getWord(row, column)) {
        return false;
      }
    }
    return true;
  }

  private Batch readDifferences(RowStore imageStore, int count) {
    Batch batch = layout.readRows(leftColumns, table, rows, count);
    for (int position = 0; position < leftColumns.size(); position++) {
      if (leftColumns.get(position) >= layout.keyCount) {
        long[] values = ((LongVector) batch.getColumn(position)).values();
        long[] oldValues =
            ((LongVector) layout.readColumn(leftColumns.get(position), imageStore, images, count))
                .values();
        for (int index = 0; index < count; index++) {
          values[index] -= oldValues[index];
        }
      }
    }
    return batch;
  }

  private void retractGroups(RowStore store, int[] groups, int count) {
    if (count > 0) {
      long[] weights = new long[count];
      Arrays.fill(weights, -1);
      leftChanges.addAll(readEmittedRows(store, groups, weights, List.of()));
    }
  }

  /**
   * Returns non-empty batches that are equivalent to all emitted rows of some groups, times {@code
   * weights} and followed by {@code rightColumns}.
   */
  private List<Batch> readEmittedRows(
      RowStore store, int[] groups, long[] weights, List<Vector> rightColumns) {
    int count = weights.length;
    List<Vector> totals =
        new ArrayList<>(layout.readRows(leftColumns, store, groups, count).columns());
    totals.addAll(rightColumns);
    List<Vector> zeros = new ArrayList<>(totals);
    for (int position = 0; position < leftColumns.size(); position++) {
      if (leftColumns.get(position) >= layout.keyCount) {
        zeros.set(position, new LongVector(new long[count], totals.get(position).nulls()));
      }
    }
    long[] zeroWeights = new long[count];
    int[] positions = new int[count];
    int zeroCount = 0;
    for (int index = 0; index < count; index++) {
      // The consumer only adds this weight to counters, where a wrapped product cancels exactly.
      zeroWeights[index] = weights[index] * (store.getWord(groups[index], emittedCountColumn) - 1);
      positions[zeroCount] = index;
      zeroCount += zeroWeights[index] != 0 ? 1 : 0;
    }
    Batch totalRows = new Batch(count, totals, weights);
    return zeroCount == 0
        ? List.of(totalRows)
        : List.of(totalRows, new Batch(count, zeros, zeroWeights).gather(positions, zeroCount));
  }

  private void joinRightChanges() {
    if (!walker.hasRows()) {
      rightCount = right.takeTouchedRows(rows);
      if (rightCount == 0) {
        phase = Phase.COLLECT;
        return;
      }
      table.findChains(right.gatherKeys(rows, rightCount), walker.cursors);
      rightDeltas = new long[rightCount];
      for (int index = 0; index < rightCount; index++) {
        rightDeltas[index] = right.getDelta(rows[index]);
        right.applyDelta(rows[index]);
        walker.cursors[index] = rightDeltas[index] == 0 ? -1 : walker.cursors[index];
      }
      walker.startChains(rightCount);
    }
    int count = walker.collectPairs(table, emittedCountColumn);
    if (count > 0) {
      long[] weights = new long[count];
      int[] rightRows = new int[count];
      for (int index = 0; index < count; index++) {
        weights[index] = rightDeltas[walker.pairProbes[index]];
        rightRows[index] = rows[walker.pairProbes[index]];
      }
      readEmittedRows(table, walker.pairRows, weights, right.gatherRows(rightRows, count).columns())
          .forEach(context::emitBatch);
    }
    if (!walker.hasRows()) {
      right.finishRows(rows, rightCount);
    }
  }
}
