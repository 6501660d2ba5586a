package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Operations on UTF-8 byte ranges. */
public final class Utf8 {
  private Utf8() {}

  public static String decode(byte[] source, int start, int end) {
    return new String(source, start, end - start, StandardCharsets.UTF_8);
  }

  public static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static void write(String text, ByteWriter output) {
    byte[] bytes = encode(text);
    output.writeRaw(bytes, 0, bytes.length);
  }

  /** Refuses NUL, overlong forms, surrogates and truncated or stray sequences. */
  public static void validate(byte[] source, int start, int end) {
    int position = start;
    while (position < end) {
      position += source[position] > 0 ? 1 : validateSequence(source, position, end);
    }
  }

  public static int countCodePoints(byte[] source, int start, int end) {
    int count = 0;
    for (int position = start; position < end; position++) {
      count += isContinuation(source[position]) ? 0 : 1;
    }
    return count;
  }

  /** Returns the position {@code count} code points after {@code start}, or {@code end}. */
  public static int skipCodePoints(byte[] source, int start, int end, long count) {
    int position = start;
    for (long skipped = 0; skipped < count && position < end; skipped++) {
      do {
        position++;
      } while (position < end && isContinuation(source[position]));
    }
    return position;
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }

  private static int validateSequence(byte[] source, int start, int end) {
    int lead = source[start] & 0xFF;
    int length = lead >= 0xF0 ? 4 : lead >= 0xE0 ? 3 : lead >= 0xC0 ? 2 : 1;
    boolean isValid = lead >= 0xC2 && lead <= 0xF4 && start + length <= end;
    int codePoint = lead & (0x7F >> length);
    for (int index = 1; isValid && index < length; index++) {
      isValid = isContinuation(source[start + index]);
      codePoint = codePoint << 6 | (source[start + index] & 0x3F);
    }
    if (!isValid
        || (length == 3 && (codePoint < 0x800 || Character.isSurrogate((char) codePoint)))
        || (length == 4 && !Character.isSupplementaryCodePoint(codePoint))) {
      throw new TermflowException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": "
              + HexFormat.ofDelimiter(" ")
                  .withPrefix("0x")
                  .formatHex(source, start, Math.min(end, start + length)));
    }
    return length;
  }

  /** Returns the end of {@code data[start..end)} without its trailing spaces. */
  public static int findTrimmedEnd(byte[] data, int start, int end) {
    int position = end;
    while (position > start && data[position - 1] == ' ') {
      position--;
    }
    return position;
  }
}
