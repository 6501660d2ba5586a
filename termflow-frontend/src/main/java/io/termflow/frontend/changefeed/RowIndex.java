package io.termflow.frontend.changefeed;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** The rows of a batch whose key is not NULL, in the SQL order of that key. Immutable. */
final class RowIndex {
  private static final int DIGIT_BITS = 11;

  private final ValueOrder order;
  private final Vector keys;
  private final int[] rows;

  RowIndex(Vector keys, DataType type, int rowCount) {
    this.keys = keys;
    order = ValueOrder.of(type);
    IntStream nonNullRows = IntStream.range(0, rowCount).filter(row -> !keys.isNull(row));
    rows =
        keys instanceof LongVector longs
            ? sortLongs(nonNullRows.toArray(), longs.values())
            : nonNullRows
                .boxed()
                .sorted((left, right) -> order.compareRows(keys, left, keys, right))
                .mapToInt(Integer::intValue)
                .toArray();
  }

  /**
   * A radix sort, with one pass for each digit of the distance between the least and greatest key.
   */
  private int[] sortLongs(int[] unsortedRows, long[] values) {
    LongSummaryStatistics range =
        Arrays.stream(unsortedRows)
            .mapToLong(row -> order.toSortKey(values[row]))
            .summaryStatistics();
    long minKey = range.getMin();
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(range.getMax() - minKey);
    int[] source = unsortedRows;
    int[] target = new int[source.length];
    for (int shift = 0; shift < bitCount; shift += DIGIT_BITS) {
      int[] positions = new int[(1 << DIGIT_BITS) + 1];
      for (int row : source) {
        positions[getDigit(values[row], minKey, shift) + 1]++;
      }
      for (int digit = 1; digit < positions.length; digit++) {
        positions[digit] += positions[digit - 1];
      }
      for (int row : source) {
        target[positions[getDigit(values[row], minKey, shift)]++] = row;
      }
      int[] sorted = target;
      target = source;
      source = sorted;
    }
    return source;
  }

  private int getDigit(long value, long minKey, int shift) {
    return (int) ((order.toSortKey(value) - minKey) >>> shift) & ((1 << DIGIT_BITS) - 1);
  }

  int getRowCount() {
    return rows.length;
  }

  /**
   * Returns the number of rows whose key is less than the only value of {@code bound}, or with
   * {@code includesEqual} at most that value.
   */
  int countRowsBefore(Vector bound, boolean includesEqual) {
    int low = 0;
    int high = rows.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison = order.compareRows(keys, rows[middle], bound, 0);
      if (comparison < 0 || (comparison == 0 && includesEqual)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Copies the rows at the positions {@code [start, end)} of the order. */
  void copyRows(int start, int end, int[] target, int targetOffset) {
    System.arraycopy(rows, start, target, targetOffset, end - start);
  }
}
