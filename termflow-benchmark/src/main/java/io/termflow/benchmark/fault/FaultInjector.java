package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.StepWriter;
import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.TaskPlacement;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Injects one fault of each {@link Scenario}, and waits until the cluster has recovered from it.
 */
public final class FaultInjector implements AutoCloseable {
  private static final int OVERLAP_VIEW_COUNT = 40;
  private static final Duration CATCH_UP_BACKLOG = Duration.ofSeconds(8);
  private static final int SLOW_INPUT_STATEMENT_COUNT = 100;
  private static final int SLOW_INPUT_ROWS_PER_STATEMENT = 10_000;

  private final FaultContext context;
  private final SystemTables tables;
  private final TargetSelector targets;
  private final ViewControl viewControl;

  public FaultInjector(FaultContext context) {
    this.context = context;
    tables = new SystemTables(context.frontends());
    targets = new TargetSelector(context, tables);
    viewControl = new ViewControl(context.frontends(), tables);
  }

  public Fault injectFault(Scenario scenario) throws IOException, SQLException {
    // A replica that the previous fault stopped must be back, or this one would remove the quorum.
    Waiting.waitUntil(
        Duration.ofMinutes(1),
        Duration.ofMillis(200),
        () ->
            tables
                .getNodeIds("state = 'DEAD' OR (state = 'QUARANTINED' AND role <> 'worker')")
                .isEmpty());
    try (var session = new FaultSession(context, tables)) {
      switch (scenario) {
        case KILL -> targets.failWorker(session, Signal.KILL);
        case FREEZE -> freezeWorker(session);
        case STORM -> new ResetStorm(context, tables, targets, viewControl).inject(session);
        case OVERLAP -> injectOverlap(session);
        case STALL -> stallView(session);
        case CATCH_UP -> resetLaggingViews(session);
        case SLOW -> runSlowView(session);
        case COORDINATOR_KILL -> failReplica(session, "coordinator", Signal.KILL);
        case COORDINATOR_FREEZE -> failReplica(session, "coordinator", Signal.STOP);
        case LOG_KILL -> failReplica(session, "log", Signal.KILL);
        case LOG_FREEZE -> failReplica(session, "log", Signal.STOP);
        case LOSS, LEADER_LOSS, DEGRADED, PLANNED ->
            throw new IllegalArgumentException("scenario " + scenario + " cannot be injected");
      }
      return session.finish(scenario);
    }
  }

  /** The worker resumes after it was replaced, and while its former views are still probed. */
  private void freezeWorker(FaultSession session) throws IOException {
    targets.failWorker(session, Signal.STOP);
    session.waitUntilRecovered();
    Waiting.sleepFor(Duration.ofSeconds(1));
    session.restoreNodes();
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
    targets.failMember(session, Set.copyOf(session.getAffectedViews()));
  }

  /** Stalls the views of one worker, and then resets them, so that they recover over a backlog. */
  private void resetLaggingViews(FaultSession session) {
    List<TaskPlacement> tasks = session.getLiveTasks();
    String worker = targets.selectRandom(tasks).nodeId();
    List<String> views =
        tasks.stream()
            .filter(task -> task.nodeId().equals(worker))
            .map(TaskPlacement::view)
            .toList();
    Map<String, ViewStatus> statuses = tables.getViews();
    views.forEach(
        view -> {
          session.addAffectedView(view);
          viewControl.holdChannels(view, requireNonNull(statuses.get(view)).term());
        });
    session.recordFailure("hold the channels of the " + views.size() + " views on " + worker);
    Waiting.sleepFor(CATCH_UP_BACKLOG);
    session.recordFailure("reset them");
    viewControl.resetViews(views);
    views.forEach(viewControl::releaseChannels);
  }

  private void stallView(FaultSession session) {
    String view = targets.selectRandom(session.getLiveTasks()).view();
    session.addAffectedView(view);
    viewControl.holdChannels(view, 1_000_000);
    session.recordFailure("hold the channels of " + view);
    measureMemoryGrowth(session);
    session.recordFailure("release the channels of " + view);
    viewControl.releaseChannels(view);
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
        List.of(targets.selectRandom(leaders.isEmpty() ? tables.getNodeIds(condition) : leaders)),
        signal,
        leaders.isEmpty() ? "random" : "leader");
    Waiting.sleepFor(Duration.ofSeconds(4));
    session.restoreNodes();
  }

  @Override
  public void close() {
    tables.close();
  }
}
