package io.termflow.benchmark.client;

import io.termflow.benchmark.history.ViewUsage;
import io.termflow.protocol.model.Address;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Typed queries on the system tables, and statements that control the cluster. Thread-safe. */
public final class SystemTables implements AutoCloseable {
  /** A row of {@code termflow.views}. */
  public record ViewStatus(
      String name,
      String state,
      long term,
      long epoch,
      long stalenessMillis,
      long stateBytes,
      String lastError) {
    public boolean isRunning() {
      return state.equals("RUNNING");
    }
  }

  /** A row of {@code termflow.tasks}. */
  public record TaskPlacement(String view, String nodeId) {}

  /** A row of {@code termflow.resets}. */
  public record Reset(String view, long term, String cause, Instant startTime) {}

  /** A row of {@code termflow.node_usage}. */
  public record NodeUsage(
      String nodeId,
      String role,
      String hostId,
      long pid,
      long cpuMillis,
      long memoryBytes,
      long sentBytes,
      long interfaceSentBytes) {}

  private final SqlClient client;

  public SystemTables(List<Address> frontends) {
    client = new SqlClient(frontends, 0);
  }

  public synchronized Map<String, ViewStatus> getViews() {
    Map<String, ViewStatus> views = new TreeMap<>();
    client
        .queryRows(
            "SELECT view_name, state, term, committed_epoch, staleness_ms, state_bytes, last_error FROM termflow.views",
            row ->
                new ViewStatus(
                    row.getString(1),
                    row.getString(2),
                    row.getLong(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getLong(6),
                    Objects.toString(row.getString(7), "")))
        .forEach(view -> views.put(view.name(), view));
    return views;
  }

  public synchronized List<Map.Entry<String, ViewUsage>> getViewUsage() {
    return client.queryRows(
        "SELECT view_name, busy_ms_per_second, state_bytes FROM termflow.view_usage",
        row -> Map.entry(row.getString(1), new ViewUsage(row.getLong(2) / 1e3, row.getLong(3))));
  }

  public synchronized List<NodeUsage> getNodeUsage() {
    return client.queryRows(
        "SELECT node_id, role, host_id, pid, cpu_ms, memory_bytes, sent_bytes, interface_sent_bytes FROM termflow.node_usage",
        row ->
            new NodeUsage(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getLong(4),
                row.getLong(5),
                row.getLong(6),
                row.getLong(7),
                row.getLong(8)));
  }

  public synchronized List<TaskPlacement> getTasks() {
    return client.queryRows(
        "SELECT view_name, node_id FROM termflow.tasks",
        row -> new TaskPlacement(row.getString(1), row.getString(2)));
  }

  /**
   * Returns the ids of the rows of {@code termflow.nodes} that satisfy the SQL {@code condition}.
   */
  public synchronized List<String> getNodeIds(String condition) {
    return client.queryRows(
        "SELECT node_id FROM termflow.nodes WHERE " + condition, row -> row.getString(1));
  }

  /** Returns the number of STALE_TERM refusals by node id. */
  public synchronized Map<String, Long> getStaleRefusals() {
    return client
        .queryRows(
            "SELECT node_id, refusal_count FROM termflow.refusals WHERE reason = 'STALE_TERM'",
            row -> Map.entry(row.getString(1), row.getLong(2)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }

  public synchronized List<Reset> getResets() {
    return client.queryRows(
        "SELECT view_name, term, cause, started_at FROM termflow.resets",
        row ->
            new Reset(
                row.getString(1),
                row.getLong(2),
                row.getString(3),
                row.getObject(4, OffsetDateTime.class).toInstant()));
  }

  /** Returns when each view's latest finished reset ended. */
  public synchronized Map<String, Instant> getResetEndTimes() {
    return client
        .queryRows(
            "SELECT view_name, finished_at FROM termflow.resets WHERE outcome = 'FINISHED'",
            row -> Map.entry(row.getString(1), row.getObject(2, OffsetDateTime.class).toInstant()))
        .stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                Map.Entry::getValue,
                (first, second) -> first.isAfter(second) ? first : second));
  }

  public synchronized void execute(String sql) {
    client.execute(sql);
  }

  @Override
  public synchronized void close() {
    client.close();
  }
}
