package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.TaskPlacement;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Waiting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Three workers fail and restart, while the views of one host and the {@link WideViews} have their
 * terms N and N+1 held until term N+2.
 */
final class ResetStorm {
  private static final int REQUEST_COUNT = 5000;
  private static final Duration FAILURE_INTERVAL = Duration.ofSeconds(2);

  private final FaultContext context;
  private final SystemTables tables;
  private final TargetSelector targets;
  private final ViewControl viewControl;

  ResetStorm(
      FaultContext context, SystemTables tables, TargetSelector targets, ViewControl viewControl) {
    this.context = context;
    this.tables = tables;
    this.targets = targets;
    this.viewControl = viewControl;
  }

  void inject(FaultSession session) throws IOException {
    try (var wideViews =
        new WideViews(context.frontends(), tables.getNodeIds("role = 'worker'").size())) {
      targets.failWorker(session, Signal.KILL);
      long firstFailureNanos = session.getLastFailureNanos();
      session.waitUntilRecovered();
      session.restoreNodes();
      List<String> hostViews = selectViewsOfHost(session);
      hostViews.forEach(session::addAffectedView);
      Map<String, Long> firstHeldTerms = new TreeMap<>();
      tables
          .getViews()
          .forEach(
              (view, status) -> {
                if (hostViews.contains(view) || WideViews.NAMES.contains(view)) {
                  firstHeldTerms.put(view, status.term());
                  viewControl.holdChannels(view, status.term() + 1);
                }
              });
      wideViews.insertRows();
      for (int count = 0; count < 2; count++) {
        session.restoreNodes();
        Waiting.sleepFor(FAILURE_INTERVAL);
        List<TaskPlacement> tasks = tables.getTasks();
        String nodeId = targets.failMember(session, Set.copyOf(hostViews));
        Set<String> sparedViews = new TreeSet<>(firstHeldTerms.keySet());
        tasks.stream()
            .filter(task -> task.nodeId().equals(nodeId))
            .map(TaskPlacement::view)
            .forEach(sparedViews::remove);
        viewControl.resetViews(List.copyOf(sparedViews));
      }
      wideViews.waitUntilExact();
      session.addCriterion(
          Criterion.createMaximum(
              "T9 wide views fresh after the last fault (s)",
              (context.clock().getNanos() - session.getLastFailureNanos()) / 1e9,
              2));
      session.addCriterion(
          Criterion.createMaximum(
              "T9 time from the first failure to the third (s)",
              (session.getLastFailureNanos() - firstFailureNanos) / 1e9,
              10));
      session.waitUntilRecovered();
      session.restoreNodes();
      releaseRequests(session, firstHeldTerms);
      // Checked before the next rows too, because a stale batch counted twice would equal them.
      long wrongViewCount = wideViews.waitUntilExact();
      wideViews.insertRows();
      session.addCriterion(
          Criterion.createInvariant(
              "T9 wide views wrong after the release",
              Math.max(wrongViewCount, wideViews.waitUntilExact())));
    }
  }

  private List<String> selectViewsOfHost(FaultSession session) {
    List<TaskPlacement> tasks = session.getLiveTasks();
    List<String> workers =
        tables.getNodeIds(
            "host_id = (SELECT host_id FROM termflow.nodes WHERE node_id = "
                + SqlText.quoteLiteral(targets.selectRandom(tasks).nodeId())
                + ")");
    return tasks.stream()
        .filter(task -> workers.contains(task.nodeId()))
        .map(TaskPlacement::view)
        .distinct()
        .toList();
  }

  private void releaseRequests(FaultSession session, Map<String, Long> firstHeldTerms) {
    Map<String, ViewStatus> beforeRelease = tables.getViews();
    session.addCriterion(
        Criterion.createMaximum(
            "T9 held views not in term N+2 at the release",
            (double)
                firstHeldTerms.entrySet().stream()
                    .filter(
                        view ->
                            requireNonNull(beforeRelease.get(view.getKey())).term()
                                != view.getValue() + 2)
                    .count(),
            0));
    Map<String, Long> refusalsBefore = tables.getStaleRefusals();
    firstHeldTerms.keySet().forEach(viewControl::releaseChannels);
    Waiting.sleepFor(Duration.ofSeconds(3));
    Waiting.waitUntil(
        Duration.ofSeconds(30), Duration.ofMillis(200), () -> countNewRefusals(refusalsBefore) > 0);
    long refusalCount = countNewRefusals(refusalsBefore);
    session.addCriterion(
        Criterion.createMinimum("T9 stale requests refused", (double) refusalCount, REQUEST_COUNT));
    session.addCriterion(
        Criterion.createInvariant("T9 releases without any refusal", refusalCount > 0 ? 0 : 1));

    session.addCriterion(
        Criterion.createInvariant(
            "T9 views reset after the release",
            tables.getViews().values().stream()
                .filter(view -> view.term() != beforeRelease.getOrDefault(view.name(), view).term())
                .count()));
  }

  private long countNewRefusals(Map<String, Long> before) {
    return tables.getStaleRefusals().entrySet().stream()
        .mapToLong(node -> Math.max(0, node.getValue() - before.getOrDefault(node.getKey(), 0L)))
        .sum();
  }
}
