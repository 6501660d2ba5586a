package io.termflow.dataflow.window;

import static io.termflow.dataflow.window.RowTreap.NONE;
import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.expression.Inequality;
import io.termflow.dataflow.join.JoinOperator;
import io.termflow.dataflow.join.MultiplicityLimiter;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Executes a join with a {@code nearestColumn}. Both inputs are ordered so that a candidate matches
 * the probes after it, and a probe is paired only with the last candidates before it. A changed
 * candidate affects the probes up to the next candidate that exists in both epochs.
 */
public final class NearestJoinOperator implements Operator {
  private final MultiplicityLimiter limiter;
  private final PlanNode.Join join;
  private final int candidateInputIndex;
  private final OrderedRows candidates;
  private final OrderedRows probes;
  private final int candidateColumn;
  private final int probeColumn;
  private final ValueOrder order;
  private final int direction;
  private final boolean isStrict;
  private final IntList changedCandidates = new IntList();
  private final IntList changedProbes = new IntList();
  private final IntList affectedProbes = new IntList();
  private final BitSet visitedCandidates = new BitSet();
  private final BitSet emittedProbes = new BitSet();
  private final PresentSearch oldSearch = new PresentSearch(false);
  private final PresentSearch newSearch = new PresentSearch(true);
  private final int[] candidateRows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] probeRows = new int[Batch.TARGET_ROW_COUNT];
  private final long[] pairWeights = new long[Batch.TARGET_ROW_COUNT];
  private int pairCount;
  private int nextProbeIndex;
  private boolean isFinishing;

  /** Skips the candidates that one epoch lacks. Ascending probes skip each of them once. */
  private final class PresentSearch {
    private final boolean isNew;
    private int lastStart = NONE;
    private int lastResult = NONE;

    PresentSearch(boolean isNew) {
      this.isNew = isNew;
    }

    int findPresentRow(int start) {
      int row = start;
      while (row != NONE
          && (isNew ? candidates.rows.getNewWeight(row) : candidates.rows.getWeight(row)) == 0) {
        row = row == lastStart ? lastResult : candidates.tree.getPrevious(row);
      }
      lastStart = start;
      lastResult = row;
      return row;
    }
  }

  public NearestJoinOperator(OperatorContext context, PlanNode.Join join) {
    limiter = new MultiplicityLimiter(context, join, join.left().partitionKeys());
    this.join = join;
    Inequality condition = requireNonNull(Inequality.matchJoin(join, join.nearestColumn()));
    int leftWidth = join.left().node().getOutputTypes().size();
    boolean isLeft = join.nearestColumn() < leftWidth;
    candidateInputIndex = isLeft ? 0 : 1;
    candidateColumn = join.nearestColumn() - (isLeft ? 0 : leftWidth);
    probeColumn = condition.boundColumn() - (isLeft ? leftWidth : 0);
    order = ValueOrder.of(join.getOutputTypes().get(join.nearestColumn()));
    direction = condition.isUpperBound() ? 1 : -1;
    isStrict = condition.isStrict();
    candidates =
        new OrderedRows(
            context,
            isLeft ? join.left() : join.right(),
            List.of(new SortKey(candidateColumn, direction < 0, false)),
            false);
    probes =
        new OrderedRows(
            context,
            isLeft ? join.right() : join.left(),
            List.of(new SortKey(probeColumn, direction < 0, false)),
            false);
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    candidates.rows.beginEpoch(timeMicros);
    probes.rows.beginEpoch(timeMicros);
    isFinishing = false;
    affectedProbes.clear();
    nextProbeIndex = 0;
    visitedCandidates.clear();
    emittedProbes.clear();
    oldSearch.lastStart = newSearch.lastStart = NONE;
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    boolean isCandidate = inputIndex == candidateInputIndex;
    (isCandidate ? candidates : probes)
        .rows.addChanges(
            Batches.dropNulls(
                JoinOperator.dropNullKeys(
                    join, batch, (inputIndex == 0 ? join.left() : join.right()).keys()),
                isCandidate ? candidateColumn : probeColumn));
  }

  @Override
  public void finishInputs() {
    isFinishing = true;
    if (!hasPendingWork()) {
      limiter.emitWithheldPairs();
    }
  }

  @Override
  public boolean hasPendingWork() {
    return isFinishing
        ? candidates.hasChanges() || probes.hasChanges()
        : candidates.rows.hasExpiredRows() || probes.rows.hasExpiredRows();
  }

  @Override
  public void runStep() {
    if (!isFinishing) {
      (candidates.rows.hasExpiredRows() ? candidates : probes).rows.expireRows();
    } else if (probes.hasUnlinkedChanges()) {
      probes.linkChangedRows(changedProbes);
    } else if (candidates.hasUnlinkedChanges()) {
      candidates.linkChangedRows(changedCandidates);
    } else if (!changedCandidates.isEmpty()) {
      findAffectedProbes();
    } else if (hasProbesToEmit()) {
      emitChanges();
    } else {
      limiter.emitWithheldPairs();
      (candidates.hasChanges() ? candidates : probes).finishChangedRows();
    }
  }

  private void findAffectedProbes() {
    int count = changedCandidates.removeInto(candidateRows);
    int[] probeGroups = new int[count];
    probes.tree.findGroups(candidates.rows.gatherKeys(candidateRows, count), probeGroups);
    // Most candidates arrive after all probes of their key.
    int[] lastProbes = new int[count];
    Arrays.setAll(
        lastProbes,
        index -> probeGroups[index] == NONE ? NONE : probes.tree.getLast(probeGroups[index]));
    if (probes.rows.getStore().getRowCount() > 0) {
      probes.rows.getStore().prefetchRows(lastProbes, count);
    }
    int matchedCount = 0;
    for (int index = 0; index < count; index++) {
      if (lastProbes[index] != NONE && isMatch(candidateRows[index], lastProbes[index])) {
        probeGroups[matchedCount] = probeGroups[index];
        candidateRows[matchedCount++] = candidateRows[index];
      }
    }
    candidates.tree.prefetchNeighbours(candidateRows, matchedCount);
    for (int index = matchedCount - 1; index >= 0; index--) {
      int first = candidateRows[index];
      if (visitedCandidates.get(first)) {
        continue;
      }
      int end = visitChangedRun(first);
      for (int probe = probes.tree.findFirstRow(probeGroups[index], row -> isMatch(first, row));
          probe != NONE && (end == NONE || !isMatch(end, probe));
          probe = probes.tree.getNext(probe)) {
        affectedProbes.add(probe);
      }
    }
  }

  /** Returns the next candidate that was visited before, or that hides all changes before it. */
  private int visitChangedRun(int first) {
    int lastChange = first;
    int row = first;
    for (; row != NONE && !visitedCandidates.get(row); row = candidates.tree.getNext(row)) {
      if (candidates.rows.getDelta(row) != 0) {
        lastChange = row;
      } else if (!arePeers(row, lastChange)) {
        break;
      }
      visitedCandidates.set(row);
    }
    return row;
  }

  private boolean hasProbesToEmit() {
    return nextProbeIndex < affectedProbes.size() || !changedProbes.isEmpty();
  }

  private void emitChanges() {
    IntList batch = new IntList();
    GatherLimit probeLimit = new GatherLimit(probes.rows.getStore());
    for (int count = 0;
        count < Batch.TARGET_ROW_COUNT / 4 && !probeLimit.isReached() && hasProbesToEmit();
        count++) {
      int probe =
          nextProbeIndex < affectedProbes.size()
              ? affectedProbes.get(nextProbeIndex++)
              : changedProbes.removeLast();
      if (!emittedProbes.get(probe)) {
        emittedProbes.set(probe);
        batch.add(probe);
        probeLimit.addRow(probes.rows.getStore(), probe);
      }
    }
    int[] groups = new int[batch.size()];
    candidates.tree.findGroups(probes.rows.gatherKeys(batch.getArray(), batch.size()), groups);
    GatherLimit candidateLimit = new GatherLimit(candidates.rows.getStore());
    for (int index = 0; index < groups.length; index++) {
      if (candidateLimit.isReached()) {
        emittedProbes.clear(batch.get(index));
        changedProbes.add(batch.get(index));
      } else if (groups[index] != NONE) {
        joinProbe(batch.get(index), groups[index], candidateLimit);
      }
    }
    emitPairs();
  }

  private void joinProbe(int probe, int candidateGroup, GatherLimit candidateLimit) {
    int lastMatch = candidates.tree.findLastRow(candidateGroup, row -> isMatch(row, probe));
    int oldNearest = probes.rows.getWeight(probe) == 0 ? NONE : oldSearch.findPresentRow(lastMatch);
    int newNearest =
        probes.rows.getNewWeight(probe) == 0 ? NONE : newSearch.findPresentRow(lastMatch);
    addPairs(probe, oldNearest, false, candidateLimit);
    addPairs(probe, newNearest, true, candidateLimit);
  }

  /**
   * Retracts the old pairs, or inserts the new ones, of {@code nearest} and its peers before it.
   */
  private void addPairs(int probe, int nearest, boolean isNew, GatherLimit candidateLimit) {
    for (int row = nearest;
        row != NONE && arePeers(row, nearest);
        row = candidates.tree.getPrevious(row)) {
      long probeWeight = isNew ? probes.rows.getNewWeight(probe) : probes.rows.getWeight(probe);
      long weight = isNew ? candidates.rows.getNewWeight(row) : candidates.rows.getWeight(row);
      if (probeWeight == 0 || weight == 0) {
        continue;
      }
      probeRows[pairCount] = probe;
      candidateRows[pairCount] = row;
      candidateLimit.addRow(candidates.rows.getStore(), row);
      pairWeights[pairCount] =
          limiter.computeWeight(pairCount, isNew ? 0 : weight, isNew ? weight : 0, probeWeight);
      if (++pairCount == pairWeights.length) {
        emitPairs();
      }
    }
  }

  private void emitPairs() {
    List<Vector> columns = new ArrayList<>(probes.rows.gatherRows(probeRows, pairCount).columns());
    columns.addAll(
        candidateInputIndex == 0 ? 0 : columns.size(),
        candidates.rows.gatherRows(candidateRows, pairCount).columns());
    limiter.emitPairs(new Batch(pairCount, columns, Arrays.copyOf(pairWeights, pairCount)));
    pairCount = 0;
  }

  private boolean isMatch(int candidate, int probe) {
    int comparison =
        direction
            * order.compareLongs(
                getCandidateValue(candidate), probes.rows.getStore().getWord(probe, probeColumn));
    return isStrict ? comparison < 0 : comparison <= 0;
  }

  private boolean arePeers(int first, int second) {
    return order.compareLongs(getCandidateValue(first), getCandidateValue(second)) == 0;
  }

  private long getCandidateValue(int row) {
    return candidates.rows.getStore().getWord(row, candidateColumn);
  }
}
