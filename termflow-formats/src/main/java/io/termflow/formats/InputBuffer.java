package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Arrays;

/** A window {@code data[position..end)} on the COPY data, which grows to hold one whole row. */
final class InputBuffer {
  private static final int INITIAL_BYTES = 64 << 10;

  /** Bytes after {@code end} that a scan may read and must ignore. */
  private static final int PADDING_BYTES = Long.BYTES;

  private final CopyInput input;
  byte[] data = new byte[INITIAL_BYTES + PADDING_BYTES];
  int position;
  int end;
  long receivedBytes;

  InputBuffer(CopyInput input) {
    this.input = input;
  }

  /** Appends more data, and may move the window. Returns false at the end of the input. */
  boolean readMore() {
    int capacity = data.length - PADDING_BYTES;
    if (end == capacity) {
      int length = end - position;
      if (length >= InputLimits.MAX_COPY_ROW_BYTES) {
        throw new TermflowException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "row exceeds the limit of " + InputLimits.MAX_COPY_ROW_BYTES + " bytes");
      }
      if (length > capacity / 2 && capacity < InputLimits.MAX_COPY_ROW_BYTES) {
        data = Arrays.copyOf(data, 2 * capacity + PADDING_BYTES);
      }
      System.arraycopy(data, position, data, 0, length);
      position = 0;
      end = length;
    }
    int length = input.readBytes(data, end, data.length - PADDING_BYTES - end);
    end += Math.max(length, 0);
    receivedBytes += Math.max(length, 0);
    return length > 0;
  }

  /** Reads until the window has {@code byteCount} bytes; returns false if the input ends first. */
  boolean ensureBytes(long byteCount) {
    while (end - position < byteCount) {
      if (!readMore()) {
        return false;
      }
    }
    return true;
  }

  /** Consumes {@code prefix} if the data continues with it. */
  boolean skipPrefix(byte[] prefix) {
    boolean isPresent =
        ensureBytes(prefix.length)
            && Arrays.equals(data, position, position + prefix.length, prefix, 0, prefix.length);
    position += isPresent ? prefix.length : 0;
    return isPresent;
  }
}
