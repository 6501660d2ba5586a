package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.state.ColumnWords;
import io.termflow.dataflow.state.SegmentWriter;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the arriving rows of {@link SealedRows}, and turns them into segments. */
final class SegmentSorter {
  private static final int MAX_BUFFERED_ROW_COUNT =
      Thresholds.selectValue(6 * Batch.TARGET_ROW_COUNT, 8);
  private static final int MAX_BUFFERED_BYTES = 4 << 20;
  private static final int MAX_SEGMENT_VALUE_BYTES = 64 << 10;

  /** Seconds in a wider range are replaced by their ranks before the counting sort. */
  private static final int MAX_SECOND_RANGE = Thresholds.selectValue(1 << 14, 4);

  /** After a buffer in which fewer than one in this many rows repeat, so many are not merged. */
  private static final int MERGE_BACKOFF = Thresholds.selectValue(16, 2);

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final List<Integer> keys;
  private final List<Batch> batches = new ArrayList<>();
  private int rowCount;
  private long byteCount;
  private int unmergedBufferCount;

  SegmentSorter(List<Integer> keys) {
    this.keys = keys;
  }

  /** Adds rows whose last column is their expiry second; returns whether the buffer is full. */
  boolean addRows(Batch batch) {
    if (batch.rowCount() > 0) {
      batches.add(batch);
      rowCount += batch.rowCount();
      byteCount += Batches.countValueBytes(batch);
    }
    return rowCount >= MAX_BUFFERED_ROW_COUNT || byteCount >= MAX_BUFFERED_BYTES;
  }

  /** Empties the buffer. The rows are ordered by second and key hash, and end with their weight. */
  List<byte[]> takeSegments() {
    if (rowCount == 0) {
      return List.of();
    }
    List<ColumnWords> columns = new ArrayList<>();
    for (int column = 0; column < batches.getFirst().columns().size(); column++) {
      columns.add(new ColumnWords(batches, column, rowCount));
    }
    long[] weights = collectWeights();
    int[] rows = mergeDuplicates(columns, weights);
    if (!keys.isEmpty()) {
      rows = sortByKey(rows, ColumnLists.selectItems(columns, keys));
    }
    rows = sortBySecond(rows, columns.getLast().words);
    columns.add(new ColumnWords(weights));
    SegmentWriter writer = new SegmentWriter(columns);
    int maxLength =
        Math.clamp(
            (long) MAX_SEGMENT_VALUE_BYTES * rowCount / (byteCount + 1),
            1,
            SegmentIndex.MAX_SEGMENT_ROW_COUNT);
    int length = Math.ceilDiv(rows.length, Math.ceilDiv(rows.length, maxLength));
    List<byte[]> segments = new ArrayList<>();
    for (int start = 0; start < rows.length; start += length) {
      segments.add(writer.encodeRows(rows, start, Math.min(rows.length, start + length)));
    }
    batches.clear();
    byteCount = rowCount = 0;
    return segments;
  }

  private long[] collectWeights() {
    long[] weights = new long[rowCount];
    int position = 0;
    for (Batch batch : batches) {
      if (batch.weights() == null) {
        Arrays.fill(weights, position, position + batch.rowCount(), 1);
      } else {
        System.arraycopy(batch.weights(), 0, weights, position, batch.rowCount());
      }
      position += batch.rowCount();
    }
    return weights;
  }

  /** Adds the weights of most repeated rows to their first copies, and returns the other rows. */
  private int[] mergeDuplicates(List<ColumnWords> columns, long[] weights) {
    int[] rows = new int[rowCount];
    if (unmergedBufferCount > 0) {
      unmergedBufferCount--;
      Arrays.setAll(rows, row -> row);
      return rows;
    }
    long[] hashes = hashRows(columns);
    int shift = Long.numberOfLeadingZeros(rowCount) - 1;
    int[] rowsPlusOne = new int[1 << (Long.SIZE - shift)];
    int[] firstCopies = rows;
    for (int row = 0; row < rowCount; row++) {
      // A collision replaces the earlier row, whose further copies are then not merged with it.
      int slot = (int) (hashes[row] >>> shift);
      int other = rowsPlusOne[slot] - 1;
      firstCopies[row] = hashes[Math.max(0, other)] == hashes[row] ? Math.max(0, other) : row;
      rowsPlusOne[slot] = firstCopies[row] + 1;
    }
    columns.forEach(column -> separateUnequalRows(column, firstCopies));
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int first = firstCopies[row];
      weights[first] += first == row ? 0 : weights[row];
      rows[count] = row;
      count += first == row ? 1 : 0;
    }
    unmergedBufferCount = rowCount - count < rowCount / MERGE_BACKOFF ? MERGE_BACKOFF : 0;
    return Arrays.copyOf(rows, count);
  }

  private static void separateUnequalRows(ColumnWords column, int[] firstCopies) {
    long[] words = column.words;
    for (int row = 0; row < firstCopies.length; row++) {
      if (words[firstCopies[row]] != words[row]) {
        firstCopies[row] = row;
      }
    }
    boolean[] nulls = column.nulls;
    for (int row = 0; nulls != null && row < firstCopies.length; row++) {
      if (nulls[firstCopies[row]] != nulls[row]) {
        firstCopies[row] = row;
      }
    }
  }

  /** Only the high bits of a hash are uniform. */
  private long[] hashRows(List<ColumnWords> columns) {
    long[] hashes = new long[rowCount];
    for (ColumnWords column : columns) {
      long[] words = column.words;
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = (Long.rotateLeft(hashes[row], 29) ^ words[row]) * MULTIPLIER;
      }
      boolean[] nulls = column.nulls;
      for (int row = 0; nulls != null && row < hashes.length; row++) {
        hashes[row] = nulls[row] ? ~hashes[row] : hashes[row];
      }
    }
    return hashes;
  }

  private int[] sortByKey(int[] rows, List<ColumnWords> keyColumns) {
    long[] hashes = hashRows(keyColumns);
    int shift = Long.numberOfLeadingZeros(rows.length);
    int[] digits = new int[rows.length];
    for (int index = 0; index < rows.length; index++) {
      digits[index] = (int) (hashes[rows[index]] >>> shift);
    }
    return sortByDigit(rows, digits, 1 << (Long.SIZE - shift));
  }

  private static int[] sortBySecond(int[] rows, long[] seconds) {
    long minimum = seconds[0];
    long maximum = minimum;
    for (long second : seconds) {
      minimum = Math.min(minimum, second);
      maximum = Math.max(maximum, second);
    }
    int[] digits = new int[rows.length];
    if (maximum - minimum < MAX_SECOND_RANGE) {
      for (int index = 0; index < rows.length; index++) {
        digits[index] = (int) (seconds[rows[index]] - minimum);
      }
      return sortByDigit(rows, digits, (int) (maximum - minimum) + 1);
    }
    long[] sortedSeconds = seconds.clone();
    Arrays.sort(sortedSeconds);
    // The search finds the same position for equal seconds.
    Arrays.setAll(digits, index -> Arrays.binarySearch(sortedSeconds, seconds[rows[index]]));
    return sortByDigit(rows, digits, seconds.length);
  }

  /** A stable counting sort; {@code digits} has the digit of each element of {@code rows}. */
  private static int[] sortByDigit(int[] rows, int[] digits, int digitLimit) {
    int[] ends = new int[digitLimit];
    for (int digit : digits) {
      ends[digit]++;
    }
    for (int digit = 1; digit < digitLimit; digit++) {
      ends[digit] += ends[digit - 1];
    }
    int[] sorted = new int[rows.length];
    for (int index = rows.length - 1; index >= 0; index--) {
      sorted[--ends[digits[index]]] = rows[index];
    }
    return sorted;
  }
}
