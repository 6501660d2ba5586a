package io.termflow.dataflow.state;

import static io.termflow.dataflow.state.RowStore.PAGE_BITS;

/**
 * Loops of {@link RowStore} over resident pages. They contain no call, because the quick compiler
 * keeps a loop's variables on the stack if it has one, even one that never runs.
 */
final class PageKernels {
  private static final int ROW_MASK = RowStore.PAGE_ROW_COUNT - 1;

  private PageKernels() {}

  static void gatherWords(
      long[][] pages, int stride, int column, int[] rows, int count, long[] words) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      words[index] = pages[row >>> PAGE_BITS][(row & ROW_MASK) * stride + column];
    }
  }

  static void scatterWords(
      long[][] pages, int stride, int column, int[] rows, int count, long[] words) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      pages[row >>> PAGE_BITS][(row & ROW_MASK) * stride + column] = words[index];
    }
  }

  static void incrementWords(long[][] pages, int stride, int column, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      pages[row >>> PAGE_BITS][(row & ROW_MASK) * stride + column]++;
    }
  }

  static void addToWords(
      long[][] pages, int stride, int column, int[] rows, long[] addends, int sign) {
    for (int index = 0; index < rows.length; index++) {
      int row = rows[index];
      pages[row >>> PAGE_BITS][(row & ROW_MASK) * stride + column] += sign * addends[index];
    }
  }

  static int addToMarkedSums(
      long[][] pages, int stride, int column, int[] rows, int count, long[] values) {
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      long[] page = pages[row >>> PAGE_BITS];
      int offset = (row & ROW_MASK) * stride + column;
      long previous = page[offset + 1];
      long value = values[index];
      long sum = previous + value;
      if (((previous ^ sum) & (value ^ sum)) < 0) {
        return index;
      }
      page[offset] = 1;
      page[offset + 1] = sum;
    }
    return count;
  }
}
