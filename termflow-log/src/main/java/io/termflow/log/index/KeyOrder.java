package io.termflow.log.index;

import static io.termflow.log.index.PackedValues.countHeaderBytes;
import static io.termflow.log.index.PackedValues.readLength;
import static io.termflow.log.index.PackedValues.readLong;

import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.log.state.LogCommand.KeyColumn;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The SQL order of packed rows by their primary key, whose values are first. NULL, which only state
 * rows have there, precedes every value, and an incomplete key precedes those that start with it.
 */
public final class KeyOrder implements Comparator<byte[]> {
  private final ValueOrder[] orders;

  KeyOrder(List<KeyColumn> key) {
    orders = key.stream().map(KeyColumn::order).toArray(ValueOrder[]::new);
  }

  @Override
  public int compare(byte[] left, byte[] right) {
    return compareKeys(left, 0, left.length, right);
  }

  /** Returns a change without rows, by which to search for the key of {@code row}. */
  public RowChange createProbe(byte[] row) {
    return new RowChange(computePrefix(row), row);
  }

  int compareChanges(RowChange left, RowChange right) {
    return left.prefix != right.prefix
        ? Long.compare(left.prefix, right.prefix)
        : compare(left.key, right.key);
  }

  int compareKeys(byte[] left, int leftStart, int leftEnd, byte[] right) {
    int leftPosition = leftStart;
    int rightPosition = 0;
    for (ValueOrder order : orders) {
      if (leftPosition == leftEnd || rightPosition == right.length) {
        return Boolean.compare(leftPosition < leftEnd, rightPosition < right.length);
      }
      int result = compareValues(order, left, leftPosition, right, rightPosition);
      if (result != 0) {
        return result;
      }
      leftPosition = PackedValues.skipValue(left, leftPosition);
      rightPosition = PackedValues.skipValue(right, rightPosition);
    }
    return 0;
  }

  /**
   * Returns a non-negative number that is less than that of another key only if the key is less. It
   * has the first bytes of an encoding of the key whose byte order is the SQL order.
   */
  long computePrefix(byte[] row) {
    long prefix = 0;
    int bitCount = 0;
    int position = 0;
    for (int index = 0;
        index < orders.length && position < row.length && bitCount < Long.SIZE;
        index++) {
      int length = readLength(row, position);
      if (length < 0) {
        break;
      }
      int start = position + countHeaderBytes(length);
      position = start + length;
      ValueOrder order = orders[index];
      if (isLong(order)) {
        // A byte with the sign and the length precedes the significant bytes.
        long value = order.toSortKey(readLong(row, start, length));
        int byteCount = PackedValues.countSignificantBytes(value ^ (value >> 63));
        long tag = value < 0 ? 0x7F - byteCount : 0x80 + byteCount;
        long digits = byteCount == 0 ? 0 : value << (Long.SIZE - Byte.SIZE * byteCount);
        prefix |= ((tag << 56) | (digits >>> Byte.SIZE)) >>> bitCount;
        bitCount += Byte.SIZE * (1 + byteCount);
      } else if (order == ValueOrder.BYTES) {
        // The byte 0 ends the value, and the byte 1 escapes 0 and 1.
        for (int next = start; next < position && bitCount < Long.SIZE; next++) {
          long digit = row[next] & 0xFF;
          prefix |= (digit < 2 ? (0x100 | digit) << 48 : digit << 56) >>> bitCount;
          bitCount += digit < 2 ? 2 * Byte.SIZE : Byte.SIZE;
        }
        bitCount += Byte.SIZE;
      } else {
        prefix |= (order.toPrefixKey(row, start, position) ^ Long.MIN_VALUE) >>> bitCount;
        break;
      }
    }
    return prefix >>> 1;
  }

  /**
   * Returns a short key that is above that of {@code lower}, and not above that of {@code upper}.
   */
  byte[] computeSeparator(byte[] lower, byte[] upper) {
    int lowerPosition = 0;
    int upperPosition = 0;
    int index = 0;
    for (; compareValues(orders[index], lower, lowerPosition, upper, upperPosition) == 0; index++) {
      lowerPosition = PackedValues.skipValue(lower, lowerPosition);
      upperPosition = PackedValues.skipValue(upper, upperPosition);
    }
    int upperEnd = PackedValues.skipValue(upper, upperPosition);
    int lowerLength = readLength(lower, lowerPosition);
    if (orders[index] != ValueOrder.BYTES || lowerLength < 0) {
      return Arrays.copyOf(upper, upperEnd);
    }
    int lowerStart = lowerPosition + countHeaderBytes(lowerLength);
    int upperStart = upperEnd - readLength(upper, upperPosition);
    int commonLength =
        Arrays.mismatch(lower, lowerStart, lowerStart + lowerLength, upper, upperStart, upperEnd);
    var separator = new ByteWriter(upperStart + commonLength + 1);
    separator.writeRaw(upper, 0, upperPosition);
    PackedValues.writeBytes(separator, upper, upperStart, upperStart + commonLength + 1);
    return separator.toByteArray();
  }

  private static int compareValues(
      ValueOrder order, byte[] left, int leftPosition, byte[] right, int rightPosition) {
    int leftLength = readLength(left, leftPosition);
    int rightLength = readLength(right, rightPosition);
    if (leftLength < 0 || rightLength < 0) {
      return Boolean.compare(leftLength >= 0, rightLength >= 0);
    }
    int leftStart = leftPosition + countHeaderBytes(leftLength);
    int rightStart = rightPosition + countHeaderBytes(rightLength);
    return isLong(order)
        ? order.compareLongs(
            readLong(left, leftStart, leftLength), readLong(right, rightStart, rightLength))
        : order.compareBytes(
            left, leftStart, leftStart + leftLength, right, rightStart, rightStart + rightLength);
  }

  private static boolean isLong(ValueOrder order) {
    return order == ValueOrder.INTEGER || order == ValueOrder.FLOAT;
  }
}
