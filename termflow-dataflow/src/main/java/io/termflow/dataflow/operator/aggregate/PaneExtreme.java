package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;

/** A minimum or maximum. Its fields are 1 if there is a value, and the best value. */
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
    long[] bestValues = panes.fields()[field + 1];
    for (int position = 0; position < batch.rowCount(); position++) {
      if (nulls == null || !nulls[position]) {
        int pane = paneIndexes[position];
        long value = values[position];
        long best = bestValues[pane];
        // Which value wins is unpredictable, so the selection does not branch on it.
        long worseFlag = extreme.computeRank(value) < extreme.computeRank(best) ? 1 : 0;
        bestValues[pane] = value ^ ((value ^ best) & -(worseFlag & presences[pane]));
        presences[pane] = 1;
      }
    }
  }

  LongVector readValues(Panes panes) {
    long[] presences = panes.fields()[field];
    boolean[] nulls = new boolean[presences.length];
    for (int pane = 0; pane < nulls.length; pane++) {
      nulls[pane] = presences[pane] == 0;
    }
    return new LongVector(panes.fields()[field + 1], nulls);
  }
}
