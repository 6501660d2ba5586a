package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.ShortBytes;
import io.termflow.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes selected rows of some columns as {@link Segment segments}. */
public final class SegmentWriter {
  private final List<ColumnWords> columns;
  private final ByteWriter output = new ByteWriter(1024);

  /** Scratch space for the words of one part. */
  private long[] words = {};

  /** For each code of a column's dictionary, its code in the segment plus 1; 0 between uses. */
  private int[] segmentCodesPlusOne = {};

  public SegmentWriter(List<ColumnWords> columns) {
    this.columns = columns;
  }

  /** Encodes at least one row, without the weights. */
  public static byte[] encodeRows(Batch batch) {
    int rowCount = batch.rowCount();
    return new SegmentWriter(
            IntStream.range(0, batch.columns().size())
                .mapToObj(column -> new ColumnWords(List.of(batch), column, rowCount))
                .toList())
        .encodeRows(IntStream.range(0, rowCount).toArray(), 0, rowCount);
  }

  /** Encodes the rows {@code rows[start..end)}, of which there is at least one. */
  public byte[] encodeRows(int[] rows, int start, int end) {
    int count = end - start;
    if (words.length <= count) {
      words = new long[count + 1];
    }
    output.truncate(0);
    output.writeInt(count);
    while (output.getLength() < Segment.getOffsetPosition(columns.size(), 0)) {
      output.writeInt(0);
    }
    for (int index = 0; index < columns.size(); index++) {
      ColumnWords column = columns.get(index);
      if (column.nulls != null) {
        writeNulls(index, column.nulls, rows, start, count);
      }
      gatherWords(column.words, rows, start, count, words);
      if (column.dictionary != null) {
        writeDictionary(index, column.dictionary, count);
      } else if (column.format instanceof NumberedText format) {
        writePart(index, Segment.VALUES, count);
        writePrefix(index, format.getPrefix(), 0, format.getPrefixLength(), format.getDigitCount());
      } else {
        writeLongs(index, count);
      }
    }
    output.writeLong(0);
    return output.toByteArray();
  }

  private static void gatherWords(long[] source, int[] rows, int start, int count, long[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[rows[start + index]];
    }
  }

  private void writeNulls(int column, boolean[] nulls, int[] rows, int start, int count) {
    boolean hasNull = false;
    for (int index = 0; index < count; index++) {
      words[index] = nulls[rows[start + index]] ? 1 : 0;
      hasNull |= words[index] != 0;
    }
    if (hasNull) {
      writePart(column, Segment.NULL_FLAGS, count);
    }
  }

  private void writeLongs(int column, int count) {
    int scale = DecimalDoubles.findScale(words, count);
    if (scale != DecimalDoubles.NO_SCALE) {
      DecimalDoubles.encodeWords(words, count, scale);
      startPart(column, Segment.DECIMAL_SCALE);
      output.writeByte(scale);
    }
    writePart(column, Segment.VALUES, count);
  }

  private void writeDictionary(int column, DistinctValues values, int count) {
    IntList entries = renumberCodes(values, count);
    writePart(column, Segment.VALUES, count);
    byte[] prefixData = values.getData(entries.get(0));
    int prefixStart = values.getStart(entries.get(0));
    int prefixLength = values.getLength(entries.get(0));
    int totalLength = 0;
    for (int index = 0; index < entries.size(); index++) {
      int code = entries.get(index);
      byte[] data = values.getData(code);
      int start = values.getStart(code);
      int length = values.getLength(code);
      totalLength += length;
      if (length < prefixLength
          || !ShortBytes.areEqual(prefixData, prefixStart, data, start, prefixLength)) {
        prefixLength =
            Arrays.mismatch(
                prefixData, prefixStart, prefixStart + prefixLength, data, start, start + length);
      }
    }
    int meanLength = totalLength / entries.size() - prefixLength;
    writePrefix(column, prefixData, prefixStart, prefixLength, meanLength);
    words[0] = 0;
    for (int index = 0; index < entries.size(); index++) {
      int code = entries.get(index);
      int length = values.getLength(code) - prefixLength;
      output.writeRaw(values.getData(code), values.getStart(code) + prefixLength, length);
      words[index + 1] = words[index] + length - meanLength;
    }
    writePart(column, Segment.ENTRY_STARTS, entries.size() + 1);
  }

  /** Numbers the codes in {@code words} from 0, and returns the former code of each number. */
  private IntList renumberCodes(DistinctValues values, int count) {
    if (segmentCodesPlusOne.length < values.getCount()) {
      segmentCodesPlusOne = new int[values.getCount()];
    }
    IntList entries = new IntList();
    for (int index = 0; index < count; index++) {
      int code = (int) words[index];
      if (segmentCodesPlusOne[code] == 0) {
        entries.add(code);
        segmentCodesPlusOne[code] = entries.size();
      }
      words[index] = segmentCodesPlusOne[code] - 1L;
    }
    for (int index = 0; index < entries.size(); index++) {
      segmentCodesPlusOne[entries.get(index)] = 0;
    }
    return entries;
  }

  private void writePrefix(int column, byte[] data, int start, int length, int suffixLength) {
    startPart(column, Segment.ENTRY_BYTES);
    output.writeInt(length);
    output.writeInt(suffixLength);
    output.writeRaw(data, start, length);
  }

  private void writePart(int column, int part, int count) {
    startPart(column, part);
    PackedLongs.writeValues(output, words, count);
  }

  private void startPart(int column, int part) {
    output.setInt(Segment.getOffsetPosition(column, part), output.getLength());
  }
}
