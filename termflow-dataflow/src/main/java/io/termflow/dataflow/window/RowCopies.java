package io.termflow.dataflow.window;

import io.termflow.dataflow.state.IntList;
import java.util.Arrays;

/**
 * Lists each row of a slice once per copy. Copies whose frames contain only copies of the same row
 * have equal results, so one weighted position represents them all.
 */
final class RowCopies {
  /** The row at each position. */
  final int[] rows;

  private final int firstRow;
  private final long[] rowWeights;
  private final int margin;

  /**
   * {@code margin} is twice the distance that a frame can have from its row; 0 if every frame has
   * all copies of a row or none.
   */
  RowCopies(int firstRow, long[] rowWeights, int margin) {
    this.firstRow = firstRow;
    this.rowWeights = rowWeights;
    this.margin = margin;
    IntList copies = new IntList();
    for (int index = 0; index < rowWeights.length; index++) {
      for (long count = Math.min(rowWeights[index], margin + 1L); count > 0; count--) {
        copies.add(firstRow + index);
      }
    }
    rows = Arrays.copyOf(copies.getArray(), copies.size());
  }

  /** Returns the number of copies that {@code position} represents. */
  long getWeight(int position) {
    int row = rows[position];
    long innerCount = rowWeights[row - firstRow] - margin;
    int distance = margin / 2;
    return innerCount > 1
            && position >= distance
            && position + distance < rows.length
            && rows[position - distance] == row
            && rows[position + distance] == row
        ? innerCount
        : 1;
  }
}
