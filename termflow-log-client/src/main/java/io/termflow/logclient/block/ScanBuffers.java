package io.termflow.logclient.block;

import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.VectorGatherer;
import io.termflow.logclient.EncodedBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The working memory of one scanning thread. */
final class ScanBuffers {
  /** A merged block is smaller than the largest batch of a statement. */
  private static final int MAX_BLOCK_ROW_COUNT = EncodedBatches.MAX_ROW_COUNT;

  private static final int MAX_RETAINED_BYTES = 4 << 20;

  /** The numbers 0, 1, 2 and so on, which select a whole block. */
  static final int[] ASCENDING_ROWS = IntStream.range(0, MAX_BLOCK_ROW_COUNT).toArray();

  final int[] selectedRows = new int[MAX_BLOCK_ROW_COUNT];
  final long[] outputValues = new long[MAX_BLOCK_ROW_COUNT];
  final ByteWriter outputBytes = new ByteWriter(1 << 16);
  final VectorGatherer gatherer = new VectorGatherer(MAX_BLOCK_ROW_COUNT);
  private final List<long[]> inputValues = new ArrayList<>();

  /** Returns an array that starts with the row indexes of {@code selection}. */
  static int[] getRows(Selection selection) {
    int[] rows = selection.rows();
    return rows == null ? ASCENDING_ROWS : rows;
  }

  /** Returns whether a large row or a wide filter has made these buffers too large to keep. */
  boolean isOversized() {
    return outputBytes.getBuffer().length > MAX_RETAINED_BYTES
        || (long) inputValues.size() * MAX_BLOCK_ROW_COUNT * Long.BYTES > MAX_RETAINED_BYTES;
  }

  /** Returns the array for column {@code index} of a predicate's input. */
  long[] getInputValues(int index) {
    while (inputValues.size() <= index) {
      inputValues.add(new long[MAX_BLOCK_ROW_COUNT]);
    }
    return inputValues.get(index);
  }
}
