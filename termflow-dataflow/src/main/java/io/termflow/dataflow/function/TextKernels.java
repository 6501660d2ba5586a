package io.termflow.dataflow.function;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.budget.CancellationScope;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Common text functions on UTF-8 bytes, without a string per row. */
final class TextKernels {

  private TextKernels() {}

  /**
   * Returns null unless all values are ASCII. {@code first} is 'A' for lower, and 'a' for upper.
   */
  static @Nullable Vector flipAsciiCase(Arguments arguments, char first) {
    BytesVector input = (BytesVector) arguments.getVector(0);
    BytesDictionary dictionary = input.dictionary();
    if (dictionary.entryCount() > 2 * arguments.getRowCount()) {
      return null;
    }
    byte[] source = dictionary.data();
    byte[] data = new byte[dictionary.getStart(dictionary.entryCount())];
    int signs = 0;
    for (int index = 0; index < data.length; index++) {
      int letter = source[index] - first;
      signs |= source[index];
      data[index] = (byte) (source[index] ^ (~(letter | ('z' - 'a' - letter)) >> 31 & ('a' ^ 'A')));
    }
    return signs < 0
        ? null
        : new BytesVector(
            input.codes(),
            new BytesDictionary(data, dictionary.offsets(), dictionary.entryCount()),
            null);
  }

  /** Appends the result of split_part for a positive position and a delimiter that is not empty. */
  static void appendPart(Arguments row, BytesVectorBuilder output) {
    byte[] text = row.getData(0);
    int textEnd = row.getEnd(0);
    int delimiterLength = row.getEnd(1) - row.getStart(1);
    int start = row.getStart(0);
    for (int remaining = row.getInt(2) - 1; remaining > 0 && start < textEnd; remaining--) {
      start = Math.min(textEnd, findDelimiter(row, start) + delimiterLength);
    }
    output.appendBytes(text, start, findDelimiter(row, start));
  }

  /** Returns the first position from {@code start} on of argument 1 in argument 0, or its end. */
  private static int findDelimiter(Arguments row, int start) {
    byte[] text = row.getData(0);
    int textEnd = row.getEnd(0);
    byte[] delimiter = row.getData(1);
    int delimiterStart = row.getStart(1);
    int length = row.getEnd(1) - delimiterStart;
    for (int position = start; position <= textEnd - length; position++) {
      if (length > TextOperations.MAX_UNCHECKED_LENGTH) {
        CancellationScope.checkCurrent();
      }
      if (text[position] == delimiter[delimiterStart]
          && (length == 1
              || Arrays.equals(
                  text,
                  position,
                  position + length,
                  delimiter,
                  delimiterStart,
                  delimiterStart + length))) {
        return position;
      }
    }
    return textEnd;
  }
}
