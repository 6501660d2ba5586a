package io.termflow.benchmark.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * A reusable buffer that formats CSV fields without allocating. Every field ends with a comma until
 * {@link #endRow}.
 */
public final class CsvBuffer {
  private static final int MAX_FIELD_LENGTH = 32;
  private static final long MICROS_PER_MINUTE = 60_000_000L;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(9).toArray();
  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[1 << 16];
  private int length;
  private final long[] cachedMinutes = new long[8];
  private final byte[][] cachedPrefixes = new byte[8][];

  /** Returns the backing array, of which {@link #getLength} bytes are valid. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  public String getText() {
    return new String(bytes, 0, length, StandardCharsets.UTF_8);
  }

  public void clear() {
    length = 0;
  }

  public void appendRaw(byte[] value) {
    reserveBytes(value.length + MAX_FIELD_LENGTH);
    System.arraycopy(value, 0, bytes, length, value.length);
    length += value.length;
  }

  /** Appends ASCII text that needs no quoting. */
  void appendText(String value) {
    reserveBytes(value.length() + 1);
    for (int index = 0; index < value.length(); index++) {
      bytes[length++] = (byte) value.charAt(index);
    }
    bytes[length++] = ',';
  }

  /**
   * Appends {@code prefix} and {@code number}, with leading zeros up to {@code digitCount} digits.
   */
  void appendCode(String prefix, long number, int digitCount) {
    appendText(prefix);
    length--;
    reserveBytes(MAX_FIELD_LENGTH);
    if (digitCount > 8) {
      putDigits((int) (number / POWERS_OF_TEN[8]), digitCount - 8, ',');
      length--;
    }
    putDigits((int) (number % 100_000_000), Math.min(digitCount, 8), ',');
  }

  void appendNull() {
    appendText("");
  }

  void appendLong(long value) {
    reserveBytes(MAX_FIELD_LENGTH);
    if (value < 0) {
      bytes[length++] = '-';
    }
    putNumber(Math.abs(value), ',');
  }

  /**
   * Appends a non-negative {@code value}, rounded to {@code scale} fractional digits, from 1 to 8.
   */
  void appendDecimal(double value, int scale) {
    reserveBytes(MAX_FIELD_LENGTH);
    long factor = POWERS_OF_TEN[scale];
    long whole = (long) (value + 0.5 / factor);
    putNumber(whole, '.');
    putDigits(Math.clamp((long) ((value - whole) * factor + 0.5), 0, (int) factor - 1), scale, ',');
  }

  void appendTimestamp(long epochMicros) {
    long minute = Math.floorDiv(epochMicros, MICROS_PER_MINUTE);
    int cacheIndex = Math.floorMod(minute, 8);
    if (cachedPrefixes[cacheIndex] == null || cachedMinutes[cacheIndex] != minute) {
      cachedMinutes[cacheIndex] = minute;
      cachedPrefixes[cacheIndex] =
          (LocalDateTime.ofEpochSecond(minute * 60, 0, ZoneOffset.UTC) + ":")
              .replace('T', ' ')
              .getBytes(StandardCharsets.US_ASCII);
    }
    appendRaw(cachedPrefixes[cacheIndex]);
    int micros = (int) (epochMicros - minute * MICROS_PER_MINUTE);
    putDigits(micros / 1_000_000, 2, '.');
    putDigits(micros % 1_000_000, 6, 'Z');
    bytes[length++] = ',';
  }

  void endRow() {
    bytes[length - 1] = '\n';
  }

  private void putNumber(long value, char terminator) {
    if (value >= POWERS_OF_TEN[8]) {
      putNumber(value / 100_000_000, terminator);
      length--;
      putDigits((int) (value % 100_000_000), 8, terminator);
    } else {
      long digits = splitDigits((int) value);
      putLastDigits(digits, 8 - Long.numberOfTrailingZeros(digits | (1L << 56)) / 8, terminator);
    }
  }

  private void putDigits(int value, int digitCount, char terminator) {
    putLastDigits(splitDigits(value), digitCount, terminator);
  }

  private void putLastDigits(long digits, int digitCount, char terminator) {
    LITTLE_ENDIAN_LONG.set(bytes, length, (digits | 0x3030303030303030L) >>> (64 - 8 * digitCount));
    bytes[length + digitCount] = (byte) terminator;
    length += digitCount + 1;
  }

  /**
   * Returns the 8 decimal digits of {@code value}, one per byte, the most significant in the lowest
   * byte. It halves all lanes at once, with no branch on the number of digits.
   */
  private static long splitDigits(int value) {
    long quads = (value / 10_000) | ((long) (value % 10_000) << 32);
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | ((quads - hundreds * 100) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((pairs - tens * 10) << 8);
  }

  private void reserveBytes(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
    }
  }
}
