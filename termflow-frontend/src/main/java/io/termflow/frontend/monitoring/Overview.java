package io.termflow.frontend.monitoring;

import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.SinkMessage;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.OpenBarrier;
import io.termflow.protocol.message.StatusMessage.ViewProgress;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JSON document behind the dashboard. Times are milliseconds of the coordinator's clock. */
record Overview(
    long timeMillis,
    List<View> views,
    List<Node> nodes,
    List<SinkMessage.SinkStatus> sinks,
    List<SourceRow> sources,
    List<ResetTimeline.Group> resets,
    ResetTimeline.@Nullable Incident incident,
    @Nullable String logOutage,
    Address sqlAddress) {
  /** Healthy views without the freshness option commit every second. */
  static final long STALE_MILLIS = 3000;

  /**
   * @param linkId identifies the view in links; unlike {@code id}, it survives a replacement
   * @param freshnessMillis 0 without the option
   * @param failedRowCount the rows that suspend the view, or that it skips
   * @param reason null for a view that is running and fresh
   */
  record View(
      long id,
      long linkId,
      String name,
      ViewState state,
      long term,
      long epoch,
      long stalenessMillis,
      long freshnessMillis,
      double busyCores,
      long stateBytes,
      long failedRowCount,
      List<String> inputNames,
      List<String> workers,
      @Nullable String reason) {}

  /** {@code resetViewNames} are the views that lost a task when this node died, if it is dead. */
  record Node(
      String id,
      Role role,
      String host,
      String address,
      NodeState state,
      boolean isLeader,
      List<String> resetViewNames) {}

  record SourceRow(
      String name,
      SourceMessage.SourceState state,
      int tableCount,
      @Nullable Long lagBytes,
      @Nullable String lastError) {
    static SourceRow fromStatus(SourceMessage.SourceStatus status) {
      return new SourceRow(
          status.task().source().name(),
          status.getState(),
          status.tables().size(),
          status.findLagBytes(),
          status.findError());
    }
  }

  static Overview create(
      ClusterProgress progress,
      Map<Long, List<String>> inputNames,
      List<SinkMessage.SinkStatus> sinks,
      List<SourceMessage.SourceStatus> sources,
      Address sqlAddress) {
    ClusterStatus status = progress.status();
    String logOutage = describeLogOutage(status.nodes());
    Map<String, String> resetCauses = new HashMap<>();
    status.resets().stream()
        .filter(reset -> reset.finishedMicros() == null)
        .forEach(reset -> resetCauses.put(reset.viewName(), reset.cause()));
    List<View> views = new ArrayList<>();
    for (int index = 0; index < status.views().size(); index++) {
      ViewStatus view = status.views().get(index);
      ViewProgress viewProgress = progress.views().get(index);
      views.add(
          new View(
              view.viewId(),
              progress.history().firstViewIds().getOrDefault(view.viewId(), view.viewId()),
              view.name(),
              view.state(),
              view.term(),
              view.committedEpoch(),
              view.stalenessMillis(),
              view.freshnessMillis(),
              viewProgress.busyCores(),
              view.stateBytes(),
              viewProgress.failedRows().isEmpty()
                  ? 0
                  : viewProgress.failedRows().getFirst().totalRowCount(),
              inputNames.getOrDefault(view.viewId(), List.of()),
              view.taskNodeIds(),
              explainStaleness(
                  view,
                  viewProgress,
                  resetCauses.get(view.name()),
                  logOutage,
                  progress.wallMicros())));
    }
    ResetTimeline timeline = new ResetTimeline(progress);
    return new Overview(
        progress.wallMicros() / 1000,
        views,
        status.nodes().stream()
            .map(
                node ->
                    new Node(
                        node.node().nodeId(),
                        node.node().role(),
                        node.node().hostId(),
                        node.node().address().toString(),
                        node.state(),
                        node.isLeader(),
                        node.state() == NodeState.DEAD
                            ? timeline.listViewsResetByDeath(node.node().nodeId())
                            : List.of()))
            .toList(),
        sinks,
        sources.stream().map(SourceRow::fromStatus).toList(),
        timeline.listGroups(),
        timeline.findLatestIncident(),
        logOutage,
        sqlAddress);
  }

  /** Returns null unless a log group has no leader because of dead servers. */
  private static @Nullable String describeLogOutage(List<NodeStatus> nodes) {
    List<NodeStatus> servers = nodes.stream().filter(node -> node.logGroup() != null).toList();
    List<String> deadIds =
        servers.stream()
            .filter(server -> server.state() == NodeState.DEAD)
            .map(server -> server.node().nodeId())
            .toList();
    long leaderCount =
        servers.stream()
            .filter(server -> server.isLeader() && server.state() != NodeState.DEAD)
            .count();
    long groupCount = servers.stream().map(NodeStatus::logGroup).distinct().count();
    return deadIds.isEmpty() || leaderCount >= groupCount
        ? null
        : "dead log servers: " + String.join(", ", deadIds);
  }

  private static @Nullable String explainStaleness(
      ViewStatus view,
      ViewProgress progress,
      @Nullable String resetCause,
      @Nullable String logOutage,
      long nowMicros) {
    OpenBarrier barrier = progress.barrier();
    if (view.state() != ViewState.RUNNING || view.lastError() != null) {
      String reason =
          Stream.of(resetCause, view.lastError())
              .filter(text -> text != null && !text.isEmpty())
              .distinct()
              .collect(Collectors.joining("; "));
      return reason.isEmpty() ? "no epoch has committed in this term" : reason;
    } else if (view.stalenessMillis()
        < (view.freshnessMillis() == 0 ? STALE_MILLIS : view.freshnessMillis())) {
      return null;
    } else if (progress.laggingInput() != null) {
      return "it waits for its input view " + progress.laggingInput();
    } else if (barrier == null
        || nowMicros - barrier.startMicros()
            < Math.min(STALE_MILLIS, view.stalenessMillis()) * 1000 / 2) {
      return "it commits, but has a backlog of input";
    } else if (barrier.pendingTasks().isEmpty()) {
      return "epoch " + barrier.epoch() + " waits for the coordinator's log";
    } else if (logOutage != null) {
      return "epoch " + barrier.epoch() + " waits for the log; " + logOutage;
    }
    return "epoch "
        + barrier.epoch()
        + " waits for "
        + barrier.pendingTasks().stream()
            .map(view.taskNodeIds()::get)
            .collect(Collectors.joining(", "));
  }
}
