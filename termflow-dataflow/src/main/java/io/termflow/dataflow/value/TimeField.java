package io.termflow.dataflow.value;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The units of interval input, date_trunc and extract. */
public enum TimeField {
  MICROSECOND(1, 0),
  MILLISECOND(1000, 0),
  SECOND(DateTimes.MICROS_PER_SECOND, 0),
  MINUTE(DateTimes.MICROS_PER_MINUTE, 0),
  HOUR(DateTimes.MICROS_PER_HOUR, 0),
  DAY(DateTimes.MICROS_PER_DAY, 0),
  WEEK(7 * DateTimes.MICROS_PER_DAY, 0),
  MONTH(0, 1),
  QUARTER(0, 3),
  YEAR(0, 12),
  DECADE(0, 120),
  CENTURY(0, 1200),
  MILLENNIUM(0, 12_000),
  EPOCH(0, 0),
  DOW(0, 0),
  ISODOW(0, 0),
  DOY(0, 0),
  ISOYEAR(0, 0),
  TIMEZONE(0, 0),
  TIMEZONE_HOUR(0, 0),
  TIMEZONE_MINUTE(0, 0);

  private final long micros;
  private final int months;

  TimeField(long micros, int months) {
    this.micros = micros;
    this.months = months;
  }

  public static @Nullable TimeField findField(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "microsecond", "microseconds", "us", "usec", "usecs", "usecond", "useconds" ->
          MICROSECOND;
      case "millisecond", "milliseconds", "ms", "msec", "msecs", "msecond", "mseconds" ->
          MILLISECOND;
      case "second", "seconds", "s", "sec", "secs" -> SECOND;
      case "minute", "minutes", "m", "min", "mins" -> MINUTE;
      case "hour", "hours", "h", "hr", "hrs" -> HOUR;
      case "day", "days", "d" -> DAY;
      case "week", "weeks", "w" -> WEEK;
      case "month", "months", "mon", "mons" -> MONTH;
      case "quarter", "qtr" -> QUARTER;
      case "year", "years", "y", "yr", "yrs" -> YEAR;
      case "decade", "decades", "dec", "decs" -> DECADE;
      case "century", "centuries", "c", "cent" -> CENTURY;
      case "millennium", "millennia", "millenniums", "mil", "mils" -> MILLENNIUM;
      case "epoch" -> EPOCH;
      case "dow" -> DOW;
      case "isodow" -> ISODOW;
      case "doy" -> DOY;
      case "isoyear" -> ISOYEAR;
      case "timezone" -> TIMEZONE;
      case "timezone_hour" -> TIMEZONE_HOUR;
      case "timezone_minute" -> TIMEZONE_MINUTE;
      default -> null;
    };
  }

  /** Returns the length of a unit up to a week; otherwise 0. */
  public long getMicros() {
    return micros;
  }

  /** Returns the length of a unit from a month up; otherwise 0. */
  public int getMonths() {
    return months;
  }

  public boolean isShorterThanDay() {
    return micros > 0 && micros < DateTimes.MICROS_PER_DAY;
  }
}
