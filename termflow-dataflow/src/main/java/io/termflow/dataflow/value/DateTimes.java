package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import org.joda.time.DateTimeZone;

/**
 * Calendar and time zone arithmetic on days and microseconds since 1970. Values lie between
 * 4714-11-24 BC and the end of year 99999, so the difference of any two fits a long.
 */
public final class DateTimes {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = Intervals.MICROS_PER_DAY;
  public static final long MIN_DAY = -2_440_588;
  public static final long MAX_DAY = 35_804_721;
  public static final long MIN_MICROS = MIN_DAY * MICROS_PER_DAY;
  public static final long MAX_MICROS = (MAX_DAY + 1) * MICROS_PER_DAY - 1;

  /** 2000-01-01, the origin of PostgreSQL's binary formats and of its rounding. */
  public static final long POSTGRES_EPOCH_DAY = 10_957;

  /**
   * The date 'infinity', whose negation is '-infinity'. Comparisons and expiry need no special
   * case, and the difference of any two values fits a long.
   */
  public static final long INFINITE_DAY = 50_000_000;

  public static final long INFINITE_MICROS = INFINITE_DAY * MICROS_PER_DAY;

  private DateTimes() {}

  public static boolean isInfinite(long micros) {
    return Math.abs(micros) == INFINITE_MICROS;
  }

  public static boolean isInfiniteDay(long day) {
    return Math.abs(day) == INFINITE_DAY;
  }

  /** Like {@link #checkTimestamp}, for the result of a conversion that preserves infinity. */
  public static long checkConverted(long micros) {
    return isInfinite(micros) ? micros : checkTimestamp(micros);
  }

  public static long checkDate(long day) {
    if (day < MIN_DAY || day > MAX_DAY) {
      throw createOverflow("date");
    }
    return day;
  }

  public static long checkTimestamp(long micros) {
    if (micros < MIN_MICROS || micros > MAX_MICROS) {
      throw createOverflow("timestamp");
    }
    return micros;
  }

  public static TermflowException createOverflow(String typeName) {
    return new TermflowException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }

  /** Returns the day of a date, in which year 0 is 1 BC; fails if the date does not exist. */
  public static long toDay(long year, long month, long dayOfMonth) {
    if (year < -4713
        || year > 99_999
        || month < 1
        || month > 12
        || dayOfMonth < 1
        || (dayOfMonth > 28
            && dayOfMonth > YearMonth.of((int) year, (int) month).lengthOfMonth())) {
      throw new TermflowException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: year "
              + year
              + ", month "
              + month
              + ", day "
              + dayOfMonth);
    }
    // Counts years from March, which puts the leap day last; the 4800 keeps them positive.
    int marchYear = (int) year + 4800 - (month <= 2 ? 1 : 0);
    int marchMonth = (int) month + (month <= 2 ? 9 : -3);
    return 365L * marchYear
        + marchYear / 4
        - marchYear / 100
        + marchYear / 400
        + (153 * marchMonth + 2) / 5
        + dayOfMonth
        - 2_472_633;
  }

  public static LocalDate toDate(long localMicros) {
    return LocalDate.ofEpochDay(Math.floorDiv(localMicros, MICROS_PER_DAY));
  }

  /** Returns the offset of {@code zone} from UTC at an instant, in microseconds. */
  public static long getOffset(long utcMicros, ZoneId zone) {
    if (utcMicros < 0 && ZoneHistory.findHistory(zone) instanceof DateTimeZone history) {
      return ZoneHistory.getOffset(utcMicros, history);
    }
    ZoneOffset offset =
        zone instanceof ZoneOffset fixed
            ? fixed
            : zone.getRules()
                .getOffset(Instant.ofEpochSecond(Math.floorDiv(utcMicros, MICROS_PER_SECOND)));
    return offset.getTotalSeconds() * MICROS_PER_SECOND;
  }

  /** Returns the first change of the offset after an instant since 1970, or infinity. */
  public static long findNextTransition(long utcMicros, ZoneId zone) {
    ZoneOffsetTransition transition =
        zone.getRules()
            .nextTransition(Instant.ofEpochSecond(Math.floorDiv(utcMicros, MICROS_PER_SECOND)));
    return transition == null ? INFINITE_MICROS : transition.toEpochSecond() * MICROS_PER_SECOND;
  }

  public static long toLocal(long utcMicros, ZoneId zone) {
    return isInfinite(utcMicros) ? utcMicros : utcMicros + getOffset(utcMicros, zone);
  }

  /** A skipped local time takes the offset before the transition; a repeated one, that after it. */
  public static long toUtc(long localMicros, ZoneId zone) {
    if (isInfinite(localMicros)) {
      return localMicros;
    }
    if (zone instanceof ZoneOffset fixed) {
      return localMicros - fixed.getTotalSeconds() * MICROS_PER_SECOND;
    }
    if (localMicros < MICROS_PER_DAY
        && ZoneHistory.findHistory(zone) instanceof DateTimeZone history) {
      return ZoneHistory.toUtc(localMicros, history);
    }
    LocalDateTime local =
        LocalDateTime.ofEpochSecond(
            Math.floorDiv(localMicros, MICROS_PER_SECOND), 0, ZoneOffset.UTC);
    ZoneOffsetTransition transition = zone.getRules().getTransition(local);
    return toUtc(
        localMicros,
        transition == null
            ? zone.getRules().getOffset(local)
            : transition.isGap() ? transition.getOffsetBefore() : transition.getOffsetAfter());
  }

  /** Adds the months and then the days on the calendar of {@code zone}, and then the time. */
  public static long addInterval(long utcMicros, Interval interval, ZoneId zone) {
    if (isInfinite(utcMicros)) {
      return utcMicros;
    }
    long result = utcMicros;
    if (interval.months() != 0) {
      long local = toLocal(result, zone);
      long day = checkDate(toDate(local).plusMonths(interval.months()).toEpochDay());
      result = toUtc(day * MICROS_PER_DAY + Math.floorMod(local, MICROS_PER_DAY), zone);
    }
    if (interval.days() != 0) {
      long local = toLocal(result, zone);
      long day = checkDate(Math.floorDiv(local, MICROS_PER_DAY) + interval.days());
      result = toUtc(day * MICROS_PER_DAY + Math.floorMod(local, MICROS_PER_DAY), zone);
    }
    // A sum that wraps around is outside the valid range too.
    return checkTimestamp(result + interval.micros());
  }

  /** Rounds to {@code precision} fraction digits; a negative precision keeps all. */
  public static long roundTimestamp(long micros, int precision) {
    long origin = POSTGRES_EPOCH_DAY * MICROS_PER_DAY;
    return roundTime(micros - origin, precision) + origin;
  }

  /** Rounds half away from zero. */
  public static long roundTime(long micros, int precision) {
    if (precision < 0 || precision >= 6) {
      return micros;
    }
    long unit = Numerics.getPowerOfTen(6 - precision);
    return (micros + Long.signum(micros) * (unit / 2)) / unit * unit;
  }
}
