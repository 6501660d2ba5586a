package io.termflow.core.batch;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The format of byte strings that are one prefix and a fixed number of decimal digits, as order
 * numbers and article codes are. Such a value is stored and passed on as its number. Unless there
 * are {@link #MAX_DIGIT_COUNT} digits, the prefix does not end in one. Immutable.
 */
public final class NumberedText {
  /** The result of {@link #parseValue} for a value of another format. */
  public static final long NO_NUMBER = -1;

  public static final int MAX_DIGIT_COUNT = Long.BYTES;

  /** Decoding repeats the prefix in each row, which must not multiply the size of a vector. */
  private static final int MAX_LENGTH = 48;

  /** Lets a short prefix be copied as two words. */
  private static final int SLACK_BYTES = 2 * Long.BYTES;

  private static final int[] ASCENDING_CODES =
      IntStream.range(0, 2 * Batch.TARGET_ROW_COUNT).toArray();

  private final byte[] prefix;
  private final int prefixLength;
  private final int digitCount;

  public NumberedText(byte[] data, int prefixStart, int prefixLength, int digitCount) {
    prefix = new byte[prefixLength + SLACK_BYTES];
    System.arraycopy(data, prefixStart, prefix, 0, prefixLength);
    this.prefixLength = prefixLength;
    this.digitCount = digitCount;
  }

  /** Returns the format of a value, or null unless it ends in a digit. */
  public static @Nullable NumberedText findFormat(byte[] data, int start, int end) {
    int digitCount = end - start > MAX_LENGTH ? 0 : countDigits(data, start, end);
    return digitCount == 0
        ? null
        : new NumberedText(data, start, end - start - digitCount, digitCount);
  }

  /** Returns the format of the first value that is not NULL, or null. */
  public static @Nullable NumberedText findFormat(BytesVector vector, int count) {
    if (vector.dictionary().getFormat() instanceof NumberedText format) {
      return format;
    }
    for (int row = 0; row < count; row++) {
      if (!vector.isNull(row)) {
        return findFormat(vector.dictionary().data(), vector.getStart(row), vector.getEnd(row));
      }
    }
    return null;
  }

  /** Returns the number of digits at the end of a value, up to {@link #MAX_DIGIT_COUNT}. */
  public static int countDigits(byte[] data, int start, int end) {
    return start == end ? 0 : Digits.countLastDigits(getLastWord(data, start, end));
  }

  /** Returns an array that starts with the prefix, and must not be changed. */
  public byte[] getPrefix() {
    return prefix;
  }

  public int getPrefixLength() {
    return prefixLength;
  }

  public int getDigitCount() {
    return digitCount;
  }

  public int getLength() {
    return prefixLength + digitCount;
  }

  /** Returns the number of a value that {@link #findFormat} gives this format. */
  public long parseValue(byte[] source, int start, int end) {
    if (end - start != prefixLength + digitCount) {
      return NO_NUMBER;
    }
    long word = getLastWord(source, start, end);
    return Digits.countLastDigits(word) == digitCount
            && ShortBytes.areEqual(prefix, 0, source, start, prefixLength)
        ? Digits.parseLastDigits(word, digitCount)
        : NO_NUMBER;
  }

  /**
   * Stores the number of each of the first {@code count} values from {@code numbers[position]} on,
   * and any number for a NULL. Returns false if a value has another format.
   */
  public boolean parseValues(BytesVector vector, int count, long[] numbers, int position) {
    int[] codes = vector.codes();
    if (equals(vector.dictionary().getFormat())) {
      int[] entryNumbers = vector.dictionary().getNumbers();
      for (int row = 0; row < count; row++) {
        numbers[position + row] = entryNumbers[codes[row]];
      }
      return true;
    }
    byte[] source = vector.dictionary().data();
    int[] offsets = vector.dictionary().offsets();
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

  /** Returns the values of {@code numbers[0..count)} in an array that has some more bytes. */
  public byte[] formatValues(int[] numbers, int count) {
    int length = getLength();
    byte[] bytes = new byte[Math.addExact(Math.multiplyExact(count, length), SLACK_BYTES)];
    for (int index = 0; index < count; index++) {
      ShortBytes.copyBytes(prefix, 0, bytes, index * length, prefixLength);
      ShortBytes.setLong(
          bytes, index * length + prefixLength, Digits.formatDigits(numbers[index], digitCount));
    }
    return bytes;
  }

  /** Returns {@link Hashing#hashBytes} of the value of each of {@code numbers[0..count)}. */
  long[] hashValues(int[] numbers, int count) {
    int wordsEnd = prefixLength & -Long.BYTES;
    long prefixHash = getLength();
    for (int position = 0; position < wordsEnd; position += Long.BYTES) {
      prefixHash = Hashing.combineHash(prefixHash, ShortBytes.getLong(prefix, position));
    }
    long lastPrefixWord = ShortBytes.getLong(prefix, wordsEnd);
    int shift = Byte.SIZE * (prefixLength - wordsEnd);
    int restLength = getLength() - wordsEnd;
    long[] hashes = new long[count];
    for (int index = 0; index < count; index++) {
      long digits = Digits.formatDigits(numbers[index], digitCount);
      long word = lastPrefixWord | digits << shift;
      hashes[index] =
          restLength < Long.BYTES
              ? Hashing.combineLastBytes(prefixHash, word, restLength)
              : Hashing.combineLastBytes(
                  Hashing.combineHash(prefixHash, word),
                  digits >>> 1 >>> (Long.SIZE - 1 - shift),
                  restLength - Long.BYTES);
    }
    return hashes;
  }

  /** Like {@link #createVector(int[], int, boolean[])}, but copies {@code numbers}. */
  public BytesVector createVector(long[] numbers, int count, boolean @Nullable [] nulls) {
    int[] narrowNumbers = new int[count];
    for (int row = 0; row < count; row++) {
      narrowNumbers[row] = (int) numbers[row];
    }
    return createVector(narrowNumbers, count, nulls);
  }

  /**
   * Returns the values of {@code numbers[0..count)}, which must not change. A NULL needs a valid
   * number too. If the numbers are close together, each has one entry; otherwise each row has.
   */
  public BytesVector createVector(int[] numbers, int count, boolean @Nullable [] nulls) {
    int minimum = count == 0 ? 0 : numbers[0];
    int maximum = minimum;
    for (int row = 0; row < count; row++) {
      minimum = Math.min(minimum, numbers[row]);
      maximum = Math.max(maximum, numbers[row]);
    }
    if (maximum - minimum > count / 2) {
      int[] codes =
          count <= ASCENDING_CODES.length ? ASCENDING_CODES : IntStream.range(0, count).toArray();
      return new BytesVector(codes, new BytesDictionary(this, numbers, count), nulls);
    }
    int[] range = new int[maximum - minimum + 1];
    for (int entry = 0; entry < range.length; entry++) {
      range[entry] = minimum + entry;
    }
    int[] codes = new int[count];
    for (int row = 0; row < count; row++) {
      codes[row] = numbers[row] - minimum;
    }
    return new BytesVector(codes, new BytesDictionary(this, range, range.length), nulls);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NumberedText format
        && digitCount == format.digitCount
        && Arrays.equals(prefix, format.prefix);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(prefix) + digitCount;
  }

  /** Returns the last 8 bytes of a value that is not empty; a shorter one is preceded by zeros. */
  private static long getLastWord(byte[] data, int start, int end) {
    int length = end - start;
    return length >= Long.BYTES
        ? ShortBytes.getLong(data, end - Long.BYTES)
        : ShortBytes.getFirstWord(data, start, length) << Byte.SIZE * (Long.BYTES - length);
  }
}
