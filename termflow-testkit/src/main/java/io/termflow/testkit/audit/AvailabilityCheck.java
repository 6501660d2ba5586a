package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.End;
import io.termflow.testkit.audit.Event.FailedRead;
import io.termflow.testkit.audit.Event.Frontend;
import io.termflow.testkit.audit.Event.Read;
import io.termflow.testkit.audit.Event.ReadKind;
import io.termflow.testkit.audit.Event.Reset;
import io.termflow.testkit.audit.Event.Status;
import io.termflow.testkit.audit.Report.Rule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that reads succeed (P3), that unaffected views continue (P4) and that resets end (P5). */
final class AvailabilityCheck {
  /** The 2 s that P4 allows, plus the usual time between two epochs. */
  private static final long MAX_COMMIT_GAP_MICROS = 2_250_000;

  private static final long PIN_MICROS = 30_000_000;

  private final History history;
  private final Report report;
  private final FaultTimeline faults;
  private final List<Reset> resets;

  AvailabilityCheck(History history, Report report) {
    this.history = history;
    this.report = report;
    faults = new FaultTimeline(history);
    resets = history.listEvents(Reset.class);
  }

  void checkAvailability() {
    history
        .listEvents(Event.Fault.class)
        .forEach(fault -> report.addCount("faults: " + fault.kind(), 1));
    List<Frontend> frontends = history.listEvents(Frontend.class);
    history.listEvents(FailedRead.class).forEach(read -> checkFailedRead(read, frontends));
    Map<String, List<Read>> reads =
        history.listEvents(Read.class).stream()
            .filter(read -> read.kind() == ReadKind.PINNED)
            .collect(Collectors.groupingBy(Read::view));
    history.listEvents(Status.class).stream()
        .collect(Collectors.groupingBy(Status::view))
        .forEach(
            (view, statuses) -> {
              checkTerms(statuses);
              checkCommitGaps(statuses, reads.getOrDefault(view, List.of()));
              checkResets(statuses.getLast());
            });
    List<End> ends = history.listEvents(End.class);
    if (ends.isEmpty() || reads.isEmpty()) {
      report.addViolation(Rule.INCOMPLETE_HISTORY, 0, "the history has no end or no read");
    } else if (!ends.getFirst().error().isEmpty()) {
      report.addViolation(
          Rule.P5_RESET_UNFINISHED,
          ends.getFirst().endMicros(),
          "the cluster did not recover: " + ends.getFirst().error());
    }
  }

  private void checkFailedRead(FailedRead read, List<Frontend> frontends) {
    List<String> frontendIds =
        frontends.stream()
            .filter(frontend -> frontend.index() == read.frontend())
            .map(Frontend::nodeId)
            .toList();
    if (!Client.isRetryable(read.sqlState())
        && !(read.view().isEmpty() && read.sqlState().equals(WriteClient.DISK_FULL))) {
      report.addViolation(Rule.P3_UNEXPECTED_ERROR, read.endMicros(), read.toString());
    } else if (read.view().isEmpty()) {
      report.addCount("other statements with a retryable error", 1);
    } else if (faults.hasFault(frontendIds, read.idleSinceMicros(), read.endMicros())) {
      report.addCount("failed reads allowed: the frontend had a fault", 1);
    } else if (faults.lacksQuorum("coordinator", read.startMicros(), read.endMicros())) {
      report.addCount("failed reads allowed: no quorum of coordinators", 1);
    } else if (faults.mayLackCheckpoint(read.startMicros(), read.endMicros())) {
      report.addCount("failed reads allowed: workers of two hosts had a fault", 1);
    } else if (read.sqlState().equals("40001")
        && read.endMicros() - read.startMicros() > PIN_MICROS) {
      report.addCount("failed reads allowed: the pin expired", 1);
    } else {
      report.addViolation(Rule.P3_READ_FAILED, read.endMicros(), read.toString());
    }
  }

  /**
   * A term may end only if a member had a fault between the term's first observation and the next
   * term's. Each such member also allows one later move of the view to a worker that has returned;
   * {@link #checkCommitGaps} allows it no extra time for that.
   */
  private void checkTerms(List<Status> statuses) {
    Status previous = statuses.getFirst();
    int allowedMoveCount = 0;
    Set<String> usedJoinedWorkers = new HashSet<>();
    for (Status status : statuses) {
      if (status.state().equals("SUSPENDED")) {
        report.addViolation(Rule.P5_RESET_UNFINISHED, status.endMicros(), status.toString());
      }
      if (status.term() < previous.term()) {
        report.addViolation(
            Rule.P2_TERM_DECREASED, status.endMicros(), status + " follows " + previous);
      } else if (status.term() > previous.term()) {
        report.addCount("term changes", 1);
        long endMicros = status.endMicros();
        // The monitor may have been waiting for a frontend or a quorum, so the change may be older.
        long startMicros =
            previous.state().equals("RUNNING") ? status.startMicros() : previous.startMicros();
        long nextTerm = previous.term() + 1;
        List<String> causes =
            resets.stream()
                .filter(reset -> reset.view().equals(status.view()) && reset.term() == nextTerm)
                .map(Reset::cause)
                .toList();
        List<String> names = listNames(previous);
        if (faults.hasFault(names, startMicros, endMicros)) {
          for (String member : names.subList(1, names.size())) {
            allowedMoveCount += faults.hasFault(List.of(member), startMicros, endMicros) ? 1 : 0;
          }
        } else if (status.term() == nextTerm
            && causes.size() == 1
            && faults.isDrainCause(causes.getFirst(), startMicros, endMicros)) {
          report.addCount("moves off a drained worker", 1);
        } else if (status.term() == nextTerm
            && causes.equals(List.of("rebalance"))
            && usedJoinedWorkers.addAll(
                faults.listJoinedWorkers(endMicros).stream()
                    .filter(worker -> listNames(status).contains(worker) && !names.contains(worker))
                    .toList())) {
          report.addCount("moves to an added worker", 1);
        } else if (allowedMoveCount > 0
            && status.term() == nextTerm
            && causes.equals(List.of("rebalance"))) {
          allowedMoveCount--;
          report.addCount("moves of views that had a failed member", 1);
        } else if (!previous.members().isEmpty()) {
          report.addViolation(
              Rule.P4_TERM_CHANGED,
              endMicros,
              "no member had a fault in " + previous + "; " + causes);
        }
      }
      previous = status;
    }
  }

  /**
   * An epoch was the newest from the end of its first read until at least the start of its last
   * one.
   */
  private void checkCommitGaps(List<Status> statuses, List<Read> reads) {
    reads.stream()
        .collect(Collectors.groupingBy(Read::epoch))
        .forEach(
            (epoch, epochReads) -> {
              long startMicros = epochReads.stream().mapToLong(Read::endMicros).min().orElseThrow();
              long endMicros = epochReads.stream().mapToLong(Read::startMicros).max().orElseThrow();
              long gapMillis = (endMicros - startMicros) / 1000;
              if (gapMillis <= 0) {
                return;
              }
              List<String> names = new ArrayList<>();
              for (int index = 0; index < statuses.size(); index++) {
                if (statuses.get(index).startMicros() <= endMicros
                    && (index == statuses.size() - 1
                        || statuses.get(index + 1).endMicros() >= startMicros)) {
                  names.addAll(listNames(statuses.get(index)));
                }
              }
              if (faults.lacksQuorum("coordinator", startMicros, endMicros)
                  || faults.lacksQuorum("log", startMicros, endMicros)) {
                report.addMaximum("longest commit gap without a quorum, ms", gapMillis);
              } else if (faults.hasFault(names, startMicros, endMicros)) {
                report.addMaximum("longest commit gap with a failed member, ms", gapMillis);
              } else {
                report.addMaximum("longest commit gap without a failed member, ms", gapMillis);
                if (endMicros - startMicros > MAX_COMMIT_GAP_MICROS) {
                  report.addViolation(
                      Rule.P4_COMMIT_GAP,
                      startMicros,
                      names + " stayed at epoch " + epoch + " for " + gapMillis + " ms");
                }
              }
            });
  }

  private void checkResets(Status last) {
    if (!last.state().equals("RUNNING")) {
      report.addViolation(Rule.P5_RESET_UNFINISHED, last.endMicros(), "the final state is " + last);
    }
    for (Reset reset : resets) {
      if (reset.view().equals(last.view())) {
        report.addCount("resets " + reset.outcome(), 1);
        if (!reset.outcome().equals("FINISHED")
            && !(reset.outcome().equals("SUPERSEDED") && reset.term() < last.term())) {
          report.addViolation(Rule.P5_RESET_UNFINISHED, last.endMicros(), reset + " in " + last);
        }
      }
    }
  }

  /** Returns the view's name, which a requested reset targets, and its members. */
  private static List<String> listNames(Status status) {
    return List.of((status.view() + "," + status.members()).split(",", -1));
  }
}
