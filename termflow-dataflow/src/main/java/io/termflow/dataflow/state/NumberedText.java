package io.termflow.dataflow.state;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.ShortBytes;
import io.termflow.dataflow.value.DigitWords;
import org.jspecify.annotations.Nullable;

/**
 * The format of byte strings that are one prefix and a fixed number of decimal digits, as order
 * numbers and article codes are. Such a value is stored as its number.
 */
final class NumberedText {
  /** The result of {@link #parseValue} for a value of another format. */
  static final long NO_NUMBER = -1;

  static final int MAX_DIGIT_COUNT = Long.BYTES;

  /** A decoder may overwrite this many bytes after its last value. */
  static final int SLACK_BYTES = 2 * Long.BYTES;

  /** Decoding repeats the prefix in each row, which must not multiply the size of a vector. */
  private static final int MAX_LENGTH = 48;

  /** The array that has the prefix. */
  final byte[] data;

  final int prefixStart;
  final int prefixLength;
  final int digitCount;

  NumberedText(byte[] data, int prefixStart, int prefixLength, int digitCount) {
    this.data = data;
    this.prefixStart = prefixStart;
    this.prefixLength = prefixLength;
    this.digitCount = digitCount;
  }

  /** Returns the format of a value, or null unless it ends in a digit. */
  static @Nullable NumberedText findFormat(byte[] data, int start, int end) {
    int digitCount = end - start > MAX_LENGTH ? 0 : countDigits(data, start, end);
    return digitCount == 0
        ? null
        : new NumberedText(data, start, end - start - digitCount, digitCount);
  }

  /** Returns the format of the first value that is not NULL, or null. */
  static @Nullable NumberedText findFormat(BytesVector vector, int count) {
    for (int row = 0; row < count; row++) {
      if (!vector.isNull(row)) {
        return findFormat(vector.dictionary().data(), vector.getStart(row), vector.getEnd(row));
      }
    }
    return null;
  }

  /** Returns the number of digits at the end of a value, up to {@link #MAX_DIGIT_COUNT}. */
  static int countDigits(byte[] data, int start, int end) {
    return start == end ? 0 : DigitWords.countLastDigits(getLastWord(data, start, end));
  }

  int getLength() {
    return prefixLength + digitCount;
  }

  /** Returns the number of a value that {@link #findFormat} gives this format. */
  long parseValue(byte[] source, int start, int end) {
    if (end - start != prefixLength + digitCount) {
      return NO_NUMBER;
    }
    long word = getLastWord(source, start, end);
    return DigitWords.countLastDigits(word) == digitCount
            && ShortBytes.areEqual(data, prefixStart, source, start, prefixLength)
        ? DigitWords.parseLastDigits(word, digitCount)
        : NO_NUMBER;
  }

  /**
   * Stores the number of each of the first {@code count} values from {@code numbers[position]} on,
   * and any number for a NULL. Returns false if a value has another format.
   */
  boolean parseValues(BytesVector vector, int count, long[] numbers, int position) {
    byte[] source = vector.dictionary().data();
    int[] offsets = vector.dictionary().offsets();
    int[] codes = vector.codes();
    boolean[] nulls = vector.nulls();
    for (int row = 0; row < count; row++) {
      long number = parseValue(source, offsets[codes[row]], offsets[codes[row] + 1]);
      if (number == NO_NUMBER && (nulls == null || !nulls[row])) {
        return false;
      }
      numbers[position + row] = number;
    }
    return true;
  }

  /** Overwrites up to {@link #SLACK_BYTES} after the value. */
  void writeValue(long number, byte[] target, int position) {
    ShortBytes.copyBytes(data, prefixStart, target, position, prefixLength);
    ShortBytes.setLong(
        target, position + prefixLength, DigitWords.formatDigits(number, digitCount));
  }

  /** Returns an entry for the bits {@code mask} of each of {@code numbers[0..count)}. */
  BytesDictionary createDictionary(long[] numbers, long mask, int count) {
    int length = getLength();
    byte[] bytes = new byte[count * length + SLACK_BYTES];
    int[] offsets = new int[count + 1];
    for (int entry = 0; entry < count; entry++) {
      writeValue(numbers[entry] & mask, bytes, entry * length);
      offsets[entry + 1] = (entry + 1) * length;
    }
    return new BytesDictionary(bytes, offsets, count);
  }

  /** Returns the last 8 bytes of a value that is not empty; a shorter one is preceded by zeros. */
  private static long getLastWord(byte[] data, int start, int end) {
    int length = end - start;
    return length >= Long.BYTES
        ? ShortBytes.getLong(data, end - Long.BYTES)
        : ShortBytes.getFirstWord(data, start, length) << Byte.SIZE * (Long.BYTES - length);
  }
}
