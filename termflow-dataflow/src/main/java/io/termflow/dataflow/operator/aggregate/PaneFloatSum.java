package io.termflow.dataflow.operator.aggregate;

import static java.lang.Double.doubleToLongBits;
import static java.lang.Double.longBitsToDouble;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.SumOverflows;

/**
 * A floating-point sum. Its fields are a count as in {@link PaneSum}, the sum, and the rounding
 * error of merged panes. The sum of a new pane is rounded, but its group adds and subtracts it
 * exactly, so the result does not drift.
 */
final class PaneFloatSum extends PaneCall.Additive {
  /**
   * A partial sum that has overflowed counts as this multiple of the largest double, so the sum of
   * its group is out of range until the pane expires.
   */
  private static final long OVERFLOW_WEIGHT = 1L << 62;

  PaneFloatSum(int field, Accumulator input, Accumulator output) {
    super(field, input, output);
  }

  @Override
  int getFieldCount() {
    return 3;
  }

  @Override
  void addRows(Batch batch, boolean hasStates, int[] paneIndexes, Panes panes) {
    LongVector vector = (LongVector) batch.getColumn(hasStates ? input.column : input.argument);
    long[] counts = panes.fields()[field];
    long[] sums = panes.fields()[field + 1];
    for (int position = 0; position < batch.rowCount(); position++) {
      if (!vector.isNull(position)) {
        int pane = paneIndexes[position];
        counts[pane] = 1;
        sums[pane] =
            FloatSum.addValue(sums[pane], vector.values()[position], batch.getWeight(position));
      }
    }
  }

  @Override
  void mergePanes(Panes sources, int[] paneIndexes, Panes targets, boolean[] isInexact) {
    long[][] words = sources.fields();
    long[] counts = targets.fields()[field];
    long[] sums = targets.fields()[field + 1];
    long[] errors = targets.fields()[field + 2];
    for (int index = 0; index < paneIndexes.length; index++) {
      int pane = paneIndexes[index];
      if (counts[pane] == 0) {
        sums[pane] = words[field + 1][index];
        errors[pane] = words[field + 2][index];
      } else if (words[field][index] != 0) {
        boolean isExact =
            addExactly(sums, errors, pane, words[field + 1][index])
                && addExactly(sums, errors, pane, words[field + 2][index]);
        isInexact[pane] |= !isExact;
      }
      counts[pane] += words[field][index];
    }
  }

  @Override
  void addToGroups(StateTable groups, Panes panes, int sign) {
    ExactFloatSum total = (ExactFloatSum) output;
    int[] rows = panes.groups();
    groups.addToWords(output.column, rows, panes.fields()[field], sign);
    for (int part = 1; part <= 2; part++) {
      long[] values = panes.fields()[field + part];
      for (int index = 0; index < rows.length; index++) {
        if (values[index] == SumOverflows.FLOAT_BITS) {
          total.addValue(
              groups, rows[index], doubleToLongBits(Double.MAX_VALUE), sign * OVERFLOW_WEIGHT);
        } else if (values[index] != 0) {
          total.addValue(groups, rows[index], values[index], sign);
        }
      }
    }
  }

  @Override
  void convertField(long word, Panes panes, int index) {
    panes.fields()[field][index] = 1;
    panes.fields()[field + 1][index] = word;
  }

  /** Returns false if the pane's two doubles cannot hold the sum, or if that is not finite. */
  private static boolean addExactly(long[] sums, long[] errors, int pane, long bits) {
    double sum = longBitsToDouble(sums[pane]);
    double error = longBitsToDouble(errors[pane]);
    double value = longBitsToDouble(bits);
    double addedError = computeRoundingError(sum, value);
    sums[pane] = doubleToLongBits(sum + value);
    errors[pane] = doubleToLongBits(error + addedError);
    return computeRoundingError(error, addedError) == 0;
  }

  /** Returns the exact sum minus the rounded one (Knuth's TwoSum); NaN if that is not finite. */
  private static double computeRoundingError(double left, double right) {
    double sum = left + right;
    double roundedRight = sum - left;
    return (left - (sum - roundedRight)) + (right - roundedRight);
  }
}
