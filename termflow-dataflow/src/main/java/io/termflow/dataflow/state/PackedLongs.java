package io.termflow.dataflow.state;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.ShortBytes;
import io.termflow.core.codec.ByteWriter;
import java.util.Arrays;

/**
 * Integers with random access, each stored as its distance from the minimum in units of their
 * common stride. The minimum, the maximum, the stride and the bit width precede them.
 */
final class PackedLongs {
  private static final int HEADER_BYTES = 3 * Long.BYTES + 1;

  final long minimum;
  final long maximum;
  private final byte[] data;
  private final int start;
  private final long stride;
  private final int width;
  private final long mask;

  /** {@code data} must continue for 8 bytes after the values. */
  PackedLongs(byte[] data, int position) {
    this.data = data;
    minimum = ShortBytes.getLong(data, position);
    maximum = ShortBytes.getLong(data, position + Long.BYTES);
    stride = ShortBytes.getLong(data, position + 2 * Long.BYTES);
    start = position + HEADER_BYTES;
    width = data[start - 1];
    mask = width == 0 ? 0 : -1L >>> -width;
  }

  long getValue(int index) {
    int bit = index * width;
    return minimum
        + ((ShortBytes.getLong(data, start + (bit >>> 3)) >>> (bit & 7)) & mask) * stride;
  }

  /** Copies the values {@code [startIndex, endIndex)}. */
  void readValues(int startIndex, int endIndex, long[] target, int position) {
    if (width == 0) {
      Arrays.fill(target, position, position + endIndex - startIndex, minimum);
      return;
    }
    for (int index = startIndex; index < endIndex; index++) {
      target[position + index - startIndex] = getValue(index);
    }
  }

  /** {@code count} is positive. */
  static void writeValues(ByteWriter output, long[] values, int count) {
    long minimum = values[0];
    long maximum = minimum;
    for (int index = 1; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    Stride stride =
        minimum == maximum ? Stride.ONE : requireNonNull(Stride.findStride(values, count));
    int width = Long.SIZE - Long.numberOfLeadingZeros(stride.divideExactly(maximum - minimum));
    width = width > ColumnCodec.MAX_PACKED_WIDTH ? Long.SIZE : width;
    output.writeLong(minimum);
    output.writeLong(maximum);
    output.writeLong(stride.divisor());
    output.writeByte(width);
    int position = output.reserveBytes(Math.ceilDiv(count * width, Byte.SIZE) + Long.BYTES);
    if (width > 0) {
      ColumnCodec.packValues(
          values, 0, count, minimum, stride, width, output.getBuffer(), position);
    }
    output.truncate(output.getLength() - Long.BYTES);
  }
}
