package io.termflow.core.codec;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Random access to the rows of a vector that {@link BatchCodec#writeVector} has encoded, without
 * decoding the others. Immutable.
 */
public final class EncodedVector {
  private final byte[] bytes;
  private final int nullsPosition;
  private final @Nullable BytesDictionary dictionary;

  /** The decoded codes of numbered text, which replace the values in {@code bytes}. */
  private final int @Nullable [] codes;

  private final long minimum;
  private final int width;
  private final int valuesPosition;

  public EncodedVector(byte[] bytes, int rowCount) {
    this.bytes = bytes;
    ByteReader input = new ByteReader(bytes);
    int flags = input.readByte();
    nullsPosition = (flags & BatchCodec.HAS_NULLS) == 0 ? -1 : input.skipBytes((rowCount + 7) / 8);
    if ((flags & BatchCodec.IS_NUMBERED) != 0) {
      BytesVector numbered = DictionaryCodec.readNumbers(input, rowCount, null);
      dictionary = numbered.dictionary();
      codes = numbered.codes();
      minimum = width = valuesPosition = 0;
      return;
    }
    codes = null;
    dictionary =
        (flags & BatchCodec.IS_BYTES) == 0 ? null : DictionaryCodec.readDictionary(input, flags);
    minimum = input.readVarLong();
    width = input.readByte();
    valuesPosition = input.skipBytes((long) rowCount * width);
  }

  /** {@code bytes} holds the values, and then the null flags if {@code source} has any. */
  private EncodedVector(EncodedVector source, byte[] bytes, int nullsPosition, int[] rows) {
    this.bytes = bytes;
    this.nullsPosition = source.hasNulls() ? nullsPosition : -1;
    if (source.codes == null) {
      dictionary = source.dictionary;
      codes = null;
    } else {
      BytesVectorBuilder builder = new BytesVectorBuilder(rows.length);
      builder.appendRange(
          new BytesVector(source.codes, requireNonNull(source.dictionary), null)
              .gather(rows, rows.length),
          0,
          rows.length);
      BytesVector numbered = builder.build();
      dictionary = numbered.dictionary();
      codes = numbered.codes();
    }
    minimum = source.minimum;
    width = source.width;
    valuesPosition = 0;
  }

  /** Returns a vector of only the ascending {@code rows}, which can share this one's dictionary. */
  public EncodedVector copyRows(int[] rows) {
    int copyNullsPosition = rows.length * width + Long.BYTES;
    byte[] copy = new byte[copyNullsPosition + (hasNulls() ? (rows.length + 7) / 8 : 0)];
    int wordCount = width == 0 ? 0 : countWordRows(rows, rows.length);
    // Each store writes 8 bytes, and the next store overwrites the excess.
    for (int index = 0; index < wordCount; index++) {
      ByteWriter.LONGS.set(
          copy,
          index * width,
          (long) ByteWriter.LONGS.get(bytes, valuesPosition + rows[index] * width));
    }
    for (int index = wordCount; width > 0 && index < rows.length; index++) {
      System.arraycopy(bytes, valuesPosition + rows[index] * width, copy, index * width, width);
    }
    for (int index = 0; hasNulls() && index < rows.length; index++) {
      copy[copyNullsPosition + (index >>> 3)] |= (byte) (getNullBit(rows[index]) << (index & 7));
    }
    return new EncodedVector(this, copy, copyNullsPosition, rows);
  }

  public boolean isLong() {
    return dictionary == null;
  }

  public @Nullable BytesDictionary getDictionary() {
    return dictionary;
  }

  public boolean hasNulls() {
    return nullsPosition >= 0;
  }

  /**
   * Returns the ascending rows {@code rows[0..rowCount)}. It overwrites {@code values}, which has
   * capacity for them and which the result may share.
   */
  public Vector gatherRows(int[] rows, int rowCount, long[] values) {
    gatherValues(rows, rowCount, values, 0);
    boolean[] nulls = null;
    if (hasNulls()) {
      nulls = new boolean[rowCount];
      gatherNulls(rows, rowCount, nulls, 0);
    }
    return createVector(values, rowCount, nulls);
  }

  /** Like {@link #gatherRows}, for {@code rowCount} consecutive rows from {@code startRow}. */
  public Vector readRows(int startRow, int rowCount, long[] values) {
    boolean[] nulls = hasNulls() ? new boolean[rowCount] : null;
    for (int index = 0; nulls != null && index < rowCount; index++) {
      nulls[index] = getNullBit(startRow + index) != 0;
    }
    if (codes != null) {
      return new BytesVector(
          startRow == 0 ? codes : Arrays.copyOfRange(codes, startRow, startRow + rowCount),
          requireNonNull(dictionary),
          nulls);
    }
    BatchCodec.unpackLongs(
        bytes, valuesPosition + startRow * width, width, minimum, values, rowCount);
    return createVector(values, rowCount, nulls);
  }

  private Vector createVector(long[] values, int rowCount, boolean @Nullable [] nulls) {
    if (dictionary == null) {
      return new LongVector(values, nulls);
    }
    int[] rowCodes = new int[rowCount];
    for (int index = 0; index < rowCount; index++) {
      rowCodes[index] = (int) values[index];
    }
    return new BytesVector(rowCodes, dictionary, nulls);
  }

  /** Copies the values, or dictionary codes, of the ascending rows {@code rows[0..rowCount)}. */
  public void gatherValues(int[] rows, int rowCount, long[] target, int targetStart) {
    if (codes != null) {
      for (int index = 0; index < rowCount; index++) {
        target[targetStart + index] = codes[rows[index]];
      }
      return;
    }
    if (width == 0) {
      Arrays.fill(target, targetStart, targetStart + rowCount, minimum);
      return;
    }
    int wordCount = countWordRows(rows, rowCount);
    for (int index = wordCount; index < rowCount; index++) {
      long difference = 0;
      for (int offset = width - 1; offset >= 0; offset--) {
        difference =
            difference << 8 | (bytes[valuesPosition + rows[index] * width + offset] & 0xFF);
      }
      target[targetStart + index] = minimum + difference;
    }
    long mask = -1L >>> (Long.SIZE - 8 * width);
    for (int index = 0; index < wordCount; index++) {
      target[targetStart + index] =
          minimum
              + ((long) ByteWriter.LONGS.get(bytes, valuesPosition + rows[index] * width) & mask);
    }
  }

  /** Copies the null flags of {@code rows[0..rowCount)}; the vector must have nulls. */
  public void gatherNulls(int[] rows, int rowCount, boolean[] target, int targetStart) {
    for (int index = 0; index < rowCount; index++) {
      target[targetStart + index] = getNullBit(rows[index]) != 0;
    }
  }

  private int getNullBit(int row) {
    return bytes[nullsPosition + (row >>> 3)] >> (row & 7) & 1;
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
