package io.termflow.dataflow.state;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.BatchCodec;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import java.util.Arrays;

/**
 * Encodes the row ids and columns of checkpoint sections. Every checkpoint byte is synced three
 * times, so integers are packed tighter than {@link BatchCodec} does: they are divided by their
 * common stride, and each block stores its minimum and a difference per value in the fewest bits
 * that fit.
 */
final class ColumnCodec {
  private static final int BLOCK_SIZE = 64;
  private static final int LONGS = 0;
  private static final int NULLABLE_LONGS = 1;
  private static final int BYTES = 2;

  private ColumnCodec() {}

  /** Writes ascending row ids as gaps. */
  static void writeRowIds(ByteWriter output, int[] rows, int count) {
    long[] gaps = new long[count - 1];
    for (int index = 1; index < count; index++) {
      gaps[index - 1] = rows[index] - (long) rows[index - 1];
    }
    output.writeVarLong(rows[0]);
    writeLongs(output, gaps, count - 1);
  }

  static void readRowIds(ByteReader input, int[] rows, int count) {
    rows[0] = input.readVarInt();
    long[] gaps = readLongs(input, count - 1);
    for (int index = 1; index < count; index++) {
      rows[index] = rows[index - 1] + (int) gaps[index - 1];
    }
  }

  static void writeColumn(ByteWriter output, Vector vector, int count) {
    if (!(vector instanceof LongVector(long[] values, boolean[] nulls))) {
      output.writeByte(BYTES);
      BatchCodec.writeVector(output, vector, count);
      return;
    }
    output.writeByte(nulls == null ? LONGS : NULLABLE_LONGS);
    writeLongs(output, values, count);
    if (nulls != null) {
      long[] flags = new long[count];
      Arrays.setAll(flags, index -> nulls[index] ? 1 : 0);
      writeLongs(output, flags, count);
    }
  }

  static Vector readColumn(ByteReader input, int count) {
    int encoding = input.readByte();
    if (encoding == BYTES) {
      return BatchCodec.readVector(input, count);
    }
    long[] values = readLongs(input, count);
    if (encoding == LONGS) {
      return new LongVector(values, null);
    }
    long[] flags = readLongs(input, count);
    boolean[] nulls = new boolean[count];
    for (int index = 0; index < count; index++) {
      nulls[index] = flags[index] != 0;
    }
    return new LongVector(values, nulls);
  }

  private static void writeLongs(ByteWriter output, long[] values, int count) {
    long origin = count == 0 ? 0 : values[0];
    long stride = findStride(values, count);
    output.writeVarLong(origin);
    output.writeVarLong(stride);
    long previousMinimum = origin;
    for (int start = 0; stride != 0 && start < count; start += BLOCK_SIZE) {
      int end = Math.min(count, start + BLOCK_SIZE);
      long minimum = values[start];
      long maximum = minimum;
      for (int index = start; index < end; index++) {
        minimum = Math.min(minimum, values[index]);
        maximum = Math.max(maximum, values[index]);
      }
      int width =
          Long.SIZE - Long.numberOfLeadingZeros(Long.divideUnsigned(maximum - minimum, stride));
      output.writeVarLong(minimum - previousMinimum);
      output.writeByte(width);
      previousMinimum = minimum;
      long word = 0;
      int bitCount = 0;
      for (int index = start; width > 0 && index < end; index++) {
        long difference =
            stride == 1
                ? values[index] - minimum
                : Long.divideUnsigned(values[index] - minimum, stride);
        word |= difference << bitCount;
        bitCount += width;
        if (bitCount >= Long.SIZE) {
          output.writeLong(word);
          bitCount -= Long.SIZE;
          word = difference >>> 1 >>> (width - bitCount - 1);
        }
      }
      if (bitCount > 0) {
        output.writeLong(word);
      }
    }
  }

  private static long[] readLongs(ByteReader input, int count) {
    long[] values = new long[count];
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
      long mask = -1L >>> (Long.SIZE - width);
      long word = 0;
      int bitCount = 0;
      for (int index = start; index < end; index++) {
        long difference = word;
        if (bitCount < width) {
          long next = input.readLong();
          difference |= next << bitCount;
          word = next >>> 1 >>> (width - bitCount - 1);
          bitCount += Long.SIZE;
        } else {
          word >>>= width;
        }
        bitCount -= width;
        values[index] = minimum + (difference & mask) * stride;
      }
    }
    return values;
  }

  /** Returns a common divisor of the differences between the values; 0 if all are equal. */
  private static long findStride(long[] values, int count) {
    long stride = 0;
    for (int index = 1; index < count && stride != 1; index++) {
      if (values[index] != values[index - 1]) {
        long difference =
            Math.max(values[index], values[index - 1]) - Math.min(values[index], values[index - 1]);
        if (difference < 0) {
          return 1;
        }
        while (stride != 0 && difference % stride != 0) {
          long remainder = difference % stride;
          difference = stride;
          stride = remainder;
        }
        stride = stride == 0 ? difference : stride;
      }
    }
    return stride;
  }
}
