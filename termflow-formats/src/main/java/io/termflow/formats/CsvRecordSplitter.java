package io.termflow.formats;

import io.termflow.sql.binder.CopyOptions;
import java.util.List;

/** Splits a record as one line of COPY's csv format, whose line break is optional. */
final class CsvRecordSplitter extends RecordSplitter {
  /** The bytes of one record, and a line break if it has none. */
  private static final class RecordInput implements CopyInput {
    byte[] data = new byte[0];
    int position;
    int end;
    boolean needsLineBreak;

    @Override
    public int readBytes(byte[] target, int offset, int maxLength) {
      int length = Math.min(maxLength, end - position);
      System.arraycopy(data, position, target, offset, length);
      position += length;
      if (length < maxLength && needsLineBreak) {
        needsLineBreak = false;
        target[offset + length++] = '\n';
      }
      return length == 0 ? -1 : length;
    }
  }

  private final RecordInput input;
  private final DelimitedSplitter lines;

  private CsvRecordSplitter(RecordInput input, DelimitedSplitter lines) {
    super(lines.fieldStarts, lines.fieldEnds);
    this.input = input;
    this.lines = lines;
  }

  static CsvRecordSplitter create(byte delimiter, int columnCount) {
    var input = new RecordInput();
    var options =
        new CopyOptions(
            CopyOptions.Format.CSV,
            delimiter,
            "",
            CopyOptions.Header.ABSENT,
            (byte) '"',
            (byte) '"',
            null,
            List.of(),
            List.of(),
            List.of());
    return new CsvRecordSplitter(input, new DelimitedSplitter(input, options, columnCount));
  }

  @Override
  void splitRecord(byte[] data, int start, int end) {
    input.data = data;
    input.position = start;
    input.end = end;
    input.needsLineBreak = start == end || data[end - 1] != '\n';
    lines.discardInput();
    if (!lines.readRow() || lines.buffer.ensureBytes(1)) {
      throw RowSplitter.createFormatError("the record is not exactly one CSV line");
    }
    if (lines.fieldCount != lines.columnCount) {
      throw RowSplitter.createFormatError(
          "the record has "
              + (lines.fieldCount < lines.columnCount
                  ? "only " + lines.fieldCount + " of"
                  : "more than")
              + " the table's "
              + lines.columnCount
              + " fields");
    }
    fieldData = lines.fieldData;
    // The array can be a whole fetch response, and the fields are in a copy of the record.
    input.data = fieldData;
  }
}
