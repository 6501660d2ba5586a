package io.termflow.sql.analysis;

import static io.termflow.sql.analysis.TemporalBounds.addMicros;
import static io.termflow.sql.analysis.TemporalBounds.addSteps;
import static io.termflow.sql.analysis.TemporalBounds.createInterval;
import static io.termflow.sql.analysis.TemporalBounds.getInterval;
import static io.termflow.sql.analysis.TemporalBounds.isTime;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Numerics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the times at which a function of now(), the clock, reaches a value. */
final class ClockInverter {
  private static final long SECOND_MICROS = DateTimes.MICROS_PER_SECOND;
  private static final long DAY_MICROS = DateTimes.MICROS_PER_DAY;
  private static final long MAX_SHIFT_DAYS = 1_000_000;
  private static final int BOUNDARY_COUNT = 4;

  /** In place of the index of a boundary, requires a clock that never decreases. */
  private static final int MONOTONIC = -1;

  private static final Map<String, Interval> TRUNCATION_UNITS =
      Map.of(
          "second",
          new Interval(0, 0, SECOND_MICROS),
          "minute",
          new Interval(0, 0, 60 * SECOND_MICROS),
          "hour",
          new Interval(0, 0, 3600 * SECOND_MICROS),
          "day",
          new Interval(0, 1, 0),
          "week",
          new Interval(0, 7, 0),
          "month",
          new Interval(1, 0, 0),
          "quarter",
          new Interval(3, 0, 0),
          "year",
          new Interval(12, 0, 0));

  private final Expression wholeClock;
  private final PlannerContext context;
  private final LocalCalendar calendar;

  /** A bound on the distance between the clock and now(). */
  private final long maxDistanceDays;

  ClockInverter(Expression clock, PlannerContext context) {
    wholeClock = clock;
    this.context = context;
    maxDistanceDays = computeMaxDistanceDays(clock);
    calendar = new LocalCalendar(context.zone(), maxDistanceDays);
  }

  /** Returns the least now() for which {@code clock >= value}; null unless it stays so. */
  @Nullable Expression findFirstTime(Expression value) {
    return findTime(wholeClock, value, MONOTONIC);
  }

  /**
   * For a clock that is not monotonic, returns the four ascending times at which {@code clock >=
   * value} becomes true, false, true and false; the last ones are infinite. Null if unknown.
   */
  @Nullable List<Expression> findBoundaries(Expression value) {
    List<Expression> times = new ArrayList<>();
    for (int index = 0; index < BOUNDARY_COUNT; index++) {
      Expression time = findTime(wholeClock, value, index);
      if (time == null || times.contains(time)) {
        return null;
      }
      times.add(time);
    }
    return times;
  }

  /** Returns a time from which {@code clock > value}, or null if none is known. */
  @Nullable Expression findLatestTime(Expression value) {
    return maxDistanceDays > MAX_SHIFT_DAYS
        ? null
        : addMicros(
            Expressions.createCast(value, DataType.TIMESTAMPTZ),
            (maxDistanceDays + 1) * DAY_MICROS);
  }

  /** Each step may add a day for time zones. An unknown step exceeds {@link #MAX_SHIFT_DAYS}. */
  private static long computeMaxDistanceDays(Expression clock) {
    if (clock instanceof Expression.Now) {
      return 0;
    }
    if (!(clock instanceof Call call) || !isTime(call.type()) || call.arguments().isEmpty()) {
      return MAX_SHIFT_DAYS + 1;
    }
    Interval step =
        switch (call.name()) {
          case "+", "-" -> getShift(call);
          case "date_bin" -> getStride(call);
          case "date_trunc" -> getTruncationUnit(call);
          case Expressions.CAST -> new Interval(0, 1, 0);
          default -> null;
        };
    return step == null
        ? MAX_SHIFT_DAYS + 1
        : 31 * Math.abs((long) step.months())
            + Math.abs((long) step.days())
            + Math.abs(step.micros() / DAY_MICROS)
            + 2
            + computeMaxDistanceDays(getOperand(call));
  }

  private @Nullable Expression findTime(Expression clock, Expression value, int boundary) {
    if (!(clock instanceof Call call)) {
      return clock instanceof Expression.Now ? value : null;
    }
    return switch (call.name()) {
      case "+", "-" -> invertShift(call, value, boundary);
      case "date_bin" -> invertBinning(call, value, boundary);
      case "date_trunc" -> invertTruncation(call, value, boundary);
      case Expressions.CAST -> invertCast(call, value, boundary);
      default -> null;
    };
  }

  private @Nullable Expression invertShift(Call call, Expression value, int boundary) {
    Interval shift = getShift(call);
    if (shift == null || shift.months() != 0 || Math.abs((long) shift.days()) > MAX_SHIFT_DAYS) {
      return null;
    }
    Expression operand = getOperand(call);
    int sign = call.name().equals("+") ? 1 : -1;
    int days = sign * shift.days();
    long micros = sign * shift.micros();
    TypeKind kind = call.type().kind();
    if (kind != TypeKind.TIMESTAMPTZ || days == 0 || calendar.hasFixedOffset()) {
      long stepCount = kind == TypeKind.DATE ? days : days * DAY_MICROS + micros;
      return findTime(operand, addSteps(value, -stepCount, context), boundary);
    }
    // The days are added first, on the local calendar.
    Expression shifted = addMicros(value, -micros);
    return calendar.hasRegularMidnights() && (isMidnight(operand) || isMidnight(shifted))
        ? findTime(operand, addInterval(roundUpToDay(shifted), new Interval(0, -days, 0)), boundary)
        : invertJumps(operand, shifted, days, boundary);
  }

  private @Nullable Expression invertBinning(Call call, Expression value, int boundary) {
    Interval stride = getStride(call);
    if (stride == null) {
      return null;
    }
    List<Expression> arguments = call.arguments();
    Expression previous =
        Expressions.createCall(
            call.name(),
            call.type(),
            arguments.getFirst(),
            addMicros(value, -1),
            arguments.getLast());
    return findTime(
        getOperand(call),
        addMicros(previous, stride.days() * DAY_MICROS + stride.micros()),
        boundary);
  }

  private @Nullable Expression invertTruncation(Call call, Expression value, int boundary) {
    Interval unit = getTruncationUnit(call);
    if (unit == null
        || (call.type().kind() == TypeKind.TIMESTAMPTZ
            && !(unit.micros() > 0
                ? calendar.preservesUnit(unit.micros())
                : calendar.hasRegularMidnights()))) {
      return null;
    }
    Expression previous =
        Expressions.createCall(
            call.name(), call.type(), call.arguments().getFirst(), addMicros(value, -1));
    return findTime(getOperand(call), addInterval(previous, unit), boundary);
  }

  private @Nullable Expression invertCast(Call cast, Expression value, int boundary) {
    Expression operand = getOperand(cast);
    if (!isTime(operand.type())) {
      return null;
    }
    TypeKind source = operand.type().kind();
    Expression least = value;
    if ((source == TypeKind.TIMESTAMPTZ) != (cast.type().kind() == TypeKind.TIMESTAMPTZ)
        && !calendar.hasFixedOffset()) {
      boolean isRounded = getRoundingUnit(cast.type()) > 1;
      if (isRounded
          || !calendar.hasRegularMidnights()
          || !(isMidnight(operand) || isMidnight(value))) {
        return source == TypeKind.TIMESTAMPTZ && !isRounded
            ? invertJumps(operand, Expressions.createCast(value, DataType.TIMESTAMP), 0, boundary)
            : null;
      }
      least = source == TypeKind.DATE ? value : roundUpToDay(value);
    }
    return findTime(
        operand,
        source == TypeKind.DATE
            ? addSteps(Expressions.createCast(addMicros(least, -1), DataType.DATE), 1, context)
            : removeRounding(cast, least, context),
        boundary);
  }

  /** Inverts the one step of a clock that may decrease; see {@link Expressions#TIME_BOUNDARY}. */
  private @Nullable Expression invertJumps(
      Expression operand, Expression value, int days, int boundary) {
    if (boundary == MONOTONIC || !calendar.hasSeparateJumps(days)) {
      return null;
    }
    Expression time =
        Expressions.createCall(
            Expressions.TIME_BOUNDARY,
            DataType.TIMESTAMPTZ,
            value,
            new Literal(Value.of(days), DataType.INTEGER),
            new Literal(Value.of(boundary), DataType.INTEGER));
    return findTime(operand, time, MONOTONIC);
  }

  /** Returns true only if {@code time} is the start of a local day, given regular midnights. */
  private static boolean isMidnight(Expression time) {
    if (time.type().kind() == TypeKind.DATE) {
      return true;
    }
    if (!(time instanceof Call call) || !isTime(call.type())) {
      return false;
    }
    return switch (call.name()) {
      case "date_trunc" -> getTruncationUnit(call) instanceof Interval unit && unit.micros() == 0;
      case "+", "-", Expressions.ADD_SATURATING ->
          getShift(call) instanceof Interval shift
              && shift.micros()
                      % (call.type().kind() == TypeKind.TIMESTAMP ? DAY_MICROS : Long.MAX_VALUE)
                  == 0
              && isMidnight(getOperand(call));
      case Expressions.CAST -> isMidnight(getOperand(call));
      default -> false;
    };
  }

  private static Expression roundUpToDay(Expression time) {
    return isMidnight(time)
        ? time
        : addInterval(
            Expressions.createCall(
                "date_trunc",
                DataType.of(time.type().kind()),
                new Literal(Value.of("day"), DataType.TEXT),
                addMicros(time, -1)),
            new Interval(0, 1, 0));
  }

  private static Expression addInterval(Expression time, Interval interval) {
    return Expressions.createCall(
        Expressions.ADD_SATURATING, time.type(), time, createInterval(interval));
  }

  /** Returns the argument of a step that has the time. */
  private static Expression getOperand(Call step) {
    List<Expression> arguments = step.arguments();
    boolean isSecond =
        switch (step.name()) {
          case "date_bin", "date_trunc" -> true;
          case "+" -> arguments.getFirst() instanceof Literal;
          default -> false;
        };
    return arguments.get(isSecond ? 1 : 0);
  }

  /** Returns the constant that {@code step} adds to or subtracts from a time, or null. */
  private static @Nullable Interval getShift(Call step) {
    List<Expression> arguments = step.arguments();
    if (arguments.size() != 2 || getOperand(step).type().kind() != step.type().kind()) {
      return null;
    }
    Expression amount = arguments.get(arguments.indexOf(getOperand(step)) ^ 1);
    if (step.type().kind() != TypeKind.DATE) {
      return getInterval(amount);
    }
    return amount instanceof Literal(Value.LongValue(long days), DataType type) && !isTime(type)
        ? new Interval(0, (int) days, 0)
        : null;
  }

  private static @Nullable Interval getStride(Call binning) {
    return getInterval(binning.arguments().getFirst()) instanceof Interval stride
            && stride.months() == 0
            && binning.arguments().getLast() instanceof Literal
        ? stride
        : null;
  }

  static @Nullable Interval getTruncationUnit(Call truncation) {
    return truncation.arguments().size() == 2
            && truncation.arguments().getFirst() instanceof Literal(Value.BytesValue name, _)
        ? TRUNCATION_UNITS.get(name.getString().toLowerCase(Locale.ROOT))
        : null;
  }

  /** Returns the least value of a cast's timestamp operand for which {@code cast >= value}. */
  private static Expression removeRounding(Call cast, Expression value, PlannerContext context) {
    Expression operand = cast.arguments().getFirst();
    Expression least = value;
    long unit = getRoundingUnit(cast.type());
    if (unit > 1 && !isMultipleOf(operand, unit)) {
      context.avoidedDefects().add(PlanDefect.ROUNDED_NOW);
      DataType type = DataType.of(cast.type().kind());
      Literal origin = new Literal(Value.of(DateTimes.POSTGRES_EPOCH_DAY * DAY_MICROS), type);
      Expression previous =
          Expressions.createCall(
              "date_bin",
              type,
              createInterval(new Interval(0, 0, unit)),
              addMicros(value, -1),
              origin);
      // A tie is rounded away from the origin.
      least =
          Expressions.createIf(
              Expressions.createCall("<", DataType.BOOLEAN, previous, origin),
              addMicros(previous, unit / 2 + 1),
              addMicros(previous, unit / 2));
    }
    if (getRoundingUnit(operand.type()) > 1 && cast.type().kind() != TypeKind.DATE) {
      // A cast to the type of the operand would round the bound too.
      context.avoidedDefects().add(PlanDefect.ROUNDED_NOW);
    }
    return Expressions.createCast(least, DataType.of(operand.type().kind()));
  }

  /** Returns the microseconds to whose multiples a cast to {@code type} rounds. */
  private static long getRoundingUnit(DataType type) {
    return type.kind() == TypeKind.DATE || type.precision() < 0 || type.precision() >= 6
        ? 1
        : Numerics.getPowerOfTen(6 - type.precision());
  }

  /**
   * Returns true only if {@code clock} is a multiple of {@code unit} whenever now() is a whole
   * second.
   */
  private static boolean isMultipleOf(Expression clock, long unit) {
    Interval interval = getInterval(clock);
    return interval != null
        ? interval.micros() % unit == 0
        : clock instanceof Literal(Value.LongValue(long value), DataType type)
            ? type.kind() == TypeKind.DATE || value % unit == 0
            : Expressions.getArguments(clock).stream()
                .allMatch(argument -> isMultipleOf(argument, unit));
  }
}
