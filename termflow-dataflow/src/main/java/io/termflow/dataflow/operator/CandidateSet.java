package io.termflow.dataflow.operator;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.failure.FailureSearch;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.state.UndoLog;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The groups, or other rows, that a {@link TableOperator} emits for {@link PlanNode.Candidates}:
 * those whose rank reaches a threshold. A scan of the table moves the threshold when too few or too
 * many reach it. Each group has a checkpointed flag, so the first scan after a restore can choose
 * any threshold.
 */
final class CandidateSet {
  /** At least one of this many groups is a candidate, which amortizes scans over deletions. */
  private static final int GROUPS_PER_CANDIDATE = Thresholds.selectValue(256, 4);

  /** A scan of this many groups costs about as much as one emitted change. */
  private static final int GROUPS_PER_CHANGE = 16;

  private static final long OMITTED = 0;
  private static final long CANDIDATE = 1;

  /** The group is emitted to record its failure. It yields no row, so it counts as no candidate. */
  private static final long FAILING = 2;

  /** A group with a greater rank precedes in the order; equal ranks say nothing. */
  private static final class Ranks {
    final long[] values;
    final BitSet failedIndexes = new BitSet();

    Ranks(long[] values) {
      this.values = values;
    }
  }

  private enum Scan {
    NONE,
    SELECT_THRESHOLD,
    UPDATE_FLAGS
  }

  private final PlanNode.Candidates node;
  private final TableOperator operator;
  private final RowReader reader;
  private final StateTable table;
  private final int flagColumn;
  private final OutputFailures failures;
  private final ValueOrder order;
  private long threshold = Long.MIN_VALUE;

  /** The number of candidates; meaningless before the first scan. */
  private long candidateCount;

  /** The value of {@code candidateCount} after the last scan; -1 before the first. */
  private long scannedCandidateCount = -1;

  private long changeCount;
  private Scan scan = Scan.NONE;
  private int nextRow;
  private int targetCount;

  /** While the threshold is selected, the ranks that exceed it. */
  private long[] bestRanks = {};

  private int bestCount;

  /** The last column of the operator's table is the flag. */
  CandidateSet(
      PlanNode.Candidates node, TableOperator operator, RowReader reader, OutputFailures failures) {
    this.node = node;
    this.operator = operator;
    this.reader = reader;
    this.failures = failures;
    table = operator.table;
    flagColumn = table.getTypes().size() - 1;
    order = ValueOrder.of(node.getOutputTypes().get(node.key().column()));
  }

  boolean isCandidate(RowStore store, int row) {
    return store.getWord(row, flagColumn) != 0;
  }

  /**
   * Follows the epoch's changes {@code [startChange, endChange)}; {@code rows} is scratch space.
   */
  void updateFlags(int startChange, int endChange, int[] rows) {
    UndoLog undoLog = table.getUndoLog();
    int count = 0;
    for (int change = startChange; change < endChange; change++) {
      int image = undoLog.getImage(change);
      if (undoLog.isLive(image)) {
        candidateCount -= undoLog.getImages().getWord(image, flagColumn) & CANDIDATE;
      }
      rows[count] = undoLog.getRow(image);
      count += table.isLive(rows[count]) ? 1 : 0;
    }
    Ranks ranks = computeRanks(rows, count);
    for (int index = 0; index < count; index++) {
      long flag = selectFlag(ranks, index);
      table.setWord(rows[index], flagColumn, flag);
      candidateCount += flag & CANDIDATE;
      changeCount += flag & CANDIDATE;
    }
  }

  /** Starts a scan if one is due; the changes of the epoch must have been emitted. */
  void planScan() {
    targetCount = Math.max(2 * node.rankCount(), table.getRowCount() / GROUPS_PER_CANDIDATE);
    // After a change of parallelism, the flagged groups need not be this task's first ones.
    if (scannedCandidateCount < 0
        || (candidateCount < node.rankCount() && threshold > Long.MIN_VALUE)
        || (candidateCount > 2 * Math.max(targetCount, scannedCandidateCount)
            && changeCount * GROUPS_PER_CHANGE >= table.getRowCount())) {
      scan = Scan.SELECT_THRESHOLD;
      threshold = Long.MIN_VALUE;
      bestRanks = new long[2 * targetCount];
      bestCount = 0;
      candidateCount = changeCount = 0;
    }
  }

  boolean isScanning() {
    return scan != Scan.NONE;
  }

  /** Scans some groups, using {@code rows} as scratch space. */
  void runScanStep(int[] rows) {
    int count = table.scanRows(nextRow, rows);
    nextRow = count == 0 ? 0 : rows[count - 1] + 1;
    if (count > 0 && scan == Scan.SELECT_THRESHOLD) {
      collectRanks(computeRanks(rows, count).values);
    } else if (count > 0) {
      emitFlagChanges(rows, computeRanks(rows, count));
    } else if (scan == Scan.SELECT_THRESHOLD) {
      discardExcessRanks();
      scan = Scan.UPDATE_FLAGS;
    } else {
      scannedCandidateCount = candidateCount;
      scan = Scan.NONE;
    }
  }

  private void collectRanks(long[] ranks) {
    for (long rank : ranks) {
      if (rank > threshold) {
        bestRanks[bestCount++] = rank;
        if (bestCount == bestRanks.length) {
          discardExcessRanks();
        }
      }
    }
  }

  private void discardExcessRanks() {
    if (bestCount > targetCount) {
      Arrays.sort(bestRanks, 0, bestCount);
      System.arraycopy(bestRanks, bestCount - targetCount, bestRanks, 0, targetCount);
      bestCount = targetCount;
      threshold = bestRanks[0];
    }
  }

  private void emitFlagChanges(int[] rows, Ranks ranks) {
    long[] weights = new long[ranks.values.length];
    int count = 0;
    for (int index = 0; index < weights.length; index++) {
      int row = rows[index];
      long flag = selectFlag(ranks, index);
      long oldFlag = table.getWord(row, flagColumn);
      candidateCount += flag & CANDIDATE;
      if (flag != oldFlag) {
        table.markUpdated(row);
        table.setWord(row, flagColumn, flag);
      }
      if ((flag == OMITTED) != (oldFlag == OMITTED)) {
        weights[count] = flag == OMITTED ? -1 : 1;
        rows[count++] = row;
      }
    }
    failures.emitRows(table, rows, count, weights);
  }

  private long selectFlag(Ranks ranks, int index) {
    return ranks.failedIndexes.get(index)
        ? FAILING
        : ranks.values[index] >= threshold ? CANDIDATE : OMITTED;
  }

  private Ranks computeRanks(int[] rows, int count) {
    try {
      return new Ranks(readRanks(rows, count));
    } catch (TermflowException _) {
      Ranks ranks = new Ranks(new long[count]);
      Arrays.fill(ranks.values, Long.MIN_VALUE);
      FailureSearch.findFailures(
              count,
              (start, end) ->
                  System.arraycopy(
                      readRanks(Arrays.copyOfRange(rows, start, end), end - start),
                      0,
                      ranks.values,
                      start,
                      end - start))
          .keySet()
          .forEach(ranks.failedIndexes::set);
      return ranks;
    }
  }

  /** Fails if any output column of one of the groups fails. */
  private long[] readRanks(int[] rows, int count) {
    SortKey key = node.key();
    operator.checkOutput(table, rows, count);
    Vector vector = reader.readColumn(key.column(), table, rows, count);
    long mask = key.isDescending() ? 0 : -1;
    long[] ranks = new long[count];
    for (int index = 0; index < count; index++) {
      if (vector.isNull(index)) {
        ranks[index] = key.areNullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
      } else {
        ranks[index] = mask ^ computeSortKey(vector, index);
      }
    }
    return ranks;
  }

  private long computeSortKey(Vector vector, int index) {
    return switch (vector) {
      case LongVector longs -> order.toSortKey(longs.values()[index]);
      case BytesVector bytes ->
          order.toPrefixKey(bytes.dictionary().data(), bytes.getStart(index), bytes.getEnd(index));
    };
  }
}
