package io.termflow.dataflow.state;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.BatchCodec;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the row ids and columns of checkpoint sections. Every checkpoint byte is synced three
 * times, so integers are packed tighter than {@link BatchCodec} does: they are divided by their
 * common stride, and each block stores its minimum and a difference per value in the fewest bits
 * that fit. Decimal doubles, numbered text and repeated values are stored as such integers.
 */
public final class ColumnCodec {
  private static final int BLOCK_SIZE = 64;
  private static final int LONGS = 0;
  private static final int NULLABLE_LONGS = 1;
  private static final int BYTES = 2;

  // These encodings, of version 4, have a header that is followed by a column of integers.
  private static final int DECIMAL_DOUBLES = 3;
  private static final int NUMBERED_TEXT = 4;
  private static final int DICTIONARY = 5;

  /** The widest value that one unaligned 8-byte access covers at every bit offset. */
  static final int MAX_PACKED_WIDTH = 56;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ColumnCodec() {}

  /** Writes ascending row ids as gaps, for which {@code gaps} is scratch space. */
  public static void writeRowIds(ByteWriter output, int[] rows, int count, long[] gaps) {
    for (int index = 1; index < count; index++) {
      gaps[index - 1] = rows[index] - (long) rows[index - 1];
    }
    output.writeVarLong(rows[0]);
    writeLongs(output, gaps, count - 1);
  }

  public static void readRowIds(ByteReader input, int[] rows, int count, long[] gaps) {
    rows[0] = input.readVarInt();
    readLongs(input, count - 1, gaps);
    for (int index = 1; index < count; index++) {
      rows[index] = rows[index - 1] + (int) gaps[index - 1];
    }
  }

  static void writeColumn(ByteWriter output, Vector vector, int count) {
    if (!(vector instanceof LongVector(long[] values, boolean[] nulls))) {
      writeBytes(output, (BytesVector) vector, count);
      return;
    }
    int scale = DecimalDoubles.findScale(values, count);
    if (scale != DecimalDoubles.NO_SCALE) {
      output.writeByte(DECIMAL_DOUBLES);
      output.writeByte(scale);
      values = Arrays.copyOf(values, count);
      DecimalDoubles.encodeWords(values, count, scale);
    }
    writeIntegers(output, values, nulls, count);
  }

  private static void writeBytes(ByteWriter output, BytesVector vector, int count) {
    BytesDictionary dictionary = vector.dictionary();
    int entryCount = dictionary.entryCount();
    long[] words = new long[count];
    if (count > 1 && entryCount <= count / 2 && usesAllEntries(vector, count)) {
      output.writeByte(DICTIONARY);
      output.writeVarLong(entryCount);
      writeBytes(
          output,
          new BytesVector(IntStream.range(0, entryCount).toArray(), dictionary, null),
          entryCount);
      Arrays.setAll(words, row -> vector.codes()[row]);
    } else if (NumberedText.findFormat(vector, count) instanceof NumberedText format
        && format.parseValues(vector, count, words, 0)) {
      output.writeByte(NUMBERED_TEXT);
      output.writeByte(format.getDigitCount());
      output.writeVarLong(format.getPrefixLength());
      output.writeRaw(format.getPrefix(), 0, format.getPrefixLength());
      ColumnWords.fillNulls(words, vector.nulls(), count);
    } else {
      output.writeByte(BYTES);
      BatchCodec.writeCompactVector(output, vector, count);
      return;
    }
    writeIntegers(output, words, vector.nulls(), count);
  }

  private static boolean usesAllEntries(BytesVector vector, int count) {
    boolean[] isUsed = new boolean[vector.dictionary().entryCount()];
    for (int row = 0; row < count; row++) {
      isUsed[vector.codes()[row]] = true;
    }
    return IntStream.range(0, isUsed.length).allMatch(code -> isUsed[code]);
  }

  private static void writeIntegers(
      ByteWriter output, long[] values, boolean @Nullable [] nulls, int count) {
    output.writeByte(nulls == null ? LONGS : NULLABLE_LONGS);
    writeLongs(output, values, count);
    if (nulls != null) {
      long[] flags = new long[count];
      Arrays.setAll(flags, index -> nulls[index] ? 1 : 0);
      writeLongs(output, flags, count);
    }
  }

  /** Returns a vector that may be backed by {@code values}. */
  static Vector readColumn(ByteReader input, int count, long[] values) {
    int encoding = input.readByte();
    return switch (encoding) {
      case BYTES -> BatchCodec.readVector(input, count);
      case DECIMAL_DOUBLES -> {
        int scale = input.readByte();
        LongVector digits = readIntegers(input, input.readByte(), count, values);
        DecimalDoubles.decodeWords(values, 0, count, scale);
        yield digits;
      }
      case NUMBERED_TEXT -> {
        int digitCount = input.readByte();
        int prefixLength = input.readVarInt();
        NumberedText format =
            new NumberedText(
                input.getBuffer(), input.skipBytes(prefixLength), prefixLength, digitCount);
        LongVector numbers = readIntegers(input, input.readByte(), count, values);
        yield format.createVector(values, count, numbers.nulls());
      }
      case DICTIONARY -> {
        BytesVector entries = (BytesVector) readColumn(input, input.readVarInt(), values);
        LongVector positions = readIntegers(input, input.readByte(), count, values);
        int[] codes = new int[count];
        Arrays.setAll(codes, row -> entries.codes()[(int) values[row]]);
        yield new BytesVector(codes, entries.dictionary(), positions.nulls());
      }
      default -> readIntegers(input, encoding, count, values);
    };
  }

  private static LongVector readIntegers(ByteReader input, int encoding, int count, long[] values) {
    readLongs(input, count, values);
    if (encoding == LONGS) {
      return new LongVector(values, null);
    }
    long[] flags = readLongs(input, count, new long[count]);
    boolean[] nulls = new boolean[count];
    for (int index = 0; index < count; index++) {
      nulls[index] = flags[index] != 0;
    }
    return new LongVector(values, nulls);
  }

  public static void writeLongs(ByteWriter output, long[] values, int count) {
    long previousMinimum = count == 0 ? 0 : values[0];
    Stride stride = Stride.findStride(values, count);
    output.writeVarLong(previousMinimum);
    output.writeVarLong(stride == null ? 0 : stride.divisor());
    for (int start = 0; stride != null && start < count; start += BLOCK_SIZE) {
      int end = Math.min(count, start + BLOCK_SIZE);
      long minimum = values[start];
      long maximum = minimum;
      for (int index = start; index < end; index++) {
        minimum = Math.min(minimum, values[index]);
        maximum = Math.max(maximum, values[index]);
      }
      int width = Long.SIZE - Long.numberOfLeadingZeros(stride.divideExactly(maximum - minimum));
      width = width > MAX_PACKED_WIDTH ? Long.SIZE : width;
      output.writeVarLong(minimum - previousMinimum);
      output.writeByte(width);
      previousMinimum = minimum;
      int position =
          output.reserveBytes(Math.ceilDiv((end - start) * width, Byte.SIZE) + Long.BYTES);
      if (width > 0) {
        packValues(values, start, end, minimum, stride, width, output.getBuffer(), position);
      }
      output.truncate(output.getLength() - Long.BYTES);
    }
  }

  /** Stores whole words, so it overwrites up to 8 bytes after the values. */
  static void packValues(
      long[] values,
      int start,
      int end,
      long minimum,
      Stride stride,
      int width,
      byte[] buffer,
      int firstPosition) {
    boolean hasStride = stride.divisor() != 1;
    int position = firstPosition;
    long word = 0;
    int bitCount = 0;
    for (int index = start; index < end; index++) {
      long quotient =
          hasStride ? stride.divideExactly(values[index] - minimum) : values[index] - minimum;
      word |= quotient << bitCount;
      bitCount += width;
      if (bitCount >= Long.SIZE) {
        WORDS.set(buffer, position, word);
        position += Long.BYTES;
        bitCount -= Long.SIZE;
        word = quotient >>> 1 >>> (width - bitCount - 1);
      }
    }
    WORDS.set(buffer, position, word);
  }

  public static long[] readLongs(ByteReader input, int count, long[] values) {
    long minimum = input.readVarLong();
    long stride = input.readVarLong();
    for (int start = 0; start < count; start += BLOCK_SIZE) {
      int end = Math.min(count, start + BLOCK_SIZE);
      minimum += stride == 0 ? 0 : input.readVarLong();
      int width = stride == 0 ? 0 : input.readByte();
      if (width == 0) {
        Arrays.fill(values, start, end, minimum);
        continue;
      }
      int byteCount = Math.ceilDiv((end - start) * width, Byte.SIZE);
      int position = input.skipBytes(byteCount);
      byte[] buffer = input.getBuffer();
      if (position + byteCount + Long.BYTES > buffer.length) {
        buffer = Arrays.copyOfRange(buffer, position, position + byteCount + Long.BYTES);
        position = 0;
      }
      long mask = -1L >>> (Long.SIZE - width);
      for (int index = start, bit = 0; index < end; index++, bit += width) {
        long word = (long) WORDS.get(buffer, position + (bit >>> 3));
        values[index] = minimum + (word >>> (bit & 7) & mask) * stride;
      }
    }
    return values;
  }
}
