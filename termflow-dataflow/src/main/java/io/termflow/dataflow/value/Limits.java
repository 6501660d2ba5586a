package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** Bounds on computed values, which keep one expression from exhausting a worker's memory. */
public final class Limits {
  public static final int MAX_VALUE_LENGTH = 16 << 20;
  public static final int MAX_VECTOR_LENGTH = MAX_VALUE_LENGTH;

  private Limits() {}

  public static void checkValueLength(long length) {
    if (length > MAX_VALUE_LENGTH) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, formatMessage("one value", length, MAX_VALUE_LENGTH));
    }
  }

  public static void checkVectorLength(long length) {
    if (length > MAX_VECTOR_LENGTH) {
      throw new BatchTooLargeException(
          formatMessage("the values of one batch", length, MAX_VECTOR_LENGTH));
    }
  }

  private static String formatMessage(String subject, long length, int maxLength) {
    return "requested length too large: "
        + length
        + " bytes for "
        + subject
        + ", and the limit is "
        + maxLength;
  }
}
