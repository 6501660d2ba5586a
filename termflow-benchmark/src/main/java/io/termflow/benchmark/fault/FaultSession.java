package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.TaskPlacement;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * One fault in progress: fails nodes, tracks the affected views, waits for recovery and restores
 * the nodes.
 */
final class FaultSession implements AutoCloseable {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  /**
   * After this time failed nodes return even if views still wait, since they may hold the only
   * copies.
   */
  private static final Duration NODE_OUTAGE_LIMIT = Duration.ofSeconds(10);

  private static final Duration SETTLE_TIME = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final FaultContext context;
  private final SystemTables tables;
  private final Map<String, ViewStatus> viewsBefore;
  private final Prober prober;
  private final List<String> actions = new ArrayList<>();
  private final Set<String> affectedViews = new TreeSet<>();

  /** For each view that lost a member, the term in which it did. */
  private final Map<String, Long> failedTerms = new HashMap<>();

  private final Map<String, Signal> failedNodes = new LinkedHashMap<>();
  private final List<Criterion> criteria = new ArrayList<>();
  private long startNanos = -1;
  private long lastFailureNanos;

  FaultSession(FaultContext context, SystemTables tables) {
    this.context = context;
    this.tables = tables;
    viewsBefore = tables.getViews();
    prober = new Prober(context, viewsBefore);
  }

  Set<String> getAffectedViews() {
    return Collections.unmodifiableSet(affectedViews);
  }

  /** Returns the tasks of the workload's views that are on nodes which have not failed. */
  List<TaskPlacement> getLiveTasks() {
    return tables.getTasks().stream()
        .filter(
            task ->
                context.history().hasView(task.view()) && !failedNodes.containsKey(task.nodeId()))
        .toList();
  }

  long getLastFailureNanos() {
    return lastFailureNanos;
  }

  void addCriterion(Criterion criterion) {
    criteria.add(criterion);
  }

  void addAffectedView(String view) {
    affectedViews.add(view);
    prober.addView(view);
  }

  /** Records that a failure is injected now. */
  void recordFailure(String action) {
    lastFailureNanos = context.clock().getNanos();
    startNanos = startNanos < 0 ? lastFailureNanos : startNanos;
    actions.add(action);
    context.progress().accept(action);
  }

  /** Kills or freezes nodes, after listing the views that have a task on them. */
  void failNodes(List<String> nodeIds, Signal signal, String reason) {
    List<String> hostedViews = addHostedViews(nodeIds);
    if (startNanos < 0) {
      // Probes open their connections, and record the state just before the failure.
      Waiting.sleepFor(Duration.ofMillis(300 + context.random().nextInt(300)));
      context.resources().takeSample();
    }
    recordFailure(
        "%s %s (%s), with tasks of %d views"
            .formatted(
                signal == Signal.KILL ? "kill" : "freeze",
                String.join(", ", nodeIds),
                reason,
                hostedViews.size()));
    for (String nodeId : nodeIds) {
      context.getCluster().signalNode(nodeId, signal);
      failedNodes.put(nodeId, signal);
    }
  }

  private List<String> addHostedViews(List<String> nodeIds) {
    Map<String, ViewStatus> views = tables.getViews();
    List<String> hostedViews =
        getLiveTasks().stream()
            .filter(task -> nodeIds.contains(task.nodeId()))
            .map(TaskPlacement::view)
            .distinct()
            .toList();
    for (String view : hostedViews) {
      addAffectedView(view);
      failedTerms.put(view, requireNonNull(views.get(view)).term());
    }
    return hostedViews;
  }

  /** Restarts the killed nodes and resumes the frozen ones. */
  void restoreNodes() throws IOException {
    for (Map.Entry<String, Signal> node : failedNodes.entrySet()) {
      if (node.getValue() == Signal.KILL) {
        context.getCluster().startNode(node.getKey());
      } else {
        context.getCluster().signalNode(node.getKey(), Signal.CONTINUE);
      }
    }
    failedNodes.clear();
  }

  /**
   * Waits until every view that lost a member runs in a higher term, and every other affected view
   * runs.
   */
  void waitUntilRecovered() throws IOException {
    if (!Waiting.waitUntil(
        NODE_OUTAGE_LIMIT, POLL_INTERVAL, () -> findUnrecoveredViews().isEmpty())) {
      restoreNodes();
      if (!Waiting.waitUntil(
          RECOVERY_TIMEOUT, POLL_INTERVAL, () -> findUnrecoveredViews().isEmpty())) {
        throw new CommandException(
            "views did not recover within "
                + RECOVERY_TIMEOUT.toSeconds()
                + " s after "
                + actions
                + ": "
                + findUnrecoveredViews().stream().limit(3).toList());
      }
    }
  }

  /** Waits for recovery and catch-up, ends the measurement, and restores the nodes. */
  Fault finish(Scenario scenario) throws IOException {
    waitUntilRecovered();
    Waiting.waitUntil(
        NODE_OUTAGE_LIMIT,
        POLL_INTERVAL,
        () ->
            tables.getViews().values().stream()
                .noneMatch(
                    view -> affectedViews.contains(view.name()) && view.stalenessMillis() > 1000));
    Waiting.sleepFor(SETTLE_TIME);
    long endNanos = context.clock().getNanos();
    Map<String, ViewStatus> viewsAfter = tables.getViews();
    Map<String, Long> runningNanos = new HashMap<>();
    tables
        .getResetEndTimes()
        .forEach(
            (view, time) ->
                runningNanos.put(view, Duration.between(context.clock().start(), time).toNanos()));
    runningNanos.values().removeIf(nanos -> nanos < startNanos);
    prober.finish();
    restoreNodes();
    return new Fault(
        scenario,
        actions,
        startNanos,
        lastFailureNanos,
        endNanos,
        affectedViews,
        viewsBefore,
        viewsAfter,
        runningNanos,
        criteria);
  }

  private List<ViewStatus> findUnrecoveredViews() {
    return tables.getViews().values().stream()
        .filter(
            view ->
                affectedViews.contains(view.name())
                    && (!view.isRunning()
                        || view.term() <= failedTerms.getOrDefault(view.name(), -1L)))
        .toList();
  }

  @Override
  public void close() {
    prober.close();
    failedNodes
        .keySet()
        .forEach(nodeId -> context.getCluster().signalNode(nodeId, Signal.CONTINUE));
  }
}
