package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.state.ChainWalker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Joins rows that are not stored for the join with those that are. */
final class LookupJoins {
  /** Computes the weight of the pair at {@code position} of the output. */
  interface WeightMultiplier {
    long multiplyWeights(int position, long leftWeight, long rightWeight);
  }

  private LookupJoins() {}

  /**
   * Returns some pairs of the first of {@code leftChanges} and the present {@code right} rows, and
   * removes that batch when {@code walker} has visited all of its pairs.
   */
  static Batch joinChanges(
      ArrayDeque<Batch> leftChanges,
      List<Integer> keys,
      KeyedRows right,
      ChainWalker walker,
      WeightMultiplier multiplier) {
    Batch changes = leftChanges.getFirst();
    if (!walker.hasRows()) {
      right.findChains(changes.selectColumns(keys), walker.cursors);
      walker.startChains(changes.rowCount());
    }
    int count = right.collectPairs(walker);
    long[] weights = new long[count];
    for (int index = 0; index < count; index++) {
      weights[index] =
          multiplier.multiplyWeights(
              index,
              changes.getWeight(walker.pairProbes[index]),
              right.getWeight(walker.pairRows[index]));
    }
    List<Vector> columns = new ArrayList<>(changes.gather(walker.pairProbes, count).columns());
    columns.addAll(right.gatherRows(walker.pairRows, count).columns());

    if (!walker.hasRows()) {
      leftChanges.removeFirst();
    }
    return new Batch(count, columns, weights);
  }
}
