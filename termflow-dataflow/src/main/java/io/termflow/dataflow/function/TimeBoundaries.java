package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TIMESTAMP;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;

import io.termflow.core.batch.Vector;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.value.DateTimes;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Computes {@link Expressions#TIME_BOUNDARY} for the rows of one batch. */
final class TimeBoundaries {
  /** At least twice the largest change of an offset that the planner accepts. */
  private static final long MARGIN_MICROS = 6 * DateTimes.MICROS_PER_HOUR;

  private final ZoneId zone;
  private final boolean isLocal;
  private final long shiftMicros;
  private final int index;

  /** In this range of values, the only boundary is the value plus {@code regularDistance}. */
  private long regularStart = Long.MAX_VALUE;

  private long regularEnd;
  private long regularDistance;

  private TimeBoundaries(Arguments row) {
    zone = row.getZone();
    isLocal = row.getType(0).kind() == TIMESTAMP;
    shiftMicros = row.getLongs(1)[0] * MICROS_PER_DAY;
    index = (int) row.getLongs(2)[0];
  }

  static void defineOverloads(String name, Functions functions) {
    if (name.equals(Expressions.TIME_BOUNDARY)) {
      TimeOperators.TIMESTAMP_KINDS.forEach(
          kind ->
              functions
                  .define(TIMESTAMPTZ, kind, INTEGER, INTEGER)
                  .markInfallible()
                  .computeVector(TimeBoundaries::computeVector));
    }
  }

  private static Vector computeVector(Arguments arguments) {
    TimeBoundaries boundaries = new TimeBoundaries(arguments);
    return RowKernels.computeLongs(arguments, row -> boundaries.findBoundary(row.getLong(0)));
  }

  private long findBoundary(long value) {
    if (value >= regularStart && value <= regularEnd) {
      return index == 0 ? value + regularDistance : DateTimes.INFINITE_MICROS;
    }
    long local = isLocal ? value : DateTimes.toLocal(value, zone);
    long approximation = DateTimes.isInfinite(value) ? value : local - shiftMicros;
    if (approximation < DateTimes.MIN_MICROS + MICROS_PER_DAY
        || approximation > DateTimes.MAX_MICROS - MICROS_PER_DAY) {
      return (index == 0 ? Long.signum(approximation) : 1) * DateTimes.INFINITE_MICROS;
    }
    long time = DateTimes.toUtc(approximation, zone);
    if (!hasTransitionNear(time) && (isLocal || !hasTransitionNear(value))) {
      regularStart = value - MARGIN_MICROS / 4;
      regularEnd = value + MARGIN_MICROS / 4;
      regularDistance = time - value;
      return findBoundary(value);
    }
    return Arrays.stream(listCandidates(value, time))
        .sorted()
        .distinct()
        .filter(candidate -> isReached(candidate, value) != isReached(candidate - 1, value))
        .skip(index)
        .findFirst()
        .orElse(DateTimes.INFINITE_MICROS);
  }

  private boolean isReached(long time, long value) {
    long local = DateTimes.toLocal(time, zone) + shiftMicros;
    return (isLocal ? local : DateTimes.toUtc(local, zone)) >= value;
  }

  /** Returns the times near {@code time} at which the function jumps or equals {@code value}. */
  private long[] listCandidates(long value, long time) {
    LongStream.Builder candidates = LongStream.builder().add(findTransitionNear(time));
    long valueTransition = isLocal ? value : findTransitionNear(value);
    for (long timeOffset : listOffsetsNear(time)) {
      for (long valueOffset : isLocal ? new long[1] : listOffsetsNear(value)) {
        long distance = valueOffset - shiftMicros - timeOffset;
        candidates.add(value + distance).add(valueTransition + distance);
      }
    }
    return candidates.build().toArray();
  }

  private long[] listOffsetsNear(long time) {
    return new long[] {
      DateTimes.getOffset(time - MARGIN_MICROS, zone),
      DateTimes.getOffset(time + MARGIN_MICROS, zone)
    };
  }

  private boolean hasTransitionNear(long time) {
    long[] offsets = listOffsetsNear(time);
    return offsets[0] != offsets[1];
  }

  /** Returns {@code time} if no transition follows the start of its margin. */
  private long findTransitionNear(long time) {
    return hasTransitionNear(time)
        ? Math.min(DateTimes.findNextTransition(time - MARGIN_MICROS, zone), time + MARGIN_MICROS)
        : time;
  }
}
