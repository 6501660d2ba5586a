package io.termflow.formats;

/** Splits a message that holds one row into the text of each column. */
abstract class RecordSplitter {
  /**
   * Column {@code i} is {@code fieldData[fieldStarts[i]..fieldEnds[i])}, or starts at {@link
   * RowSplitter#NULL_FIELD}.
   */
  final int[] fieldStarts;

  final int[] fieldEnds;

  /** Whether each field is a JSON number. */
  final boolean[] isNumber;

  byte[] fieldData = new byte[0];

  RecordSplitter(int[] fieldStarts, int[] fieldEnds) {
    this.fieldStarts = fieldStarts;
    this.fieldEnds = fieldEnds;
    isNumber = new boolean[fieldStarts.length];
  }

  /** Fails if the record is malformed; the next call is unaffected by that. */
  abstract void splitRecord(byte[] data, int start, int end);

  /** Drops the reference to the latest record, whose array can be a whole fetch response. */
  void releaseRecord() {
    fieldData = new byte[0];
  }
}
