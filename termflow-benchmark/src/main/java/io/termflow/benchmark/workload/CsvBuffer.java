package io.termflow.benchmark.workload;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;

/**
 * A reusable buffer that formats CSV fields without allocating. Every field ends with a comma until
 * {@link #endRow}.
 */
public final class CsvBuffer {
  private static final int MAX_FIELD_LENGTH = 32;
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  private byte[] bytes = new byte[1 << 16];
  private int length;
  private long cachedDay = Long.MIN_VALUE;
  private byte[] cachedDate = {};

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

  /** Appends a non-negative {@code value}, rounded to {@code scale} fractional digits. */
  void appendDecimal(double value, int scale) {
    reserveBytes(MAX_FIELD_LENGTH);
    long factor = Math.powExact(10L, scale);
    long unscaled = Math.round(value * factor);
    putNumber(unscaled / factor, '.');
    putDigits(unscaled % factor, scale, ',');
  }

  void appendTimestamp(long epochMicros) {
    long day = Math.floorDiv(epochMicros, MICROS_PER_DAY);
    if (day != cachedDay) {
      cachedDay = day;
      cachedDate = (LocalDate.ofEpochDay(day) + " ").getBytes(StandardCharsets.US_ASCII);
    }
    appendRaw(cachedDate);
    long micros = epochMicros - day * MICROS_PER_DAY;
    long seconds = micros / 1_000_000;
    putDigits(seconds / 3600, 2, ':');
    putDigits(seconds / 60 % 60, 2, ':');
    putDigits(seconds % 60, 2, '.');
    putDigits(micros % 1_000_000, 6, 'Z');
    bytes[length++] = ',';
  }

  void endRow() {
    bytes[length - 1] = '\n';
  }

  private void putNumber(long value, char terminator) {
    int digitCount = 1;
    for (long limit = 10; digitCount < 19 && value >= limit; limit *= 10) {
      digitCount++;
    }
    putDigits(value, digitCount, terminator);
  }

  private void putDigits(long value, int digitCount, char terminator) {
    long remaining = value;
    for (int index = length + digitCount - 1; index >= length; index--) {
      long quotient = remaining / 10;
      bytes[index] = (byte) ('0' + remaining - quotient * 10);
      remaining = quotient;
    }
    length += digitCount;
    bytes[length++] = (byte) terminator;
  }

  private void reserveBytes(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
    }
  }
}
