package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.DATE;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.INTERVAL;
import static io.termflow.core.type.TypeKind.TIME;
import static io.termflow.core.type.TypeKind.TIMESTAMP;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.Expression.Now;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.TimeZones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;

/** The current time, and arithmetic on dates, timestamps and intervals. */
final class TimeOperators {
  static final List<TypeKind> TIMESTAMP_KINDS = List.of(TIMESTAMP, TIMESTAMPTZ);

  /** Adding an interval of fewer days to the current time stays in range. */
  private static final long SAFE_DAYS = 1_000_000;

  private TimeOperators() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "now", "current_timestamp", "transaction_timestamp", "statement_timestamp" ->
          functions.define(TIMESTAMPTZ).expandTo(_ -> new Now());
      case "current_date" ->
          functions.define(DATE).expandTo(_ -> Expressions.createCast(new Now(), DataType.DATE));
      case "localtimestamp" ->
          functions
              .define(TIMESTAMP)
              .expandTo(_ -> Expressions.createCast(new Now(), DataType.TIMESTAMP));
      case "localtime" ->
          functions.define(TIME).expandTo(_ -> Expressions.createCast(new Now(), DataType.TIME));
      case "+" -> {
        functions
            .define(TIME, INTERVAL, TIME)
            .expandTo(operands -> new Call(name, List.copyOf(operands.reversed()), DataType.TIME));
        functions
            .define(TIMESTAMP, DATE, TIME)
            .expandTo(
                operands ->
                    createShift(
                        name,
                        operands.get(0),
                        Expressions.createCast(operands.get(1), DataType.INTERVAL)));

        defineAddition(name, 1, functions);
        functions
            .define(DATE, INTEGER, DATE)
            .expandTo(operands -> new Call(name, List.copyOf(operands.reversed()), DataType.DATE));
        for (TypeKind kind : List.of(DATE, TIMESTAMP, TIMESTAMPTZ)) {
          functions
              .define(kind, INTERVAL, kind)
              .expandTo(operands -> createShift(name, operands.get(1), operands.get(0)));
        }
      }
      case "-" -> {
        defineAddition(name, -1, functions);
        functions
            .define(INTERVAL, TIME, TIME)
            .markInfallible()
            .computeObject(row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)));
        functions
            .define(INTERVAL, INTERVAL)
            .computeObject(row -> IntervalMath.negate(row.getInterval(0)));
        functions
            .define(INTEGER, DATE, DATE)
            .markCheap()
            .computeVector(arguments -> new LongVector(Infinities.subtractFinite(arguments), null));
        TIMESTAMP_KINDS.forEach(
            kind ->
                functions
                    .define(INTERVAL, kind, kind)
                    .computeVector(
                        arguments -> createIntervals(Infinities.subtractFinite(arguments))));
      }
      case Expressions.MICROSECONDS_BETWEEN -> {
        for (TypeKind kind : TIMESTAMP_KINDS) {
          functions
              .define(TypeKind.BIGINT, kind, kind)
              .markCheap()
              .computeVector(
                  arguments -> new LongVector(Infinities.subtractFinite(arguments), null));
          functions
              .define(TypeKind.BIGINT, kind, kind, TypeKind.BIGINT)
              .markCheap()
              .markInfallible()
              .computeVector(Infinities::subtractOrMark);
        }
      }
      case Expressions.ADD_SATURATING -> {
        functions
            .define(DATE, DATE, INTEGER)
            .markCheap()
            .markInfallible()
            .computeLong(TimeOperators::addDaysSaturating);
        TIMESTAMP_KINDS.forEach(
            kind ->
                functions
                    .define(kind, kind, INTERVAL)
                    .markCheap()
                    .markInfallible()
                    .computeVector(
                        arguments -> shiftTimestamps(arguments, 1, /* saturates= */ true)));
      }
      case Expressions.SUM_OF_COPIES ->
          functions
              .define(INTERVAL, INTERVAL, TypeKind.BIGINT)
              .computeObject(
                  row -> IntervalMath.multiplyExactly(row.getInterval(0), row.getLong(1)));
      case Expressions.MICROSECONDS_TO_INTERVAL ->
          functions
              .define(INTERVAL, TypeKind.BIGINT)
              .computeVector(
                  arguments ->
                      createIntervals(
                          Infinities.checkUnmarked(
                              Arrays.copyOf(arguments.getLongs(0), arguments.getRowCount()))));
      case "*" -> {
        functions
            .define(INTERVAL, INTERVAL, DOUBLE)
            .computeObject(row -> IntervalMath.scale(row.getInterval(0), row.getDouble(1), 1));
        functions
            .define(INTERVAL, DOUBLE, INTERVAL)
            .expandTo(
                operands -> new Call(name, List.copyOf(operands.reversed()), DataType.INTERVAL));
      }
      case "/" ->
          functions
              .define(INTERVAL, INTERVAL, DOUBLE)
              .computeObject(row -> IntervalMath.scale(row.getInterval(0), 1, row.getDouble(1)));
      case "justify_hours" ->
          functions
              .define(INTERVAL, INTERVAL)
              .computeObject(row -> IntervalMath.justifyHours(row.getInterval(0)));
      case "justify_days" ->
          functions
              .define(INTERVAL, INTERVAL)
              .computeObject(row -> IntervalMath.justifyDays(row.getInterval(0)));
      case "justify_interval" ->
          functions
              .define(INTERVAL, INTERVAL)
              .computeObject(row -> IntervalMath.justify(row.getInterval(0)));
      default -> {}
    }
  }

  /** Returns the zone in which the calendar fields of argument {@code index} are read. */
  static ZoneId getCalendarZone(Arguments arguments, int index) {
    return arguments.getType(index).kind() == TIMESTAMPTZ ? arguments.getZone() : ZoneOffset.UTC;
  }

  /**
   * Like {@link #getCalendarZone}, but returns the zone's offset if that is constant from {@code
   * marginMicros} before the argument's least value to as long after its greatest.
   */
  static ZoneId narrowCalendarZone(Arguments arguments, int index, long marginMicros) {
    ZoneId zone = getCalendarZone(arguments, index);
    if (zone instanceof ZoneOffset || arguments.getRowCount() == 0) {
      return zone;
    }
    long[] micros = arguments.getLongs(index);
    long minimum = micros[0];
    long maximum = minimum;
    for (int row = 1; row < arguments.getRowCount(); row++) {
      minimum = Math.min(minimum, micros[row]);
      maximum = Math.max(maximum, micros[row]);
    }
    return minimum > marginMicros
            && maximum < DateTimes.MAX_MICROS - marginMicros
            && DateTimes.findNextTransition(minimum - marginMicros, zone) > maximum + marginMicros
        ? TimeZones.createOffset(DateTimes.getOffset(minimum, zone) / DateTimes.MICROS_PER_SECOND)
        : zone;
  }

  private static void defineAddition(String name, long sign, Functions functions) {
    functions
        .define(TIME, TIME, INTERVAL)
        .markInfallible()
        .computeLong(
            row ->
                Math.floorMod(
                    row.getLong(0) + sign * (row.getInterval(1).micros() % MICROS_PER_DAY),
                    MICROS_PER_DAY));
    functions
        .define(DATE, DATE, INTEGER)
        .markCheap()
        .computeLong(
            row ->
                Infinities.isInfinite(row, 0)
                    ? row.getLong(0)
                    : DateTimes.checkDate(row.getLong(0) + sign * row.getLong(1)));
    functions
        .define(INTERVAL, INTERVAL, INTERVAL)
        .computeObject(row -> IntervalMath.add(row.getInterval(0), row.getInterval(1), sign));
    functions
        .define(TIMESTAMP, DATE, INTERVAL)
        .expandTo(operands -> createShift(name, operands.get(0), operands.get(1)));
    for (TypeKind kind : TIMESTAMP_KINDS) {
      functions
          .define(kind, kind, INTERVAL)
          .markCheap()
          .markInfallibleIf(TimeOperators::isNearNow)
          .computeVector(arguments -> shiftTimestamps(arguments, sign, /* saturates= */ false));
    }
  }

  private static Expression createShift(String name, Expression time, Expression interval) {
    DataType type = time.type().kind() == TIMESTAMPTZ ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
    return Expressions.createCall(name, type, Expressions.createCast(time, type), interval);
  }

  private static boolean isNearNow(Call shift) {
    if (shift.arguments().get(0) instanceof Now
        && shift.arguments().get(1) instanceof Literal(Value.BytesValue value, _)) {
      Interval interval = Intervals.fromValue(value);
      return Math.abs(31L * interval.months())
              + Math.abs((long) interval.days())
              + Math.abs(interval.micros() / MICROS_PER_DAY)
          < SAFE_DAYS;
    }
    return false;
  }

  private static Vector shiftTimestamps(Arguments arguments, long sign, boolean saturates) {
    Interval constant = arguments.isConstant(1) ? arguments.getInterval(1) : null;
    long dayCount =
        constant == null || constant.months() != 0 ? 0 : Math.abs((long) constant.days());
    ZoneId zone =
        dayCount == 0 || dayCount >= SAFE_DAYS
            ? getCalendarZone(arguments, 0)
            : narrowCalendarZone(arguments, 0, (dayCount + 1) * MICROS_PER_DAY);
    if (constant != null
        && constant.months() == 0
        && Math.abs(constant.micros() / MICROS_PER_DAY) < SAFE_DAYS
        && (constant.days() == 0
            || (zone instanceof ZoneOffset && Math.abs((long) constant.days()) < SAFE_DAYS))) {
      long[] result =
          LongKernels.transformLinear(
              arguments.getLongs(0),
              1,
              sign * (constant.days() * MICROS_PER_DAY + constant.micros()),
              arguments.getRowCount());
      // Infinity and overflow take the general path.
      if (LongKernels.isWithin(result, result.length, DateTimes.MIN_MICROS, DateTimes.MAX_MICROS)) {
        return new LongVector(result, null);
      }
    }
    if (saturates) {
      return RowKernels.computeLongs(arguments, TimeOperators::addIntervalSaturating);
    }
    return RowKernels.computeLongs(
        arguments,
        row ->
            DateTimes.addInterval(
                row.getLong(0),
                sign > 0 ? row.getInterval(1) : IntervalMath.negate(row.getInterval(1)),
                zone));
  }

  private static long addDaysSaturating(Arguments row) {
    long day = row.getLong(0) + (Infinities.isInfinite(row, 0) ? 0 : row.getLong(1));
    return day >= DateTimes.MIN_DAY && day <= DateTimes.MAX_DAY
        ? day
        : Long.signum(day) * DateTimes.INFINITE_DAY;
  }

  /** The fields of the interval have one sign. */
  private static long addIntervalSaturating(Arguments row) {
    Interval shift = row.getInterval(1);
    try {
      return DateTimes.addInterval(row.getLong(0), shift, getCalendarZone(row, 0));
    } catch (TermflowException _) {
      boolean isNegative = shift.months() < 0 || shift.days() < 0 || shift.micros() < 0;
      return isNegative ? -DateTimes.INFINITE_MICROS : DateTimes.INFINITE_MICROS;
    }
  }

  private static Vector createIntervals(long[] differences) {
    int rowCount = differences.length;
    byte[] data = new byte[Math.multiplyExact(rowCount, Intervals.LENGTH)];
    int[] offsets = new int[rowCount + 1];
    int[] codes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      Intervals.encode(
          0,
          (int) (differences[row] / MICROS_PER_DAY),
          differences[row] % MICROS_PER_DAY,
          data,
          row * Intervals.LENGTH);
      codes[row] = row;
      offsets[row + 1] = (row + 1) * Intervals.LENGTH;
    }
    return new BytesVector(codes, new BytesDictionary(data, offsets, rowCount), null);
  }
}
