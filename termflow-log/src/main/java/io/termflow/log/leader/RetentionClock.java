package io.termflow.log.leader;

import io.termflow.log.state.ClockLags;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogCommand.RecordClockLag;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.SteadyClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Checks the age of rows against the monotonic clock, so that no error of a wall clock makes them
 * expire early. It covers the rows of one term, and tells later terms of errors through {@link
 * ClockLags}.
 */
final class RetentionClock {
  /** Rows were stamped {@code offsetMicros} ahead of the monotonic clock at {@code lastMillis}. */
  private record Stamp(long offsetMicros, long lastMillis) {}

  private static final long RESOLUTION_MICROS = 100_000;

  private static final long MAX_CONFIRMATION_INTERVAL_MICROS = 60_000_000;

  /** The next term discounts the last interval, so that must be a small part of a short term. */
  private static final int TERM_AGE_DIVISOR = 16;

  private final EventLoop loop;
  private final long electionMillis;

  /** Rows without a {@link Stamp} are older than this. */
  private long termStartMillis;

  /** Both fields increase. An earlier stamp with a higher offset would never be the minimum. */
  private final Deque<Stamp> stamps = new ArrayDeque<>();

  private final ClockLags lags;
  private boolean isTimeConfirmed;

  /** The lowest time that this term has recorded as unconfirmed. */
  private long unconfirmedMicros = Long.MAX_VALUE;

  /** The lowest offset of a stamp or a confirmed time since the last recorded step. */
  private long minOffsetMicros = Long.MAX_VALUE;

  RetentionClock(EventLoop loop, ClockLags lags) {
    this.lags = lags;
    this.loop = loop;
    electionMillis = loop.getMonotonicMillis();
    termStartMillis = electionMillis;
  }

  /**
   * Records that rows get the time {@code timeMicros} now. Returns the commands that must share
   * their entry.
   */
  List<LogCommand> recordStamp(long timeMicros) {
    long nowMillis = loop.getMonotonicMillis();
    long offsetMicros = timeMicros - nowMillis * 1000;
    long lowestMicros = offsetMicros;
    while (!stamps.isEmpty()
        && stamps.getLast().offsetMicros() > offsetMicros - RESOLUTION_MICROS) {
      lowestMicros = Math.min(lowestMicros, stamps.removeLast().offsetMicros());
    }
    stamps.add(new Stamp(lowestMicros, nowMillis));
    minOffsetMicros = Math.min(minOffsetMicros, offsetMicros);
    if (isTimeConfirmed || timeMicros >= unconfirmedMicros) {
      return List.of();
    }
    unconfirmedMicros = lags.listUnconfirmedMicros().stream().reduce(timeMicros, Math::min);
    return List.of(
        new RecordClockLag(unconfirmedMicros, RecordClockLag.UNKNOWN, RecordClockLag.UNKNOWN));
  }

  /**
   * The rows of a partition from another group have no stamps here. Returns those of {@code
   * sourceLags} that this group must record.
   */
  List<RecordClockLag> recordAdoption(List<RecordClockLag> sourceLags) {
    termStartMillis = loop.getMonotonicMillis();
    // Under an unconfirmed time, the source has yet to record its last outage.
    return sourceLags.stream()
        .filter(
            lag ->
                !ClockLags.isConfirmation(lag)
                    || (!isTimeConfirmed && lag.endMicros() < lags.getConfirmedMicros()))
        .toList();
  }

  /** Returns the commands that bound the lag of earlier stamps, once the time is confirmed. */
  List<LogCommand> confirmStamps(Retention retention) {
    isTimeConfirmed = retention.isTimeConfirmed();
    List<LogCommand> commands = new ArrayList<>();
    if (!isTimeConfirmed) {
      return commands;
    }
    long nowMicros = retention.timeMicros();
    long offsetMicros = nowMicros - loop.getMonotonicMillis() * 1000;
    if (minOffsetMicros < offsetMicros - 2 * SteadyClock.TOLERANCE_MICROS) {
      // The negative time is a unique key that precedes every row.
      commands.add(new RecordClockLag(-nowMicros, nowMicros, offsetMicros - minOffsetMicros));
      minOffsetMicros = offsetMicros;
    }
    minOffsetMicros = Math.min(minOffsetMicros, offsetMicros);
    for (long firstMicros : lags.listUnconfirmedMicros()) {
      commands.add(new RecordClockLag(firstMicros, nowMicros, nowMicros - firstMicros));
    }
    unconfirmedMicros = Long.MAX_VALUE;
    commands.addAll(planConfirmation(nowMicros));
    return commands;
  }

  /**
   * No monotonic clock has measured the time between the last confirmation and this term. It may
   * have been a correction of late clocks, so it does not count towards the age of rows.
   */
  private List<LogCommand> planConfirmation(long nowMicros) {
    long confirmedMicros = lags.getConfirmedMicros();
    long electionMicros = nowMicros - (loop.getMonotonicMillis() - electionMillis) * 1000;
    if (electionMicros - confirmedMicros > 2 * SteadyClock.TOLERANCE_MICROS) {
      return List.of(
          new RecordClockLag(
              -confirmedMicros - 1, electionMicros, electionMicros - confirmedMicros),
          ClockLags.createConfirmation(nowMicros));
    }
    long intervalMicros =
        Math.min(MAX_CONFIRMATION_INTERVAL_MICROS, (nowMicros - electionMicros) / TERM_AGE_DIVISOR);
    return Math.abs(nowMicros - confirmedMicros) >= intervalMicros
        ? List.of(ClockLags.createConfirmation(nowMicros))
        : List.of();
  }

  /**
   * Returns the time before which rows are older than {@code retentionMillis}, which may be none.
   */
  long getCutoffMicros(Retention retention, long retentionMillis) {
    long nowMillis = loop.getMonotonicMillis();
    if (retentionMillis < 0
        || retentionMillis >= retention.timeMicros() / 1000
        || (!retention.isTimeConfirmed() && nowMillis - termStartMillis < retentionMillis)) {
      return Long.MIN_VALUE;
    }
    long nowMicros = retention.timeMicros();
    for (Stamp stamp : stamps) {
      if (nowMillis - stamp.lastMillis() < retentionMillis) {
        nowMicros = Math.min(nowMicros, nowMillis * 1000 + stamp.offsetMicros());
      }
    }
    long cutoffMicros = nowMicros - retentionMillis * 1000;
    return nowMillis - termStartMillis < retentionMillis
        ? Math.min(
            cutoffMicros, lags.correctCutoff(retention.timeMicros() - retentionMillis * 1000))
        : cutoffMicros;
  }
}
