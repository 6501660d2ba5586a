package io.termflow.frontend.monitoring;

import io.termflow.core.TermflowException;
import io.termflow.frontend.metrics.MetricSet;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.GetRefusals;
import io.termflow.protocol.message.ReadMessage.RefusalCount;
import io.termflow.protocol.message.ReadMessage.RefusalReason;
import io.termflow.protocol.message.ReadMessage.Refusals;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.SinkMessage;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.DiskUsage;
import io.termflow.protocol.message.StatusMessage.GetDiskUsage;
import io.termflow.protocol.message.StatusMessage.GetProcessUsage;
import io.termflow.protocol.message.StatusMessage.ProcessUsage;
import io.termflow.protocol.message.StatusMessage.ViewProgress;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the metrics of the whole cluster on a scrape. A part that does not answer leaves out
 * only its own.
 */
final class ClusterMetrics {
  private static final Duration NODE_POLL_INTERVAL = Duration.ofSeconds(10);

  private record NodeReports(
      Map<String, DiskUsage> disks,
      Map<String, Refusals> refusals,
      Map<String, ProcessUsage> usages) {}

  private final ClusterProbe probe;
  private final CachedValue<ClusterProgress> progress;
  private final CachedValue<NodeReports> nodeReports;

  ClusterMetrics(ClusterProbe probe, CachedValue<ClusterProgress> progress) {
    this.probe = probe;
    this.progress = progress;
    nodeReports =
        new CachedValue<>(
            NODE_POLL_INTERVAL,
            () ->
                new NodeReports(
                    pollNodes(Set.of(Role.WORKER, Role.LOG), new GetDiskUsage()),
                    pollNodes(Set.of(Role.WORKER), new GetRefusals()),
                    pollNodes(Set.of(Role.values()), new GetProcessUsage())));
  }

  void collectMetrics(MetricSet metrics) {
    ClusterProgress current = findValue(progress::getValue);
    metrics.addGauge(
        "coordinator_up", "Whether a coordinator leader answered", current == null ? 0 : 1);
    if (current == null) {
      return;
    }
    List<ClusterProbe.TableEnd> tables =
        findValue(() -> probe.getTableEnds(current.catalogVersion()));
    metrics.addGauge("log_up", "Whether the log's leader answered", tables == null ? 0 : 1);
    Map<Long, Long> tableEnds = new HashMap<>();
    for (ClusterProbe.TableEnd table :
        Objects.requireNonNullElse(tables, List.<ClusterProbe.TableEnd>of())) {
      tableEnds.put(table.tableId(), table.endOffset());
      metrics.addCounter(
          "table_logged_rows",
          "Rows that the log has stored",
          table.endOffset(),
          "table",
          table.name());
    }
    for (int index = 0; index < current.views().size(); index++) {
      addViewMetrics(
          metrics, current.status().views().get(index), current.views().get(index), tableEnds);
    }
    if (findValue(probe::getSinks) instanceof List<SinkMessage.SinkStatus> sinks) {
      sinks.forEach(sink -> addSinkMetrics(metrics, sink));
    }
    if (findValue(probe::getSources) instanceof List<SourceMessage.SourceStatus> sources) {
      sources.stream()
          .filter(source -> !source.task().isDropped())
          .forEach(source -> addSourceMetrics(metrics, source));
    }
    addResetMetrics(metrics, current);
    addNodeMetrics(metrics, current.status());
  }

  private static void addSourceMetrics(MetricSet metrics, SourceMessage.SourceStatus source) {
    String name = source.task().source().name();
    metrics.addGauge(
        "source_state",
        "1, with the source's state as a label",
        1,
        "source",
        name,
        "state",
        formatLabel(source.getState()));
    metrics.addGauge(
        "source_stopped_tables",
        "Tables of the source that need a new snapshot",
        (double)
            source.tables().stream()
                .filter(table -> source.task().findTableError(table) != null)
                .count(),
        "source",
        name);
    if (source.findLagBytes() instanceof Long lagBytes) {
      metrics.addGauge(
          "source_lag_bytes",
          "The database's log that the source has not confirmed",
          lagBytes.doubleValue(),
          "source",
          name);
    }
  }

  private static void addSinkMetrics(MetricSet metrics, SinkMessage.SinkStatus sink) {
    String[] labels = {"sink", sink.sinkName()};
    metrics.addGauge(
        "sink_state",
        "1, with the sink's state as a label",
        1,
        "sink",
        sink.sinkName(),
        "state",
        formatLabel(sink.state()));
    metrics.addGauge(
        "sink_lag_seconds",
        "Time since the commit of the oldest epoch that the sink has not delivered",
        sink.lagMillis() / 1e3,
        labels);
    metrics.addGauge(
        "sink_backlog_bytes",
        "Stored changes that the sink has not delivered",
        (double) sink.backlogBytes(),
        labels);
  }

  private static void addViewMetrics(
      MetricSet metrics, ViewStatus view, ViewProgress progress, Map<Long, Long> tableEnds) {
    String[] labels = {"view", view.name()};
    metrics.addGauge(
        "view_state",
        "1, with the view's state as a label",
        1,
        "view",
        view.name(),
        "state",
        formatLabel(view.state()));
    metrics.addGauge(
        "view_staleness_seconds",
        "Age of the newest input that the view fully contains",
        view.stalenessMillis() / 1e3,
        labels);
    metrics.addGauge(
        "view_has_error",
        "1 if the view or one of its upstream views has an error",
        view.lastError() == null ? 0 : 1,
        labels);
    metrics.addGauge(
        "view_state_bytes",
        "Memory of the view's committed state",
        (double) view.stateBytes(),
        labels);
    metrics.addGauge(
        "view_busy_ratio",
        "Share of time in which the view's busiest task computes",
        progress.busyFraction(),
        labels);
    metrics.addCounter(
        "view_commits",
        "Committed epochs",
        view.committedEpoch() % Predecessor.EPOCHS_PER_RANGE,
        labels);
    metrics.addCounter("view_resets", "Terms after the first", view.term() - 1, labels);
    if (progress.commitMicros() > 0) {
      metrics.addGauge(
          "view_commit_duration_seconds",
          "From the barrier to the commit of the latest epoch",
          progress.commitMicros() / 1e6,
          labels);
    }
    if (!tableEnds.isEmpty() && view.committedEpoch() > 0) {
      long lagRows =
          progress.committedOffsets().entrySet().stream()
              .mapToLong(
                  input ->
                      Math.max(0, tableEnds.getOrDefault(input.getKey(), 0L) - input.getValue()))
              .sum();
      metrics.addGauge(
          "view_lag_rows",
          "Logged rows of the view's tables that it has not committed",
          (double) lagRows,
          labels);
    }
  }

  private static void addResetMetrics(MetricSet metrics, ClusterProgress current) {
    Map<String, ResetStatus> latestResets = new HashMap<>();
    current.status().resets().forEach(reset -> latestResets.put(reset.viewName(), reset));
    for (ViewStatus view : current.status().views()) {
      ResetStatus reset = latestResets.get(view.name());
      if (reset != null && reset.term() == view.term()) {
        long endMicros = Objects.requireNonNullElse(reset.finishedMicros(), current.wallMicros());
        metrics.addGauge(
            "view_reset_duration_seconds",
            "Duration of the view's latest reset, so far if it is in progress",
            (endMicros - reset.startedMicros()) / 1e6,
            "view",
            view.name());
      }
    }
  }

  private void addNodeMetrics(MetricSet metrics, ClusterStatus status) {
    NodeReports reports =
        Objects.requireNonNullElse(
            findValue(nodeReports::getValue), new NodeReports(Map.of(), Map.of(), Map.of()));
    for (NodeStatus nodeStatus : status.nodes()) {
      NodeInfo node = nodeStatus.node();
      String[] labels = {
        "node", node.nodeId(), "role", formatLabel(node.role()), "host", node.hostId()
      };
      metrics.addGauge(
          "node_up",
          "0 if the coordinator has declared the node dead",
          nodeStatus.state() == NodeState.DEAD ? 0 : 1,
          labels);
      ProcessUsage usage = reports.usages().get(node.nodeId());
      if (usage != null) {
        metrics.addGauge(
            "node_memory_resident_bytes",
            "Resident memory of the node's process",
            (double) usage.memoryBytes(),
            labels);
        metrics.addGauge(
            "node_memory_budget_bytes",
            "Memory that the node's consumers may reserve",
            (double) usage.budgetBytes(),
            labels);
        usage
            .reservedBytes()
            .forEach(
                (consumer, byteCount) ->
                    metrics.addGauge(
                        "node_memory_reserved_bytes",
                        "Part of the memory budget that a consumer holds",
                        (double) byteCount,
                        "node",
                        node.nodeId(),
                        "consumer",
                        consumer));
      }
      DiskUsage disk = reports.disks().get(node.nodeId());
      if (disk != null) {
        metrics.addGauge(
            "node_disk_used_bytes",
            "Size of the node's data directory",
            (double) disk.usedBytes(),
            labels);
        metrics.addGauge(
            "node_disk_free_bytes",
            "Free space of the node's file system, within its disk setting",
            (double) disk.freeBytes(),
            labels);
      }
      Refusals refusals = reports.refusals().get(node.nodeId());
      if (refusals != null) {
        for (RefusalReason reason : RefusalReason.values()) {
          long count =
              refusals.counts().stream()
                  .filter(entry -> entry.reason() == reason)
                  .mapToLong(RefusalCount::count)
                  .sum();
          metrics.addCounter(
              "channel_refusals",
              "Channel messages that the worker refused",
              count,
              "node",
              node.nodeId(),
              "reason",
              formatLabel(reason));
        }
      }
    }
  }

  private <R extends Message> Map<String, R> pollNodes(Set<Role> roles, Request<R> request) {
    List<NodeInfo> nodes =
        progress.getValue().status().nodes().stream()
            .filter(
                status -> status.state() != NodeState.DEAD && roles.contains(status.node().role()))
            .map(NodeStatus::node)
            .toList();
    List<Optional<R>> responses =
        probe.callNodes(nodes.stream().map(NodeInfo::address).toList(), _ -> request);
    Map<String, R> responsesByNode = new HashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      String nodeId = nodes.get(index).nodeId();
      responses.get(index).ifPresent(response -> responsesByNode.put(nodeId, response));
    }
    return responsesByNode;
  }

  private static <T> @Nullable T findValue(Supplier<T> request) {
    try {
      return request.get();
    } catch (TermflowException _) {
      return null;
    }
  }

  private static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
