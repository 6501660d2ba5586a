package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.dataflow.state.SegmentWriter;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/** Collects the arriving rows of {@link SealedRows}, and turns them into segments. */
final class SegmentSorter {
  private static final int MAX_BUFFERED_ROW_COUNT =
      Thresholds.selectValue(3 * Batch.TARGET_ROW_COUNT, 8);
  private static final int MAX_BUFFERED_BYTES = 4 << 20;
  private static final int MAX_SEGMENT_VALUE_BYTES = 64 << 10;

  private final List<Integer> keys;
  private final List<Batch> batches = new ArrayList<>();
  private int rowCount;
  private long byteCount;

  SegmentSorter(List<Integer> keys) {
    this.keys = keys;
  }

  /** Adds rows whose last column is their expiry second; returns whether the buffer is full. */
  boolean addRows(Batch batch) {
    batches.add(batch);
    rowCount += batch.rowCount();
    byteCount += Batches.countValueBytes(batch);
    return rowCount >= MAX_BUFFERED_ROW_COUNT || byteCount >= MAX_BUFFERED_BYTES;
  }

  /** Empties the buffer. The rows are ordered by second and key hash, and end with their weight. */
  List<byte[]> takeSegments() {
    List<byte[]> segments = new ArrayList<>();
    if (rowCount > 0) {
      Batch sorted = sortRows(Batch.concatenate(batches));
      int maxLength =
          Math.clamp(
              (long) MAX_SEGMENT_VALUE_BYTES * rowCount / (byteCount + 1),
              1,
              SegmentIndex.MAX_SEGMENT_ROW_COUNT);
      int length = Math.ceilDiv(sorted.rowCount(), Math.ceilDiv(sorted.rowCount(), maxLength));
      for (int start = 0; start < sorted.rowCount(); start += length) {
        segments.add(
            SegmentWriter.encodeRows(
                sorted.slice(start, Math.min(sorted.rowCount(), start + length))));
      }
    }
    batches.clear();
    byteCount = rowCount = 0;
    return segments;
  }

  private Batch sortRows(Batch batch) {
    int secondColumn = batch.columns().size() - 1;
    long[] weights = mergeDuplicates(batch);
    long[] keyHashes = Partitioner.hashRows(batch, keys);
    long[] seconds = ((LongVector) batch.getColumn(secondColumn)).values();
    int[] positions = new int[rowCount];
    int[] digits = new int[rowCount];
    int count = 0;
    int bucketCount = keys.isEmpty() ? 1 : 2 * Integer.highestOneBit(rowCount);
    for (int position = 0; position < rowCount; position++) {
      digits[position] = (int) keyHashes[position] & (bucketCount - 1);
      positions[count] = position;
      count += weights[position] != 0 ? 1 : 0;
    }
    positions = sortByDigit(positions, count, digits, bucketCount);
    long[] distinctSeconds = listDistinctSeconds(seconds);
    Arrays.setAll(digits, position -> Arrays.binarySearch(distinctSeconds, seconds[position]));
    positions = sortByDigit(positions, count, digits, distinctSeconds.length);
    return Batches.appendColumn(batch, weights).gather(positions, count);
  }

  /** Returns the total weight of each row at its first position, and 0 at the others. */
  private long[] mergeDuplicates(Batch batch) {
    long[] hashes = Partitioner.hashRows(batch, ColumnLists.createRange(batch.columns().size()));
    long[] weights = new long[rowCount];
    int[] positionsPlusOne = new int[4 * Integer.highestOneBit(rowCount)];
    for (int position = 0; position < rowCount; position++) {
      // A collision replaces the earlier row, whose further copies are then not merged with it.
      int slot = (int) hashes[position] & (positionsPlusOne.length - 1);
      int first = positionsPlusOne[slot] - 1;
      if (first < 0
          || hashes[first] != hashes[position]
          || !Batches.areRowsIdentical(batch, first, batch, position)) {
        first = position;
        positionsPlusOne[slot] = position + 1;
      }
      weights[first] += batch.getWeight(position);
    }
    return weights;
  }

  private long[] listDistinctSeconds(long[] seconds) {
    TreeSet<Long> distinct = new TreeSet<>();
    long[] recent = new long[16];
    Arrays.fill(recent, Long.MIN_VALUE);
    for (int position = 0; position < rowCount; position++) {
      int slot = (int) seconds[position] & (recent.length - 1);
      if (recent[slot] != seconds[position]) {
        recent[slot] = seconds[position];
        distinct.add(seconds[position]);
      }
    }
    return distinct.stream().mapToLong(Long::longValue).toArray();
  }

  /** A stable counting sort of {@code positions[0..count)}. */
  private static int[] sortByDigit(int[] positions, int count, int[] digits, int digitLimit) {
    int[] ends = new int[digitLimit];
    for (int index = 0; index < count; index++) {
      ends[digits[positions[index]]]++;
    }
    for (int digit = 1; digit < digitLimit; digit++) {
      ends[digit] += ends[digit - 1];
    }
    int[] sorted = new int[count];
    for (int index = count - 1; index >= 0; index--) {
      sorted[--ends[digits[positions[index]]]] = positions[index];
    }
    return sorted;
  }
}
