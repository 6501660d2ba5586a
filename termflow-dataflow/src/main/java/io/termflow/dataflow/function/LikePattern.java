package io.termflow.dataflow.function;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.CancellationScope;
import io.termflow.dataflow.value.Utf8;
import java.util.stream.IntStream;

/** A LIKE pattern that matches UTF-8 bytes without decoding them. */
final class LikePattern {
  private static final int ANY_STRING = 256;
  private static final int ANY_CHARACTER = 257;
  private static final int RETRIES_PER_CHECK = 256;

  /** Literal bytes and wildcards. */
  private final int[] tokens;

  LikePattern(String pattern) {
    byte[] bytes = Utf8.encode(pattern);
    IntStream.Builder parsed = IntStream.builder();
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] != '\\') {
        parsed.add(
            bytes[index] == '%' ? ANY_STRING : bytes[index] == '_' ? ANY_CHARACTER : bytes[index]);
      } else if (++index < bytes.length) {
        parsed.add(bytes[index]);
      } else {
        throw new TermflowException(
            SqlState.INVALID_ESCAPE_SEQUENCE,
            "LIKE pattern must not end with escape character: " + pattern);
      }
    }
    tokens = parsed.build().toArray();
  }

  /** After a mismatch, only the latest % needs to take one more character. */
  boolean matchesText(byte[] text, int start, int end) {
    int token = 0;
    int position = start;
    int retryCount = 0;
    int retryToken = -1;
    int retryPosition = start;
    while (position < end) {
      int expected = token < tokens.length ? tokens[token] : Integer.MIN_VALUE;
      token++;
      if (expected == text[position]) {
        position++;
      } else if (expected == ANY_CHARACTER) {
        position = Utf8.skipCodePoints(text, position, end, 1);
      } else if (expected == ANY_STRING) {
        if (token == tokens.length) {
          return true;
        }
        retryToken = token;
        retryPosition = position;
      } else if (retryToken < 0) {
        return false;
      } else {
        // The work on one value is its length times that of the pattern.
        if (++retryCount % RETRIES_PER_CHECK == 0) {
          CancellationScope.checkCurrent();
        }
        token = retryToken;
        retryPosition = Utf8.skipCodePoints(text, retryPosition, end, 1);
        position = retryPosition;
      }
    }
    while (token < tokens.length && tokens[token] == ANY_STRING) {
      token++;
    }
    return token == tokens.length;
  }
}
