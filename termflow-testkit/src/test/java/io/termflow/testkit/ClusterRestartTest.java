package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.StepWriter;
import io.termflow.benchmark.client.ViewQueries;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.Sample;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stops or kills a whole cluster while it takes writes, and starts it again. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class ClusterRestartTest {
  private static final int ROWS_PER_WRITE = 100;

  @TempDir Path directory;

  @AfterEach
  void killCluster() throws IOException {
    if (LocalCluster.exists(directory)) {
      LocalCluster.open(directory).killAll();
    }
  }

  @Test
  void clusterGainsReplicasAndLogGroupsWithItsData() throws Exception {
    ClusterLayout layout =
        ClusterLayout.create(new ClusterSize(2, 2, 1, 1, 1), Ports.findFreeRange(1), false);
    LocalCluster cluster = LocalCluster.start(directory, layout);
    try (var client = new SqlClient(layout.getSqlAddresses(), 0)) {
      String firstWrite =
          "SET termflow.write_id = 'loader:1'; INSERT INTO amounts SELECT i, i FROM generate_series(1, 50000) i";
      client.execute("CREATE TABLE amounts (id integer PRIMARY KEY, amount bigint NOT NULL)");
      client.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS amount FROM amounts");
      client.execute(firstWrite);
      cluster.killAll();

      ClusterLayout replicated = layout.withReplicas(3);
      killLogServerDuringConversion(cluster, replicated);
      cluster = LocalCluster.start(directory, replicated);
      client.execute(firstWrite);
      client.execute("SET termflow.write_id = 'loader:2'; DELETE FROM amounts WHERE id > 40000");
      while (client
              .queryRows(
                  "SELECT count(*) FROM termflow.nodes WHERE state = 'ALIVE'",
                  row -> row.getLong(1))
              .getFirst()
          < 9) {
        Thread.sleep(100);
      }
      cluster.signalNode("coordinator-0", Signal.KILL);
      cluster.signalNode("log-0", Signal.KILL);

      client.execute("SET termflow.write_id = 'loader:3'; UPDATE amounts SET amount = 2");
      client.execute("FLUSH");
      assertEquals(
          List.of(80_000L, 80_000L),
          client.queryRows(
              "SELECT amount FROM total UNION ALL SELECT sum(amount) FROM amounts",
              row -> row.getLong(1)));

      cluster.killAll();
      LocalCluster.start(directory, cluster.getLayout().withLogGroups(2));
      client.execute("CREATE TABLE events (id integer NOT NULL) WITH (partitions = 2)");
      client.execute(
          "CREATE MATERIALIZED VIEW matched AS SELECT sum(amount) AS amount FROM events JOIN amounts USING (id)");
      for (String producer : List.of("a", "b")) {
        client.execute(
            "SET termflow.write_id = '" + producer + ":1'; INSERT INTO events VALUES (1), (2)");
      }
      client.execute("FLUSH");
      assertEquals(
          List.of(8L), client.queryRows("SELECT amount FROM matched", row -> row.getLong(1)));

      client.execute("CALL termflow.remove_log_group('log-0')");
      for (String nodeId : List.of("log-0", "log-1", "log-2")) {
        cluster.signalNode(nodeId, Signal.KILL);
      }
      client.execute("ALTER TABLE events SET (partitions = 5)");
      for (String writeId : List.of("a:1", "b:1", "a:2", "b:2")) {
        client.execute(
            "SET termflow.write_id = '" + writeId + "'; INSERT INTO events VALUES (1), (2)");
      }
      client.execute("UPDATE amounts SET amount = 3 WHERE id = 1");
      client.execute("FLUSH");
      assertEquals(
          List.of(20L), client.queryRows("SELECT amount FROM matched", row -> row.getLong(1)));
    }
  }

  private void killLogServerDuringConversion(LocalCluster cluster, ClusterLayout replicated) {
    Path seedFile = cluster.getNodeDirectory("log-0").resolve("raft-seed");
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              if (Waiting.waitUntil(
                  Duration.ofMinutes(2), Duration.ofMillis(1), () -> Files.exists(seedFile))) {
                cluster.signalNode("log-0", Signal.KILL);
              }
            });
    assertThrows(CommandException.class, () -> LocalCluster.start(directory, replicated));
    assertTrue(Files.exists(seedFile));
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void restartLosesNoWriteAndTakesNoViewBackwards(int replicaCount) throws Exception {
    ClusterLayout layout =
        ClusterLayout.create(
            new ClusterSize(3, 3, replicaCount, replicaCount, 1), Ports.findFreeRange(1), false);
    LocalCluster cluster = LocalCluster.start(directory, layout);
    var history = new History(List.of("totals"));
    ViewHistory view = history.getView("totals");
    var acknowledgedCount = new AtomicInteger();
    try (var client = new SqlClient(layout.getSqlAddresses(), 0)) {
      client.execute("CREATE TABLE events (write_number integer NOT NULL, amount bigint NOT NULL)");
      client.execute(
          "CREATE MATERIALIZED VIEW totals AS SELECT write_number, count(*) AS row_count FROM events GROUP BY write_number");
      for (boolean isKill : List.of(true, false, true)) {
        int targetCount = acknowledgedCount.get() + 20;
        var writer =
            CompletableFuture.runAsync(
                () -> writeUntilFailure(layout, acknowledgedCount),
                task -> Thread.ofPlatform().daemon().start(task));
        assertTrue(
            Waiting.waitUntil(
                Duration.ofMinutes(2),
                Duration.ofMillis(10),
                () -> acknowledgedCount.get() >= targetCount));
        client.execute("FLUSH");
        int visibleCount = ViewQueries.readSample(client, view, Sample.Kind.RANDOM).rows().size();
        if (isKill) {
          cluster.killAll();
        } else {
          cluster.signalNode("worker-1", Signal.STOP);
          assertEquals(layout.nodes().size(), cluster.stop());
        }
        writer.join();
        LocalCluster.start(directory, LocalCluster.open(directory).getLayout());

        assertTrue(
            ViewQueries.readSample(client, view, Sample.Kind.RANDOM).rows().size() >= visibleCount);
        // The write that was in flight may or may not have been stored; repeating its id makes it
        // count once.
        client.runWithRetry(connection -> sendWrite(connection, acknowledgedCount.get()));
        int writeCount = acknowledgedCount.incrementAndGet();
        client.execute("FLUSH");
        assertEquals(
            IntStream.range(0, writeCount)
                .mapToObj(number -> List.of(number, ROWS_PER_WRITE))
                .toList(),
            client.queryRows(
                "SELECT write_number, row_count FROM totals ORDER BY write_number",
                row -> List.of(row.getInt(1), row.getInt(2))));
      }
    }
    assertEquals(List.of(), history.getWrongAnswers());
  }

  private static void writeUntilFailure(ClusterLayout layout, AtomicInteger acknowledgedCount) {
    try (var client = new SqlClient(layout.getSqlAddresses(), 0)) {
      while (true) {
        sendWrite(client.getConnection(), acknowledgedCount.get());
        acknowledgedCount.incrementAndGet();
      }
    } catch (SQLException failure) {
      assertTrue(failure.getSQLState().matches("(08|40|57P).*"), failure::toString);
    }
  }

  private static long sendWrite(Connection connection, int number) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET termflow.write_id = 'restart:" + (number + 1) + "'");
    }
    byte[] rows = (number + ",1\n").repeat(ROWS_PER_WRITE).getBytes(StandardCharsets.US_ASCII);
    return StepWriter.copyRows(connection, "events", rows, rows.length);
  }
}
