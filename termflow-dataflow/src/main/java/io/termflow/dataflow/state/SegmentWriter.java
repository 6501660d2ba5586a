package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.ShortBytes;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes a {@link Segment}. */
public final class SegmentWriter {
  private final ByteWriter output = new ByteWriter(1024);
  private final int rowCount;

  private SegmentWriter(int rowCount) {
    this.rowCount = rowCount;
  }

  /** Encodes at least one row, without the weights. */
  public static byte[] encodeRows(Batch batch) {
    return new SegmentWriter(batch.rowCount()).encodeColumns(batch.columns());
  }

  private byte[] encodeColumns(List<Vector> columns) {
    output.writeInt(rowCount);
    while (output.getLength() < Segment.getOffsetPosition(columns.size(), 0)) {
      output.writeInt(0);
    }
    for (int column = 0; column < columns.size(); column++) {
      switch (replaceNulls(column, columns.get(column))) {
        case LongVector longs -> writePart(column, Segment.VALUES, longs.values(), rowCount);
        case BytesVector bytes -> writeBytes(column, bytes);
      }
    }
    output.writeLong(0);
    return output.toByteArray();
  }

  /** Writes the NULL flags, and gives each NULL a value that occurs, so that it widens nothing. */
  private Vector replaceNulls(int column, Vector vector) {
    if (vector.nulls() == null) {
      return vector;
    }
    int fillerRow =
        IntStream.range(0, rowCount).filter(row -> !vector.isNull(row)).findFirst().orElse(0);
    long[] flags = new long[rowCount];
    int[] sourceRows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      flags[row] = vector.isNull(row) ? 1 : 0;
      sourceRows[row] = vector.isNull(row) ? fillerRow : row;
    }
    writePart(column, Segment.NULL_FLAGS, flags, rowCount);
    return vector.gather(sourceRows, rowCount);
  }

  private void writeBytes(int column, BytesVector vector) {
    byte[] data = vector.dictionary().data();
    long[] codes = new long[rowCount];
    IntList firstRows = assignCodes(vector, codes);
    writePart(column, Segment.VALUES, codes, rowCount);

    int entryCount = firstRows.size();
    int prefixStart = vector.getStart(0);
    int prefixLength = vector.getEnd(0) - prefixStart;
    int totalLength = 0;
    for (int code = 0; code < entryCount; code++) {
      int start = vector.getStart(firstRows.get(code));
      int length = vector.getEnd(firstRows.get(code)) - start;
      totalLength += length;
      if (length < prefixLength
          || !ShortBytes.areEqual(data, prefixStart, data, start, prefixLength)) {
        prefixLength =
            Arrays.mismatch(
                data, prefixStart, prefixStart + prefixLength, data, start, start + length);
      }
    }
    int meanLength = totalLength / entryCount - prefixLength;
    startPart(column, Segment.ENTRY_BYTES);
    output.writeInt(prefixLength);
    output.writeInt(meanLength);
    output.writeRaw(data, prefixStart, prefixLength);
    long[] starts = new long[entryCount + 1];
    for (int code = 0; code < entryCount; code++) {
      int start = vector.getStart(firstRows.get(code)) + prefixLength;
      int length = vector.getEnd(firstRows.get(code)) - start;
      output.writeRaw(data, start, length);
      starts[code + 1] = starts[code] + length - meanLength;
    }
    writePart(column, Segment.ENTRY_STARTS, starts, starts.length);
  }

  /** Numbers the distinct values in {@code codes}, and returns the first row of each. */
  private IntList assignCodes(BytesVector vector, long[] codes) {
    byte[] data = vector.dictionary().data();
    IntList firstRows = new IntList();
    int[] codesPlusOne = new int[4 * Integer.highestOneBit(rowCount)];
    int mask = codesPlusOne.length - 1;
    for (int row = 0; row < rowCount; row++) {
      int start = vector.getStart(row);
      int length = vector.getEnd(row) - start;
      int slot = (int) Hashing.hashBytes(data, start, start + length) & mask;
      for (; codesPlusOne[slot] != 0; slot = (slot + 1) & mask) {
        int other = firstRows.get(codesPlusOne[slot] - 1);
        int otherStart = vector.getStart(other);
        if (vector.getEnd(other) - otherStart == length
            && ShortBytes.areEqual(data, otherStart, data, start, length)) {
          break;
        }
      }
      if (codesPlusOne[slot] == 0) {
        firstRows.add(row);
        codesPlusOne[slot] = firstRows.size();
      }
      codes[row] = codesPlusOne[slot] - 1;
    }
    return firstRows;
  }

  private void writePart(int column, int part, long[] values, int count) {
    startPart(column, part);
    PackedLongs.writeValues(output, values, count);
  }

  private void startPart(int column, int part) {
    output.setInt(Segment.getOffsetPosition(column, part), output.getLength());
  }
}
