package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Waiting;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the rolling restart of docs/deployment.md while clients write and read. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class RollingRestartTest {
  private static final int HOST_COUNT = 3;
  private static final int VIEW_COUNT = 9;
  private static final int MAX_CONCURRENT_MOVES = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration INTERVAL = Duration.ofMillis(20);

  @TempDir Path directory;

  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicInteger writeCount = new AtomicInteger();

  /** By frontend index; odd while that frontend restarts. */
  private final List<AtomicInteger> frontendPhases =
      List.of(new AtomicInteger(), new AtomicInteger());

  @AfterEach
  void killCluster() throws IOException {
    if (LocalCluster.exists(directory)) {
      LocalCluster.open(directory).killAll();
    }
  }

  @Test
  void restartOfEveryNodeLosesNoWriteAndFailsNoOtherRead() throws IOException {
    ClusterLayout layout =
        ClusterLayout.create(
            new ClusterSize(HOST_COUNT, HOST_COUNT, 3, 3, 2), Ports.findFreeRange(2), false);
    LocalCluster cluster = LocalCluster.start(directory, layout);
    List<Address> frontends = layout.getSqlAddresses();
    try (var client = new SqlClient(frontends, 0);
        var load = new TaskGroup("load", 3)) {
      client.execute("CREATE TABLE events (write_number integer NOT NULL)");
      for (int view = 0; view < VIEW_COUNT; view++) {
        client.execute(
            "CREATE MATERIALIZED VIEW counts_"
                + view
                + " AS SELECT write_number, count(*) AS row_count FROM events GROUP BY write_number");
      }
      load.submit(() -> writeEvents(frontends));
      load.submit(() -> readViews(frontends, 0));
      load.submit(() -> readViews(frontends, 1));
      for (int hostIndex = 0; hostIndex < HOST_COUNT; hostIndex++) {
        restartHost(cluster, client, hostIndex);
      }
      isStopped.set(true);
      load.awaitAll();

      client.execute("FLUSH");
      for (int view = 0; view < VIEW_COUNT; view++) {
        assertEquals(
            List.of(List.of(writeCount.get(), writeCount.get())),
            client.queryRows(
                "SELECT count(*), sum(row_count) FROM counts_" + view,
                row -> List.of(row.getInt(1), row.getInt(2))));
      }
      int overlapCount =
          client
              .queryRows(
                  "SELECT count(*) FROM termflow.resets a JOIN termflow.resets b ON b.started_at <= a.started_at AND a.started_at < b.finished_at WHERE a.cause ~ '^(draining|rebalance)' AND b.cause ~ '^(draining|rebalance)' GROUP BY a.view_name, a.term ORDER BY 1 DESC LIMIT 1",
                  row -> row.getInt(1))
              .getFirst();
      assertTrue(overlapCount <= MAX_CONCURRENT_MOVES, overlapCount + " views moved at once");
    } finally {
      isStopped.set(true);
    }
  }

  private void restartHost(LocalCluster cluster, SqlClient client, int hostIndex)
      throws IOException {
    String hostId = "host-" + hostIndex;
    String tasksQuery =
        "SELECT 1 FROM termflow.tasks JOIN termflow.nodes USING (node_id) WHERE host_id = '"
            + hostId
            + "'";
    client.execute("CALL termflow.drain('" + hostId + "')");
    assertEquals(List.of(), client.queryRows(tasksQuery, _ -> true));

    List<ClusterLayout.Node> nodes =
        cluster.getLayout().nodes().stream().filter(node -> node.hostId().equals(hostId)).toList();
    Map<String, Long> recoveryCounts = new HashMap<>();
    AtomicInteger phase =
        hostIndex < frontendPhases.size() ? frontendPhases.get(hostIndex) : new AtomicInteger();
    phase.incrementAndGet();
    nodes.forEach(node -> cluster.signalNode(node.id(), Signal.TERMINATE));
    for (ClusterLayout.Node node : nodes) {
      assertTrue(
          Waiting.waitUntil(TIMEOUT, INTERVAL, () -> cluster.findProcess(node.id()).isEmpty()));
      recoveryCounts.put(node.id(), countRecoveries(cluster, node));
      cluster.startNode(node.id());
    }
    for (ClusterLayout.Node node : nodes) {
      assertTrue(
          Waiting.waitUntil(TIMEOUT, INTERVAL, () -> isReady(cluster, client, node)), node.id());
      if (node.role() == Role.COORDINATOR || node.role() == Role.LOG) {
        assertTrue(
            countRecoveries(cluster, node) > recoveryCounts.get(node.id()),
            node.id() + " is ALIVE before it has recovered");
      }
    }
    try (var restarted =
        new SqlClient(List.of(cluster.getLayout().getSqlAddresses().get(hostIndex % 2)), 0)) {
      restarted.execute("SELECT 1");
    }
    phase.incrementAndGet();

    client.execute("CALL termflow.undrain('" + hostId + "')");
    client.execute("CALL termflow.rebalance()");
    assertFalse(client.queryRows(tasksQuery, _ -> true).isEmpty(), hostId + " received no task");
  }

  private static boolean isReady(LocalCluster cluster, SqlClient client, ClusterLayout.Node node) {
    return !client
        .queryRows(
            "SELECT 1 FROM termflow.nodes WHERE state IN ('ALIVE', 'DRAINING') AND pid = "
                + cluster.findProcess(node.id()).orElseThrow().id(),
            _ -> true)
        .isEmpty();
  }

  private static long countRecoveries(LocalCluster cluster, ClusterLayout.Node node) {
    try {
      return Files.readAllLines(cluster.getLogDirectory().resolve(node.id() + ".log")).stream()
          .filter(line -> line.contains("has recovered"))
          .count();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void writeEvents(List<Address> frontends) throws SQLException {
    try (var client = new SqlClient(frontends, 0)) {
      while (!isStopped.get()) {
        int number = writeCount.get() + 1;
        client.runWithRetry(
            connection -> {
              try (Statement statement = connection.createStatement()) {
                statement.execute("SET termflow.write_id = 'rolling:" + number + "'");
                return statement.execute("INSERT INTO events VALUES (" + number + ")");
              }
            });
        writeCount.incrementAndGet();
        Waiting.sleepFor(INTERVAL);
      }
    }
  }

  /** Every result must be a prefix of the writes, and no shorter than the view's previous one. */
  private void readViews(List<Address> frontends, int frontendIndex) throws SQLException {
    int[] rowCounts = new int[VIEW_COUNT];
    int connectionPhase = 0;
    try (var client = new SqlClient(List.of(frontends.get(frontendIndex)), 0)) {
      for (int view = 0; !isStopped.get(); view = (view + 1) % VIEW_COUNT) {
        int phase = frontendPhases.get(frontendIndex).get();
        try (ResultSet row =
            client
                .prepareStatement(
                    "SELECT count(*), sum(row_count), max(write_number) FROM counts_" + view)
                .executeQuery()) {
          row.next();
          assertEquals(
              List.of(row.getInt(1), row.getInt(1)), List.of(row.getInt(2), row.getInt(3)));
          assertTrue(row.getInt(1) >= rowCounts[view], "a view went backwards");
          rowCounts[view] = row.getInt(1);
        } catch (SQLException failure) {
          if (connectionPhase % 2 == 0
              && connectionPhase == frontendPhases.get(frontendIndex).get()) {
            throw failure;
          }
          client.close();
        }
        connectionPhase = phase;
        Waiting.sleepFor(INTERVAL);
      }
    }
  }
}
