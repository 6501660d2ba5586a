package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;

/**
 * A minimum or maximum. Its fields are 1 if there is a value, and the best rank minus the lowest
 * possible one.
 */
final class PaneExtreme extends PaneCall {
  final ExtremeAccumulator extreme;

  PaneExtreme(int field, Accumulator input, ExtremeAccumulator output) {
    super(field, input, output);
    extreme = output;
  }

  @Override
  int getFieldCount() {
    return 2;
  }

  @Override
  void addRows(Batch batch, boolean hasStates, int[] paneIndexes, Panes panes) {
    LongVector vector = (LongVector) batch.getColumn(hasStates ? input.column : input.argument);
    long[] values = vector.values();
    boolean[] nulls = vector.nulls();
    long[] presences = panes.fields()[field];
    long[] bestRanks = panes.fields()[field + 1];
    int count = batch.rowCount();
    for (int position = 0; position < count; position++) {
      if (nulls == null || !nulls[position]) {
        int pane = paneIndexes[position];
        long rank = extreme.computeRank(values[position]);
        bestRanks[pane] = Math.max(bestRanks[pane] ^ Long.MIN_VALUE, rank) ^ Long.MIN_VALUE;
        presences[pane] = 1;
      }
    }
  }

  LongVector readValues(Panes panes) {
    long[] presences = panes.fields()[field];
    long[] bestRanks = panes.fields()[field + 1];
    long[] values = new long[presences.length];
    boolean[] nulls = new boolean[presences.length];
    for (int pane = 0; pane < nulls.length; pane++) {
      values[pane] = extreme.invertRank(bestRanks[pane] ^ Long.MIN_VALUE);
      nulls[pane] = presences[pane] == 0;
    }
    return new LongVector(values, nulls);
  }
}
