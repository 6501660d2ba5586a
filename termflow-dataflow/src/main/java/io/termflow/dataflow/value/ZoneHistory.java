package io.termflow.dataflow.value;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of regions before 1970. The runtime gives all regions that agree since then the
 * history of one of them; Joda-Time, like PostgreSQL, has the history of each.
 */
public final class ZoneHistory {
  private static final long MICROS_PER_MILLI = 1000;

  /** Aliases that PostgreSQL resolves as the runtime does, and Joda-Time does not. */
  private static final Set<String> RUNTIME_ALIASES =
      Set.of(
          "Africa/Asmera",
          "Africa/Timbuktu",
          "America/Coral_Harbour",
          "America/Kralendijk",
          "America/Lower_Princes",
          "America/Marigot",
          "America/St_Barthelemy",
          "America/Virgin",
          "Antarctica/South_Pole",
          "Arctic/Longyearbyen",
          "Atlantic/Jan_Mayen",
          "Iceland",
          "Pacific/Ponape",
          "Pacific/Truk",
          "Pacific/Yap");

  private ZoneHistory() {}

  /** Returns whether the runtime has another offset for {@code zone} at some time before 1970. */
  public static boolean differsFromRuntime(ZoneId zone) {
    DateTimeZone history = findHistory(zone);
    if (history == null) {
      return false;
    }
    ZoneRules rules = zone.getRules();
    List<Instant> times = new ArrayList<>();
    rules.getTransitions().forEach(transition -> times.add(transition.getInstant().minusMillis(1)));
    for (long millis = -1, laterMillis = 0;
        millis < laterMillis;
        laterMillis = millis, millis = history.previousTransition(millis)) {
      times.add(Instant.ofEpochMilli(millis));
    }
    return times.stream()
        .anyMatch(
            time ->
                time.isBefore(Instant.EPOCH)
                    && history.getOffset(time.toEpochMilli()) / 1000
                        != rules.getOffset(time).getTotalSeconds());
  }

  static @Nullable DateTimeZone findHistory(ZoneId zone) {
    return zone instanceof ZoneOffset || RUNTIME_ALIASES.contains(zone.getId())
        ? null
        : DateTimeZone.getProvider().getZone(zone.getId());
  }

  static long getOffset(long utcMicros, DateTimeZone history) {
    return history.getOffset(Math.floorDiv(utcMicros, MICROS_PER_MILLI)) * MICROS_PER_MILLI;
  }

  /** See {@link DateTimes#toUtc}. */
  static long toUtc(long localMicros, DateTimeZone history) {
    long earlierMicros = localMicros - DateTimes.MICROS_PER_DAY;
    long transitionMicros =
        history.nextTransition(Math.floorDiv(earlierMicros, MICROS_PER_MILLI)) * MICROS_PER_MILLI;
    long utcMicros = localMicros - getOffset(transitionMicros, history);
    return utcMicros >= transitionMicros
        ? utcMicros
        : localMicros - getOffset(earlierMicros, history);
  }
}
