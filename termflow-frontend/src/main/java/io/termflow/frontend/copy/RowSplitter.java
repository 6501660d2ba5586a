package io.termflow.frontend.copy;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** Splits COPY data into rows, and each row into the byte ranges of its fields. */
abstract class RowSplitter {
  static final int NULL_FIELD = -1;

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
