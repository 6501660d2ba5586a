package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.ShortBytes;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Immutable rows in packed columns with random access, as one byte string. It is part of the disk
 * format: the row count, the offsets of the parts of each column (0 if absent), and the parts. A
 * BYTES column has codes into a dictionary, whose entries are stored without their common prefix;
 * or, from version 4 and without {@link #ENTRY_STARTS}, the numbers of a {@link NumberedText}.
 */
public final class Segment {
  // The parts of a column. The first three are PackedLongs.
  static final int VALUES = 0;
  static final int NULL_FLAGS = 1;

  /** The start of each dictionary entry and the end of the last, minus index times mean length. */
  static final int ENTRY_STARTS = 2;

  /**
   * The length of the prefix, the mean length of the entries or numbers, the prefix and entries.
   */
  static final int ENTRY_BYTES = 3;

  /** From version 4, in a LONG column of {@link DecimalDoubles}: their scale as one byte. */
  static final int DECIMAL_SCALE = ENTRY_STARTS;

  private static final int PART_COUNT = 4;

  private final byte[] data;
  private final int start;

  public Segment(byte[] data, int start) {
    this.data = data;
    this.start = start;
  }

  public int getRowCount() {
    return ShortBytes.getInt(data, start);
  }

  /** Reads a column whose values are far too small to be {@link DecimalDoubles}. */
  public long getLong(int column, int row) {
    return openPart(column, VALUES).getValue(row);
  }

  /** Returns false if no value of an integer column is in {@code [low, high]}. */
  public boolean mayHaveValues(int column, long low, long high) {
    PackedLongs values = openPart(column, VALUES);
    return (values.minimum <= high && values.maximum >= low) || hasPart(column, DECIMAL_SCALE);
  }

  /** Returns a column of the rows {@code [startRow, endRow)}, which is not empty. */
  public Vector readColumn(int column, int startRow, int endRow) {
    SegmentRuns runs = new SegmentRuns();
    runs.addRun(this, startRow, endRow);
    return runs.readColumn(column);
  }

  public Batch readRows(List<Integer> columns, int startRow, int endRow) {
    List<Vector> vectors = new ArrayList<>(columns.size());
    columns.forEach(column -> vectors.add(readColumn(column, startRow, endRow)));
    return new Batch(endRow - startRow, vectors, null);
  }

  static int getOffsetPosition(int column, int part) {
    return Integer.BYTES * (1 + column * PART_COUNT + part);
  }

  boolean hasPart(int column, int part) {
    return findPart(column, part) != start;
  }

  PackedLongs openPart(int column, int part) {
    return new PackedLongs(data, findPart(column, part));
  }

  /** Requires a LONG column. */
  int getDecimalScale(int column) {
    return hasPart(column, DECIMAL_SCALE)
        ? data[findPart(column, DECIMAL_SCALE)]
        : DecimalDoubles.NO_SCALE;
  }

  /** Requires a BYTES column without {@link #ENTRY_STARTS}. */
  NumberedText getFormat(int column) {
    int header = findPart(column, ENTRY_BYTES);
    return new NumberedText(
        data,
        header + 2 * Integer.BYTES,
        ShortBytes.getInt(data, header),
        ShortBytes.getInt(data, header + Integer.BYTES));
  }

  /**
   * Appends a dictionary entry of {@code column}, whose {@link #ENTRY_STARTS} are {@code starts}.
   */
  void copyEntry(int column, PackedLongs starts, int code, ByteWriter output) {
    int header = findPart(column, ENTRY_BYTES);
    int prefixLength = ShortBytes.getInt(data, header);
    int meanLength = ShortBytes.getInt(data, header + Integer.BYTES);
    int prefixStart = header + 2 * Integer.BYTES;
    int deviation = (int) starts.getValue(code);
    int length = (int) starts.getValue(code + 1) - deviation + meanLength;
    int position = output.reserveBytes(prefixLength + length + 2 * Long.BYTES);
    ShortBytes.copyBytes(data, prefixStart, output.getBuffer(), position, prefixLength);
    ShortBytes.copyBytes(
        data,
        prefixStart + prefixLength + code * meanLength + deviation,
        output.getBuffer(),
        position + prefixLength,
        length);
    output.truncate(position + prefixLength + length);
  }

  /** Loads a byte of the entry that {@link #copyEntry} would copy, or near it. */
  int prefetchEntry(int column, PackedLongs starts, int code) {
    int header = findPart(column, ENTRY_BYTES);
    return data[
        header
            + 2 * Integer.BYTES
            + ShortBytes.getInt(data, header)
            + code * ShortBytes.getInt(data, header + Integer.BYTES)
            + (int) starts.getValue(code)];
  }

  private int findPart(int column, int part) {
    return start + ShortBytes.getInt(data, start + getOffsetPosition(column, part));
  }
}
