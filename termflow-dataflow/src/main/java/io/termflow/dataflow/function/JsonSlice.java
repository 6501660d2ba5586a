package io.termflow.dataflow.function;

import io.termflow.core.batch.Value;
import io.termflow.dataflow.value.Json;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A value inside canonical jsonb text, which is itself canonical. Because that text is valid and
 * its spacing is fixed, members are found by skipping bytes, without building a tree.
 */
record JsonSlice(byte[] data, int start, int end) {
  /** Returns the member whose key has the canonical text {@code quotedKey}. */
  @Nullable JsonSlice findMember(byte[] quotedKey) {
    for (int position = start + 1; data[start] == '{' && position < end - 1; ) {
      int keyEnd = skipValue(position);
      int valueEnd = skipValue(keyEnd + 2);
      if (Arrays.equals(data, position, keyEnd, quotedKey, 0, quotedKey.length)) {
        return new JsonSlice(data, keyEnd + 2, valueEnd);
      }
      position = valueEnd + 2;
    }
    return null;
  }

  /** A negative {@code index} counts from the end. */
  @Nullable JsonSlice findElement(long index) {
    long remainingCount = index < 0 ? index + countElements() : index;
    for (int position = start + 1;
        isArray() && position < end - 1;
        position = skipValue(position) + 2) {
      if (remainingCount-- == 0) {
        return new JsonSlice(data, position, skipValue(position));
      }
    }
    return null;
  }

  private int countElements() {
    int count = 0;
    for (int position = start + 1;
        isArray() && position < end - 1;
        position = skipValue(position) + 2) {
      count++;
    }
    return count;
  }

  boolean isArray() {
    return data[start] == '[';
  }

  boolean isScalar() {
    return !isArray() && data[start] != '{';
  }

  Value toJsonValue() {
    return Value.of(Arrays.copyOfRange(data, start, end));
  }

  /** Returns a string without its quotes, NULL for null, and the text of any other value. */
  Value toTextValue() {
    if (data[start] != '"') {
      return data[start] == 'n' ? Value.NULL : toJsonValue();
    }
    for (int position = start; position < end; position++) {
      if (data[position] == '\\') {
        return Value.of(((Json.JsonString) Json.parse(data, start, end)).value());
      }
    }
    return Value.of(Arrays.copyOfRange(data, start + 1, end - 1));
  }

  private int skipValue(int valueStart) {
    int depth = 0;
    for (int position = valueStart; ; position++) {
      byte symbol = data[position];
      if (symbol == '"') {
        for (position++; data[position] != '"'; position++) {
          position += data[position] == '\\' ? 1 : 0;
        }
      } else if (symbol == '{' || symbol == '[') {
        depth++;
      } else if ((symbol == '}' || symbol == ']')
          ? depth-- == 0
          : depth == 0 && (symbol == ',' || symbol == ':')) {
        return position;
      }
    }
  }
}
