package io.termflow.dataflow.value;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import java.util.Arrays;
import java.util.UUID;

/** The SQL order of one type's physical values. NULL is the caller's concern. */
public enum ValueOrder {
  /** Signed longs. */
  INTEGER,
  /** Bits of doubles: -0 equals 0, and NaN equals itself and follows every number. */
  FLOAT,
  /** Unsigned bytes. */
  BYTES,
  /** Unsigned bytes without trailing spaces. */
  PADDED,
  /** Unsigned bytes without the display scale. */
  NUMERIC,
  /** Unsigned bytes without the split into months, days and time. */
  INTERVAL,
  /** PostgreSQL's order of JSON documents, which is not a byte order. */
  JSONB,
  /** By the first unequal elements, and then by length. */
  ARRAY;

  public static ValueOrder of(DataType type) {
    return switch (type.kind()) {
      case REAL, DOUBLE -> FLOAT;
      case NUMERIC -> type.isLong() ? INTEGER : NUMERIC;
      case INTERVAL -> INTERVAL;
      case JSONB -> JSONB;
      case CHAR -> PADDED;
      case TEXT, VARCHAR, UUID, BYTEA, JSON, UNKNOWN, GEOMETRY, GEOGRAPHY -> BYTES;
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ, TIME -> INTEGER;
      default -> ARRAY;
    };
  }

  /** Returns whether equal SQL values of {@code type} always have equal physical values. */
  public static boolean isCanonical(DataType type) {
    return switch (of(type)) {
      case INTEGER, BYTES -> true;
      case NUMERIC -> type.scale() >= 0;
      case PADDED -> type.precision() >= 0;
      case FLOAT, INTERVAL, JSONB -> false;
      case ARRAY -> isCanonical(type.getElementType());
    };
  }

  /** Maps a LONG value to a key whose signed order and equality are the SQL ones. */
  public long toSortKey(long value) {
    return this == FLOAT ? toFloatSortKey(value) : value;
  }

  public static long toFloatSortKey(long bits) {
    long canonical = Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0);
    return canonical ^ (canonical >> 63 >>> 1);
  }

  public int compareLongs(long left, long right) {
    return Long.compare(toSortKey(left), toSortKey(right));
  }

  /**
   * Compares BYTES values. Except for JSONB, ARRAY and PADDED, the unsigned order of the whole byte
   * strings is this order with its ties broken.
   */
  public int compareBytes(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    if (this == JSONB) {
      return Json.compareDocuments(
          Json.parse(left, leftStart, leftEnd), Json.parse(right, rightStart, rightEnd));
    }
    if (this == ARRAY) {
      return new ArrayValue(left, leftStart).compareArrays(new ArrayValue(right, rightStart));
    }
    if (this == PADDED) {
      return Arrays.compareUnsigned(
          left,
          leftStart,
          Utf8.findTrimmedEnd(left, leftStart, leftEnd),
          right,
          rightStart,
          Utf8.findTrimmedEnd(right, rightStart, rightEnd));
    }
    int suffixLength = getSuffixLength();
    return Arrays.compareUnsigned(
        left, leftStart, leftEnd - suffixLength, right, rightStart, rightEnd - suffixLength);
  }

  /** Maps a BYTES value to a key that is less than another value's only if the value is. */
  public long toPrefixKey(byte[] data, int start, int end) {
    int prefixEnd = this == JSONB || this == ARRAY ? start : findComparedEnd(data, start, end);
    long prefix = 0;
    for (int position = start; position < start + Long.BYTES; position++) {
      prefix = (prefix << Byte.SIZE) | (position < prefixEnd ? data[position] & 0xFF : 0);
    }
    return prefix ^ Long.MIN_VALUE;
  }

  /** Returns the end of the bytes whose unsigned order is this one, except for JSONB and ARRAY. */
  public int findComparedEnd(byte[] data, int start, int end) {
    return this == PADDED ? Utf8.findTrimmedEnd(data, start, end) : end - getSuffixLength();
  }

  /** Compares two rows that are not NULL. */
  public int compareRows(Vector left, int leftRow, Vector right, int rightRow) {
    if (left instanceof LongVector longs) {
      return compareLongs(longs.values()[leftRow], ((LongVector) right).values()[rightRow]);
    }
    BytesDictionary first = ((BytesVector) left).dictionary();
    BytesDictionary second = ((BytesVector) right).dictionary();
    int firstCode = ((BytesVector) left).codes()[leftRow];
    int secondCode = ((BytesVector) right).codes()[rightRow];
    return compareBytes(
        first.data(),
        first.getStart(firstCode),
        first.getEnd(firstCode),
        second.data(),
        second.getStart(secondCode),
        second.getEnd(secondCode));
  }

  /** Compares two values that are not NULL. */
  public int compareValues(Value left, Value right) {
    return left instanceof Value.LongValue
        ? compareLongs(left.getLong(), right.getLong())
        : compareBytes(
            left.getBytes(),
            0,
            left.getBytes().length,
            right.getBytes(),
            0,
            right.getBytes().length);
  }

  /** Returns the number of trailing bytes that do not affect the order. */
  private int getSuffixLength() {
    return this == NUMERIC ? Numerics.SCALE_LENGTH : this == INTERVAL ? Intervals.FIELDS_LENGTH : 0;
  }
}
