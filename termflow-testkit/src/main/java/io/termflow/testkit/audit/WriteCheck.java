package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.Attempt;
import io.termflow.testkit.audit.Event.Purpose;
import io.termflow.testkit.audit.Event.Write;
import io.termflow.testkit.audit.Report.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks the outcomes of the writes (P6), and orders the acknowledged ones by their offsets. */
final class WriteCheck {
  record LoggedWrite(Write write, long endOffset, long acknowledgedMicros) {}

  private record WriteId(int writer, long sequence) {}

  private static final String STALE_WRITE_ID = "22023";

  private final Report report;
  private final Map<String, List<LoggedWrite>> partitions = new TreeMap<>();

  WriteCheck(History history, Report report) {
    this.report = report;
    Map<WriteId, List<Attempt>> attempts =
        history.listEvents(Attempt.class).stream()
            .collect(
                Collectors.groupingBy(
                    attempt -> new WriteId(attempt.writer(), attempt.sequence())));
    for (Write write : history.listEvents(Write.class)) {
      checkOutcome(
          write, attempts.getOrDefault(new WriteId(write.writer(), write.sequence()), List.of()));
    }
    partitions.forEach(this::checkOffsets);
  }

  /** Returns the writes of each {@code TABLE:PARTITION}, in the order of the log. */
  Map<String, List<LoggedWrite>> getPartitions() {
    return partitions;
  }

  private void checkOutcome(Write write, List<Attempt> attempts) {
    Attempt outcome = null;
    for (Attempt attempt : attempts) {
      if (Client.isRetryable(attempt.sqlState())
          || attempt.sqlState().equals(WriteClient.DISK_FULL)) {
        report.addCount("write attempts retried after " + attempt.sqlState(), 1);
        continue;
      }
      String expectedSqlState =
          attempt.purpose() == Purpose.STALE ? STALE_WRITE_ID : write.kind().getExpectedSqlState();
      if (!attempt.sqlState().equals(expectedSqlState)) {
        report.addViolation(
            Rule.P6_WRONG_OUTCOME,
            attempt.endMicros(),
            write + " must end with SQLSTATE \"" + expectedSqlState + "\": " + attempt);
      }
      if (attempt.purpose() == Purpose.FIRST) {
        outcome = attempt;
      } else if (attempt.purpose() == Purpose.STALE) {
        report.addCount("writes sent with an older id", 1);
      } else {
        report.addCount("writes repeated", 1);
        if (outcome == null || !attempt.position().equals(outcome.position())) {
          report.addViolation(
              Rule.P6_LOST_OR_REPEATED, attempt.endMicros(), attempt + " differs from " + outcome);
        }
      }
    }
    if (outcome == null) {
      report.addViolation(
          Rule.INCOMPLETE_HISTORY,
          write.startMicros(),
          write + " has no outcome after " + attempts.size() + " attempts");
    } else if (outcome.position().isEmpty()) {
      report.addCount("writes that must leave nothing", 1);
    } else {
      String[] position = outcome.position().split(":", -1);
      partitions
          .computeIfAbsent(
              (write.kind().isKeyed() ? Rows.ACCOUNTS : Rows.EVENTS) + ":" + position[0],
              _ -> new ArrayList<>())
          .add(new LoggedWrite(write, Long.parseLong(position[1]), outcome.endMicros()));
      report.addCount("writes acknowledged", 1);
      report.addCount("rows acknowledged", write.rowCount());
      if (write.rowCount() >= WriteClient.LARGE_ROW_COUNT) {
        report.addCount("writes of several blocks acknowledged", 1);
      }
    }
  }

  /** The acknowledged writes of an append-only partition must cover its offsets exactly once. */
  private void checkOffsets(String partition, List<LoggedWrite> writes) {
    // The sort is stable, which keeps a keyed writer's order among statements that change no row.
    writes.sort(Comparator.comparingLong(LoggedWrite::endOffset));
    long offset = 0;
    long latestStartMicros = 0;
    for (LoggedWrite logged : writes) {
      Write write = logged.write();
      if (!write.kind().isKeyed() && logged.endOffset() != offset + write.rowCount()) {
        report.addViolation(
            Rule.P6_LOST_OR_REPEATED,
            logged.acknowledgedMicros(),
            logged + " follows offset " + offset + " of " + partition);
      }
      if (logged.acknowledgedMicros() < latestStartMicros) {
        report.addViolation(
            Rule.P6_LOST_OR_REPEATED,
            logged.acknowledgedMicros(),
            logged + " follows a later write in " + partition);
      }
      offset = logged.endOffset();
      latestStartMicros = Math.max(latestStartMicros, write.startMicros());
    }
  }
}
