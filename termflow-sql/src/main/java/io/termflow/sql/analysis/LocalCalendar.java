package io.termflow.sql.analysis;

import io.termflow.dataflow.value.DateTimes;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The changes of a zone's UTC offset that can affect a function of now(). */
final class LocalCalendar {
  /** No epoch has an earlier time, less a year for date_trunc. */
  private static final Instant START = Instant.parse("2024-01-01T00:00:00Z");

  /** The yearly rules repeat every 28 years, and a few zones list their changes until 2087. */
  private static final Instant END = Instant.parse("2090-01-01T00:00:00Z");

  private static final Duration MAX_CHANGE = Duration.ofHours(3);
  private static final long MAX_SHIFT_DAYS = 50 * 366;

  private final List<ZoneOffsetTransition> transitions = new ArrayList<>();
  private final boolean isKnown;

  /** The function moves the time by at most {@code shiftDays} in either direction. */
  LocalCalendar(ZoneId zone, long shiftDays) {
    isKnown = zone.getRules().isFixedOffset() || shiftDays <= MAX_SHIFT_DAYS;
    Instant time = START.minus(Duration.ofDays(Math.min(shiftDays, MAX_SHIFT_DAYS)));
    while (zone.getRules().nextTransition(time) instanceof ZoneOffsetTransition transition
        && time.isBefore(END)) {
      transitions.add(transition);
      time = transition.getInstant();
    }
  }

  boolean hasFixedOffset() {
    return isKnown && transitions.isEmpty();
  }

  /** Returns whether each change is a multiple of {@code unitMicros}, at such a local time. */
  boolean preservesUnit(long unitMicros) {
    long seconds = unitMicros / DateTimes.MICROS_PER_SECOND;
    return isKnown
        && transitions.stream()
            .allMatch(
                transition ->
                    transition.getDuration().toSeconds() % seconds == 0
                        && transition.getDateTimeBefore().toLocalTime().toSecondOfDay() % seconds
                            == 0);
  }

  /** Returns whether each midnight occurs once, and no change moves a time across one. */
  boolean hasRegularMidnights() {
    return isKnown && transitions.stream().allMatch(LocalCalendar::isWithinOneDay);
  }

  /**
   * Returns whether adding {@code days} to the time moves it backwards at most once within hours:
   * either because the local time repeats, or because the resulting one was skipped.
   */
  boolean hasSeparateJumps(long days) {
    List<Instant> gaps =
        transitions.stream()
            .filter(ZoneOffsetTransition::isGap)
            .map(gap -> gap.getInstant().minus(Duration.ofDays(days)))
            .toList();
    return isKnown
        && transitions.stream()
            .allMatch(
                transition ->
                    transition.getDuration().abs().compareTo(MAX_CHANGE) <= 0
                        && (transition.isGap()
                            || gaps.stream()
                                .noneMatch(gap -> areNear(gap, transition.getInstant()))));
  }

  private static boolean areNear(Instant first, Instant second) {
    return Math.abs(first.getEpochSecond() - second.getEpochSecond()) < 4 * MAX_CHANGE.toSeconds();
  }

  private static boolean isWithinOneDay(ZoneOffsetTransition transition) {
    LocalDateTime before = transition.getDateTimeBefore();
    LocalDateTime after = transition.getDateTimeAfter();
    // A skipped local time is read as one up to the length of the gap after it.
    return Stream.of(
            before, after, transition.isGap() ? after.plus(transition.getDuration()) : after)
        .allMatch(
            time ->
                time.toLocalDate().equals(before.toLocalDate())
                    && time.toLocalTime().isAfter(LocalTime.MIDNIGHT));
  }
}
