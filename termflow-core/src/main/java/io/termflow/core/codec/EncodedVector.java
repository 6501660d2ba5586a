package io.termflow.core.codec;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.ShortBytes;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Random access to the rows of a vector that {@link BatchCodec#writeVector} has encoded, without
 * decoding the others. Each row has a packed value: an integer, a dictionary code, or the number of
 * a {@link NumberedText}. Thread-safe.
 */
public final class EncodedVector {
  public static final int NULL_KEY = 256;

  /** The greatest key, which no row has. */
  public static final int UNUSED_KEY = NULL_KEY + 1;

  /** The least and the greatest packed value. */
  record Bounds(long minimum, long maximum) {}

  private final byte[] bytes;
  private final int totalRowCount;
  private final int nullsPosition;

  /** The index of the first row's bit in the null flags. */
  private final int firstNullBit;

  private final @Nullable BytesDictionary dictionary;
  private final @Nullable NumberedText format;
  private final long minimum;
  private final int width;
  private final int valuesPosition;

  // Threads may race to set these, as they compute equal records.
  private @Nullable BytesVector numberedRows;
  private @Nullable Bounds bounds;

  public EncodedVector(byte[] bytes, int rowCount) {
    this.bytes = bytes;
    totalRowCount = rowCount;
    firstNullBit = 0;
    ByteReader input = new ByteReader(bytes);
    int flags = input.readByte();
    nullsPosition = (flags & BatchCodec.HAS_NULLS) == 0 ? -1 : input.skipBytes((rowCount + 7) / 8);
    format = (flags & BatchCodec.IS_NUMBERED) == 0 ? null : DictionaryCodec.readFormat(input);
    dictionary =
        (flags & BatchCodec.IS_BYTES) == 0 || format != null
            ? null
            : DictionaryCodec.readDictionary(input, flags);
    minimum = input.readVarLong();
    width = input.readByte();
    valuesPosition = input.skipBytes((long) rowCount * width);
  }

  private EncodedVector(
      EncodedVector source,
      byte[] bytes,
      int valuesPosition,
      int nullsPosition,
      int firstNullBit,
      int rowCount) {
    this.bytes = bytes;
    this.valuesPosition = valuesPosition;
    this.nullsPosition = source.hasNulls() ? nullsPosition : -1;
    this.firstNullBit = firstNullBit;
    totalRowCount = rowCount;
    dictionary = source.dictionary;
    format = source.format;
    minimum = source.minimum;
    width = source.width;
  }

  /** Returns {@code rowCount} rows from {@code startRow} on, without a copy. */
  public EncodedVector sliceRows(int startRow, int rowCount) {
    return new EncodedVector(
        this,
        bytes,
        valuesPosition + startRow * width,
        nullsPosition,
        firstNullBit + startRow,
        rowCount);
  }

  /** Returns a vector of {@code rows}, in any order, which shares this one's dictionary. */
  public EncodedVector copyRows(int[] rows) {
    int copyNullsPosition = rows.length * width + Long.BYTES;
    byte[] copy = new byte[copyNullsPosition + (hasNulls() ? (rows.length + 7) / 8 : 0)];
    if (width == 1) {
      for (int index = 0; index < rows.length; index++) {
        copy[index] = bytes[valuesPosition + rows[index]];
      }
    } else if (width > 1) {
      copyWords(rows, copy);
    }
    for (int index = 0; hasNulls() && index < rows.length; index++) {
      copy[copyNullsPosition + (index >>> 3)] |= (byte) (getNullBit(rows[index]) << (index & 7));
    }
    return new EncodedVector(this, copy, 0, copyNullsPosition, 0, rows.length);
  }

  /** Each store writes 8 bytes, and the next store overwrites the excess. */
  private void copyWords(int[] rows, byte[] copy) {
    byte[] source = bytes;
    int start = valuesPosition;
    int stride = width;
    int lastWordStart = source.length - Long.BYTES;
    for (int index = 0, position = 0; index < rows.length; index++, position += stride) {
      int rowStart = start + rows[index] * stride;
      if (rowStart <= lastWordStart) {
        ByteWriter.LONGS.set(copy, position, (long) ByteWriter.LONGS.get(source, rowStart));
      } else {
        for (int offset = 0; offset < stride; offset++) {
          copy[position + offset] = source[rowStart + offset];
        }
      }
    }
  }

  /** Returns whether the rows have at most 256 integers or codes, which are then their keys. */
  public boolean hasByteKeys() {
    return width == 1 && format == null;
  }

  /** Returns the key of each row, and {@link #NULL_KEY} for a NULL. Needs {@link #hasByteKeys}. */
  public int[] readKeys() {
    int[] keys = new int[totalRowCount];
    BatchCodec.unpackInts(bytes, valuesPosition, width, 0, keys, 0, totalRowCount);
    for (int row = 0; hasNulls() && row < totalRowCount; row++) {
      keys[row] = getNullBit(row) == 0 ? keys[row] : NULL_KEY;
    }
    return keys;
  }

  /**
   * Returns the key of {@link #readKeys} that stands for {@code value}, which is not NULL, or
   * {@link #UNUSED_KEY}. Returns -1 if the dictionary has {@code value} more than once.
   */
  public int findKey(Value value) {
    if (dictionary == null) {
      long difference = value.getLong() - minimum;
      return Long.compareUnsigned(difference, NULL_KEY) < 0 ? (int) difference : UNUSED_KEY;
    }
    byte[] text = value.getBytes();
    int key = UNUSED_KEY;
    int endCode = (int) Math.min(dictionary.entryCount(), minimum + NULL_KEY);
    for (int code = (int) minimum; code < endCode; code++) {
      int start = dictionary.getStart(code);
      if (dictionary.getEnd(code) - start == text.length
          && ShortBytes.areEqual(text, 0, dictionary.data(), start, text.length)) {
        key = key == UNUSED_KEY ? code - (int) minimum : -1;
      }
    }
    return key;
  }

  public boolean isLong() {
    return dictionary == null && format == null;
  }

  int getRowCount() {
    return totalRowCount;
  }

  /** Returns null unless the packed values are the numbers of this format. */
  @Nullable NumberedText getFormat() {
    return format;
  }

  /** Returns the dictionary of {@link #gatherCodes}. The vector must have byte strings. */
  BytesDictionary getDictionary() {
    return dictionary != null ? dictionary : getNumberedRows().dictionary();
  }

  public boolean hasNulls() {
    return nullsPosition >= 0;
  }

  /**
   * Returns the ascending rows {@code rows[0..rowCount)}. If {@link #isLong}, the result shares
   * {@code values}, which has capacity for them.
   */
  public Vector gatherRows(int[] rows, int rowCount, long[] values) {
    boolean[] nulls = null;
    if (hasNulls()) {
      nulls = new boolean[rowCount];
      gatherNulls(rows, rowCount, nulls, 0);
    }
    if (isLong()) {
      gatherValues(rows, rowCount, values, 0);
      return new LongVector(values, nulls);
    }
    int[] packed = new int[rowCount];
    gatherInts(rows, rowCount, packed, 0);
    return format == null
        ? new BytesVector(packed, getDictionary(), nulls)
        : format.createVector(packed, rowCount, nulls);
  }

  /** Like {@link #gatherRows}, for {@code rowCount} consecutive rows from {@code startRow}. */
  public Vector readRows(int startRow, int rowCount, long[] values) {
    boolean[] nulls = hasNulls() ? new boolean[rowCount] : null;
    for (int index = 0; nulls != null && index < rowCount; index++) {
      nulls[index] = getNullBit(startRow + index) != 0;
    }
    if (isLong()) {
      BatchCodec.unpackLongs(
          bytes, valuesPosition + startRow * width, width, minimum, values, rowCount);
      return new LongVector(values, nulls);
    }
    if (format == null) {
      return new BytesVector(readInts(startRow, rowCount), getDictionary(), nulls);
    }
    // The filters on a whole vector share its formatted entries.
    return rowCount == totalRowCount
        ? new BytesVector(getNumberedRows().codes(), getDictionary(), nulls)
        : format.createVector(readInts(startRow, rowCount), rowCount, nulls);
  }

  private int[] readInts(int startRow, int rowCount) {
    int[] values = new int[rowCount];
    BatchCodec.unpackInts(
        bytes, valuesPosition + startRow * width, width, (int) minimum, values, 0, rowCount);
    return values;
  }

  private BytesVector getNumberedRows() {
    BytesVector rows = numberedRows;
    if (rows == null) {
      rows = requireNonNull(format).createVector(readInts(0, totalRowCount), totalRowCount, null);
      numberedRows = rows;
    }
    return rows;
  }

  /** Copies the dictionary codes of the ascending rows {@code rows[0..rowCount)}. */
  void gatherCodes(int[] rows, int rowCount, int[] target, int targetStart) {
    if (format == null) {
      gatherInts(rows, rowCount, target, targetStart);
      return;
    }
    int[] codes = getNumberedRows().codes();
    for (int index = 0; index < rowCount; index++) {
      target[targetStart + index] = codes[rows[index]];
    }
  }

  private void gatherInts(int[] rows, int rowCount, int[] target, int targetStart) {
    if (rowCount == totalRowCount) {
      BatchCodec.unpackInts(
          bytes, valuesPosition, width, (int) minimum, target, targetStart, rowCount);
      return;
    }
    for (int index = 0; index < rowCount; index++) {
      target[targetStart + index] = (int) getValue(rows[index]);
    }
  }

  private long getValue(int row) {
    return minimum + ShortBytes.getFirstWord(bytes, valuesPosition + row * width, width);
  }

  /** Copies the packed values of the ascending rows {@code rows[0..rowCount)}. */
  public void gatherValues(int[] rows, int rowCount, long[] target, int targetStart) {
    if (width == 0) {
      Arrays.fill(target, targetStart, targetStart + rowCount, minimum);
      return;
    }
    int wordCount = countWordRows(rows, rowCount);
    for (int index = wordCount; index < rowCount; index++) {
      target[targetStart + index] = getValue(rows[index]);
    }
    long mask = -1L >>> (Long.SIZE - 8 * width);
    for (int index = 0; index < wordCount; index++) {
      target[targetStart + index] =
          minimum
              + ((long) ByteWriter.LONGS.get(bytes, valuesPosition + rows[index] * width) & mask);
    }
  }

  /** The first call overwrites {@code scratch}, which has capacity for all rows. */
  Bounds getBounds(long[] scratch) {
    Bounds known = bounds;
    if (known == null) {
      BatchCodec.unpackLongs(bytes, valuesPosition, width, minimum, scratch, totalRowCount);
      known = BatchCodec.findBounds(scratch, totalRowCount);
      bounds = known;
    }
    return known;
  }

  /**
   * Stores all packed values as differences from {@code newMinimum}, each of which must fit {@code
   * newWidth} bytes. It may overwrite 8 more bytes of {@code target}.
   */
  void repackValues(long newMinimum, int newWidth, byte[] target, int targetStart) {
    // No sum overflows its width, so with equal widths one addition rebases a word of values.
    int rowsPerWord = width == newWidth ? Long.BYTES / width : 1;
    long mask = width == newWidth || width == Long.BYTES ? -1L : ~(-1L << 8 * width);
    long addend = 0;
    for (int index = 0; index < rowsPerWord; index++) {
      addend += (minimum - newMinimum) << (8 * width * index);
    }
    int source = valuesPosition;
    int position = targetStart;
    int row = 0;
    for (; row < totalRowCount && source <= bytes.length - Long.BYTES; row += rowsPerWord) {
      ByteWriter.LONGS.set(
          target, position, ((long) ByteWriter.LONGS.get(bytes, source) & mask) + addend);
      source += rowsPerWord * width;
      position += rowsPerWord * newWidth;
    }
    for (; row < totalRowCount; row++, position += newWidth) {
      ByteWriter.LONGS.set(target, position, getValue(row) - newMinimum);
    }
  }

  /** Copies the null flags of {@code rows[0..rowCount)}; the vector must have nulls. */
  void gatherNulls(int[] rows, int rowCount, boolean[] target, int targetStart) {
    for (int index = 0; index < rowCount; index++) {
      target[targetStart + index] = getNullBit(rows[index]) != 0;
    }
  }

  private int getNullBit(int row) {
    int bit = firstNullBit + row;
    return bytes[nullsPosition + (bit >>> 3)] >> (bit & 7) & 1;
  }

  /**
   * Returns how many of {@code rows[0..rowCount)} can be loaded as 8 bytes; the last rows of the
   * array cannot.
   */
  private int countWordRows(int[] rows, int rowCount) {
    int wordCount = rowCount;
    while (wordCount > 0
        && valuesPosition + rows[wordCount - 1] * width + Long.BYTES > bytes.length) {
      wordCount--;
    }
    return wordCount;
  }
}
