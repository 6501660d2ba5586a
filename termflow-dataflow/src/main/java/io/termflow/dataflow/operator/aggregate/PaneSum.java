package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.state.StateTable;

/**
 * A sum of integers or numerics. Its fields are those of {@link FixedPointSum}: a count and two
 * digits. The count is 1 in a new pane with a value, and is added up when panes are merged.
 */
final class PaneSum extends PaneCall.Additive {
  PaneSum(int field, Accumulator input, Accumulator output) {
    super(field, input, output);
  }

  @Override
  int getFieldCount() {
    return 3;
  }

  @Override
  void addRows(Batch batch, boolean hasStates, int[] paneIndexes, Panes panes) {
    long[] counts = panes.fields()[field];
    long[] lows = panes.fields()[field + 1];
    long[] highs = panes.fields()[field + 2];
    if (hasStates) {
      long[] presences = Accumulator.getWords(batch, input.column);
      long[] lowDigits = Accumulator.getWords(batch, input.column + 1);
      long[] highDigits = Accumulator.getWords(batch, input.column + 2);
      for (int position = 0; position < batch.rowCount(); position++) {
        counts[paneIndexes[position]] |= presences[position];
        addDigits(lows, highs, paneIndexes[position], lowDigits[position], highDigits[position]);
      }
      return;
    }
    LongVector vector = (LongVector) batch.getColumn(input.argument);
    long[] values = vector.values();
    boolean[] nulls = vector.nulls();
    long[] weights = batch.weights();
    int addedCount =
        weights != null
            ? 0
            : AggregateKernels.addToMarkedSums(
                paneIndexes, batch.rowCount(), values, nulls, counts, lows);
    for (int position = addedCount; position < batch.rowCount(); position++) {
      if (nulls == null || !nulls[position]) {
        long low = values[position];
        long high = 0;
        if (weights != null) {
          low *= weights[position];
          high = Math.multiplyHigh(values[position], weights[position]) + (low >>> 63);
        }
        counts[paneIndexes[position]] = 1;
        addDigits(lows, highs, paneIndexes[position], low, high);
      }
    }
  }

  @Override
  void mergePanes(Panes sources, int[] paneIndexes, Panes targets, boolean[] isInexact) {
    long[][] words = sources.fields();
    long[][] sums = targets.fields();
    AggregateKernels.addWords(paneIndexes, words[field], sums[field]);
    for (int index = 0; index < paneIndexes.length; index++) {
      addDigits(
          sums[field + 1],
          sums[field + 2],
          paneIndexes[index],
          words[field + 1][index],
          words[field + 2][index]);
    }
  }

  @Override
  void addToGroups(StateTable groups, Panes panes, int sign) {
    int[] rows = panes.groups();
    long[] counts = panes.fields()[field];
    long[] lows = panes.fields()[field + 1];
    long[] highs = panes.fields()[field + 2];
    for (int index = 0; index < rows.length; index++) {
      long[] page = groups.getPage(rows[index]);
      int offset = groups.getOffset(rows[index]) + output.column;
      page[offset] += sign * counts[index];
      if (highs[index] == 0 && lows[index] != Long.MIN_VALUE) {
        SumAccumulator.addDigit(page, offset + 1, offset + 2, sign * lows[index]);
      } else {
        SumAccumulator.addProduct(page, offset + 1, offset + 2, lows[index], sign);
        SumAccumulator.addDigit(page, offset + 2, offset + 2, sign * highs[index]);
      }
    }
  }

  @Override
  void convertField(long word, Panes panes, int index) {
    if (word != 0) {
      panes.fields()[field][index] = 1;
      panes.fields()[field + 1][index] = PaneChunks.decodeSigned(word - 1);
    }
  }

  private static void addDigits(long[] lows, long[] highs, int pane, long low, long high) {
    long old = lows[pane];
    long sum = old + low;
    lows[pane] = sum;
    boolean hasCarry = ((old ^ sum) & (low ^ sum)) < 0;
    if (hasCarry || high != 0) {
      SumAccumulator.addDigit(highs, pane, pane, high + (hasCarry ? Long.signum(low) : 0));
    }
  }
}
