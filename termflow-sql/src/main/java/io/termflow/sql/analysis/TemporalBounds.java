package io.termflow.sql.analysis;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Numerics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A predicate on now() in the form {@code validFrom <= now() < expiry}. Both bounds are timestamptz
 * expressions on the row; an absent one is unlimited.
 */
public record TemporalBounds(@Nullable Expression validFrom, @Nullable Expression expiry) {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long DAY_MICROS = 86_400 * SECOND_MICROS;
  private static final Set<String> TIME_STEPS =
      Set.of("+", "-", Expressions.ADD_SATURATING, Expressions.CAST, "date_bin", "date_trunc");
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

  /**
   * Solves a comparison for now(). Returns null unless one operand is free of now() and the other
   * is a known function of it that never decreases.
   */
  public static @Nullable TemporalBounds solvePredicate(
      Expression predicate, PlannerContext context) {
    if (!(predicate instanceof Call call) || !Expressions.isComparison(call.name())) {
      return null;
    }
    int side = Expressions.containsNow(call.arguments().getFirst()) ? 0 : 1;
    Expression clock = call.arguments().get(side);
    Expression value = call.arguments().get(1 - side);
    if (!Expressions.containsNow(clock) || Expressions.containsNow(value)) {
      return null;
    }
    // now() - t < i is now() < t + i, with a month of 30 days and a day of 24 hours.
    Interval age = getInterval(value);
    if (age != null
        && clock instanceof Call(String name, List<Expression> operands, _)
        && name.equals("-")
        && operands.getLast().type().kind() == TypeKind.TIMESTAMPTZ
        && !Expressions.containsNow(operands.getLast())) {
      long days = age.months() * 30L + age.days();
      if (Math.abs(days) > 1_000_000) {
        return null;
      }
      clock = operands.getFirst();
      value = addMicros(operands.getLast(), days * DAY_MICROS + age.micros());
    }
    if (!isTime(clock.type()) || clock.type().kind() != value.type().kind()) {
      return null;
    }
    Expression reached = findFirstTime(clock, value, context);
    Expression exceeded = findFirstTime(clock, addSteps(value, 1, context), context);
    if (reached == null || exceeded == null) {
      return null;
    }
    return switch (side == 0 ? call.name() : Expressions.commuteComparison(call.name())) {
      case "<" -> new TemporalBounds(null, reached);
      case "<=" -> new TemporalBounds(null, exceeded);
      case ">" -> new TemporalBounds(exceeded, null);
      case ">=" -> new TemporalBounds(reached, null);
      case "=" -> new TemporalBounds(reached, exceeded);
      default -> null;
    };
  }

  public TemporalBounds intersectBounds(TemporalBounds other) {
    return new TemporalBounds(
        chooseBound(">", validFrom, other.validFrom), chooseBound("<", expiry, other.expiry));
  }

  /** Rounds up to a whole second, which epoch times, being whole seconds, cannot distinguish. */
  public static Expression roundUpToSecond(Expression time) {
    return Expressions.createCall(
        "date_bin",
        DataType.TIMESTAMPTZ,
        createInterval(new Interval(0, 0, SECOND_MICROS)),
        addMicros(time, SECOND_MICROS - 1),
        new Literal(Value.of(0), DataType.TIMESTAMPTZ));
  }

  /** Returns whether {@code expiry} is a function of {@code key} that never decreases. */
  public static boolean isMonotonic(Expression expiry, Expression key) {
    if (expiry.equals(key)) {
      return true;
    }
    List<Expression> arguments = Expressions.getArguments(expiry);
    if (Expressions.isCall(expiry, "date_bin")) {
      return arguments.getFirst() instanceof Literal
          && arguments.getLast() instanceof Literal
          && isMonotonic(arguments.get(1), key);
    }
    Interval shift = isAddition(expiry) ? getInterval(arguments.getLast()) : null;
    return shift != null
        && shift.months() == 0
        && shift.days() == 0
        && isMonotonic(arguments.getFirst(), key);
  }

  /** Returns the least now() for which {@code clock >= value}, or null if it is not known. */
  private static @Nullable Expression findFirstTime(
      Expression clock, Expression value, PlannerContext context) {
    if (!(clock instanceof Call call)) {
      return clock instanceof Expression.Now ? value : null;
    }
    // Where the UTC offset changes, local time and days are not monotonic.
    boolean hasFixedOffset = context.zone().getRules().isFixedOffset();
    List<Expression> arguments = call.arguments();
    Expression first = arguments.isEmpty() ? call : arguments.getFirst();
    return switch (call.name()) {
      case "+", "-" -> {
        if (arguments.size() != 2) {
          yield null;
        }
        int side = call.name().equals("+") && first instanceof Literal ? 1 : 0;
        Expression operand = arguments.get(side);
        Long shift = getShift(arguments.get(1 - side), clock.type(), hasFixedOffset);
        yield shift == null || operand.type().kind() != clock.type().kind()
            ? null
            : findFirstTime(
                operand,
                addSteps(value, call.name().equals("+") ? -shift : shift, context),
                context);
      }
      case "date_bin" -> {
        Interval stride = getInterval(first);
        if (stride == null || stride.months() != 0 || !(arguments.getLast() instanceof Literal)) {
          yield null;
        }
        Expression previous =
            Expressions.createCall(
                call.name(), call.type(), first, addMicros(value, -1), arguments.getLast());
        yield findFirstTime(
            arguments.get(1),
            addMicros(previous, stride.days() * DAY_MICROS + stride.micros()),
            context);
      }
      case "date_trunc" -> {
        Interval unit =
            first instanceof Literal(Value.BytesValue name, _)
                ? TRUNCATION_UNITS.get(name.getString().toLowerCase(Locale.ROOT))
                : null;
        if (unit == null || arguments.size() != 2 || !hasFixedOffset) {
          yield null;
        }
        Expression previous =
            Expressions.createCall(call.name(), call.type(), first, addMicros(value, -1));
        yield findFirstTime(
            arguments.getLast(),
            Expressions.createCall(
                Expressions.ADD_SATURATING, call.type(), previous, createInterval(unit)),
            context);
      }
      case Expressions.CAST -> {
        if (!hasFixedOffset || !isTime(first.type())) {
          yield null;
        }
        boolean isFromDate = first.type().kind() == TypeKind.DATE;
        yield findFirstTime(
            first,
            isFromDate
                ? addSteps(Expressions.createCast(addMicros(value, -1), DataType.DATE), 1, context)
                : removeRounding(call, value, context),
            context);
      }
      default -> null;
    };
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

  /** Returns whether {@code bound} can fail other than at the ends of the range of timestamps. */
  public static boolean canFailInRange(Expression bound) {
    return bound instanceof Call call
            && isTime(call.type())
            && TIME_STEPS.contains(call.name())
            && call.arguments().stream()
                .allMatch(argument -> argument instanceof Literal || isTime(argument.type()))
        ? call.arguments().stream().anyMatch(TemporalBounds::canFailInRange)
        : Expressions.canFail(bound);
  }

  public List<Expression> listBounds() {
    return Stream.of(validFrom, expiry).filter(Objects::nonNull).toList();
  }

  /** Returns a literal's length in the steps of {@code type}, or null if that length varies. */
  private static @Nullable Long getShift(
      Expression literal, DataType type, boolean hasFixedOffset) {
    if (type.kind() == TypeKind.DATE) {
      return literal instanceof Literal(Value.LongValue(long days), DataType literalType)
              && !isTime(literalType)
          ? days
          : null;
    }
    Interval interval = getInterval(literal);
    if (interval == null
        || interval.months() != 0
        || Math.abs(interval.days()) > 1_000_000
        || (interval.days() != 0 && !hasFixedOffset && type.kind() == TypeKind.TIMESTAMPTZ)) {
      return null;
    }
    return interval.days() * DAY_MICROS + interval.micros();
  }

  /** Adds days to a date, or microseconds to a timestamp. */
  private static Expression addSteps(Expression time, long stepCount, PlannerContext context) {
    return time.type().kind() == TypeKind.DATE
        ? context.createCall(
            Expressions.ADD_SATURATING, time, new Literal(Value.of(stepCount), DataType.INTEGER))
        : addMicros(time, stepCount);
  }

  private static Expression addMicros(Expression time, long micros) {
    List<Expression> arguments = Expressions.getArguments(time);
    Interval shift = isAddition(time) ? getInterval(arguments.getLast()) : null;
    if (shift != null
        && shift.months() == 0
        && shift.days() == 0
        && arguments.getFirst().type().equals(time.type())) {
      return addMicros(arguments.getFirst(), shift.micros() + micros);
    }
    return micros == 0
        ? time
        : Expressions.createCall(
            Expressions.ADD_SATURATING,
            time.type(),
            time,
            createInterval(new Interval(0, 0, micros)));
  }

  private static boolean isAddition(Expression expression) {
    return Expressions.isCall(expression, "+")
        || Expressions.isCall(expression, Expressions.ADD_SATURATING);
  }

  /** Unlike least and greatest, the result is NULL if either bound is. */
  private static @Nullable Expression chooseBound(
      String comparison, @Nullable Expression first, @Nullable Expression second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    Expression isFirst =
        Expressions.joinDisjuncts(
            List.of(
                Expressions.createIsNull(first),
                Expressions.createCall(comparison, DataType.BOOLEAN, first, second)));
    return Expressions.createIf(isFirst, first, second);
  }

  private static boolean isTime(DataType type) {
    return type.kind() == TypeKind.TIMESTAMPTZ
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.DATE;
  }

  private static @Nullable Interval getInterval(Expression expression) {
    return expression instanceof Literal(Value.BytesValue value, DataType type)
            && type.kind() == TypeKind.INTERVAL
        ? Intervals.fromValue(value)
        : null;
  }

  private static Literal createInterval(Interval interval) {
    return new Literal(Intervals.toValue(interval), DataType.INTERVAL);
  }
}
