package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Decodes the backslash escapes of an E'' string. */
final class StringEscapes {
  private final String body;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private int position;

  private StringEscapes(String body) {
    this.body = body;
  }

  /** {@code body} does not end inside an escape. */
  static String decodeEscapes(String body) {
    return new StringEscapes(body).decodeBody();
  }

  private String decodeBody() {
    while (position < body.length()) {
      int backslash = body.indexOf('\\', position);
      int end = backslash < 0 ? body.length() : backslash;
      output.writeBytes(body.substring(position, end).getBytes(StandardCharsets.UTF_8));
      position = end + 1;
      if (backslash >= 0) {
        decodeEscape();
      }
    }
    try {
      String text =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(output.toByteArray()))
              .toString();
      if (text.indexOf('\0') < 0) {
        return text;
      }
      throw new TermflowException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": 0x00");
    } catch (CharacterCodingException failure) {
      throw new TermflowException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\" in an escape string",
          failure);
    }
  }

  private void decodeEscape() {
    int letter = body.codePointAt(position);
    int controlIndex = "bfnrt".indexOf(letter);
    if (isDigitAt(position, 8)) {
      output.write((int) readDigits(8, 3));
    } else if (letter == 'x' && isDigitAt(position + 1, 16)) {
      position++;
      output.write((int) readDigits(16, 2));
    } else if (letter == 'u' || letter == 'U') {
      writeCodePoint(readCodePoint());
    } else {
      position += Character.charCount(letter);
      writeCodePoint(controlIndex < 0 ? letter : "\b\f\n\r\t".charAt(controlIndex));
    }
  }

  private int readCodePoint() {
    long value = readUnicodeEscape();
    if (value >= Character.MIN_SURROGATE && value <= Character.MAX_SURROGATE) {
      boolean hasSecondEscape = body.regionMatches(true, position++, "\\u", 0, 2);
      long low = hasSecondEscape ? readUnicodeEscape() : 0;
      if (low > Character.MAX_VALUE || !Character.isSurrogatePair((char) value, (char) low)) {
        throw new TermflowException(SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair");
      }
      return Character.toCodePoint((char) value, (char) low);
    }
    if (value == 0 || value > Character.MAX_CODE_POINT) {
      throw new TermflowException(
          SqlState.SYNTAX_ERROR, "invalid Unicode escape value " + Long.toHexString(value));
    }
    return (int) value;
  }

  private long readUnicodeEscape() {
    int digitCount = body.charAt(position++) == 'u' ? 4 : 8;
    int start = position;
    long value = readDigits(16, digitCount);
    if (position - start < digitCount) {
      throw new TermflowException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "invalid Unicode escape: expected " + digitCount + " hexadecimal digits");
    }
    return value;
  }

  private long readDigits(int radix, int maxCount) {
    long value = 0;
    for (int count = 0; count < maxCount && isDigitAt(position, radix); count++) {
      value = value * radix + Character.digit(body.charAt(position++), radix);
    }
    return value;
  }

  private boolean isDigitAt(int index, int radix) {
    return index < body.length()
        && body.charAt(index) < 0x80
        && Character.digit(body.charAt(index), radix) >= 0;
  }

  private void writeCodePoint(int codePoint) {
    output.writeBytes(Character.toString(codePoint).getBytes(StandardCharsets.UTF_8));
  }
}
