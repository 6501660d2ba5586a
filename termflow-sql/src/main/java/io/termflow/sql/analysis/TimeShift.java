package io.termflow.sql.analysis;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds an expression by its only variable: {@code leaf + minMicros <= expression <= leaf +
 * maxMicros}, and it is NULL if the leaf is. A date or a timestamp without time zone counts as one
 * in UTC.
 *
 * @param leaf a column or now()
 */
record TimeShift(Expression leaf, long minMicros, long maxMicros) {
  private static final long SECOND_MICROS = DateTimes.MICROS_PER_SECOND;
  private static final long DAY_MICROS = DateTimes.MICROS_PER_DAY;

  /** About 2,700 years, so that no sum of shifts overflows. */
  private static final long MAX_DAYS = 1_000_000;

  /**
   * Only a shift of years can reach the earlier UTC offsets of a zone, and it gets slack for them.
   */
  private static final Instant FIRST_OFFSET_TIME = Instant.parse("2020-01-01T00:00:00Z");

  private static final long LONG_SHIFT_MICROS = 365 * DAY_MICROS;
  private static final long OFFSET_SLACK_MICROS = 2 * DAY_MICROS;

  /** Returns null unless {@code expression} is such a function, whose constants are folded. */
  static @Nullable TimeShift find(Expression expression, ZoneId zone) {
    if (!TemporalBounds.isTime(expression.type())) {
      return null;
    }
    if (!(expression instanceof Expression.Call call)) {
      return expression instanceof Expression.Column || expression instanceof Expression.Now
          ? new TimeShift(expression, 0, 0)
          : null;
    }
    List<Expression> arguments = call.arguments();
    TimeShift shift =
        switch (call.name()) {
          case "+", "-" -> arguments.size() == 2 ? findAddition(call, zone) : null;
          case "date_bin" ->
              TemporalBounds.getInterval(arguments.getFirst()) instanceof Interval stride
                      && isBounded(stride)
                  ? extend(find(arguments.get(1), zone), -Math.abs(countMicros(stride, 31)), 0)
                  : null;
          case "date_trunc" -> findTruncation(call, zone);
          case Expressions.CAST, Expressions.STRICT_CAST ->
              findCast(arguments.getFirst(), call.type().kind(), zone);
          default -> null;
        };
    return shift != null && Math.max(-shift.minMicros, shift.maxMicros) <= MAX_DAYS * DAY_MICROS
        ? shift
        : null;
  }

  static boolean isBounded(Interval interval) {
    return 31 * Math.abs((long) interval.months())
            + Math.abs((long) interval.days())
            + Math.abs(interval.micros() / DAY_MICROS)
        <= MAX_DAYS;
  }

  static long countMicros(Interval interval, int daysPerMonth) {
    return ((long) interval.months() * daysPerMonth + interval.days()) * DAY_MICROS
        + interval.micros();
  }

  private static @Nullable TimeShift findAddition(Expression.Call call, ZoneId zone) {
    boolean isSubtraction = call.name().equals("-");
    int timeIndex =
        isSubtraction || TemporalBounds.isTime(call.arguments().getFirst().type()) ? 0 : 1;
    Expression time = call.arguments().get(timeIndex);
    Expression addend = call.arguments().get(1 - timeIndex);
    Interval interval =
        addend instanceof Expression.Literal(Value value, DataType type)
                && type.kind() == TypeKind.INTEGER
                && !value.isNull()
            ? new Interval(0, (int) value.getLong(), 0)
            : TemporalBounds.getInterval(addend);
    if (interval == null || !isBounded(interval)) {
      return null;
    }
    long shortest = (isSubtraction ? -1 : 1) * countMicros(interval, 28);
    long longest = (isSubtraction ? -1 : 1) * countMicros(interval, 31);
    long slack =
        (interval.months() != 0 || interval.days() != 0 ? getOffsetSpread(call, zone) : 0)
            + (Math.abs(longest) > LONG_SHIFT_MICROS ? OFFSET_SLACK_MICROS : 0);
    return extend(
        find(time, zone), Math.min(shortest, longest) - slack, Math.max(shortest, longest) + slack);
  }

  private static @Nullable TimeShift findTruncation(Expression.Call call, ZoneId zone) {
    Interval unit = call.arguments().size() == 2 ? ClockInverter.getTruncationUnit(call) : null;
    if (unit == null) {
      return null;
    }
    // A unit below a day keeps the operand's UTC offset.
    long slack = unit.micros() > 0 ? 0 : getOffsetSpread(call, zone);
    return extend(find(call.arguments().get(1), zone), -countMicros(unit, 31) - slack, slack);
  }

  private static @Nullable TimeShift findCast(Expression operand, TypeKind kind, ZoneId zone) {
    TimeShift shift = find(operand, zone);
    IntSummaryStatistics offsets = summarizeOffsets(zone);
    if (operand.type().kind() == TypeKind.TIMESTAMPTZ && kind != TypeKind.TIMESTAMPTZ) {
      shift = extend(shift, offsets.getMin() * SECOND_MICROS, offsets.getMax() * SECOND_MICROS);
    } else if (operand.type().kind() != TypeKind.TIMESTAMPTZ && kind == TypeKind.TIMESTAMPTZ) {
      shift = extend(shift, -offsets.getMax() * SECOND_MICROS, -offsets.getMin() * SECOND_MICROS);
    }
    // A cast to a lower precision rounds.
    return kind == TypeKind.DATE
        ? extend(shift, -DAY_MICROS, 0)
        : extend(shift, -SECOND_MICROS / 2, SECOND_MICROS / 2);
  }

  private static long getOffsetSpread(Expression.Call call, ZoneId zone) {
    IntSummaryStatistics offsets = summarizeOffsets(zone);
    return call.type().kind() == TypeKind.TIMESTAMPTZ
        ? (offsets.getMax() - offsets.getMin()) * SECOND_MICROS
        : 0;
  }

  /** Returns the zone's UTC offsets in seconds, from {@link #FIRST_OFFSET_TIME} on. */
  private static IntSummaryStatistics summarizeOffsets(ZoneId zone) {
    ZoneRules rules = zone.getRules();
    var offsets = new IntSummaryStatistics();
    offsets.accept(rules.getOffset(FIRST_OFFSET_TIME).getTotalSeconds());
    for (ZoneOffsetTransition transition : rules.getTransitions()) {
      if (transition.getInstant().isAfter(FIRST_OFFSET_TIME)) {
        offsets.accept(transition.getOffsetAfter().getTotalSeconds());
      }
    }
    rules
        .getTransitionRules()
        .forEach(rule -> offsets.accept(rule.getOffsetAfter().getTotalSeconds()));
    return offsets;
  }

  private static @Nullable TimeShift extend(
      @Nullable TimeShift shift, long minMicros, long maxMicros) {
    return shift == null
        ? null
        : new TimeShift(shift.leaf, shift.minMicros + minMicros, shift.maxMicros + maxMicros);
  }
}
