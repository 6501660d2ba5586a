package io.termflow.dataflow.function;

import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;

import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;

/** Arithmetic on intervals. */
final class IntervalMath {
  private static final int DAYS_PER_MONTH = Intervals.DAYS_PER_MONTH;

  private IntervalMath() {}

  static Interval create(long months, long days, long micros) {
    if (months != (int) months || days != (int) days) {
      throw DateTimes.createOverflow("interval");
    }
    return new Interval((int) months, (int) days, micros);
  }

  /** Returns {@code left + sign * right}. */
  static Interval add(Interval left, Interval right, long sign) {
    try {
      return create(
          left.months() + sign * right.months(),
          left.days() + sign * right.days(),
          sign > 0
              ? Math.addExact(left.micros(), right.micros())
              : Math.subtractExact(left.micros(), right.micros()));
    } catch (ArithmeticException _) {
      throw DateTimes.createOverflow("interval");
    }
  }

  static Interval multiplyExactly(Interval interval, long factor) {
    try {
      return create(
          Math.multiplyExact(factor, interval.months()),
          Math.multiplyExact(factor, interval.days()),
          Math.multiplyExact(factor, interval.micros()));
    } catch (ArithmeticException _) {
      throw DateTimes.createOverflow("interval");
    }
  }

  static Interval negate(Interval interval) {
    return add(new Interval(0, 0, 0), interval, -1);
  }

  /** Returns {@code interval * factor / divisor}; fractions of months and days carry downward. */
  static Interval scale(Interval interval, double factor, double divisor) {
    if (divisor == 0) {
      throw LongKernels.createDivisionByZero();
    }
    double months = interval.months() * factor / divisor;
    double days = interval.days() * factor / divisor;
    double carriedDays = roundToMicros(months % 1 * DAYS_PER_MONTH);
    double carriedSeconds = roundToMicros((days % 1 + carriedDays - (long) carriedDays) * 86_400);
    long wholeDays = (long) (carriedSeconds / 86_400);
    double micros =
        Math.rint(
            (double) interval.micros() * factor / divisor
                + (carriedSeconds - (double) (wholeDays * 86_400)) * 1e6);
    if (!(Math.abs(months) < 0x1p32 && Math.abs(days) < 0x1p32 && Math.abs(micros) < 0x1p63)) {
      throw DateTimes.createOverflow("interval");
    }
    return create((long) months, (long) days + wholeDays + (long) carriedDays, (long) micros);
  }

  /** Moves whole days out of the time, and gives days and time the same sign. */
  static Interval justifyHours(Interval interval) {
    return splitDays(interval.months(), interval.days(), interval.micros());
  }

  static Interval justifyDays(Interval interval) {
    long days = getDays(interval);
    return create(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, interval.micros());
  }

  static Interval justify(Interval interval) {
    return splitDays(0, getDays(interval), interval.micros(), DAYS_PER_MONTH);
  }

  /** Returns one representative of all intervals that compare equal to {@code interval}. */
  static Interval canonicalize(Interval interval) {
    long days = getDays(interval) + Math.floorDiv(interval.micros(), MICROS_PER_DAY);
    return Math.abs(days) < Integer.MAX_VALUE - 1
        ? splitDays(0, getDays(interval), interval.micros())
        : canonicalizeLarge(interval);
  }

  /** Returns the months and days fields as days. */
  static long getDays(Interval interval) {
    return (long) interval.months() * DAYS_PER_MONTH + interval.days();
  }

  private static Interval canonicalizeLarge(Interval interval) {
    long days = getDays(interval) + Math.floorDiv(interval.micros(), MICROS_PER_DAY);
    long months = Math.clamp(days / DAYS_PER_MONTH, Integer.MIN_VALUE, Integer.MAX_VALUE);
    return create(
        months, days - months * DAYS_PER_MONTH, Math.floorMod(interval.micros(), MICROS_PER_DAY));
  }

  private static Interval splitDays(long months, long days, long micros) {
    return splitDays(months, days, micros, Long.MAX_VALUE);
  }

  private static Interval splitDays(long months, long days, long micros, long daysPerMonth) {
    long wholeDays = days + micros / MICROS_PER_DAY;
    long time = micros % MICROS_PER_DAY;
    long borrow = Long.signum(wholeDays) == -Long.signum(time) ? Long.signum(wholeDays) : 0;
    return create(
        months + (wholeDays - borrow) / daysPerMonth,
        (wholeDays - borrow) % daysPerMonth,
        time + borrow * MICROS_PER_DAY);
  }

  private static double roundToMicros(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
