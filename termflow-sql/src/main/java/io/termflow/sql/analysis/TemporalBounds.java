package io.termflow.sql.analysis;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import java.util.List;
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
      Set.of(
          "+",
          "-",
          Expressions.ADD_SATURATING,
          Expressions.CAST,
          "date_bin",
          "date_trunc",
          Expressions.TIME_BOUNDARY);

  /** {@code clock operator value}, of which only {@code clock} depends on now(). */
  private record Comparison(String operator, Expression clock, Expression value) {
    /** Returns the least value of the clock that exceeds {@code value}. */
    Expression getSuccessor(PlannerContext context) {
      return addSteps(value, 1, context);
    }
  }

  /**
   * Solves a comparison for now(). Returns null unless one operand is free of now() and the other
   * is a known function of it that never decreases.
   */
  public static @Nullable TemporalBounds solvePredicate(
      Expression predicate, PlannerContext context) {
    Comparison comparison = matchComparison(predicate);
    if (comparison == null) {
      return null;
    }
    ClockInverter inverter = new ClockInverter(comparison.clock, context);
    Expression reached = inverter.findFirstTime(comparison.value);
    Expression exceeded = inverter.findFirstTime(comparison.getSuccessor(context));
    if (reached == null || exceeded == null) {
      return null;
    }
    return switch (comparison.operator) {
      case "<" -> new TemporalBounds(null, reached);
      case "<=" -> new TemporalBounds(null, exceeded);
      case ">" -> new TemporalBounds(exceeded, null);
      case ">=" -> new TemporalBounds(reached, null);
      case "=" -> new TemporalBounds(reached, exceeded);
      default -> null;
    };
  }

  /**
   * Solves an inequality whose function of now() decreases where the UTC offset changes, such as
   * {@code now() - '1 day'}. Returns two disjoint periods, of which the second is empty for most
   * rows; or null for another predicate.
   */
  public static @Nullable List<TemporalBounds> solvePeriods(
      Expression predicate, PlannerContext context) {
    Comparison comparison = matchComparison(predicate);
    if (comparison == null || !Set.of("<", "<=", ">", ">=").contains(comparison.operator)) {
      return null;
    }
    List<Expression> times =
        new ClockInverter(comparison.clock, context)
            .findBoundaries(
                Set.of("<", ">=").contains(comparison.operator)
                    ? comparison.value
                    : comparison.getSuccessor(context));
    if (times == null) {
      return null;
    }
    return comparison.operator.startsWith("<")
        ? List.of(
            new TemporalBounds(null, times.get(0)), new TemporalBounds(times.get(1), times.get(2)))
        : List.of(
            new TemporalBounds(times.get(0), times.get(1)),
            new TemporalBounds(times.get(2), times.get(3)));
  }

  /** Returns a time, possibly days too late, from which {@code predicate} is false; or null. */
  public static @Nullable Expression findLatestExpiry(
      Expression predicate, PlannerContext context) {
    Comparison comparison = matchComparison(predicate);
    return comparison == null || !Set.of("<", "<=", "=").contains(comparison.operator)
        ? null
        : new ClockInverter(comparison.clock, context).findLatestTime(comparison.value);
  }

  private static @Nullable Comparison matchComparison(Expression predicate) {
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
    return isTime(clock.type()) && clock.type().kind() == value.type().kind()
        ? new Comparison(
            side == 0 ? call.name() : Expressions.commuteComparison(call.name()), clock, value)
        : null;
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

  /** Returns whether the expiry is a column plus at most {@code micros}. */
  public boolean expiresWithin(long micros) {
    return expiry instanceof Call sum
        && isAddition(sum)
        && sum.arguments().getFirst() instanceof Expression.Column
        && getInterval(sum.arguments().getLast()) instanceof Interval shift
        && shift.months() == 0
        && shift.days() == 0
        && shift.micros() <= micros;
  }

  public List<Expression> listBounds() {
    return Stream.of(validFrom, expiry).filter(Objects::nonNull).toList();
  }

  /** Adds days to a date, or microseconds to a timestamp. */
  static Expression addSteps(Expression time, long stepCount, PlannerContext context) {
    return time.type().kind() == TypeKind.DATE
        ? context.createCall(
            Expressions.ADD_SATURATING, time, new Literal(Value.of(stepCount), DataType.INTEGER))
        : addMicros(time, stepCount);
  }

  static Expression addMicros(Expression time, long micros) {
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

  static boolean isTime(DataType type) {
    return type.kind() == TypeKind.TIMESTAMPTZ
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.DATE;
  }

  static @Nullable Interval getInterval(Expression expression) {
    return expression instanceof Literal(Value.BytesValue value, DataType type)
            && type.kind() == TypeKind.INTERVAL
        ? Intervals.fromValue(value)
        : null;
  }

  static Literal createInterval(Interval interval) {
    return new Literal(Intervals.toValue(interval), DataType.INTERVAL);
  }
}
