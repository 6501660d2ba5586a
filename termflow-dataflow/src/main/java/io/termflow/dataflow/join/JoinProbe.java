package io.termflow.dataflow.join;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.failure.FailureSearch;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.ChainWalker;
import io.termflow.dataflow.state.IntList;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the retractions or the insertions of one join input, and finds their matches in the other
 * input. A step visits at most a batch of stored rows, however many rows share a key.
 */
final class JoinProbe {
  private static final int BATCH_SIZE = Batch.TARGET_ROW_COUNT;

  private final MultiplicityLimiter limiter;
  private final PlanNode.Join join;
  private final KeyedRows left;
  private final KeyedRows right;
  private final @Nullable CompiledPredicate residual;
  private final FailureSite failures;

  // Indexed by the position of a changed row in the current probe batch.
  private final int[] probeRows = new int[BATCH_SIZE];
  private final long[] probeDeltas = new long[BATCH_SIZE];
  private final long[] probeWeights = new long[BATCH_SIZE];

  /** 1 if the row has become present, -1 if it has become absent, and otherwise 0. */
  private final byte[] presenceChanges = new byte[BATCH_SIZE];

  private final ChainWalker walker = new ChainWalker();

  // Indexed by candidate pair.
  private final int[] pairProbes = walker.pairProbes;
  private final int[] ownRows = new int[BATCH_SIZE];
  private final int[] otherRows = walker.pairRows;
  private final int[] selectedPairs = new int[BATCH_SIZE];

  private boolean isLeft;
  private boolean isRetraction;
  private int touchedIndex;
  private int touchedLimit;

  JoinProbe(
      OperatorContext context,
      PlanNode.Join join,
      KeyedRows left,
      KeyedRows right,
      MultiplicityLimiter limiter) {
    this.limiter = limiter;
    this.join = join;
    failures = context.failures().createPairSite(join);
    this.left = left;
    this.right = right;
    residual =
        join.residual() == null
            ? null
            : ExpressionCompiler.compilePredicate(join.residual(), ZoneId.of(context.timeZone()));
  }

  /** Returns whether the result depends on which rows of that input have a match. */
  static boolean countsMatches(JoinKind kind, boolean isLeft) {
    return isLeft ? kind.isLeftPreserved() || kind == JoinKind.SEMI : kind.isRightPreserved();
  }

  void startPass(boolean isLeftPass, boolean isRetractionPass) {
    isLeft = isLeftPass;
    isRetraction = isRetractionPass;
    touchedIndex = 0;
    touchedLimit = (isLeft ? left : right).getTouchedRows().size();
  }

  boolean hasPendingWork() {
    return walker.hasRows() || touchedIndex < touchedLimit;
  }

  void runStep() {
    KeyedRows own = isLeft ? left : right;
    KeyedRows other = isLeft ? right : left;
    if (!walker.hasRows()) {
      loadProbes(own, other);
    }
    int pairCount = other.collectPairs(walker);
    for (int pair = 0; pair < pairCount; pair++) {
      ownRows[pair] = probeRows[pairProbes[pair]];
    }
    if (pairCount > 0) {
      processPairs(own, other, pairCount);
    }
  }

  private void loadProbes(KeyedRows own, KeyedRows other) {
    int[] touchedRows = own.getTouchedRows().getArray();
    boolean emitsPairs = join.kind().hasRightColumns();
    int changedCount = 0;
    for (int end = Math.min(touchedLimit, touchedIndex + BATCH_SIZE);
        touchedIndex < end;
        touchedIndex++) {
      long delta = own.getDeltaAt(touchedIndex);
      probeRows[changedCount] = touchedRows[touchedIndex];
      probeDeltas[changedCount] = delta;
      changedCount += (isRetraction ? delta < 0 : delta > 0) ? 1 : 0;
    }
    own.getStore().prefetchRows(probeRows, changedCount);
    int count = 0;
    for (int index = 0; index < changedCount; index++) {
      int row = probeRows[index];
      long delta = probeDeltas[index];
      long weight = own.applyDelta(row);
      int presenceChange = weight == 0 ? -1 : weight == delta ? 1 : 0;
      if (emitsPairs
          || presenceChange > 0
          || (presenceChange < 0 && (!isLeft || own.hasFailedMatch(row)))) {
        probeRows[count] = row;
        probeDeltas[count] = delta;
        probeWeights[count] = weight;
        presenceChanges[count++] = (byte) presenceChange;
      }
    }
    if (count == 0) {
      return;
    }
    Batch keys = own.gatherKeys(probeRows, count);
    int[] cursors = walker.cursors;
    other.findChains(keys, cursors);
    for (int key = 0; key < keys.columns().size(); key++) {
      boolean[] nulls = join.areNullsEqual().get(key) ? null : keys.getColumn(key).nulls();
      for (int probe = 0; nulls != null && probe < count; probe++) {
        cursors[probe] = nulls[probe] ? -1 : cursors[probe];
      }
    }
    walker.startChains(count);
  }

  private void processPairs(KeyedRows own, KeyedRows other, int pairCount) {
    Batch pairs = null;
    int matchCount = pairCount;
    if (residual != null) {
      pairs = gatherPairs(pairCount);
      matchCount = selectPairs(residual, pairs, own, other);
      for (int index = 0; index < matchCount; index++) {
        int pair = selectedPairs[index];
        pairProbes[index] = pairProbes[pair];
        ownRows[index] = ownRows[pair];
        otherRows[index] = otherRows[pair];
      }
    }
    countMatches(own, other, 0, matchCount, 1);
    if (join.kind().hasRightColumns() && matchCount > 0) {
      long[] weights = new long[matchCount];
      for (int index = 0; index < matchCount; index++) {
        int probe = pairProbes[index];
        long weight = probeWeights[probe];
        weights[index] =
            limiter.computeWeight(
                index, weight - probeDeltas[probe], weight, other.getWeight(otherRows[index]));
      }
      Batch matches =
          pairs == null ? gatherPairs(matchCount) : pairs.gather(selectedPairs, matchCount);
      limiter.emitPairs(new Batch(matchCount, matches.columns(), weights));
    }
  }

  /** A row's counter is the number of distinct present rows that it matches. */
  private void countMatches(KeyedRows own, KeyedRows other, int startPair, int endPair, long unit) {
    boolean countsOwn = countsMatches(join.kind(), isLeft) && !isRetraction;
    boolean countsOther = countsMatches(join.kind(), !isLeft);
    for (int index = startPair; (countsOwn || countsOther) && index < endPair; index++) {
      int presenceChange = presenceChanges[pairProbes[index]];
      if (presenceChange != 0 && countsOwn) {
        own.addMatches(ownRows[index], unit);
      }
      if (presenceChange != 0 && countsOther) {
        other.addMatches(otherRows[index], presenceChange * unit);
      }
    }
  }

  /**
   * Stores the matching pairs in {@code selectedPairs}. A pair on which the condition fails is no
   * match.
   */
  private int selectPairs(
      CompiledPredicate condition, Batch pairs, KeyedRows own, KeyedRows other) {
    try {
      return condition.selectRows(pairs, 0, selectedPairs);
    } catch (TermflowException _) {
      IntList matches = new IntList();
      FailureSearch.findFailures(
              pairs.rowCount(),
              (start, end) -> {
                int count = condition.selectRows(pairs.slice(start, end), 0, selectedPairs);
                for (int index = 0; index < count; index++) {
                  matches.add(start + selectedPairs[index]);
                }
              })
          .forEach(
              (pair, error) -> {
                int probe = pairProbes[pair];
                failures.addRow(
                    pairs,
                    pair,
                    join.kind().hasRightColumns()
                        ? countFailingPairs(probe, other.getWeight(otherRows[pair]))
                        : presenceChanges[probe],
                    error);
                countMatches(own, other, pair, pair + 1, KeyedRows.FAILED_MATCH);
              });
      System.arraycopy(matches.getArray(), 0, selectedPairs, 0, matches.size());
      return matches.size();
    }
  }

  /** Returns the change in the copies of a failing pair, whose count saturates. */
  private int countFailingPairs(int probe, long otherWeight) {
    double factor = (double) otherWeight;
    long weight = probeWeights[probe];
    return (int) (factor * weight) - (int) (factor * (weight - probeDeltas[probe]));
  }

  private Batch gatherPairs(int count) {
    List<Vector> columns =
        new ArrayList<>(left.gatherRows(isLeft ? ownRows : otherRows, count).columns());
    columns.addAll(right.gatherRows(isLeft ? otherRows : ownRows, count).columns());
    return new Batch(count, columns, null);
  }
}
