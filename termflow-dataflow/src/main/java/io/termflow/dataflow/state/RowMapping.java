package io.termflow.dataflow.state;

import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.PagedLongArray;

/** Maps the row ids of one writer's table to those of a {@link TableTranslator}'s output. */
final class RowMapping {
  /** The output row plus 1, or 0. */
  private final PagedLongArray rows;

  private final PagedLongArray weights;

  RowMapping(PageSpace space) {
    rows = new PagedLongArray(space);
    weights = new PagedLongArray(space);
  }

  boolean containsRow(int writerRow) {
    return writerRow < rows.getCapacity() && getRow(writerRow) >= 0;
  }

  int getRow(int writerRow) {
    return (int) rows.getWord(writerRow) - 1;
  }

  void putRow(int writerRow, int row) {
    rows.ensureCapacity(writerRow + 1L);
    rows.setWord(writerRow, row + 1L);
  }

  /** Returns the row that {@code writerRow} was mapped to. */
  int removeRow(int writerRow) {
    int row = getRow(writerRow);
    rows.setWord(writerRow, 0);
    return row;
  }

  /** Returns the weight that the writer's row contributes to its output row. */
  long getWeight(int writerRow) {
    return weights.getWord(writerRow);
  }

  void setWeight(int writerRow, long weight) {
    weights.ensureCapacity(writerRow + 1L);
    weights.setWord(writerRow, weight);
  }

  void freePages() {
    rows.freePages();
    weights.freePages();
  }
}
