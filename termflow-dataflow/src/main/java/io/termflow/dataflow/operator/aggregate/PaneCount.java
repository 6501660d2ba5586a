package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.StateTable;

/** A count, in one field. */
final class PaneCount extends PaneCall.Additive {
  PaneCount(int field, Accumulator input, Accumulator output) {
    super(field, input, output);
  }

  @Override
  int getFieldCount() {
    return 1;
  }

  @Override
  void addRows(Batch batch, boolean hasStates, int[] paneIndexes, Panes panes) {
    long[] counts = panes.fields()[field];
    long[] weights = hasStates ? Accumulator.getWords(batch, input.column) : batch.weights();
    boolean[] nulls =
        hasStates || input.argument < 0 ? null : batch.getColumn(input.argument).nulls();
    if (weights != null) {
      for (int position = 0; position < batch.rowCount(); position++) {
        counts[paneIndexes[position]] += nulls != null && nulls[position] ? 0 : weights[position];
      }
    } else if (nulls != null) {
      AggregateKernels.countValues(paneIndexes, batch.rowCount(), nulls, counts);
    } else {
      AggregateKernels.countRows(paneIndexes, batch.rowCount(), counts);
    }
  }

  @Override
  void mergePanes(Panes sources, int[] paneIndexes, Panes targets, boolean[] isInexact) {
    AggregateKernels.addWords(paneIndexes, sources.fields()[field], targets.fields()[field]);
  }

  @Override
  void addToGroups(StateTable groups, Panes panes, int sign) {
    groups.addToWords(output.column, panes.groups(), panes.fields()[field], sign);
  }

  @Override
  void convertField(long word, Panes panes, int index) {
    panes.fields()[field][index] = word == 0 ? 0 : PaneChunks.decodeSigned(word - 1);
  }
}
