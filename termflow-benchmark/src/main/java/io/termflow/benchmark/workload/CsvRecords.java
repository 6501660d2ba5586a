package io.termflow.benchmark.workload;

/** Finds record boundaries in CSV, where a quoted field may contain line breaks. */
public final class CsvRecords {
  private CsvRecords() {}

  /** Returns the index after the record that begins at {@code start}, its line break included. */
  public static int findEnd(byte[] bytes, int start, int length) {
    boolean isQuoted = false;
    for (int index = start; index < length; index++) {
      if (bytes[index] == '"') {
        isQuoted = !isQuoted;
      } else if (bytes[index] == '\n' && !isQuoted) {
        return index + 1;
      }
    }
    return length;
  }

  static int countRecords(byte[] bytes) {
    int recordCount = 0;
    for (int start = 0; start < bytes.length; start = findEnd(bytes, start, bytes.length)) {
      recordCount++;
    }
    return recordCount;
  }
}
