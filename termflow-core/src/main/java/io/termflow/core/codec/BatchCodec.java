package io.termflow.core.codec;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.ShortBytes;
import io.termflow.core.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one encoding of batches, for the log, the network and checkpoints. An array of integers is
 * stored as its minimum and a difference per row, in the fewest whole bytes (0 to 8) that fit.
 */
public final class BatchCodec {
  static final int HAS_NULLS = 1;
  static final int IS_BYTES = 2;

  /** The dictionary starts with a prefix of all entries, which are stored without it. */
  static final int HAS_PREFIX = 4;

  /** A {@link NumberedText} and a number per row replace the dictionary and the codes. */
  static final int IS_NUMBERED = 8;

  private static final int MIN_PREFIX_SAVING_BYTES = 256;

  private BatchCodec() {}

  public static void writeBatch(ByteWriter output, Batch batch) {
    output.writeVarLong(batch.rowCount());
    output.writeVarLong(batch.columns().size());
    long[] weights = batch.weights();
    output.writeByte(weights == null ? 0 : 1);
    if (weights != null) {
      writeLongs(output, weights, batch.rowCount());
    }
    for (Vector column : batch.columns()) {
      writeVector(output, column, batch.rowCount());
    }
  }

  public static Batch readBatch(ByteReader input) {
    int rowCount = input.readVarInt();
    int columnCount = input.readVarInt();
    long[] weights = input.readByte() == 0 ? null : readLongs(input, rowCount);
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      columns.add(readVector(input, rowCount));
    }
    return new Batch(rowCount, columns, weights);
  }

  public static void writeVector(ByteWriter output, Vector vector, int rowCount) {
    if (vector instanceof BytesVector bytes
        && bytes.dictionary().getFormat() instanceof NumberedText format) {
      writeFlagsAndNulls(output, vector, rowCount, IS_NUMBERED);
      DictionaryCodec.writeNumbers(output, format, bytes, rowCount);
      return;
    }
    writeFlagsAndNulls(output, vector, rowCount, 0);
    switch (vector) {
      case LongVector longs -> writeLongs(output, longs.values(), rowCount);
      case BytesVector bytes -> DictionaryCodec.writeDictionaryAndCodes(output, bytes, rowCount);
    }
  }

  /**
   * Like {@link #writeVector}, but stores a common prefix of the values once, as keys and URLs
   * have. That takes a copy of each entry to decode, so it is for data that is replicated.
   */
  public static void writeCompactVector(ByteWriter output, Vector vector, int rowCount) {
    if (vector instanceof BytesVector bytes
        && bytes.dictionary().getFormat() == null
        && bytes.dictionary().entryCount() <= rowCount) {
      int prefixLength = DictionaryCodec.findPrefixLength(bytes.dictionary());
      if (prefixLength * (bytes.dictionary().entryCount() - 1) >= MIN_PREFIX_SAVING_BYTES
          && DictionaryCodec.usesAllEntriesInOrder(bytes, rowCount)) {
        writeFlagsAndNulls(output, vector, rowCount, HAS_PREFIX);
        output.writeVarLong(prefixLength);
        output.writeRaw(bytes.dictionary().data(), bytes.dictionary().getStart(0), prefixLength);
        DictionaryCodec.writeWholeDictionaryAndCodes(output, bytes, rowCount, prefixLength);
        return;
      }
    }
    writeVector(output, vector, rowCount);
  }

  private static void writeFlagsAndNulls(
      ByteWriter output, Vector vector, int rowCount, int extraFlags) {
    writeFlagsAndNulls(
        output,
        vector.nulls(),
        rowCount,
        (vector instanceof BytesVector ? IS_BYTES : 0) | extraFlags);
  }

  static void writeFlagsAndNulls(
      ByteWriter output, boolean @Nullable [] nulls, int rowCount, int flags) {
    output.writeByte((nulls == null ? 0 : HAS_NULLS) | flags);
    if (nulls != null) {
      writeNulls(output, nulls, rowCount);
    }
  }

  public static Vector readVector(ByteReader input, int rowCount) {
    int flags = input.readByte();
    boolean[] nulls = (flags & HAS_NULLS) == 0 ? null : readNulls(input, rowCount);
    if ((flags & IS_BYTES) == 0) {
      return new LongVector(readLongs(input, rowCount), nulls);
    }
    if ((flags & IS_NUMBERED) != 0) {
      return DictionaryCodec.readNumbers(input, rowCount, nulls);
    }
    BytesDictionary dictionary = DictionaryCodec.readDictionary(input, flags);
    return new BytesVector(readInts(input, rowCount), dictionary, nulls);
  }

  public static void writeLongs(ByteWriter output, long[] values, int count) {
    EncodedVector.Bounds bounds = findBounds(values, count);
    long minimum = bounds.minimum();
    int width = writeBounds(output, minimum, bounds.maximum());
    if (width == 0) {
      return;
    }
    // Each store writes 8 bytes, and the next store overwrites the excess.
    int position = output.reserveBytes(count * width + Long.BYTES);
    byte[] buffer = output.getBuffer();
    for (int index = 0; index < count; index++, position += width) {
      ByteWriter.LONGS.set(buffer, position, values[index] - minimum);
    }
    output.truncate(position);
  }

  /** Like {@link #writeLongs}, for values whose exact bounds are known. */
  static void writeInts(ByteWriter output, int[] values, int count, int minimum, int maximum) {
    int width = writeBounds(output, minimum, maximum);
    int start = output.reserveBytes(count * width + Integer.BYTES);
    byte[] buffer = output.getBuffer();
    if (width == 1) {
      for (int index = 0; index < count; index++) {
        buffer[start + index] = (byte) (values[index] - minimum);
      }
    } else if (width > 1) {
      for (int index = 0; index < count; index++) {
        ByteWriter.INTS.set(buffer, start + index * width, values[index] - minimum);
      }
    }
    output.truncate(start + count * width);
  }

  static EncodedVector.Bounds findBounds(long[] values, int count) {
    long minimum = count == 0 ? 0 : values[0];
    long maximum = minimum;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    return new EncodedVector.Bounds(minimum, maximum);
  }

  /** Writes what precedes the differences of an array, and returns their width in bytes. */
  static int writeBounds(ByteWriter output, long minimum, long maximum) {
    int width = (Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) + 7) / 8;
    output.writeVarLong(minimum);
    output.writeByte(width);
    return width;
  }

  public static long[] readLongs(ByteReader input, int count) {
    long minimum = input.readVarLong();
    int width = input.readByte();
    int position = input.skipBytes((long) count * width);
    long[] values = new long[count];
    unpackLongs(input.getBuffer(), position, width, minimum, values, count);
    return values;
  }

  /** Like {@link #readLongs}, for values that are not negative and fit an int. */
  static int[] readInts(ByteReader input, int count) {
    int minimum = (int) input.readVarLong();
    int width = input.readByte();
    int position = input.skipBytes((long) count * width);
    int[] values = new int[count];
    unpackInts(input.getBuffer(), position, width, minimum, values, 0, count);
    return values;
  }

  /** Like {@link #unpackLongs}, into {@code values[targetStart..)}. */
  static void unpackInts(
      byte[] buffer, int start, int width, int minimum, int[] values, int targetStart, int count) {
    // A constant stride lets the compiler remove the bounds checks and unroll the loop.
    int index = 0;
    if (width == 1) {
      for (; index < count; index++) {
        values[targetStart + index] = minimum + (buffer[start + index] & 0xFF);
      }
    } else if (width == 2) {
      for (; index < count; index++) {
        values[targetStart + index] =
            minimum + ((short) ByteWriter.SHORTS.get(buffer, start + 2 * index) & 0xFFFF);
      }
    } else if (width == 3) {
      for (; index < count - 1; index++) {
        values[targetStart + index] =
            minimum + ((int) ByteWriter.INTS.get(buffer, start + 3 * index) & 0xFFFFFF);
      }
    }
    for (; index < count; index++) {
      values[targetStart + index] =
          minimum + (int) ShortBytes.getFirstWord(buffer, start + index * width, width);
    }
  }

  /**
   * Decodes {@code count} differences of {@code width} bytes from {@code buffer[start..)} into
   * {@code values}.
   */
  static void unpackLongs(
      byte[] buffer, int start, int width, long minimum, long[] values, int count) {
    if (width == 0) {
      Arrays.fill(values, 0, count, minimum);
      return;
    }
    int index = unpackNarrowLongs(buffer, start, width, minimum, values, count);
    int position = start + index * width;
    long mask = -1L >>> (Long.SIZE - 8 * width);
    int wordCount = Math.min(count, (buffer.length - start - Long.BYTES + width) / width);
    for (; index < wordCount; index++, position += width) {
      values[index] = minimum + ((long) ByteWriter.LONGS.get(buffer, position) & mask);
    }
    for (; index < count; index++) {
      long difference = 0;
      for (int shift = 0; shift < 8 * width; shift += 8) {
        difference |= (buffer[position++] & 0xFFL) << shift;
      }
      values[index] = minimum + difference;
    }
  }

  /** Has a loop with a constant stride for common widths, and returns how many values it set. */
  private static int unpackNarrowLongs(
      byte[] buffer, int start, int width, long minimum, long[] values, int count) {
    int index = 0;
    if (width == 1) {
      for (; index < count; index++) {
        values[index] = minimum + (buffer[start + index] & 0xFFL);
      }
    } else if (width == 2) {
      for (; index < count; index++) {
        values[index] =
            minimum + ((short) ByteWriter.SHORTS.get(buffer, start + 2 * index) & 0xFFFFL);
      }
    } else if (width == 3) {
      for (; index < count - 1; index++) {
        values[index] =
            minimum + ((int) ByteWriter.INTS.get(buffer, start + 3 * index) & 0xFFFFFFL);
      }
    } else if (width == 4) {
      for (; index < count; index++) {
        values[index] =
            minimum + ((int) ByteWriter.INTS.get(buffer, start + 4 * index) & 0xFFFFFFFFL);
      }
    }
    return index;
  }

  private static void writeNulls(ByteWriter output, boolean[] nulls, int rowCount) {
    for (int start = 0; start < rowCount; start += 8) {
      int bits = 0;
      for (int row = start; row < Math.min(rowCount, start + 8); row++) {
        bits |= (nulls[row] ? 1 : 0) << (row - start);
      }
      output.writeByte(bits);
    }
  }

  private static boolean[] readNulls(ByteReader input, int rowCount) {
    int position = input.skipBytes((rowCount + 7) / 8);
    byte[] buffer = input.getBuffer();
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = (buffer[position + (row >>> 3)] >> (row & 7) & 1) != 0;
    }
    return nulls;
  }
}
