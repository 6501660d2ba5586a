package io.termflow.benchmark.report;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.fault.Criterion;
import io.termflow.benchmark.fault.Fault;
import io.termflow.benchmark.fault.Scenario;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.Read;
import io.termflow.benchmark.history.ViewHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** Collects the reads that overlap one fault, and evaluates its scenario's criteria. */
final class FaultAnalysis {
  /**
   * A view is fresh again once a read is no staler than this, or than the steady 99th percentile.
   */
  private static final double FRESH_SECONDS = 0.5;

  /** A view that never lagged by this much has no catch-up speed. */
  private static final double MIN_BACKLOG_SECONDS = 3;

  private static final double CAUGHT_UP_SECONDS = 1;

  private static final long SETTLE_NANOS = 5_000_000_000L;

  private final Fault fault;
  private final boolean hasFreshness;
  private final Durations settled = new Durations();
  private final Durations unaffected = new Durations();
  private final Durations affectedNowAge = new Durations();
  private final Map<String, List<Staleness>> affected = new TreeMap<>();
  private final Set<String> unaffectedViews = new TreeSet<>();
  private long failedReadCount;

  FaultAnalysis(Fault fault, History history, boolean hasFreshness) {
    this.fault = fault;
    this.hasFreshness = hasFreshness;
    history.getViews().stream()
        .map(ViewHistory::getView)
        .filter(view -> !fault.affectedViews().contains(view))
        .forEach(unaffectedViews::add);
    fault.affectedViews().forEach(view -> affected.put(view, new ArrayList<>()));
  }

  boolean overlapsRead(Read read) {
    return read.responseNanos() >= fault.startNanos() && read.scheduledNanos() <= fault.endNanos();
  }

  boolean isAffected(String view) {
    return affected.containsKey(view);
  }

  void addRead(String view, Staleness staleness, long nowAgeNanos) {
    failedReadCount += staleness.read().epoch() == null ? 1 : 0;
    if (staleness.read().scheduledNanos() >= fault.lastFailureNanos() + SETTLE_NANOS) {
      settled.addNanos(staleness.nanos());
    }
    List<Staleness> series = affected.get(view);
    if (series == null) {
      unaffected.addNanos(staleness.nanos());
    } else {
      series.add(staleness);
      affectedNowAge.addNanos(nowAgeNanos);
    }
  }

  /**
   * Returns the seconds of input that a view committed per second, from the last failure until it
   * has caught up.
   */
  private double computeCatchUpSpeed(List<Staleness> series) {
    long freshNanos =
        series.stream()
            .filter(
                read ->
                    read.read().responseNanos() > fault.lastFailureNanos()
                        && read.nanos() / 1e9 <= CAUGHT_UP_SECONDS)
            .mapToLong(read -> read.read().responseNanos())
            .findFirst()
            .orElse(fault.endNanos());
    ToLongFunction<Long> findCommittedNanos =
        timeNanos ->
            series.stream()
                .filter(read -> read.read().responseNanos() <= timeNanos)
                .mapToLong(read -> read.read().responseNanos() - read.nanos())
                .max()
                .orElse(fault.startNanos());
    return (double)
            (findCommittedNanos.applyAsLong(freshNanos)
                - findCommittedNanos.applyAsLong(fault.lastFailureNanos()))
        / Math.max(1, freshNanos - fault.lastFailureNanos());
  }

  Report.FaultSummary summarize(double steadyP99Seconds) {
    List<Report.AffectedView> views = new ArrayList<>();
    double freshAfterSeconds = 0;
    List<Double> catchUpSpeeds = new ArrayList<>();
    for (Map.Entry<String, List<Staleness>> entry : affected.entrySet()) {
      String view = entry.getKey();
      // The first read is left out of the growth between reads, since probing may have begun only
      // with it.
      long maxNanos =
          Math.max(
              entry.getValue().stream().mapToLong(Staleness::nanos).max().orElse(0),
              entry.getValue().stream()
                  .skip(1)
                  .mapToLong(Staleness::beforeResponseNanos)
                  .max()
                  .orElse(0));
      views.add(
          new Report.AffectedView(
              view,
              requireNonNull(fault.viewsBefore().get(view)).term(),
              requireNonNull(fault.viewsAfter().get(view)).term(),
              (fault.runningNanos().getOrDefault(view, fault.startNanos()) - fault.startNanos())
                  / 1e9,
              maxNanos / 1e9));
      long runningNanos =
          Math.max(fault.lastFailureNanos(), fault.runningNanos().getOrDefault(view, 0L));
      long freshNanos =
          entry.getValue().stream()
              .filter(
                  read ->
                      read.read().responseNanos() >= runningNanos
                          && read.nanos() / 1e9 <= Math.max(FRESH_SECONDS, steadyP99Seconds))
              .mapToLong(read -> read.read().responseNanos())
              .findFirst()
              .orElse(fault.endNanos());
      if (maxNanos / 1e9 >= MIN_BACKLOG_SECONDS) {
        catchUpSpeeds.add(computeCatchUpSpeed(entry.getValue()));
      }
      freshAfterSeconds =
          Math.max(freshAfterSeconds, (freshNanos - fault.lastFailureNanos()) / 1e9);
    }
    double maxSeconds =
        views.stream().mapToDouble(Report.AffectedView::maxStalenessSeconds).max().orElse(0);
    double extraP99Seconds = Math.max(0, unaffected.getSeconds(99) - steadyP99Seconds);
    double extraMaxSeconds = Math.max(0, unaffected.getMaxSeconds() - steadyP99Seconds);
    List<Criterion> criteria = new ArrayList<>(fault.criteria());
    switch (fault.scenario()) {
      case KILL ->
          criteria.addAll(
              List.of(
                  Criterion.createMaximum("T1 worst affected staleness (s)", maxSeconds, 0.5),
                  Criterion.createMaximum("T4 views reset by one worker", views.size(), 8)));
      case FREEZE ->
          criteria.add(
              Criterion.createMaximum(
                  "T2 worst affected staleness (s)", maxSeconds, hasFreshness ? 0.75 : 2.25));
      case STORM ->
          criteria.add(
              Criterion.createMaximum("T9 fresh after the last fault (s)", freshAfterSeconds, 2));
      case OVERLAP ->
          criteria.add(
              Criterion.createMaximum("T10 fresh after the last fault (s)", freshAfterSeconds, 3));
      case CATCH_UP -> {
        Collections.sort(catchUpSpeeds);
        if (!catchUpSpeeds.isEmpty()) {
          criteria.add(
              Criterion.createMinimum(
                  "T8 catch-up speed, slowest view (x input rate)", catchUpSpeeds.getFirst(), 5));
          criteria.add(
              Criterion.createMinimum(
                  "T8 catch-up speed, median view (x input rate)",
                  catchUpSpeeds.get(catchUpSpeeds.size() / 2),
                  5));
        }
      }
      case STALL, SLOW -> {}
      case LOSS ->
          criteria.add(
              Criterion.createMaximum("T17 worst affected staleness (s)", maxSeconds, 0.9));
      case LEADER_LOSS ->
          criteria.addAll(
              List.of(
                  Criterion.createMaximum(
                      "T17 with a leader: worst affected staleness (s)", maxSeconds, 1.25),
                  Criterion.createMaximum(
                      "T17 with a leader: worst other staleness (s)",
                      unaffected.getMaxSeconds(),
                      1)));
      case DEGRADED ->
          criteria.addAll(
              List.of(
                  Criterion.createMaximum(
                      "T18 worst staleness (s)",
                      Math.max(maxSeconds, unaffected.getMaxSeconds()),
                      1.5),
                  Criterion.createMaximum(
                      "T18 staleness after 5 s, p99 (s)", settled.getSeconds(99), 0.5)));
      case PLANNED ->
          criteria.add(
              Criterion.createMaximum(
                  "T19 extra staleness (s)", Math.max(0, maxSeconds - steadyP99Seconds), 0.3));
      case COORDINATOR_KILL, COORDINATOR_FREEZE, LOG_KILL, LOG_FREEZE ->
          criteria.add(
              Criterion.createMaximum("T12 extra staleness, maximum (s)", extraMaxSeconds, 2));
    }
    if (!fault.scenario().needsReplicas()) {
      if (fault.scenario() != Scenario.LEADER_LOSS && fault.scenario() != Scenario.DEGRADED) {
        criteria.add(
            Criterion.createMaximum(
                "T3 unaffected extra staleness, p99 (s)", extraP99Seconds, 0.25));
      }
      criteria.add(
          Criterion.createMaximum(
              "T3 unaffected extra staleness, maximum (s)", extraMaxSeconds, 2));
      criteria.add(Criterion.createInvariant("T6 failed reads", failedReadCount));
    }
    long unaffectedResetCount = unaffectedViews.stream().filter(fault::wasReset).count();
    criteria.add(Criterion.createInvariant("P4 unaffected views reset", unaffectedResetCount));
    return new Report.FaultSummary(
        fault.scenario().getName(),
        fault.actions(),
        fault.startNanos() / 1e9,
        views.stream()
            .mapToDouble(Report.AffectedView::maxStalenessSeconds)
            .sorted()
            .skip(views.size() / 2)
            .findFirst()
            .orElse(0),
        maxSeconds,
        unaffected.getMaxSeconds(),
        settled.getSeconds(99),
        unaffectedResetCount,
        affectedNowAge.getMaxSeconds(),
        freshAfterSeconds,
        extraP99Seconds,
        extraMaxSeconds,
        unaffectedViews.size(),
        unaffectedViews.stream().mapToLong(fault::countCommittedEpochs).min().orElse(0),
        failedReadCount,
        views,
        criteria);
  }
}
