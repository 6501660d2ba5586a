package io.termflow.dataflow.window;

import io.termflow.dataflow.window.SliceMemory.WordList;

/**
 * Lists each row of a slice once per copy. Copies whose frames contain only copies of the same row
 * have equal results, so one weighted position represents them all.
 */
final class RowCopies {
  /** The row at each position. */
  final WordList rows;

  private final int firstRow;
  private final WordList rowWeights;
  private final int margin;

  /**
   * {@code margin} is twice the distance that a frame can have from its row; 0 if every frame has
   * all copies of a row or none.
   */
  RowCopies(int firstRow, WordList rowWeights, int margin, SliceMemory memory) {
    this.firstRow = firstRow;
    this.rowWeights = rowWeights;
    this.margin = margin;
    rows = memory.createList(rowWeights.getSize());
    for (int index = 0; index < rowWeights.getSize(); index++) {
      for (long count = Math.min(rowWeights.getWord(index), margin + 1L); count > 0; count--) {
        rows.addWord(firstRow + index);
      }
    }
  }

  /** Returns the number of copies that {@code position} represents. */
  long getWeight(int position) {
    int row = rows.getInt(position);
    long innerCount = rowWeights.getWord(row - firstRow) - margin;
    int distance = margin / 2;
    return innerCount > 1
            && position >= distance
            && position + distance < rows.getSize()
            && rows.getInt(position - distance) == row
            && rows.getInt(position + distance) == row
        ? innerCount
        : 1;
  }
}
