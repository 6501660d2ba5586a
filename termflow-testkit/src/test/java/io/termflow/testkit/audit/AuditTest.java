package io.termflow.testkit.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.cli.cluster.Ports;
import io.termflow.testkit.audit.Event.Attempt;
import io.termflow.testkit.audit.Event.Read;
import io.termflow.testkit.audit.Event.ReadKind;
import io.termflow.testkit.audit.Event.Status;
import io.termflow.testkit.audit.Report.Rule;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Audits a cluster under faults, and then falsifies that history in one way per test. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class AuditTest {
  private static final String VIEW = Rows.PREFIX + "totals_0";
  private static final long SECOND_MICROS = 1_000_000;

  private static History history;
  private static Read firstRead;
  private static Read lastRead;
  private static Status lastStatus;

  /** A time that no fault affects. */
  private static long laterMicros;

  @BeforeAll
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  static void recordHistory(@TempDir Path directory) throws Exception {
    Path historyFile = directory.resolve("history.gz");
    AuditCommand.recordLocalHistory(
        directory.resolve("cluster"),
        Ports.findFreeRange(2),
        historyFile,
        new Workload.Options(1, 20, 500, 1, 200, true));
    history = new History(HistoryFile.readEvents(historyFile));
    List<Read> reads =
        history.listEvents(Read.class).stream()
            .filter(
                read ->
                    read.view().equals(VIEW)
                        && read.kind() != ReadKind.PLAIN
                        && !read.rows().isEmpty())
            .toList();
    firstRead = reads.getFirst();
    lastRead = reads.getLast();
    lastStatus =
        history.listEvents(Status.class).stream()
            .filter(status -> status.view().equals(VIEW))
            .toList()
            .getLast();
    laterMicros = lastRead.endMicros() + 1000 * SECOND_MICROS;
  }

  /** A commit gap depends on idle cores, so the script audit_under_faults.py enforces it. */
  @Test
  void promisesHoldUnderFaults() {
    Report report = history.checkPromises();
    assertTrue(
        report.getBrokenRules().stream().allMatch(Rule.P4_COMMIT_GAP::equals), report::toString);
    for (String name :
        List.of(
            "writes acknowledged",
            "writes of several blocks acknowledged",
            "epochs compared with the model",
            "table scans compared",
            "pipelines compared",
            "subscriber epochs compared",
            "dependent view epochs compared",
            "term changes")) {
      assertTrue(report.getMeasurement(name) > 0, name);
    }
  }

  @Test
  void wrongResultIsFound() {
    assertFound(
        Rule.P1_WRONG_RESULT,
        createRead(
            ReadKind.PINNED, 0, lastRead.epoch() + 1, lastRead.offsets(), lastRead.rows() + "0"));
    assertFound(
        Rule.P1_EPOCH_REDEFINED,
        createRead(ReadKind.PINNED, 0, lastRead.epoch(), lastRead.offsets(), firstRead.rows()));
  }

  @Test
  void olderEpochIsFound() {
    assertFound(
        Rule.P3_EPOCH_DECREASED,
        createRead(ReadKind.PINNED, 0, firstRead.epoch(), firstRead.offsets(), firstRead.rows()));
    assertFound(
        Rule.P3_EPOCH_DECREASED,
        createRead(
            ReadKind.PINNED, 0, lastRead.epoch() + 1, firstRead.offsets(), firstRead.rows()));
    assertFound(
        Rule.P3_STALE_AFTER_FLUSH,
        createRead(ReadKind.FRESH, 0, firstRead.epoch(), firstRead.offsets(), firstRead.rows()));
    // The reads around it must follow every recorded epoch, and a subscriber can be ahead of
    // lastRead.
    long epoch = lastRead.epoch() + 1000;
    Read before = createRead(ReadKind.PINNED, 0, epoch, lastRead.offsets(), lastRead.rows());
    Read after = createRead(ReadKind.PINNED, 2, epoch, lastRead.offsets(), lastRead.rows());
    assertFound(
        Rule.P1_WRONG_RESULT,
        before,
        createRead(ReadKind.PLAIN, 1, -1, "", firstRead.rows()),
        after);
    assertEquals(
        history.checkPromises().countViolations(Rule.P1_WRONG_RESULT),
        checkWithEvents(before, createRead(ReadKind.PLAIN, 1, -1, "", lastRead.rows()), after)
            .countViolations(Rule.P1_WRONG_RESULT));
  }

  @Test
  void changedPinIsFound() {
    assertFound(
        Rule.P3_PIN_CHANGED,
        new Read(
            VIEW,
            ReadKind.PINNED,
            0,
            laterMicros,
            laterMicros,
            lastRead.epoch(),
            lastRead.epochSecond(),
            lastRead.offsets(),
            lastRead.rows(),
            firstRead.rows()));
  }

  @Test
  void failedReadIsFound() {
    assertFound(
        Rule.P3_READ_FAILED,
        new Event.FailedRead(
            VIEW, ReadKind.PLAIN, 0, laterMicros, laterMicros, laterMicros, "57P03", ""));
    assertFound(
        Rule.P3_UNEXPECTED_ERROR,
        new Event.FailedRead(
            VIEW, ReadKind.PLAIN, 0, laterMicros, laterMicros, laterMicros, "XX000", ""));
  }

  @Test
  void disturbedViewIsFound() {
    assertFound(Rule.P4_COMMIT_GAP, readNextEpoch(0), readNextEpoch(3));
    assertFound(Rule.P4_TERM_CHANGED, createStatus("RUNNING", lastStatus.term() + 1));
    assertFound(Rule.P2_TERM_DECREASED, createStatus("RUNNING", lastStatus.term() - 1));
  }

  @Test
  void plannedChangeExcusesOnlyItsOwnMoves() {
    long term = lastStatus.term() + 1;
    for (String cause : List.of("rebalance", "draining another-worker")) {
      assertFound(
          Rule.P4_TERM_CHANGED,
          new Event.Fault(laterMicros, laterMicros, "drain", "drained-worker"),
          new Event.Fault(laterMicros, laterMicros, "join", "unused-worker"),
          new Status("moved", laterMicros, laterMicros, "RUNNING", term - 1, "drained-worker", ""),
          new Status("moved", laterMicros, laterMicros, "RUNNING", term, "old-worker", ""),
          new Event.Reset("moved", term, "FINISHED", cause));
    }
    assertFound(
        Rule.P4_COMMIT_GAP,
        new Event.Fault(laterMicros, laterMicros, "drain", lastStatus.members()),
        readNextEpoch(0),
        readNextEpoch(3));
  }

  @Test
  void unfinishedResetIsFound() {
    assertFound(Rule.P5_RESET_UNFINISHED, createStatus("RESETTING", lastStatus.term()));
    assertFound(
        Rule.P5_RESET_UNFINISHED, new Event.Reset(VIEW, lastStatus.term(), "SUPERSEDED", ""));
  }

  @Test
  void tornWriteIsFound() {
    int separatorIndex = lastRead.offsets().lastIndexOf(':') + 1;
    String offsets =
        lastRead.offsets().substring(0, separatorIndex)
            + (Long.parseLong(lastRead.offsets().substring(separatorIndex)) + 1);
    assertFound(
        Rule.P6_TORN_WRITE,
        createRead(ReadKind.PINNED, 0, lastRead.epoch() + 1, offsets, lastRead.rows()));
  }

  @Test
  void lostOrRepeatedWriteIsFound() {
    Attempt attempt =
        history.listEvents(Attempt.class).stream()
            .filter(
                candidate ->
                    candidate.writer() == Rows.KEYED_WRITER_COUNT
                        && !candidate.position().isEmpty())
            .findFirst()
            .orElseThrow();
    assertFound(
        Rule.P6_LOST_OR_REPEATED,
        createAttempt(attempt, attempt.sequence(), Event.Purpose.REPEAT, attempt.position() + "0"));
    assertFound(
        Rule.P6_WRONG_OUTCOME,
        createAttempt(attempt, attempt.sequence(), Event.Purpose.STALE, attempt.position()));
    var lostWrite =
        new Event.Write(attempt.writer(), Long.MAX_VALUE, Event.WriteKind.COPY, 1, 2, laterMicros);
    assertFound(Rule.INCOMPLETE_HISTORY, lostWrite);
    assertFound(
        Rule.P6_LOST_OR_REPEATED,
        lostWrite,
        createAttempt(attempt, Long.MAX_VALUE, Event.Purpose.FIRST, attempt.position()));
    assertFound(
        Rule.P6_LOST_OR_REPEATED, new Event.TableScan(ViewShape.TOTALS, 0, firstRead.rows()));
  }

  @Test
  void wrongChangeIsFound() {
    long nextEpoch = lastRead.epoch() + 1000;
    assertFound(
        Rule.P1_WRONG_RESULT,
        new Event.SubscribedEpoch(VIEW, laterMicros, lastRead.epoch(), firstRead.rows()));
    assertFound(
        Rule.P3_EPOCH_DECREASED,
        new Event.SubscribedEpoch(VIEW, laterMicros, firstRead.epoch(), firstRead.rows()));
    assertFound(
        Rule.P3_EPOCH_DECREASED,
        new Event.SubscribedEpoch(VIEW, laterMicros, nextEpoch, lastRead.rows()),
        repeatLastEpoch());
    assertFound(
        Rule.P1_WRONG_RESULT,
        new Read(
            Rows.PREFIX + "dependent",
            ReadKind.PINNED,
            0,
            laterMicros,
            laterMicros,
            nextEpoch,
            lastRead.epochSecond(),
            VIEW + ":0:" + lastRead.epoch(),
            firstRead.rows(),
            ReadClient.SAME_ROWS));
  }

  @Test
  void wrongPipelineIsFound() {
    long sequence = Long.MAX_VALUE;
    assertFound(Rule.P6_LOST_OR_REPEATED, new Event.Pipeline(sequence, 3, 3, laterMicros, ""));
    assertFound(Rule.P6_WRONG_OUTCOME, new Event.Pipeline(sequence, 3, 0, laterMicros, ""));
    assertFound(
        Rule.P6_LOST_OR_REPEATED,
        new Event.Pipeline(sequence, 3, 1, laterMicros, "08006"),
        new Event.StoredPipeline(sequence, 3, 2, 2, 2));
    assertFound(Rule.P6_LOST_OR_REPEATED, new Event.StoredPipeline(sequence, 2, 2, 2, 2));
    assertFound(Rule.P6_LOST_OR_REPEATED, new Event.StoredPipeline(sequence, 3, 2, 2, 4));
    assertFound(Rule.P6_TORN_WRITE, new Event.StoredPipeline(sequence, 3, 2, 1, 2));
    assertFound(
        Rule.P6_LOST_OR_REPEATED,
        new Event.Pipeline(sequence, 3, 2, laterMicros, "23502"),
        new Event.StoredPipeline(sequence, 2, 1, 2, 2));
    assertFound(
        Rule.P6_LOST_OR_REPEATED,
        new Event.Pipeline(sequence, 3, 3, laterMicros, "08006"),
        new Event.StoredPipeline(sequence, 2, 1, 2, 2));
  }

  private static Report checkWithEvents(Event... addedEvents) {
    return new History(Stream.concat(history.events().stream(), Stream.of(addedEvents)).toList())
        .checkPromises();
  }

  private static void assertFound(Rule rule, Event... addedEvents) {
    Report report = checkWithEvents(addedEvents);
    assertTrue(
        report.countViolations(rule) > history.checkPromises().countViolations(rule),
        rule + " was not found in\n" + report);
  }

  private static Read createRead(
      ReadKind kind, int delaySeconds, long epoch, String offsets, String rows) {
    long startMicros = laterMicros + delaySeconds * SECOND_MICROS;
    return new Read(
        VIEW,
        kind,
        0,
        startMicros,
        startMicros + 1,
        epoch,
        lastRead.epochSecond(),
        offsets,
        rows,
        ReadClient.SAME_ROWS);
  }

  private static Read readNextEpoch(int delaySeconds) {
    return createRead(
        ReadKind.PINNED, delaySeconds, lastRead.epoch() + 1, lastRead.offsets(), lastRead.rows());
  }

  private static Read repeatLastEpoch() {
    return createRead(ReadKind.PINNED, 1, lastRead.epoch(), lastRead.offsets(), lastRead.rows());
  }

  private static Status createStatus(String state, long term) {
    return new Status(VIEW, laterMicros, laterMicros, state, term, lastStatus.members(), "");
  }

  private static Attempt createAttempt(
      Attempt template, long sequence, Event.Purpose purpose, String position) {
    return new Attempt(
        template.writer(), sequence, purpose, 0, laterMicros, laterMicros, position, "", "");
  }
}
