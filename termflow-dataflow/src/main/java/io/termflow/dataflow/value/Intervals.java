package io.termflow.dataflow.value;

import io.termflow.core.batch.Value;

/**
 * The BYTES encoding of intervals, big-endian: the length in whole days (8 bytes, sign bit flipped;
 * a month counts as 30), the remaining microseconds (8), then the months (4) and days (4) fields.
 */
public final class Intervals {
  public static final int LENGTH = 24;
  public static final long MICROS_PER_DAY = 86_400_000_000L;
  public static final int DAYS_PER_MONTH = 30;
  static final int FIELDS_LENGTH = 8;

  private Intervals() {}

  /** Writes {@link #LENGTH} bytes at {@code target[start]}. */
  public static void encode(int months, int days, long micros, byte[] target, int start) {
    long totalDays = (long) months * DAYS_PER_MONTH + days + Math.floorDiv(micros, MICROS_PER_DAY);
    BigEndian.setLong(target, start, totalDays ^ Long.MIN_VALUE);
    BigEndian.setLong(target, start + 8, Math.floorMod(micros, MICROS_PER_DAY));
    BigEndian.setLong(target, start + 16, (long) months << 32 | Integer.toUnsignedLong(days));
  }

  public static byte[] encode(Interval interval) {
    byte[] encoded = new byte[LENGTH];
    encode(interval.months(), interval.days(), interval.micros(), encoded, 0);
    return encoded;
  }

  public static Interval decode(byte[] source, int start) {
    int months = BigEndian.getInt(source, start + 16);
    int days = BigEndian.getInt(source, start + 20);
    long carriedDays =
        (BigEndian.getLong(source, start) ^ Long.MIN_VALUE) - (long) months * DAYS_PER_MONTH - days;
    return new Interval(
        months, days, carriedDays * MICROS_PER_DAY + BigEndian.getLong(source, start + 8));
  }

  public static Value toValue(Interval interval) {
    return Value.of(encode(interval));
  }

  public static Interval fromValue(Value value) {
    return decode(value.getBytes(), 0);
  }
}
