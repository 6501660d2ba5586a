package io.termflow.dataflow.join;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.operator.EvaluationQueue;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the retractions or the insertions of one join input, and finds their matches in the other
 * input. A step visits at most a batch of stored rows, however many rows share a key.
 */
final class JoinProbe {
  private static final int BATCH_SIZE = Batch.TARGET_ROW_COUNT;

  private final MultiplicityLimiter limiter;
  private final PlanNode.Join join;
  private final JoinSide left;
  private final JoinSide right;
  private final @Nullable CompiledPredicate residual;
  private final FailureSite failures;
  private final EvaluationQueue evaluations;
  private final List<ValueRange.Condition> leftBounds;
  private final List<ValueRange.Condition> rightBounds;

  // Indexed by the position of a changed row in the current probe batch.
  private final int[] probeRows = new int[BATCH_SIZE];
  private final long[] probeDeltas = new long[BATCH_SIZE];
  private final long[] probeWeights = new long[BATCH_SIZE];

  /** 1 if the row has become present, -1 if it has become absent, and otherwise 0. */
  private final byte[] presenceChanges = new byte[BATCH_SIZE];

  // Indexed by candidate pair.
  private final int[] pairProbes = new int[BATCH_SIZE];
  private final int[] ownRows = new int[BATCH_SIZE];
  private final int[] otherRows = new int[BATCH_SIZE];
  private final int[] selectedPairs = new int[BATCH_SIZE];

  private boolean isLeft;
  private boolean isRetraction;
  private boolean hasChanges;
  private boolean hasPairs;

  JoinProbe(
      OperatorContext context,
      PlanNode.Join join,
      JoinSide left,
      JoinSide right,
      MultiplicityLimiter limiter) {
    this.limiter = limiter;
    this.join = join;
    failures = context.failures().createPairSite(join);
    evaluations = context.evaluations();
    evaluations.registerExpressions(Stream.<Expression>ofNullable(join.residual()).toList());
    this.left = left;
    this.right = right;
    int leftWidth = join.left().node().getOutputTypes().size();
    leftBounds = ValueRange.Condition.findConditions(join.residual(), leftWidth, true);
    rightBounds = ValueRange.Condition.findConditions(join.residual(), leftWidth, false);
    residual =
        join.residual() == null
            ? null
            : ExpressionCompiler.compilePredicate(join.residual(), ZoneId.of(context.timeZone()));
  }

  void startPass(boolean isLeftPass, boolean isRetractionPass) {
    isLeft = isLeftPass;
    isRetraction = isRetractionPass;
    hasChanges = true;
    (isLeft ? left : right).startPass(isRetraction);
  }

  boolean hasPendingWork() {
    return hasChanges;
  }

  void runStep() {
    JoinSide own = isLeft ? left : right;
    JoinSide other = isLeft ? right : left;
    if (!hasPairs && !loadProbes(own, other)) {
      return;
    }
    int pairCount = other.collectPairs(pairProbes, otherRows);
    hasPairs = pairCount >= 0;
    for (int pair = 0; pair < pairCount; pair++) {
      ownRows[pair] = probeRows[pairProbes[pair]];
    }
    if (pairCount > 0) {
      processPairs(own, other, pairCount);
    }
  }

  /** Applies some changes; returns whether it has started a lookup for them. */
  private boolean loadProbes(JoinSide own, JoinSide other) {
    boolean emitsPairs = join.kind().hasRightColumns();
    int changedCount = own.applyChanges(probeRows, probeDeltas);
    hasChanges = changedCount >= 0;
    if (changedCount <= 0) {
      return false;
    }
    Batch keys = own.gatherKeys(probeRows, changedCount);
    int count = 0;
    for (int index = 0; index < changedCount; index++) {
      int row = probeRows[index];
      long delta = probeDeltas[index];
      long weight = own.getWeight(row);
      int presenceChange = weight == 0 ? -1 : weight == delta ? 1 : 0;
      if ((emitsPairs
              || presenceChange > 0
              || (presenceChange < 0 && (!isLeft || ((KeyedRows) own).hasFailedMatch(row))))
          && canMatch(keys, index)) {
        selectedPairs[count] = index;
        probeRows[count] = row;
        probeDeltas[count] = delta;
        probeWeights[count] = weight;
        presenceChanges[count++] = (byte) presenceChange;
      }
    }
    if (count > 0) {
      other.startLookup(keys.gather(selectedPairs, count), createRanges(own, count));
    }
    return count > 0;
  }

  private boolean canMatch(Batch keys, int position) {
    for (int key = 0; key < keys.columns().size(); key++) {
      if (keys.getColumn(key).isNull(position) && !join.areNullsEqual().get(key)) {
        return false;
      }
    }
    return true;
  }

  private List<ValueRange> createRanges(JoinSide own, int probeCount) {
    List<ValueRange.Condition> bounds = isLeft ? rightBounds : leftBounds;
    if (bounds.isEmpty()) {
      return List.of();
    }
    Batch probes = own.gatherRows(probeRows, probeCount);
    return bounds.stream().map(bound -> bound.createRange(probes)).toList();
  }

  private void processPairs(JoinSide own, JoinSide other, int pairCount) {
    CompiledPredicate condition = residual;
    if (condition == null) {
      emitMatches(own, other, null, pairCount);
      return;
    }
    Batch pairs = gatherPairs(pairCount);
    evaluations.addEvaluation(
        () -> FailureSite.selectRows(pairs, condition, selectedPairs),
        selection -> {
          selection
              .failures()
              .forEach((pair, error) -> recordFailure(own, other, pairs, pair, error));
          int matchCount = selection.value();
          for (int index = 0; index < matchCount; index++) {
            int pair = selectedPairs[index];
            pairProbes[index] = pairProbes[pair];
            ownRows[index] = ownRows[pair];
            otherRows[index] = otherRows[pair];
          }
          emitMatches(own, other, pairs, matchCount);
        });
  }

  private void emitMatches(JoinSide own, JoinSide other, @Nullable Batch pairs, int matchCount) {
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
  private void countMatches(JoinSide own, JoinSide other, int startPair, int endPair, long unit) {
    boolean countsOwn = join.kind().dependsOnMatches(isLeft) && !isRetraction;
    boolean countsOther = join.kind().dependsOnMatches(!isLeft);
    for (int index = startPair; (countsOwn || countsOther) && index < endPair; index++) {
      int presenceChange = presenceChanges[pairProbes[index]];
      if (presenceChange != 0 && countsOwn) {
        ((KeyedRows) own).addMatches(ownRows[index], unit);
      }
      if (presenceChange != 0 && countsOther) {
        ((KeyedRows) other).addMatches(otherRows[index], presenceChange * unit);
      }
    }
  }

  /** A pair on which the condition fails is no match. */
  private void recordFailure(
      JoinSide own, JoinSide other, Batch pairs, int pair, TermflowException error) {
    int probe = pairProbes[pair];
    failures.addRow(
        pairs,
        pair,
        join.kind().hasRightColumns()
            ? countFailingPairs(probe, other.getWeight(otherRows[pair]))
            : presenceChanges[probe],
        error);
    countMatches(own, other, pair, pair + 1, KeyedRows.FAILED_MATCH);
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
