package io.termflow.benchmark.report;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SystemTables.Reset;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.fault.Fault;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The terms that the workload's {@code views} started during a run, but during none of its faults.
 */
public record ResetsWithoutFault(
    List<String> views,
    Map<String, ViewStatus> viewsBefore,
    Map<String, ViewStatus> viewsAfter,
    List<Reset> resets,
    List<Fault> faults) {
  long countViews() {
    return views.stream().filter(view -> streamTerms(view).findAny().isPresent()).count();
  }

  /** Counts the resets by the part of the run in which they started, and by their cause. */
  Map<String, Long> countCauses(Instant loadStart, Report.Settings settings) {
    return views.stream()
        .flatMap(this::streamResets)
        .collect(
            Collectors.groupingBy(
                reset ->
                    describePhase(Duration.between(loadStart, reset.startTime()), settings)
                        + ": "
                        + reset.cause().replaceAll("\\d+", "N"),
                TreeMap::new,
                Collectors.counting()));
  }

  private static String describePhase(Duration sinceLoadStart, Report.Settings settings) {
    double seconds = sinceLoadStart.toMillis() / 1e3;
    if (seconds < settings.warmUpSeconds()) {
      return "warm-up";
    }
    return seconds < settings.seconds() ? "load" : "after the load";
  }

  private Stream<Reset> streamResets(String view) {
    List<Long> terms = streamTerms(view).boxed().toList();
    return resets.stream()
        .filter(reset -> reset.view().equals(view) && terms.contains(reset.term()));
  }

  private LongStream streamTerms(String view) {
    return LongStream.rangeClosed(getTerm(viewsBefore, view) + 1, getTerm(viewsAfter, view))
        .filter(
            term ->
                faults.stream()
                    .noneMatch(
                        fault ->
                            term > getTerm(fault.viewsBefore(), view)
                                && term <= getTerm(fault.viewsAfter(), view)));
  }

  private static long getTerm(Map<String, ViewStatus> statuses, String view) {
    return requireNonNull(statuses.get(view), view).term();
  }
}
