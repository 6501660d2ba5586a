package io.termflow.frontend.system;

import static io.termflow.frontend.system.SystemTable.createRow;
import static io.termflow.frontend.system.SystemTable.define;

import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.security.ErrorFilter;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.ReadMessage.RefusalCount;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.ProcessUsage;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.SqlRole;
import io.termflow.protocol.model.ViewState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of the schema termflow that describe the running cluster. */
final class ClusterTables {
  static final String SCHEMA = "termflow";

  static final List<SystemTable> TABLES =
      List.of(
          define(
              SCHEMA,
              "nodes",
              "node_id, role, host_id, pid bigint, state, is_leader boolean, data_directory, address, log_group integer, min_feature_version integer, max_feature_version integer",
              snapshot -> snapshot.getNodes().stream().map(ClusterTables::describeNode)),
          define(
              SCHEMA,
              "cluster",
              "cluster_id, feature_version integer",
              snapshot -> Stream.of(describeCluster(snapshot.getStatus().version()))),
          define(
              SCHEMA,
              "views",
              "view_name, state, term bigint, committed_epoch bigint, staleness_ms bigint, state_bytes bigint, last_error, freshness_ms bigint",
              snapshot ->
                  snapshot.getStatus().views().stream()
                      .map(
                          view ->
                              createRow(
                                  view.name(),
                                  view.state(),
                                  view.term(),
                                  view.committedEpoch(),
                                  view.stalenessMillis(),
                                  view.stateBytes(),
                                  snapshot.findLastError(view),
                                  view.freshnessMillis() == 0 ? null : view.freshnessMillis()))),
          define(
              SCHEMA,
              "tasks",
              "view_name, term bigint, task_id integer, node_id",
              snapshot -> snapshot.getStatus().views().stream().flatMap(ClusterTables::listTasks)),
          define(
              SCHEMA,
              "resets",
              "view_name, term bigint, cause, started_at timestamptz, finished_at timestamptz, outcome",
              snapshot ->
                  snapshot.getStatus().resets().stream()
                      .map(
                          reset ->
                              createRow(
                                  reset.viewName(),
                                  reset.term(),
                                  snapshot
                                      .getErrorFilter()
                                      .filterError(
                                          snapshot.findRelation(reset.viewName()),
                                          ViewState.RESETTING,
                                          reset.cause()),
                                  reset.startedMicros(),
                                  reset.finishedMicros(),
                                  reset.outcome()))),
          define(
              SCHEMA,
              "refusals",
              "node_id, view_name, reason, refusal_count bigint",
              ClusterTables::listRefusals),
          define(
              SCHEMA,
              "node_usage",
              "node_id, role, host_id, pid bigint, cpu_ms bigint, memory_bytes bigint, sent_bytes bigint, interface_sent_bytes bigint",
              snapshot ->
                  listUsage(snapshot, (node, usage) -> Stream.of(describeUsage(node, usage)))),
          define(
              SCHEMA,
              "memory_usage",
              "node_id, role, consumer, reserved_bytes bigint, budget_bytes bigint",
              snapshot -> listUsage(snapshot, ClusterTables::listReservations)),
          define(
              SCHEMA,
              "view_usage",
              "view_name, busy_ms_per_second bigint, state_bytes bigint",
              ClusterTables::listViewUsage),
          define(
              SCHEMA,
              "failed_rows",
              "view_name, sqlstate, error, failed_row, row_count bigint, view_row_count bigint",
              ClusterTables::listFailedRows),
          define(
              SCHEMA,
              "roles",
              "role_name, access_level, can_login boolean, has_password boolean",
              snapshot ->
                  snapshot.getAccess().listRoles().stream()
                      .map(
                          role ->
                              createRow(
                                  role.name(),
                                  getLevel(snapshot.getAuthority(role.name())).getDisplayName(),
                                  role.canLogin(),
                                  role.hasPassword()))));

  private ClusterTables() {}

  private static AccessLevel getLevel(Authority role) {
    if (role.isAdministrator() || !role.readsAllData()) {
      return role.getRole().level();
    }
    return role.hasPredefinedRole(SqlRole.WRITE_ALL_DATA)
        ? AccessLevel.WRITER
        : AccessLevel.READ_ONLY;
  }

  private static List<?> describeNode(NodeStatus status) {
    NodeInfo node = status.node();
    return createRow(
        node.nodeId(),
        node.role().name().toLowerCase(Locale.ROOT),
        node.hostId(),
        node.pid(),
        status.state(),
        status.isLeader(),
        node.dataDirectory(),
        node.address(),
        status.logGroup(),
        node.supportedVersions() == null ? null : node.supportedVersions().oldest(),
        node.supportedVersions() == null ? null : node.supportedVersions().latest());
  }

  private static List<?> describeCluster(ClusterVersion version) {
    return version.isKnown()
        ? createRow(version.formatId(), version.featureVersion())
        : createRow(null, null);
  }

  private static Stream<List<?>> listTasks(ViewStatus view) {
    return IntStream.range(0, view.taskNodeIds().size())
        .mapToObj(task -> createRow(view.name(), view.term(), task, view.taskNodeIds().get(task)));
  }

  private static Stream<List<?>> listUsage(
      SystemSnapshot snapshot, BiFunction<NodeInfo, ProcessUsage, Stream<List<?>>> rowFactory) {
    List<NodeInfo> nodes =
        snapshot.getNodes().stream()
            .filter(status -> status.state() != NodeState.DEAD)
            .map(NodeStatus::node)
            .toList();
    List<Optional<ProcessUsage>> usages = snapshot.getUsage(nodes);
    return IntStream.range(0, nodes.size())
        .boxed()
        .flatMap(
            index ->
                usages.get(index).stream()
                    .flatMap(usage -> rowFactory.apply(nodes.get(index), usage)));
  }

  private static Stream<List<?>> listReservations(NodeInfo node, ProcessUsage usage) {
    return usage.reservedBytes().entrySet().stream()
        .map(
            entry ->
                createRow(
                    node.nodeId(),
                    node.role().name().toLowerCase(Locale.ROOT),
                    entry.getKey(),
                    entry.getValue(),
                    usage.budgetBytes()));
  }

  private static List<?> describeUsage(NodeInfo node, ProcessUsage usage) {
    return createRow(
        node.nodeId(),
        node.role().name().toLowerCase(Locale.ROOT),
        node.hostId(),
        node.pid(),
        usage.cpuMillis(),
        usage.memoryBytes(),
        usage.sentBytes(),
        usage.interfaceSentBytes());
  }

  private static Stream<List<?>> listRefusals(SystemSnapshot snapshot) {
    Map<Long, String> viewNames =
        snapshot.getStatus().views().stream()
            .collect(Collectors.toMap(ViewStatus::viewId, ViewStatus::name));
    List<NodeInfo> workers =
        snapshot.getNodes().stream()
            .filter(
                status -> status.node().role() == Role.WORKER && status.state() != NodeState.DEAD)
            .map(NodeStatus::node)
            .toList();
    List<List<RefusalCount>> counts = snapshot.getRefusals(workers);
    return IntStream.range(0, workers.size())
        .boxed()
        .flatMap(
            index ->
                counts.get(index).stream()
                    .filter(count -> viewNames.containsKey(count.viewId()))
                    .map(
                        count ->
                            createRow(
                                workers.get(index).nodeId(),
                                viewNames.get(count.viewId()),
                                count.reason(),
                                count.count())));
  }

  private static Stream<List<?>> listViewUsage(SystemSnapshot snapshot) {
    ClusterProgress progress = snapshot.getProgress();
    return IntStream.range(0, progress.views().size())
        .mapToObj(
            index ->
                createRow(
                    progress.status().views().get(index).name(),
                    Math.round(1000 * progress.views().get(index).busyCores()),
                    progress.status().views().get(index).stateBytes()));
  }

  private static Stream<List<?>> listFailedRows(SystemSnapshot snapshot) {
    ClusterProgress progress = snapshot.getProgress();
    ErrorFilter filter = snapshot.getErrorFilter();
    List<List<?>> rows = new ArrayList<>();
    for (int index = 0; index < progress.views().size(); index++) {
      String name = progress.status().views().get(index).name();
      Relation view = snapshot.findRelation(name);
      if (view == null ? snapshot.getAuthority().readsAllData() : filter.canReadMessages(view)) {
        boolean showsRows = view == null || filter.canReadRows(view);
        for (var row : progress.views().get(index).failedRows()) {
          rows.add(
              createRow(
                  name,
                  row.sqlState().getCode(),
                  row.message(),
                  showsRows ? row.text() : null,
                  row.rowCount(),
                  row.totalRowCount()));
        }
      }
    }
    return rows.stream();
  }
}
