package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.StepWriter;
import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.TaskPlacement;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.cli.CommandException;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Waiting;
import io.termflow.protocol.runtime.NodeConfig.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Injects one fault of each {@link Scenario}, and waits until the cluster has recovered from it.
 */
public final class FaultInjector implements AutoCloseable {
  private static final int OVERLAP_VIEW_COUNT = 40;
  private static final Duration CATCH_UP_BACKLOG = Duration.ofSeconds(8);
  private static final int STORM_REQUEST_COUNT = 5000;
  private static final int STORM_PARALLELISM = 5;
  private static final int ALTER_CONNECTION_COUNT = 16;
  private static final int SLOW_INPUT_STATEMENT_COUNT = 100;
  private static final int SLOW_INPUT_ROWS_PER_STATEMENT = 10_000;

  private final FaultContext context;
  private final SystemTables tables;
  private int workerFaultCount;

  public FaultInjector(FaultContext context) {
    this.context = context;
    tables = new SystemTables(context.frontends());
  }

  public Fault injectFault(Scenario scenario) throws IOException, SQLException {
    // A replica that the previous fault stopped must be back, or this one would remove the quorum.
    Waiting.waitUntil(
        Duration.ofMinutes(1),
        Duration.ofMillis(200),
        () -> tables.getNodeIds("state = 'DEAD'").isEmpty());
    try (var session = new FaultSession(context, tables)) {
      switch (scenario) {
        case KILL -> failWorker(session, Signal.KILL);
        case FREEZE -> freezeWorker(session);
        case STORM -> injectStorm(session);
        case OVERLAP -> injectOverlap(session);
        case STALL -> stallView(session);
        case CATCH_UP -> resetLaggingViews(session);
        case SLOW -> runSlowView(session);
        case COORDINATOR_KILL -> failReplica(session, "coordinator", Signal.KILL);
        case COORDINATOR_FREEZE -> failReplica(session, "coordinator", Signal.STOP);
        case LOG_KILL -> failReplica(session, "log", Signal.KILL);
        case LOG_FREEZE -> failReplica(session, "log", Signal.STOP);
      }
      return session.finish(scenario);
    }
  }

  /**
   * Measures a fault that the operator causes on {@code target}, a host or node id. Returns nothing
   * if it has not failed by {@code deadlineNanos}.
   */
  public Optional<Fault> observeFault(Scenario scenario, String target, long deadlineNanos)
      throws IOException {
    try (var session = new FaultSession(context, tables)) {
      return session.waitForFailure(target, deadlineNanos)
          ? Optional.of(session.finish(scenario))
          : Optional.empty();
    }
  }

  /**
   * Fails the busiest worker the first time, the one with most state the second time, then random
   * ones.
   */
  private void failWorker(FaultSession session, Signal signal) {
    List<TaskPlacement> tasks = session.getLiveTasks();
    List<String> workers = tasks.stream().map(TaskPlacement::nodeId).distinct().sorted().toList();
    switch (workerFaultCount++) {
      case 0 ->
          session.failNodes(
              List.of(
                  Collections.max(
                      workers, Comparator.comparingDouble(context.resources()::getRecentCores))),
              signal,
              "busiest");
      case 1 -> {
        Map<String, ViewStatus> views = tables.getViews();
        Map<String, Long> taskCounts =
            tasks.stream()
                .collect(Collectors.groupingBy(TaskPlacement::view, Collectors.counting()));
        Map<String, Long> stateBytes =
            tasks.stream()
                .collect(
                    Collectors.groupingBy(
                        TaskPlacement::nodeId,
                        Collectors.summingLong(
                            task ->
                                requireNonNull(views.get(task.view())).stateBytes()
                                    / taskCounts.getOrDefault(task.view(), 1L))));
        Map.Entry<String, Long> largest =
            Collections.max(stateBytes.entrySet(), Map.Entry.comparingByValue());
        session.failNodes(
            List.of(largest.getKey()),
            signal,
            "most state, about " + (largest.getValue() >> 20) + " MiB");
      }
      default -> session.failNodes(List.of(selectRandom(workers)), signal, "random");
    }
  }

  /** The worker resumes after it was replaced, and while its former views are still probed. */
  private void freezeWorker(FaultSession session) throws IOException {
    failWorker(session, Signal.STOP);
    session.waitUntilRecovered();
    Waiting.sleepFor(Duration.ofSeconds(1));
    session.restoreNodes();
  }

  /**
   * Three workers fail and restart, while a third of the views have their terms N and N+1 held
   * until term N+2.
   */
  private void injectStorm(FaultSession session) throws IOException {
    List<String> heldViews =
        context.history().getViews().stream()
            .map(ViewHistory::getView)
            .limit(Math.ceilDiv(context.history().getViews().size(), 3))
            .toList();
    // A held channel carries only a few messages, so thousands need many channels.
    heldViews.forEach(session::addAffectedView);
    session.recordFailure(
        "set the parallelism of " + heldViews.size() + " views to " + STORM_PARALLELISM);
    alterViews(heldViews, "SET (parallelism = " + STORM_PARALLELISM + ")");
    session.waitUntilRecovered();
    failWorker(session, Signal.KILL);
    long firstFailureNanos = session.getLastFailureNanos();
    session.waitUntilRecovered();
    session.restoreNodes();
    Map<String, ViewStatus> views = tables.getViews();
    Map<String, Long> lastHeldTerms = new TreeMap<>();
    heldViews.forEach(view -> lastHeldTerms.put(view, requireNonNull(views.get(view)).term() + 1));
    lastHeldTerms.forEach(this::holdChannels);
    for (int termIncrement = 0; termIncrement < 2; termIncrement++) {
      Waiting.sleepFor(Duration.ofSeconds(2));
      failMember(session, lastHeldTerms.keySet());
      Map<String, ViewStatus> current = tables.getViews();
      int increment = termIncrement;
      alterViews(
          heldViews.stream()
              .filter(
                  view ->
                      requireNonNull(current.get(view)).term()
                          < requireNonNull(lastHeldTerms.get(view)) + increment)
              .toList(),
          "RESET");
      if (termIncrement == 1) {
        session.waitUntilRecovered();
      }
      session.restoreNodes();
    }
    session.addCriterion(
        Criterion.createMaximum(
            "T9 time from the first failure to the third (s)",
            (session.getLastFailureNanos() - firstFailureNanos) / 1e9,
            10));
    Map<String, ViewStatus> beforeRelease = tables.getViews();
    Map<String, Long> refusalsBefore = tables.getStaleRefusals();
    lastHeldTerms.keySet().forEach(this::releaseChannels);
    Waiting.sleepFor(Duration.ofSeconds(3));
    Waiting.waitUntil(
        Duration.ofSeconds(30),
        Duration.ofMillis(200),
        () -> countNewRefusals(refusalsBefore, "") > 0);
    long refusalCount = countNewRefusals(refusalsBefore, "");
    session.addCriterion(
        Criterion.createMinimum(
            "T9 stale requests refused", (double) refusalCount, STORM_REQUEST_COUNT));
    session.addCriterion(
        Criterion.createInvariant("T9 releases without any refusal", refusalCount > 0 ? 0 : 1));
    session.addCriterion(
        Criterion.createInvariant(
            "T9 refusals by a coordinator", countNewRefusals(refusalsBefore, "coordinator")));
    session.addCriterion(
        Criterion.createInvariant(
            "T9 views reset after the release",
            tables.getViews().values().stream()
                .filter(view -> view.term() != beforeRelease.getOrDefault(view.name(), view).term())
                .count()));
  }

  private void alterViews(List<String> views, String action) {
    try (var tasks = new TaskGroup("alter", ALTER_CONNECTION_COUNT)) {
      Queue<String> remaining = new ConcurrentLinkedQueue<>(views);
      for (int index = 0; index < ALTER_CONNECTION_COUNT; index++) {
        tasks.submit(
            () -> {
              try (var client = new SqlClient(context.frontends(), 0)) {
                for (String view = remaining.poll(); view != null; view = remaining.poll()) {
                  client.execute(
                      "ALTER MATERIALIZED VIEW " + SqlText.quoteIdentifier(view) + " " + action);
                }
              }
            });
      }
      tasks.awaitAll();
    }
  }

  private long countNewRefusals(Map<String, Long> before, String nodePrefix) {
    return tables.getStaleRefusals().entrySet().stream()
        .filter(node -> node.getKey().startsWith(nodePrefix))
        .mapToLong(node -> Math.max(0, node.getValue() - before.getOrDefault(node.getKey(), 0L)))
        .sum();
  }

  /**
   * The workers of whole hosts die until 40 views, or half of all, are affected; then one more of
   * their workers dies.
   */
  private void injectOverlap(FaultSession session) {
    Map<String, List<String>> workersByHost =
        context.getCluster().getLayout().getNodes(Role.WORKER).stream()
            .collect(
                Collectors.groupingBy(
                    ClusterLayout.Node::hostId,
                    TreeMap::new,
                    Collectors.mapping(ClusterLayout.Node::id, Collectors.toList())));
    List<List<String>> hosts = new ArrayList<>(workersByHost.values());
    CommandException.check(
        hosts.size() >= 4,
        "scenario overlap needs workers on at least 4 hosts, but the cluster has " + hosts.size());
    Collections.shuffle(hosts, context.random());
    List<TaskPlacement> tasks = session.getLiveTasks();
    int viewCount =
        Math.min(OVERLAP_VIEW_COUNT, Math.ceilDiv(context.history().getViews().size(), 2));
    List<String> workers = new ArrayList<>();
    while (hosts.size() > 3
        && tasks.stream()
                .filter(task -> workers.contains(task.nodeId()))
                .map(TaskPlacement::view)
                .distinct()
                .count()
            < viewCount) {
      workers.addAll(hosts.removeLast());
    }
    session.failNodes(workers, Signal.KILL, "whole hosts");
    Waiting.sleepFor(Duration.ofMillis(100));
    failMember(session, Set.copyOf(session.getAffectedViews()));
  }

  private void failMember(FaultSession session, Set<String> views) {
    List<TaskPlacement> tasks = session.getLiveTasks();
    List<TaskPlacement> members =
        tasks.stream().filter(task -> views.contains(task.view())).toList();
    session.failNodes(
        List.of(selectRandom(members.isEmpty() ? tasks : members).nodeId()),
        Signal.KILL,
        "member of an affected view");
  }

  /** Stalls the views of one worker, and then resets them, so that they recover over a backlog. */
  private void resetLaggingViews(FaultSession session) {
    List<TaskPlacement> tasks = session.getLiveTasks();
    String worker = selectRandom(tasks).nodeId();
    List<String> views =
        tasks.stream()
            .filter(task -> task.nodeId().equals(worker))
            .map(TaskPlacement::view)
            .toList();
    Map<String, ViewStatus> statuses = tables.getViews();
    views.forEach(
        view -> {
          session.addAffectedView(view);
          holdChannels(view, requireNonNull(statuses.get(view)).term());
        });
    session.recordFailure("hold the channels of the " + views.size() + " views on " + worker);
    Waiting.sleepFor(CATCH_UP_BACKLOG);
    session.recordFailure("reset them");
    alterViews(views, "RESET");
    views.forEach(this::releaseChannels);
  }

  private void stallView(FaultSession session) {
    String view = selectRandom(session.getLiveTasks()).view();
    session.addAffectedView(view);
    holdChannels(view, 1_000_000);
    session.recordFailure("hold the channels of " + view);
    measureMemoryGrowth(session);
    session.recordFailure("release the channels of " + view);
    releaseChannels(view);
  }

  /**
   * Adds a view that must compare 10^12 pairs of rows, on a table of its own, and drops it
   * afterwards.
   */
  private void runSlowView(FaultSession session) throws SQLException {
    tables.execute(
        "CREATE TABLE benchmark_slow_input (join_key integer NOT NULL, amount bigint NOT NULL)");
    tables.execute(
        "CREATE MATERIALIZED VIEW benchmark_slow_view AS SELECT a.join_key, count(*) AS pair_count FROM benchmark_slow_input a"
            + " JOIN benchmark_slow_input b ON a.join_key = b.join_key AND (a.amount * b.amount) % 7 = 3 GROUP BY a.join_key");
    session.recordFailure("overload benchmark_slow_view");
    byte[] rows =
        IntStream.range(0, SLOW_INPUT_ROWS_PER_STATEMENT)
            .mapToObj(row -> "1," + row + "\n")
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.US_ASCII);
    try (var client = new SqlClient(context.frontends(), 0)) {
      for (int statement = 0; statement < SLOW_INPUT_STATEMENT_COUNT; statement++) {
        client.runWithRetry(
            connection ->
                StepWriter.copyRows(connection, "benchmark_slow_input", rows, rows.length));
      }
    }
    measureMemoryGrowth(session);
    tables.execute("DROP MATERIALIZED VIEW benchmark_slow_view");
    tables.execute("DROP TABLE benchmark_slow_input");
  }

  /**
   * Waits for the stall duration, and compares memory in its second half, after buffers have
   * filled.
   */
  private void measureMemoryGrowth(FaultSession session) {
    Waiting.sleepFor(context.stallDuration().dividedBy(2));
    long bytesBefore = context.resources().getEngineMemoryBytes();
    Waiting.sleepFor(context.stallDuration().dividedBy(2));
    session.addCriterion(
        Criterion.createMaximum(
            "T11 memory growth factor in the second half",
            (double) context.resources().getEngineMemoryBytes() / bytesBefore,
            1.1));
  }

  /** Fails the leader of {@code role}, or any of its nodes if none is marked as the leader. */
  private void failReplica(FaultSession session, String role, Signal signal) throws IOException {
    String condition = "role = '" + role + "' AND state = 'ALIVE'";
    List<String> leaders = tables.getNodeIds(condition + " AND is_leader");
    session.failNodes(
        List.of(selectRandom(leaders.isEmpty() ? tables.getNodeIds(condition) : leaders)),
        signal,
        leaders.isEmpty() ? "random" : "leader");
    Waiting.sleepFor(Duration.ofSeconds(4));
    session.restoreNodes();
  }

  private void holdChannels(String view, long lastTerm) {
    tables.execute(
        "CALL termflow.hold_channels(" + SqlText.quoteLiteral(view) + ", " + lastTerm + ")");
  }

  private void releaseChannels(String view) {
    tables.execute("CALL termflow.release_channels(" + SqlText.quoteLiteral(view) + ")");
  }

  private <T> T selectRandom(List<T> values) {
    CommandException.check(
        !values.isEmpty(), "no live node is left for the fault; use more --workers");
    return values.get(context.random().nextInt(values.size()));
  }

  @Override
  public void close() {
    tables.close();
  }
}
