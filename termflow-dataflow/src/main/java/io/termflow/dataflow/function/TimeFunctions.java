package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.DATE;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.INTERVAL;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TIMESTAMP;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_HOUR;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_MINUTE;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_SECOND;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression.Now;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.TimeZones;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;

/** Functions that construct dates, timestamps and intervals, or move them between time zones. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    boolean isStrict = name.startsWith(Expressions.STRICT_PREFIX);
    switch (name) {
      case "timezone" -> {
        for (TypeKind zoneKind : List.of(TEXT, INTERVAL)) {
          functions
              .define(TIMESTAMP, zoneKind, TIMESTAMPTZ)
              .computeLong(
                  row ->
                      DateTimes.checkConverted(DateTimes.toLocal(row.getLong(1), getZone(row, 0))));
          functions
              .define(TIMESTAMPTZ, zoneKind, TIMESTAMP)
              .computeLong(row -> toUtc(row.getLong(1), getZone(row, 0)));
        }
      }
      case Expressions.STRICT_ZONE ->
          functions
              .define(TEXT, TEXT)
              .computeObject(row -> TimeZones.checkOffsetFields(row.getString(0)));
      case "age" -> {
        for (TypeKind kind : TimeOperators.TIMESTAMP_KINDS) {
          functions.define(INTERVAL, kind, kind).computeObject(TimeFunctions::computeAge);
          functions
              .define(INTERVAL, kind)
              .expandTo(
                  operands ->
                      Expressions.createCall(
                          name,
                          DataType.INTERVAL,
                          Expressions.createCast(
                              Expressions.createCast(new Now(), DataType.DATE), DataType.of(kind)),
                          operands.getFirst()));
        }
      }
      case "to_timestamp",
          Expressions.REVISED_PREFIX + "to_timestamp",
          Expressions.STRICT_PREFIX + "to_timestamp" -> {
        boolean isRevised = isStrict || name.startsWith(Expressions.REVISED_PREFIX);
        functions
            .define(TIMESTAMPTZ, DOUBLE)
            .computeLong(row -> convertEpochSeconds(row.getDouble(0)));
        functions
            .define(TIMESTAMPTZ, TEXT, TEXT)
            .computeLong(
                row ->
                    new TimeTemplateParser(row.getString(0), getTemplate(row), isRevised, isStrict)
                        .toTimestamp(row.getZone()));
      }
      case "to_date", Expressions.STRICT_PREFIX + "to_date" ->
          functions
              .define(DATE, TEXT, TEXT)
              .computeLong(
                  row ->
                      new TimeTemplateParser(
                              row.getString(0),
                              getTemplate(row),
                              /* isRevised= */ isStrict,
                              isStrict)
                          .toDay());
      case "to_char", Expressions.REVISED_PREFIX + "to_char" -> {
        boolean isRevised = name.startsWith(Expressions.REVISED_PREFIX);
        TimeOperators.TIMESTAMP_KINDS.forEach(
            kind ->
                functions
                    .define(TEXT, kind, TEXT)
                    .computeObject(
                        row ->
                            row.getStart(1) == row.getEnd(1) || Infinities.isInfinite(row, 0)
                                ? null
                                : getTemplate(row, isRevised)
                                    .formatTimestamp(
                                        row.getLong(0), TimeOperators.getCalendarZone(row, 0))));
        functions
            .define(TEXT, INTERVAL, TEXT)
            .computeObject(
                row ->
                    row.getStart(1) == row.getEnd(1)
                        ? null
                        : getTemplate(row, isRevised).formatInterval(row.getInterval(0)));
        for (TypeKind kind : List.of(INTEGER, BIGINT, NUMERIC, TypeKind.REAL, DOUBLE)) {
          functions
              .define(TEXT, kind, TEXT)
              .computeObject(
                  row -> {
                    NumberTemplate template =
                        row.parseString(
                            1, NumberTemplate.class, text -> new NumberTemplate(text, isRevised));
                    return kind == DOUBLE || kind == TypeKind.REAL
                        ? template.formatDouble(row.getDouble(0), kind == DOUBLE ? 15 : 6)
                        : template.formatDecimal(row.getDecimal(0));
                  });
        }
      }
      case "date" ->
          List.of(TEXT, DATE, TIMESTAMP, TIMESTAMPTZ)
              .forEach(
                  kind ->
                      functions
                          .define(DATE, kind)
                          .expandTo(
                              operands ->
                                  Expressions.createCast(operands.getFirst(), DataType.DATE)));
      case "isfinite" ->
          List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)
              .forEach(
                  kind ->
                      functions
                          .define(BOOLEAN, kind)
                          .markInfallible()
                          .computeBoolean(row -> !Infinities.isInfinite(row, 0)));
      case "make_date" ->
          functions.define(DATE, INTEGER, INTEGER, INTEGER).computeLong(TimeFunctions::makeDate);
      case "make_time" ->
          functions
              .define(TypeKind.TIME, INTEGER, INTEGER, DOUBLE)
              .computeLong(row -> makeTime(row, 0));
      case "make_timestamp" ->
          functions
              .define(TIMESTAMP, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
              .computeLong(row -> toUtc(makeTimestamp(row), ZoneOffset.UTC));
      case "make_timestamptz", Expressions.STRICT_PREFIX + "make_timestamptz" -> {
        functions
            .define(TIMESTAMPTZ, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
            .computeLong(row -> toUtc(makeTimestamp(row), row.getZone()));
        functions
            .define(TIMESTAMPTZ, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE, TEXT)
            .computeLong(
                row ->
                    toUtc(
                        makeTimestamp(row),
                        row.parseString(
                            6,
                            ZoneId.class,
                            isStrict ? TimeZones::parseIsoZone : TimeFunctions::parseIsoZone)));
      }
      case "make_interval" -> {
        TypeKind[] parameters = {INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE};
        for (int count = 0; count <= parameters.length; count++) {
          functions
              .define(INTERVAL, Arrays.copyOf(parameters, count))
              .computeObject(TimeFunctions::makeInterval);
        }
      }
      default -> {}
    }
  }

  private static TimeTemplate getTemplate(Arguments row) {
    return getTemplate(row, /* ignoresSpellSuffix= */ false);
  }

  private static TimeTemplate getTemplate(Arguments row, boolean ignoresSpellSuffix) {
    return row.parseString(
        1, TimeTemplate.class, text -> new TimeTemplate(text, ignoresSpellSuffix));
  }

  private static ZoneId getZone(Arguments row, int index) {
    if (row.getType(index).kind() != INTERVAL) {
      return row.parseString(index, ZoneId.class, TimeZones::parseZoneArgument);
    }
    Interval offset = row.getInterval(index);
    if (offset.months() != 0 || offset.days() != 0) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "interval time zone \""
              + row.formatArgument(index)
              + "\" must not include months or days");
    }
    return TimeZones.createOffset(offset.micros() / MICROS_PER_SECOND);
  }

  /** Reads a numeric offset as east of Greenwich, unlike AT TIME ZONE. */
  private static ZoneId parseIsoZone(String name) {
    ZoneId zone = TimeZones.parseZoneArgument(name);
    return name.matches("[+-].*") && zone instanceof ZoneOffset west
        ? TimeZones.createOffset(-west.getTotalSeconds())
        : zone;
  }

  /** Subtracts field by field, and borrows days from the month of the earlier time. */
  private static Interval computeAge(Arguments row) {
    if (Infinities.isInfinite(row, 0) || Infinities.isInfinite(row, 1)) {
      throw DateTimes.createOverflow("timestamp");
    }
    ZoneId zone = TimeOperators.getCalendarZone(row, 0);
    long later = DateTimes.toLocal(Math.max(row.getLong(0), row.getLong(1)), zone);
    long earlier = DateTimes.toLocal(Math.min(row.getLong(0), row.getLong(1)), zone);
    LocalDate end = DateTimes.toDate(later);
    LocalDate start = DateTimes.toDate(earlier);
    long micros = Math.floorMod(later, MICROS_PER_DAY) - Math.floorMod(earlier, MICROS_PER_DAY);
    int days = end.getDayOfMonth() - start.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (end.getYear() - start.getYear()) * 12 + end.getMonthValue() - start.getMonthValue();
    for (; days < 0; months--) {
      days += start.lengthOfMonth();
    }
    Interval age = new Interval(months, days, Math.floorMod(micros, MICROS_PER_DAY));
    return row.getLong(0) < row.getLong(1) ? IntervalMath.negate(age) : age;
  }

  /** Rounds relative to 2000-01-01, as PostgreSQL does. */
  private static long convertEpochSeconds(double seconds) {
    if (Double.isInfinite(seconds)) {
      return seconds < 0 ? -DateTimes.INFINITE_MICROS : DateTimes.INFINITE_MICROS;
    }
    if (!(Math.abs(seconds) < 9e12)) {
      throw DateTimes.createOverflow("timestamp");
    }
    long originSeconds = DateTimes.POSTGRES_EPOCH_DAY * 86_400;
    return DateTimes.checkTimestamp(
        (long) Math.rint((seconds - (double) originSeconds) * 1e6)
            + originSeconds * MICROS_PER_SECOND);
  }

  private static long makeDate(Arguments row) {
    long year = row.getLong(0);
    if (year == 0) {
      throw DateTimes.createOverflow("year 0");
    }
    return DateTimes.checkDate(
        DateTimes.toDay(year < 0 ? year + 1 : year, row.getLong(1), row.getLong(2)));
  }

  private static long makeTimestamp(Arguments row) {
    return makeDate(row) * MICROS_PER_DAY + makeTime(row, 3);
  }

  /** The hour, minute and seconds are the arguments from {@code firstIndex} on. */
  private static long makeTime(Arguments row, int firstIndex) {
    long hour = row.getLong(firstIndex);
    long minute = row.getLong(firstIndex + 1);
    double seconds = row.getDouble(firstIndex + 2);
    long micros =
        hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + (long) Math.rint(seconds * 1e6);
    if (hour < 0
        || minute < 0
        || minute > 59
        || !(seconds >= 0 && seconds <= 60)
        || micros > MICROS_PER_DAY) {
      throw DateTimes.createOverflow("time field value " + hour + ":" + minute + ":" + seconds);
    }
    return micros;
  }

  private static long toUtc(long localMicros, ZoneId zone) {
    return DateTimes.checkConverted(DateTimes.toUtc(localMicros, zone));
  }

  /**
   * The arguments are years, months, weeks, days, hours, minutes and seconds; missing ones are 0.
   */
  private static Interval makeInterval(Arguments row) {
    long[] fields = new long[6];
    Arrays.setAll(fields, index -> index < row.getCount() ? row.getLong(index) : 0);
    double micros = row.getCount() > fields.length ? Math.rint(row.getDouble(6) * 1e6) : 0;
    if (!(Math.abs(micros) < 0x1p63)) {
      throw DateTimes.createOverflow("interval");
    }
    return IntervalMath.add(
        IntervalMath.create(
            fields[0] * 12 + fields[1],
            fields[2] * 7 + fields[3],
            fields[4] * MICROS_PER_HOUR + fields[5] * MICROS_PER_MINUTE),
        new Interval(0, 0, (long) micros),
        1);
  }
}
