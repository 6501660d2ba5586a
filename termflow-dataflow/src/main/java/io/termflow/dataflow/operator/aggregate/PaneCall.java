package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.StateTable;

/**
 * One call of a sliding aggregate, whose partial state is in consecutive fields of {@link Panes}.
 * The first of them is 0 if and only if the pane has no value.
 */
abstract class PaneCall {
  /** A count or a sum, which a pane adds to its group and later subtracts. */
  abstract static class Additive extends PaneCall {
    Additive(int field, Accumulator input, Accumulator output) {
      super(field, input, output);
    }

    /**
     * Adds each of the panes {@code sources} to the pane {@code paneIndexes[index]} of {@code
     * targets}, and marks in {@code isInexact} those that then add another total to their group.
     */
    abstract void mergePanes(Panes sources, int[] paneIndexes, Panes targets, boolean[] isInexact);

    /** Adds {@code sign} times each pane to its row of {@code groups}. */
    abstract void addToGroups(StateTable groups, Panes panes, int sign);

    /** Sets the pane {@code index}, which has no value, to one of {@link ChunkedPanes}. */
    abstract void convertField(long word, Panes panes, int index);
  }

  /** The index of the first field. */
  final int field;

  /** The accumulator in the layout of the input's partial states. */
  final Accumulator input;

  /** The accumulator in the layout of the groups. */
  final Accumulator output;

  PaneCall(int field, Accumulator input, Accumulator output) {
    this.field = field;
    this.input = input;
    this.output = output;
  }

  abstract int getFieldCount();

  /**
   * Adds each row, or partial state, of {@code batch} to the pane {@code paneIndexes[position]}.
   */
  abstract void addRows(Batch batch, boolean hasStates, int[] paneIndexes, Panes panes);
}
