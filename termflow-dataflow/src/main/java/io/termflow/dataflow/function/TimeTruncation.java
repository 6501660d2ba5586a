package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.INTERVAL;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.TimeField;
import io.termflow.dataflow.value.TimeZones;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** date_trunc and date_bin. */
final class TimeTruncation {
  private static final long FIRST_MONDAY_MICROS = 4 * MICROS_PER_DAY;
  private static final long MAX_FAST_STRIDE = 100_000 * MICROS_PER_DAY;

  private TimeTruncation() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "date_trunc" -> {
        for (TypeKind kind : TimeOperators.TIMESTAMP_KINDS) {
          functions
              .define(kind, TEXT, kind)
              .markCheap()
              .markInfallibleIf(TimeTruncation::hasValidUnit)
              .computeVector(TimeTruncation::truncateVector);
        }
        functions
            .define(TIMESTAMPTZ, TEXT, TIMESTAMPTZ, TEXT)
            .computeLong(
                row ->
                    truncateTimestamp(
                        getUnit(row),
                        row.getLong(1),
                        row.parseString(2, ZoneId.class, TimeZones::parseZoneArgument)));
        functions
            .define(INTERVAL, TEXT, INTERVAL)
            .computeObject(row -> truncateInterval(getUnit(row), row.getInterval(1)));
      }
      case "date_bin" ->
          TimeOperators.TIMESTAMP_KINDS.forEach(
              kind ->
                  functions
                      .define(kind, INTERVAL, kind, kind)
                      .markCheap()
                      .markInfallibleIf(
                          call ->
                              call.arguments().getFirst()
                                      instanceof Literal(Value.BytesValue stride, _)
                                  && isFastStride(Intervals.fromValue(stride))
                                  && call.arguments().getLast()
                                      instanceof Literal(Value.LongValue(long origin), _)
                                  && !DateTimes.isInfinite(origin))
                      .computeVector(TimeTruncation::binVector));
      default -> {}
    }
  }

  /** Returns the field that the first argument names. */
  static TimeField getField(Arguments row) {
    return row.parseString(
        0,
        TimeField.class,
        name -> {
          if (name.equalsIgnoreCase("julian")) {
            throw TermflowException.createUnsupported("unit \"julian\"");
          }
          TimeField field = TimeField.findField(name);
          if (field == null) {
            throw new TermflowException(
                SqlState.INVALID_PARAMETER_VALUE,
                "unit \"" + name + "\" not recognized for type " + row.getType(1));
          }
          return field;
        });
  }

  static TermflowException createUnsupportedField(TimeField field, DataType type) {
    return TermflowException.createUnsupported(
        "unit \"" + field.name().toLowerCase(Locale.ROOT) + "\" for type " + type);
  }

  private static TimeField getUnit(Arguments row) {
    TimeField field = getField(row);
    if (!isUnit(field)) {
      throw createUnsupportedField(field, row.getType(1));
    }
    return field;
  }

  private static boolean isUnit(@Nullable TimeField field) {
    return field != null && field.getMicros() + field.getMonths() > 0;
  }

  private static boolean hasValidUnit(Call call) {
    return call.arguments().getFirst() instanceof Literal(Value.BytesValue name, _)
        && isUnit(TimeField.findField(name.getString()));
  }

  private static Vector truncateVector(Arguments arguments) {
    long unitMicros = arguments.isConstant(0) ? getUnit(arguments).getMicros() : 0;
    if (unitMicros > 0
        && TimeOperators.narrowCalendarZone(
                arguments, 1, unitMicros < MICROS_PER_DAY ? 0 : unitMicros + MICROS_PER_DAY)
            instanceof ZoneOffset offset) {
      return floorVector(arguments, DateTimes.toUtc(FIRST_MONDAY_MICROS, offset), unitMicros);
    }
    ZoneId zone = TimeOperators.getCalendarZone(arguments, 1);
    return RowKernels.computeLongs(
        arguments, row -> truncateTimestamp(getUnit(row), row.getLong(1), zone));
  }

  /** A unit shorter than a day keeps the offset of the input; a longer one has its own. */
  private static long truncateTimestamp(TimeField unit, long micros, ZoneId zone) {
    if (DateTimes.isInfinite(micros)) {
      return micros;
    }
    long local = DateTimes.toLocal(micros, zone);
    if (unit.getMicros() > 0) {
      long excess = Math.floorMod(local - FIRST_MONDAY_MICROS, unit.getMicros());
      return unit.isShorterThanDay() ? micros - excess : DateTimes.toUtc(local - excess, zone);
    }
    LocalDate date = DateTimes.toDate(local);
    // Centuries and millennia start in year 1, and decades in year 0.
    int months =
        (date.getYear() - (unit.getMonths() > TimeField.DECADE.getMonths() ? 1 : 0)) * 12
            + date.getMonthValue()
            - 1;
    return DateTimes.toUtc(
        date.withDayOfMonth(1).minusMonths(Math.floorMod(months, unit.getMonths())).toEpochDay()
            * MICROS_PER_DAY,
        zone);
  }

  private static Interval truncateInterval(TimeField unit, Interval interval) {
    if (unit == TimeField.WEEK) {
      throw createUnsupportedField(unit, DataType.INTERVAL);
    }
    if (unit.getMonths() > 0) {
      return new Interval(interval.months() / unit.getMonths() * unit.getMonths(), 0, 0);
    }
    return new Interval(
        interval.months(),
        interval.days(),
        unit == TimeField.DAY ? 0 : interval.micros() / unit.getMicros() * unit.getMicros());
  }

  private static boolean isFastStride(Interval stride) {
    double micros = (double) stride.days() * MICROS_PER_DAY + (double) stride.micros();
    return stride.months() == 0 && micros > 0 && micros < MAX_FAST_STRIDE;
  }

  private static long getStrideMicros(Interval stride) {
    if (stride.months() != 0) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "timestamps cannot be binned into intervals containing months or years");
    }
    if (!isFastStride(stride)) {
      throw new TermflowException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "stride must be greater than zero and less than "
              + MAX_FAST_STRIDE / MICROS_PER_DAY
              + " days");
    }
    return stride.days() * MICROS_PER_DAY + stride.micros();
  }

  private static Vector binVector(Arguments arguments) {
    if (arguments.isConstant(0)
        && arguments.isConstant(2)
        && !Infinities.isInfinite(arguments, 2)) {
      return floorVector(
          arguments, arguments.getLong(2), getStrideMicros(arguments.getInterval(0)));
    }
    return RowKernels.computeLongs(arguments, TimeTruncation::binTimestamp);
  }

  private static long binTimestamp(Arguments row) {
    if (Infinities.isInfinite(row, 1)) {
      return row.getLong(1);
    }
    if (Infinities.isInfinite(row, 2)) {
      throw DateTimes.createOverflow("origin");
    }
    return row.getLong(1)
        - Math.floorMod(row.getLong(1) - row.getLong(2), getStrideMicros(row.getInterval(0)));
  }

  private static Vector floorVector(Arguments arguments, long origin, long stride) {
    long bound = 4 * DateTimes.MIN_MICROS;
    long[] micros = arguments.getLongs(1);
    return Infinities.copyInfinities(
        micros,
        LongKernels.floorToStride(
            micros, bound + Math.floorMod(origin - bound, stride), stride, arguments.getRowCount()),
        DateTimes.INFINITE_MICROS);
  }
}
