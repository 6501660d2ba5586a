package io.termflow.dataflow.value;

import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** The formats of date, timestamp and timestamptz, with DateStyle ISO. */
final class DateTimeFormat extends ValueFormat {
  private static final long NOT_ISO = Long.MIN_VALUE;
  private static final int DATE_LENGTH = "2000-01-01".length();
  private static final int TIMESTAMP_LENGTH = "2000-01-01 00:00:00".length();
  private static final long EPOCH_SHIFT_MICROS =
      DateTimes.POSTGRES_EPOCH_DAY * DateTimes.MICROS_PER_DAY;

  private static final DigitWord DATE_WORD = DigitWord.fromTemplate("00-00-00");
  private static final DigitWord TIME_WORD = DigitWord.fromTemplate("00:00:00");
  private static final DigitWord FRACTION_WORD = DigitWord.fromTemplate("0.000000");

  private final boolean isDate;
  private final boolean hasZone;
  private final boolean isStrict;
  private final ZoneId zone;

  /** The physical value of 'infinity', and that of the binary format. */
  private final long infinity;

  private final long binaryInfinity;

  DateTimeFormat(DataType type, ZoneId sessionZone, boolean isStrict) {
    super(type);
    this.isStrict = isStrict;
    isDate = type.kind() == TypeKind.DATE;
    infinity = isDate ? DateTimes.INFINITE_DAY : DateTimes.INFINITE_MICROS;
    binaryInfinity = isDate ? Integer.MAX_VALUE : Long.MAX_VALUE;
    hasZone = type.kind() == TypeKind.TIMESTAMPTZ;
    zone = hasZone ? sessionZone.normalized() : ZoneOffset.UTC;
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    long value = parseIso(source, start, end);
    if (value == NOT_ISO) {
      value = DateTimeParser.parse(Utf8.decode(source, start, end), type.kind(), zone, isStrict);
      if (Math.abs(value) == infinity) {
        builder.appendValue(Value.of(value));
        return;
      }
    }
    appendChecked(value, builder);
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    long value =
        BigEndian.readInteger(source, start, end, isDate ? Integer.BYTES : Long.BYTES, type);
    if (value == binaryInfinity || value == ~binaryInfinity) {
      builder.appendValue(Value.of(Long.signum(value) * infinity));
      return;
    }
    appendChecked(value + (isDate ? DateTimes.POSTGRES_EPOCH_DAY : EPOCH_SHIFT_MICROS), builder);
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    long value = getLong(vector, row);
    if (Math.abs(value) == infinity) {
      Utf8.write(value < 0 ? "-infinity" : "infinity", output);
      return;
    }
    long local = isDate ? value * DateTimes.MICROS_PER_DAY : DateTimes.toLocal(value, zone);
    LocalDate date = DateTimes.toDate(local);
    writeDigits(date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4, output);
    output.writeByte('-');
    writeDigits(date.getMonthValue(), 2, output);
    output.writeByte('-');
    writeDigits(date.getDayOfMonth(), 2, output);
    if (!isDate) {
      output.writeByte(' ');
      writeTime(Math.floorMod(local, DateTimes.MICROS_PER_DAY), output);
    }
    if (hasZone) {
      long seconds = Math.abs(local - value) / DateTimes.MICROS_PER_SECOND;
      output.writeByte(local < value ? '-' : '+');
      writeDigits(seconds / 3600, 2, output);
      for (int unit = 3600; seconds % unit != 0; unit /= 60) {
        output.writeByte(':');
        writeDigits(seconds % unit / (unit / 60), 2, output);
      }
    }
    if (date.getYear() <= 0) {
      Utf8.write(" BC", output);
    }
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    long value = getLong(vector, row);
    BigEndian.writeInteger(
        value == infinity
            ? binaryInfinity
            : value == -infinity
                ? ~binaryInfinity
                : value - (isDate ? DateTimes.POSTGRES_EPOCH_DAY : EPOCH_SHIFT_MICROS),
        isDate ? Integer.BYTES : Long.BYTES,
        output);
  }

  private void appendChecked(long value, VectorBuilder builder) {
    ((LongVectorBuilder) builder)
        .appendLong(
            isDate
                ? DateTimes.checkDate(value)
                : DateTimes.roundTimestamp(DateTimes.checkTimestamp(value), type.precision()));
  }

  /** Parses YYYY-MM-DD[ HH:MM:SS[.FFFFFF][Z|+HH[:MM]]], or returns {@link #NOT_ISO}. */
  private long parseIso(byte[] source, int start, int end) {
    int length = end - start;
    if (length != DATE_LENGTH && (isDate || length < TIMESTAMP_LENGTH)) {
      return NOT_ISO;
    }
    int century = readPair(source, start);
    long date = DATE_WORD.readPairs(source, start + 2);
    int year = century * 100 + getPair(date, 0);
    if (date < 0 || year <= 0) {
      return NOT_ISO;
    }
    long day = DateTimes.toDay(year, getPair(date, 3), getPair(date, 6));
    if (length == DATE_LENGTH) {
      return isDate ? day : DateTimes.toUtc(day * DateTimes.MICROS_PER_DAY, zone);
    }
    long time = TIME_WORD.readPairs(source, start + DATE_LENGTH + 1);
    int hour = getPair(time, 0);
    int minute = getPair(time, 3);
    int second = getPair(time, 6);
    if (hour > 23
        || minute > 59
        || second > 59
        || (source[start + DATE_LENGTH] != ' ' && source[start + DATE_LENGTH] != 'T')) {
      return NOT_ISO;
    }
    long local =
        (day * 86_400 + hour * 3600L + minute * 60L + second) * DateTimes.MICROS_PER_SECOND;
    int position = start + TIMESTAMP_LENGTH;
    long micros = position + 7 <= end ? FRACTION_WORD.readPairs(source, position - 1) : -1;
    if (micros >= 0) {
      local += getPair(micros, 2) * 10_000L + getPair(micros, 4) * 100L + getPair(micros, 6);
      position += 7;
    } else if (position < end && source[position] == '.') {
      int fractionEnd = ++position + 6;
      long fraction = 0;
      for (; position < end && source[position] >= '0' && source[position] <= '9'; position++) {
        fraction = fraction * 10 + source[position] - '0';
      }
      local += fraction * Numerics.getPowerOfTen(fractionEnd - position);
    }
    return applyIsoOffset(local, source, position, end);
  }

  private long applyIsoOffset(long local, byte[] source, int start, int end) {
    int length = end - start;
    if (length == 0) {
      return DateTimes.toUtc(local, zone);
    }
    if (length == 1 && source[start] == 'Z') {
      return local;
    }
    if ((source[start] != '+' && source[start] != '-')
        || (length != 3 && (length != 6 || source[start + 3] != ':'))) {
      return NOT_ISO;
    }
    int hour = readPair(source, start + 1);
    int minute = length == 3 ? 0 : readPair(source, start + 4);
    if ((hour | minute | (15 - hour) | (59 - minute)) < 0) {
      return NOT_ISO;
    }
    long offset = hasZone ? (hour * 60L + minute) * DateTimes.MICROS_PER_MINUTE : 0;
    return source[start] == '+' ? local - offset : local + offset;
  }

  /** Returns the value of two digits, or a number below -10000 if either is not a digit. */
  private static int readPair(byte[] source, int start) {
    int tens = source[start] - '0';
    int ones = source[start + 1] - '0';
    return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? -100_000 : tens * 10 + ones;
  }

  /** Returns the two-digit number at {@code index} of a word; 255 for a word that did not match. */
  private static int getPair(long pairs, int index) {
    return (int) (pairs >>> (48 - 8 * index)) & 0xFF;
  }

  /**
   * Checks and converts eight characters at once.
   *
   * @param template the characters, with '0' for each digit
   * @param bias carries into a byte's top bit if the byte differs from the template by too much
   */
  private record DigitWord(long template, long bias) {
    static DigitWord fromTemplate(String text) {
      long bias =
          text.chars()
              .mapToLong(character -> character == '0' ? 0x7F - 9 : 0x7F)
              .reduce(0, (word, next) -> word << 8 | next);
      return new DigitWord(BigEndian.getLong(Utf8.encode(text), 0), bias);
    }

    /** Returns the number that each two adjacent digits form, or -1 if the text does not match. */
    long readPairs(byte[] source, int start) {
      long digits = BigEndian.getLong(source, start) ^ template;
      return ((digits | (digits + bias)) & 0x8080808080808080L) != 0
          ? -1
          : (digits >>> 8) * 10 + digits;
    }
  }
}
