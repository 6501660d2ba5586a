package io.termflow.core.codec;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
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
  private final long minimum;
  private final int width;
  private final int valuesPosition;

  public EncodedVector(byte[] bytes, int rowCount) {
    this.bytes = bytes;
    ByteReader input = new ByteReader(bytes);
    int flags = input.readByte();
    nullsPosition = (flags & BatchCodec.HAS_NULLS) == 0 ? -1 : input.skipBytes((rowCount + 7) / 8);
    dictionary = (flags & BatchCodec.IS_BYTES) == 0 ? null : BatchCodec.readDictionary(input);
    minimum = input.readVarLong();
    width = input.readByte();
    valuesPosition = input.skipBytes((long) rowCount * width);
  }

  public boolean isLong() {
    return dictionary == null;
  }

  public boolean hasNulls() {
    return nullsPosition >= 0;
  }

  /**
   * Returns the ascending rows {@code rows[0..rowCount)}. It overwrites {@code values}, which has
   * room for them and which the result may share.
   */
  public Vector gatherRows(int[] rows, int rowCount, long[] values) {
    gatherValues(rows, rowCount, values, 0);
    boolean[] nulls = null;
    if (hasNulls()) {
      nulls = new boolean[rowCount];
      gatherNulls(rows, rowCount, nulls, 0);
    }
    if (dictionary == null) {
      return new LongVector(values, nulls);
    }
    int[] codes = new int[rowCount];
    for (int index = 0; index < rowCount; index++) {
      codes[index] = (int) values[index];
    }
    return new BytesVector(codes, dictionary, nulls);
  }

  /** Copies the values, or dictionary codes, of the ascending rows {@code rows[0..rowCount)}. */
  public void gatherValues(int[] rows, int rowCount, long[] target, int targetStart) {
    if (width == 0) {
      Arrays.fill(target, targetStart, targetStart + rowCount, minimum);
      return;
    }
    // The last rows of the array have no 8 bytes to load.
    int wordCount = rowCount;
    while (wordCount > 0
        && valuesPosition + rows[wordCount - 1] * width + Long.BYTES > bytes.length) {
      wordCount--;
      long difference = 0;
      for (int index = width - 1; index >= 0; index--) {
        difference =
            difference << 8 | (bytes[valuesPosition + rows[wordCount] * width + index] & 0xFF);
      }
      target[targetStart + wordCount] = minimum + difference;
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
      target[targetStart + index] =
          (bytes[nullsPosition + (rows[index] >>> 3)] >> (rows[index] & 7) & 1) != 0;
    }
  }
}
