package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNullElse;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.TaskPlacement;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.benchmark.client.ViewQueries;
import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.Read;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.benchmark.workload.SqlText;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/**
 * Measures the faults and planned changes that an operator causes. It probes every view, because it
 * learns their times and targets only afterwards, from a {@link FaultFile}.
 */
public final class FaultObserver {
  private static final long SNAPSHOT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** With a round trip for each view, the probes saturate the load machine. */
  private static final int VIEWS_PER_PROBE = 10;

  private record Snapshot(
      Map<String, ViewStatus> views,
      List<TaskPlacement> tasks,
      List<String> leaderIds,
      Map<String, Instant> resetEndTimes) {}

  private final FaultContext context;
  private final SystemTables tables;

  /** By the time at which each was complete. */
  private final NavigableMap<Long, Snapshot> snapshots = new TreeMap<>();

  private FaultObserver(FaultContext context, SystemTables tables) {
    this.context = context;
    this.tables = tables;
  }

  /** Probes until {@code endNanos}, and returns the faults that {@code faultFile} then lists. */
  public static List<Fault> observeFaults(FaultContext context, Path faultFile, long endNanos)
      throws IOException {
    try (var tables = new SystemTables(context.frontends())) {
      var observer = new FaultObserver(context, tables);
      observer.probeViews(endNanos);
      return observer.createFaults(FaultFile.readEntries(faultFile), endNanos);
    }
  }

  private void probeViews(long endNanos) {
    try (var prober = new Prober(context, tables.getViews());
        var batches = new TaskGroup("probe-batch", Integer.MAX_VALUE)) {
      context.history().getViews().stream()
          .gather(Gatherers.windowFixed(VIEWS_PER_PROBE))
          .forEach(views -> batches.submit(() -> probeBatch(views, endNanos)));
      context.history().getViews().forEach(view -> prober.addSampledView(view.getView()));
      context
          .progress()
          .accept("probing all views; the load started at " + context.clock().start());
      do {
        var snapshot =
            new Snapshot(
                tables.getViews(),
                tables.getTasks(),
                tables.getNodeIds("is_leader"),
                tables.getResetEndTimes());
        snapshots.put(context.clock().getNanos(), snapshot);
        context
            .clock()
            .sleepUntil(Math.min(endNanos, context.clock().getNanos() + SNAPSHOT_INTERVAL_NANOS));
      } while (context.clock().getNanos() < endNanos);
      batches.awaitAll();
      prober.finish();
    }
  }

  private void probeBatch(List<ViewHistory> views, long endNanos) {
    try (var client =
        new SqlClient(
            context.frontends(),
            context.history().getViews().indexOf(views.getFirst()) / VIEWS_PER_PROBE)) {
      for (long startNanos; (startNanos = context.clock().getNanos()) < endNanos; ) {
        List<Epoch> epochs = List.of();
        try {
          epochs = ViewQueries.readEpochs(client, views);
        } catch (SQLException failure) {
          context.history().addClientError("probe", failure);
          client.close();
        }
        long responseNanos = context.clock().getNanos();
        for (int index = 0; index < views.size(); index++) {
          views
              .get(index)
              .addRead(
                  new Read(
                      startNanos,
                      responseNanos,
                      epochs.isEmpty() ? null : epochs.get(index),
                      true));
        }
        context.clock().sleepUntil(startNanos + Prober.INTERVAL.toNanos());
      }
    }
  }

  private List<Fault> createFaults(List<FaultFile.Entry> entries, long loadEndNanos) {
    List<Fault> faults = new ArrayList<>();
    long endNanos = loadEndNanos;
    for (FaultFile.Entry entry : entries.reversed()) {
      long startNanos = toNanos(entry.time());
      Scenario scenario = entry.scenario();
      Map.Entry<Long, Snapshot> before = snapshots.floorEntry(startNanos);
      if (scenario != null && before != null && startNanos < loadEndNanos) {
        faults.addFirst(createFault(entry, scenario, before, endNanos));
      } else if (scenario != null) {
        context
            .progress()
            .accept("ignored \"" + entry.description() + "\": it is outside the measured time");
      }
      endNanos = Math.min(endNanos, startNanos);
    }
    return faults;
  }

  private Fault createFault(
      FaultFile.Entry entry,
      Scenario scenario,
      Map.Entry<Long, Snapshot> beforeEntry,
      long endNanos) {
    Snapshot before = beforeEntry.getValue();
    Snapshot after = requireNonNullElse(snapshots.floorEntry(endNanos), beforeEntry).getValue();
    long startNanos = toNanos(entry.time());
    List<String> nodeIds =
        tables.getNodeIds(SqlText.quoteLiteral(entry.target()) + " IN (host_id, node_id)");
    if (nodeIds.isEmpty() && scenario != Scenario.PLANNED) {
      context.progress().accept("no node has the host id or node id \"" + entry.target() + "\"");
    }
    Set<String> affectedViews = new TreeSet<>();
    Map<String, Long> runningNanos = new HashMap<>();
    after.resetEndTimes().forEach((view, time) -> runningNanos.put(view, toNanos(time)));
    runningNanos.values().removeIf(nanos -> nanos < startNanos);
    before.tasks().stream()
        .filter(
            task ->
                nodeIds.contains(task.nodeId())
                    || (scenario == Scenario.PLANNED && runningNanos.containsKey(task.view())))
        .map(TaskPlacement::view)
        .filter(context.history()::hasView)
        .forEach(view -> addWithDependents(view, affectedViews));
    return new Fault(
        scenario == Scenario.LOSS && !Collections.disjoint(nodeIds, before.leaderIds())
            ? Scenario.LEADER_LOSS
            : scenario,
        List.of(entry.description()),
        startNanos,
        startNanos,
        endNanos,
        affectedViews,
        before.views(),
        after.views(),
        runningNanos,
        List.of());
  }

  /** A view on views is as stale as its stalest input. */
  private void addWithDependents(String view, Set<String> views) {
    if (views.add(view)) {
      for (ViewHistory other : context.history().getViews()) {
        if (other
            .findEpoch(Long.MAX_VALUE)
            .filter(epoch -> epoch.getInputs().contains(view))
            .isPresent()) {
          addWithDependents(other.getView(), views);
        }
      }
    }
  }

  private long toNanos(Instant time) {
    return Duration.between(context.clock().start(), time).toNanos();
  }
}
