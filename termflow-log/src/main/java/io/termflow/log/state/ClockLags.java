package io.termflow.log.state;

import io.termflow.log.state.LogCommand.RecordClockLag;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The periods in which rows may have been stamped by a clock that was behind. */
public final class ClockLags {
  /** Each leader can add a record. Beyond this count, the one with the smallest lag is removed. */
  private static final int MAX_RECORD_COUNT = 256;

  /**
   * The key of the record without a lag, whose end is the last time that a leader has confirmed.
   */
  private static final long CONFIRMATION_KEY = Long.MIN_VALUE / 2;

  private final NavigableMap<Long, RecordClockLag> lagsByFirstMicros = new TreeMap<>();

  public static RecordClockLag createConfirmation(long timeMicros) {
    return new RecordClockLag(CONFIRMATION_KEY, timeMicros, 0);
  }

  public static boolean isConfirmation(RecordClockLag lag) {
    return lag.firstMicros() == CONFIRMATION_KEY;
  }

  /** Returns the time of the last confirmation, or {@link Long#MAX_VALUE} without one. */
  public long getConfirmedMicros() {
    RecordClockLag confirmation = lagsByFirstMicros.get(CONFIRMATION_KEY);
    return confirmation == null ? Long.MAX_VALUE : confirmation.endMicros();
  }

  void addLag(RecordClockLag lag) {
    lagsByFirstMicros.put(lag.firstMicros(), lag);
    if (lagsByFirstMicros.size() > MAX_RECORD_COUNT) {
      lagsByFirstMicros.remove(
          Collections.min(
                  lagsByFirstMicros.tailMap(CONFIRMATION_KEY, false).values(),
                  Comparator.comparingLong(RecordClockLag::lagMicros))
              .firstMicros());
    }
  }

  void replaceLags(List<RecordClockLag> lags) {
    lagsByFirstMicros.clear();
    lags.forEach(this::addLag);
  }

  public List<RecordClockLag> listLags() {
    return List.copyOf(lagsByFirstMicros.values());
  }

  /** Returns the first row times of the periods whose lag is still unknown, in ascending order. */
  public List<Long> listUnconfirmedMicros() {
    return lagsByFirstMicros.values().stream()
        .filter(lag -> lag.endMicros() == RecordClockLag.UNKNOWN)
        .map(RecordClockLag::firstMicros)
        .toList();
  }

  /** Returns the row time below which all rows were really written before {@code cutoffMicros}. */
  public long correctCutoff(long cutoffMicros) {
    long correctedMicros = cutoffMicros;
    for (RecordClockLag lag :
        listLags().stream()
            .sorted(Comparator.comparingLong(RecordClockLag::endMicros).reversed())
            .toList()) {
      if (lag.firstMicros() <= correctedMicros && correctedMicros < lag.endMicros()) {
        correctedMicros = Math.max(lag.firstMicros() - 1, correctedMicros - lag.lagMicros());
      }
    }
    return correctedMicros;
  }
}
