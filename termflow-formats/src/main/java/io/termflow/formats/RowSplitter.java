package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.dataflow.value.ValueFormat;

/** Splits COPY data into rows, and each row into the byte ranges of its fields. */
abstract class RowSplitter {
  static final int NULL_FIELD = -1;

  /**
   * One of the next rows has an invalid value. Nothing was consumed, but the builders are unusable.
   */
  static final int INVALID_ROWS = -1;

  final InputBuffer buffer;

  /** The number of columns; of a longer row, the fields after one extra field are not recorded. */
  final int columnCount;

  /**
   * Field {@code i} is {@code fieldData[fieldStarts[i]..fieldEnds[i])}, or starts at NULL_FIELD.
   */
  final int[] fieldStarts;

  final int[] fieldEnds;
  byte[] fieldData;
  int fieldCount;

  /** The line on which the current row starts, counted from 1. */
  long lineNumber;

  RowSplitter(CopyInput input, int columnCount) {
    this.buffer = new InputBuffer(input);
    this.columnCount = columnCount;
    this.fieldStarts = new int[columnCount + 1];
    this.fieldEnds = new int[columnCount + 1];
    this.fieldData = buffer.data;
  }

  /** Advances to the next row; returns false after the last one, with all input consumed. */
  abstract boolean readRow();

  /**
   * Appends the values of up to {@code maxRowCount} rows that are already received, if that is
   * faster than {@link #readRow}. Returns their number, or {@link #INVALID_ROWS}.
   */
  int parseRows(
      ValueFormat[] formats, boolean[] isNotNull, VectorBuilder[] builders, int maxRowCount) {
    return 0;
  }

  final void addField(int start, int end) {
    if (fieldCount <= columnCount) {
      fieldStarts[fieldCount] = start;
      fieldEnds[fieldCount++] = end;
    }
  }

  static TermflowException createFormatError(String message) {
    return new TermflowException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
