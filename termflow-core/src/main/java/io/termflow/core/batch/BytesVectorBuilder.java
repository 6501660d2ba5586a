package io.termflow.core.batch;

import io.termflow.core.budget.TemporaryMemory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link BytesVector}. A small direct-mapped cache gives recently seen values their
 * existing code, so columns with few distinct values get a small dictionary. Many values of one
 * {@link NumberedText} are collected as numbers instead, until one has another format.
 */
public final class BytesVectorBuilder extends VectorBuilder {
  private static final int MAX_CACHE_SIZE = 4096;
  private static final byte[] EMPTY = new byte[0];

  /** Fewer distinct values take less space as codes than as numbers. */
  private static final int MIN_NUMBERED_ENTRY_COUNT = 128;

  /** Two words have room for such a value and its length. */
  private static final int MAX_SHORT_LENGTH = 2 * Long.BYTES - 1;

  private static final int MIN_UNMERGED_ENTRY_COUNT = 256;
  private static final int MAX_UNMERGED_LENGTH = 40;
  private static final int SHORT_CACHE_BITS = 8;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private int[] cachedCodes = {};

  /** For each slot, the two words of a short value and its code. */
  private long[] cachedShortValues = {};

  /** The codes of the rows, or their numbers if there is a {@link #format}. */
  private int[] codes;

  private @Nullable NumberedText format;
  private boolean mayBeNumbered = true;
  private byte[] data = new byte[64];
  private int[] offsets = new int[16];
  private int entryCount;
  private int checkedLength;

  public BytesVectorBuilder(int capacity) {
    codes = new int[capacity];
  }

  public void appendBytes(byte[] source) {
    appendBytes(source, 0, source.length);
  }

  public void appendBytes(byte[] source, int start, int end) {
    if (format != null) {
      long number = format.parseValue(source, start, end);
      if (number != NumberedText.NO_NUMBER) {
        appendCode((int) number);
        return;
      }
      convertToCodes(format);
    }
    appendCode(addEntry(source, start, end));
  }

  /**
   * Appends {@code source[starts[i]..ends[i])} for each {@code i} below {@code count}, or NULL for
   * a negative start. Returns the number of NULLs.
   */
  public int appendValues(byte[] source, int[] starts, int[] ends, int count) {
    if (mayBeNumbered && entryCount >= MIN_NUMBERED_ENTRY_COUNT) {
      convertToNumbers();
    }
    reserveRows(count);
    int nullCount = 0;
    for (int index = 0; index < count; index++) {
      index =
          format == null
              ? appendShortValues(source, starts, ends, index, count)
              : appendNumbers(format, source, starts, ends, index, count);
      if (index < count && starts[index] < 0) {
        appendNull();
        nullCount++;
      } else if (index < count) {
        appendBytes(source, starts[index], ends[index]);
      }
    }
    return nullCount;
  }

  @Override
  public void appendNull() {
    markNull(rowCount);
    appendCode(format != null ? codes[0] : entryCount > 0 ? 0 : addEntry(EMPTY, 0, 0));
  }

  @Override
  public void appendValue(Value value) {
    if (value.isNull()) {
      appendNull();
    } else {
      appendBytes(value.getBytes());
    }
  }

  @Override
  public void appendRange(Vector source, int startRow, int endRow) {
    BytesVector vector = (BytesVector) source;
    BytesDictionary dictionary = vector.dictionary();
    if (rowCount == 0 && startRow < endRow) {
      format = dictionary.getFormat();
    }
    if (format != null && format.equals(dictionary.getFormat())) {
      copyNumbers(vector, startRow, endRow);
      return;
    }
    if (format != null) {
      convertToCodes(format);
    }
    // Holds the new code plus 1 for each source code; worthwhile only for a small dictionary.
    int[] translatedCodes =
        dictionary.entryCount() <= 2 * (endRow - startRow)
            ? new int[dictionary.entryCount()]
            : null;
    // The rows of a large dictionary seldom repeat, and a short copy costs less than its lookup.
    boolean areMostDistinct =
        translatedCodes == null && dictionary.entryCount() >= MIN_UNMERGED_ENTRY_COUNT;
    for (int row = startRow; row < endRow; row++) {
      int code = vector.codes()[row];
      if (vector.isNull(row)) {
        appendNull();
      } else if (translatedCodes != null && translatedCodes[code] != 0) {
        appendCode(translatedCodes[code] - 1);
      } else if (areMostDistinct
          && dictionary.getEnd(code) - dictionary.getStart(code) <= MAX_UNMERGED_LENGTH) {
        appendCode(
            copyEntry(dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code)));
      } else {
        appendBytes(dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code));
        if (translatedCodes != null) {
          translatedCodes[code] = codes[rowCount - 1] + 1;
        }
      }
    }
  }

  /** Returns the code of the last row. All rows must be from {@link #appendBytes}. */
  public int getLastCode() {
    return codes[rowCount - 1];
  }

  /** Returns the size of the dictionary's data so far. */
  public int getDataLength() {
    return format == null ? offsets[entryCount] : rowCount * format.getLength();
  }

  /**
   * Returns whether the entries that were added since the last call have only the bytes 1 to 127.
   * Any other value since then equals an earlier one, except for its last digits.
   */
  public boolean areNewEntriesAscii() {
    long highBits = 0;
    int end = offsets[entryCount];
    for (; checkedLength <= end - Long.BYTES; checkedLength += Long.BYTES) {
      long word = ShortBytes.getLong(data, checkedLength);
      highBits |= word | (word - 0x0101010101010101L);
    }
    for (; checkedLength < end; checkedLength++) {
      highBits |= data[checkedLength] - 1;
    }
    return (highBits & 0x8080808080808080L) == 0;
  }

  @Override
  public BytesVector build() {
    return format == null
        ? new BytesVector(codes, new BytesDictionary(data, offsets, entryCount), buildNulls())
        : format.createVector(codes, rowCount, buildNulls());
  }

  /**
   * Appends the values from {@code startIndex} on while they are short and not NULL, and returns
   * the next index. A repeated value takes no branch on its length, which cannot be predicted.
   */
  private int appendShortValues(
      byte[] source, int[] starts, int[] ends, int startIndex, int count) {
    if (cachedShortValues.length == 0) {
      cachedShortValues = new long[3 << SHORT_CACHE_BITS];
    }
    long[] cache = cachedShortValues;
    int lastStart = source.length - 2 * Long.BYTES;
    int index = startIndex;
    for (; index < count; index++) {
      int start = starts[index];
      int length = ends[index] - start;
      if ((start | (MAX_SHORT_LENGTH - length) | (lastStart - start)) < 0) {
        break;
      }
      long first = ShortBytes.getLong(source, start) & ShortBytes.getMask(length);
      long second =
          (ShortBytes.getLong(source, start + Long.BYTES) & ShortBytes.getMask(length - Long.BYTES))
              | (length + 1L) << (Long.SIZE - Byte.SIZE);
      int slot =
          3 * (int) ((first * MULTIPLIER + second) * MULTIPLIER >>> (Long.SIZE - SHORT_CACHE_BITS));
      if (((cache[slot] ^ first) | (cache[slot + 1] ^ second)) != 0) {
        cache[slot + 2] = addEntry(source, start, start + length);
        cache[slot] = first;
        cache[slot + 1] = second;
      }
      codes[rowCount++] = (int) cache[slot + 2];
    }
    return index;
  }

  /** Like {@link #appendShortValues}, while the values have the format {@code numbered}. */
  private int appendNumbers(
      NumberedText numbered, byte[] source, int[] starts, int[] ends, int startIndex, int count) {
    int index = startIndex;
    for (; index < count && starts[index] >= 0; index++) {
      long number = numbered.parseValue(source, starts[index], ends[index]);
      if (number == NumberedText.NO_NUMBER) {
        break;
      }
      codes[rowCount++] = (int) number;
    }
    return index;
  }

  private void copyNumbers(BytesVector vector, int startRow, int endRow) {
    reserveRows(endRow - startRow);
    int[] numbers = vector.dictionary().getNumbers();
    int[] sourceCodes = vector.codes();
    int offset = rowCount - startRow;
    for (int row = startRow; row < endRow; row++) {
      codes[offset + row] = numbers[sourceCodes[row]];
    }
    boolean[] nulls = vector.nulls();
    for (int row = startRow; nulls != null && row < endRow; row++) {
      if (nulls[row]) {
        markNull(offset + row);
      }
    }
    rowCount += endRow - startRow;
  }

  /** Continues with numbers if all values so far have one format; tried only once. */
  private void convertToNumbers() {
    mayBeNumbered = false;
    BytesVector vector = build();
    NumberedText candidate = NumberedText.findFormat(vector, rowCount);
    long[] numbers = new long[rowCount];
    if (candidate == null || !candidate.parseValues(vector, rowCount, numbers, 0)) {
      return;
    }
    long filler = Arrays.stream(numbers).max().orElseThrow();
    for (int row = 0; row < rowCount; row++) {
      codes[row] = (int) (vector.isNull(row) ? filler : numbers[row]);
    }
    format = candidate;
  }

  private void convertToCodes(NumberedText numbered) {
    mayBeNumbered = false;
    format = null;
    int length = numbered.getLength();
    byte[] values = numbered.formatValues(codes, rowCount);
    for (int row = 0; row < rowCount; row++) {
      codes[row] = addEntry(values, row * length, (row + 1) * length);
    }
  }

  private void appendCode(int code) {
    reserveRows(1);
    codes[rowCount++] = code;
  }

  private void reserveRows(int count) {
    if (rowCount + count > codes.length) {
      codes = Arrays.copyOf(codes, Math.max(rowCount + Math.max(16, count), rowCount * 2));
    }
  }

  private int addEntry(byte[] source, int start, int end) {
    if (cachedCodes.length == 0) {
      cachedCodes = new int[Integer.highestOneBit(Math.clamp(codes.length, 16, MAX_CACHE_SIZE))];
    }
    int slot = (int) Hashing.hashBytes(source, start, end) & (cachedCodes.length - 1);
    int cached = cachedCodes[slot] - 1;
    if (cached >= 0
        && offsets[cached + 1] - offsets[cached] == end - start
        && ShortBytes.areEqual(data, offsets[cached], source, start, end - start)) {
      return cached;
    }
    int code = copyEntry(source, start, end);
    cachedCodes[slot] = code + 1;
    return code;
  }

  private int copyEntry(byte[] source, int start, int end) {
    int dataEnd = Math.addExact(offsets[entryCount], end - start);
    if (dataEnd > data.length) {
      int capacity = Math.max(dataEnd, data.length * 2);
      TemporaryMemory.reserveBytes(capacity);
      data = Arrays.copyOf(data, capacity);
    }
    if (entryCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    ShortBytes.copyBytes(source, start, data, offsets[entryCount], end - start);
    offsets[++entryCount] = dataEnd;
    return entryCount - 1;
  }
}
