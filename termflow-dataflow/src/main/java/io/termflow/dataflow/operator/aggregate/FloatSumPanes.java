package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.SumOverflows;

/**
 * The floating-point sums of a sliding window. A pane's sum is rounded, but its group adds and
 * subtracts that sum exactly, so the result does not drift.
 */
final class FloatSumPanes extends PaneLists {
  /**
   * A partial sum that has overflowed counts as this multiple of the largest double, so the sum of
   * its group is out of range until the pane expires.
   */
  private static final long OVERFLOW_WEIGHT = 1L << 62;

  private final Accumulator input;
  private final ExactFloatSum output;

  FloatSumPanes(
      StateStore state,
      AggregateLayout layout,
      StateTable groups,
      int endsWord,
      Accumulator input,
      ExactFloatSum output) {
    super(state, layout, groups, endsWord, 1);
    this.input = input;
    this.output = output;
  }

  @Override
  void addRows(int[] groupRows, long[] seconds, Batch batch, boolean hasStates) {
    groups.markUpdated(groupRows, batch.rowCount());
    LongVector values = (LongVector) batch.getColumn(hasStates ? input.column : input.argument);
    for (int position = 0; position < batch.rowCount(); position++) {
      for (long copy = 0; !values.isNull(position) && copy < batch.getWeight(position); copy++) {
        addValue(groupRows[position], seconds[position], values.values()[position]);
      }
    }
  }

  @Override
  void retractPane(int group) {
    addToGroup(group, current[1], -1);
  }

  private void addValue(int group, long second, long bits) {
    double sum =
        seekPane(group, second) && current[0] == second
            ? Double.longBitsToDouble(current[1]) + Double.longBitsToDouble(bits)
            : Double.NaN;
    boolean isMerged = Double.isFinite(sum);
    if (isMerged) {
      retractPane(group);
    }
    replacement[0] = second;
    replacement[1] = isMerged ? Double.doubleToLongBits(sum) : bits;
    addToGroup(group, replacement[1], 1);
    replacePanes(group, isMerged ? cursorIndex : cursorIndex + 1);
  }

  private void addToGroup(int group, long bits, int weight) {
    groups.addToWord(group, output.column, weight);
    if (bits == SumOverflows.FLOAT_BITS) {
      output.addValue(
          groups, group, Double.doubleToLongBits(Double.MAX_VALUE), weight * OVERFLOW_WEIGHT);
    } else {
      output.addValue(groups, group, bits, weight);
    }
  }
}
