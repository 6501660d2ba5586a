package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Waiting;
import io.termflow.protocol.model.Predecessor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Views on views and subscriptions on one cluster of real processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class DependentViewTest {
  @TempDir static Path directory;

  private static LocalCluster cluster;
  private static SqlClient client;

  /** Keeps a copy of a view's rows, and resumes on the next frontend after a failure. */
  private static final class Subscriber implements AutoCloseable {
    final SqlClient connection = new SqlClient(cluster.getLayout().getSqlAddresses(), 1);
    final Map<String, Long> weights = new TreeMap<>();
    final String view;
    long completedEpoch;
    CopyOut stream;

    Subscriber(String view) {
      this.view = view;
    }

    /** Returns the changes of the next epoch, each as its weight and columns. */
    List<String> receiveEpoch() throws SQLException {
      List<String> changes =
          connection.runWithRetry(
              open -> {
                try {
                  if (stream == null) {
                    stream =
                        open.unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyOut(
                                "COPY (SUBSCRIBE "
                                    + view
                                    + (completedEpoch == 0 ? "" : " FROM EPOCH " + completedEpoch)
                                    + ") TO STDOUT (FORMAT csv)");
                  }
                  return readUntilMarker();
                } catch (SQLException failure) {
                  stream = null;
                  throw failure;
                }
              });
      for (String change : changes) {
        String[] fields = change.split(",", 2);
        weights.merge(
            fields[1],
            Long.parseLong(fields[0]),
            (left, right) -> left + right == 0 ? null : left + right);
      }
      return changes;
    }

    private List<String> readUntilMarker() throws SQLException {
      List<String> changes = new ArrayList<>();
      while (true) {
        String[] fields =
            new String(stream.readFromCopy(), StandardCharsets.UTF_8).strip().split(",", 2);
        assertTrue(Long.parseLong(fields[0]) > completedEpoch);
        if (fields[1].startsWith("0,")) {
          completedEpoch = Long.parseLong(fields[0]);
          return changes;
        }
        changes.add(fields[1]);
      }
    }

    List<String> receiveUntilLatestEpoch() throws SQLException {
      List<String> changes = new ArrayList<>();
      for (long latestEpoch = getEpoch(view); completedEpoch < latestEpoch; ) {
        changes.addAll(receiveEpoch());
      }
      return changes;
    }

    @Override
    public void close() {
      connection.close();
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            ClusterLayout.create(new ClusterSize(4, 4, 1, 1, 2), Ports.findFreeRange(2), false));
    client = new SqlClient(cluster.getLayout().getSqlAddresses(), 0);
  }

  @AfterAll
  static void killCluster() throws IOException {
    if (LocalCluster.exists(directory)) {
      LocalCluster.open(directory).killAll();
    }
  }

  @Test
  void dependentsAndSubscribersStayExactThroughFailuresOfTheInput() throws Exception {
    client.execute("CREATE TABLE sales (item integer NOT NULL, amount bigint NOT NULL)");
    client.execute(
        "CREATE MATERIALIZED VIEW totals WITH (parallelism = 2) AS SELECT item, sum(amount) AS total FROM sales GROUP BY item");
    client.execute(
        "CREATE MATERIALIZED VIEW buckets WITH (parallelism = 1) AS SELECT total % 7 AS bucket, count(*) AS item_count FROM totals GROUP BY 1");
    client.execute(
        "CREATE MATERIALIZED VIEW largest AS SELECT bucket, item_count, max(item) AS item FROM buckets JOIN totals ON total % 7 = bucket GROUP BY 1, 2");
    String expectedSql =
        """
        WITH t AS (SELECT item, sum(amount) AS total FROM sales GROUP BY item)
        SELECT total % 7, count(*), max(item) FROM t GROUP BY 1""";
    try (var subscriber = new Subscriber("totals")) {
      for (int round = 0; round < 6; round++) {
        client.execute(
            "INSERT INTO sales SELECT n % "
                + (5000 + 700 * round)
                + ", n FROM generate_series(1, 9000) AS n");
        switch (round) {
          case 1 ->
              cluster.signalNode(
                  queryLines(
                          "SELECT node_id FROM termflow.tasks WHERE view_name = 'totals' EXCEPT SELECT node_id FROM termflow.tasks WHERE view_name = 'buckets'")
                      .getFirst(),
                  Signal.KILL);
          case 2 -> client.execute("ALTER MATERIALIZED VIEW totals SET (parallelism = 3)");
          case 3 -> cluster.signalNode("frontend-1", Signal.KILL);
          case 4 -> client.execute("ALTER MATERIALIZED VIEW totals RESET");
          default -> {}
        }
        client.execute("FLUSH");
        assertEquals(queryLines(expectedSql), queryLines("SELECT * FROM largest"));
        subscriber.receiveUntilLatestEpoch();
        assertEquals(queryLines("SELECT * FROM totals"), List.copyOf(subscriber.weights.keySet()));
        assertEquals(Set.of(1L), Set.copyOf(subscriber.weights.values()));
      }
    }
    assertEquals(
        List.of("1"), queryLines("SELECT term FROM termflow.views WHERE view_name = 'buckets'"));
    assertEquals(
        List.of("buckets,0", "totals,0"),
        queryLines("SELECT input_name, partition_id FROM termflow.get_epoch('largest')"));
    assertEquals(
        List.of("sales,54000"),
        queryLines(
            "SELECT input_name, sum(end_offset) FROM termflow.get_prefix('largest') GROUP BY 1"));
    assertSqlState("2BP01", "DROP MATERIALIZED VIEW totals");
    client.execute("DROP TABLE sales CASCADE");
    assertSqlState("42P01", "SELECT * FROM largest");
  }

  @Test
  void suspensionDoesNotSpread() throws Exception {
    client.execute("CREATE TABLE divisors (id integer PRIMARY KEY, divisor integer NOT NULL)");
    client.execute("INSERT INTO divisors VALUES (1, 4)");
    client.execute("CREATE MATERIALIZED VIEW copies AS SELECT * FROM divisors");
    client.execute(
        "CREATE MATERIALIZED VIEW quotients AS SELECT id, 100 / divisor AS quotient FROM copies");
    client.execute("UPDATE divisors SET divisor = 0");
    client.execute("FLUSH");
    client.execute("CREATE MATERIALIZED VIEW quotient_sum AS SELECT sum(quotient) FROM quotients");
    assertEquals(
        List.of("copies,RUNNING", "quotient_sum,RUNNING", "quotients,SUSPENDED"),
        queryLines(
            "SELECT view_name, state FROM termflow.views WHERE view_name IN ('copies', 'quotients', 'quotient_sum')"));
    assertEquals(List.of("25"), queryLines("SELECT * FROM quotient_sum"));
    try (var subscriber = new Subscriber("quotients")) {
      assertEquals(List.of("1,1,25"), subscriber.receiveEpoch());
      assertEquals(
          "55000", assertThrows(SQLException.class, subscriber::receiveEpoch).getSQLState());

      client.execute("UPDATE divisors SET divisor = 5");
      client.execute("FLUSH");
      client.execute("ALTER MATERIALIZED VIEW quotients RESET");
      client.execute("FLUSH");
      assertEquals(List.of("20"), queryLines("SELECT * FROM quotient_sum"));
      assertEquals(List.of("-1,1,25", "1,1,20"), subscriber.receiveUntilLatestEpoch());
    }
  }

  @Test
  void allPathsToATableHaveOnePrefix() throws Exception {
    client.execute("CREATE TABLE orders (id integer) WITH (partitions = 3)");
    client.execute("CREATE MATERIALIZED VIEW order_ids AS SELECT DISTINCT id FROM orders");
    client.execute("CREATE MATERIALIZED VIEW order_count AS SELECT count(*) FROM orders");
    client.execute(
        "CREATE MATERIALIZED VIEW missing_ids AS SELECT id FROM orders EXCEPT SELECT id FROM order_ids");
    client.execute(
        "CREATE MATERIALIZED VIEW miscount AS SELECT count FROM order_count EXCEPT SELECT count(*) FROM order_ids");
    for (int id = 0; id < 100; id++) {
      client.execute("INSERT INTO orders VALUES (" + id + ")");
      if (id % 10 == 0) {
        client.execute("FLUSH");
      }
      assertEquals(
          List.of(), queryLines("SELECT id FROM missing_ids UNION ALL SELECT count FROM miscount"));
      Thread.sleep(15);
    }
    client.execute("FLUSH");
    assertEquals(
        List.of("100"), queryLines("SELECT sum(end_offset) FROM termflow.get_prefix('miscount')"));
  }

  @Test
  void dependentsOfASuspendedViewKeepItsTimeAndReportItsError() throws Exception {
    client.execute("CREATE TABLE reports (divisor integer, reported_at timestamptz)");
    client.execute(
        "CREATE MATERIALIZED VIEW last_report AS SELECT max(reported_at), sum(1 / divisor) FROM reports");
    client.execute("CREATE MATERIALIZED VIEW report_count AS SELECT count(*) FROM reports");
    client.execute(
        "CREATE MATERIALIZED VIEW silent AS SELECT max FROM last_report WHERE max < now() - INTERVAL '1 hour'");
    client.execute("CREATE MATERIALIZED VIEW silent_count AS SELECT count(*) FROM silent");
    assertEquals(List.of("0"), queryLines("SELECT * FROM silent_count"));
    client.execute("INSERT INTO reports VALUES (0, now())");
    client.execute("FLUSH");
    try (Statement statement = client.getConnection().createStatement()) {
      statement.execute("SELECT * FROM silent_count");
      String warning = statement.getWarnings().getMessage();
      assertTrue(
          warning.contains("input view \"last_report\" is suspended: division by zero"), warning);
    }
    Thread.sleep(3000);
    assertEquals(
        List.of("silent", "silent_count"),
        queryLines(
            "SELECT view_name FROM termflow.views WHERE state = 'RUNNING' AND staleness_ms >= 3000 AND last_error LIKE '%last_report%division by zero%'"));
    assertEquals(
        List.of("0"),
        queryLines(
            "SELECT count(*) FROM termflow.get_epoch('silent_count') a, termflow.get_epoch('last_report') b WHERE a.epoch_time > b.epoch_time"));
    client.execute(
        "CREATE MATERIALIZED VIEW both_reports AS SELECT * FROM last_report, report_count");
    assertSqlState("55000", "TABLE both_reports");
  }

  @Test
  void viewOnSuspendedAndRunningInputsStartsWhenTheyMatch() throws Exception {
    client.execute(
        """
        CREATE TABLE shares (id integer PRIMARY KEY, divisor integer);
        INSERT INTO shares VALUES (1, 4);
        CREATE MATERIALIZED VIEW share_sum AS SELECT sum(100 / divisor) FROM shares;
        CREATE MATERIALIZED VIEW share_count AS SELECT count(*) FROM shares;
        CREATE MATERIALIZED VIEW share_max AS SELECT max(id) FROM shares;
        CREATE MATERIALIZED VIEW share_report AS SELECT sum FROM share_sum, share_count;
        INSERT INTO shares VALUES (2, 0);
        FLUSH;
        CREATE OR REPLACE MATERIALIZED VIEW share_report AS SELECT * FROM share_sum, share_count;
        CREATE MATERIALIZED VIEW share_late AS SELECT * FROM share_sum, share_max;
        CREATE MATERIALIZED VIEW share_later AS TABLE share_late;
        FLUSH""");
    assertEquals(List.of("25,1"), queryLines("TABLE share_report"));
    assertSqlState("55000", "TABLE share_later");
    assertSqlState(
        "55000",
        "CREATE OR REPLACE MATERIALIZED VIEW share_report AS SELECT * FROM share_sum, share_max");
    client.execute("UPDATE shares SET divisor = 5; FLUSH");
    assertEquals(List.of("40,2"), queryLines("TABLE share_report"));
    assertTrue(
        Waiting.waitUntil(
            Duration.ofMinutes(1),
            Duration.ofMillis(20),
            () ->
                queryLines("SELECT state FROM termflow.views WHERE view_name = 'share_later'")
                    .equals(List.of("RUNNING"))));
    assertEquals(List.of("40,2"), queryLines("TABLE share_later"));
    client.execute("DROP TABLE shares CASCADE");
  }

  @Test
  void subscriptionEndsWithAClearError() throws Exception {
    client.execute("CREATE TABLE notes (body text)");
    client.execute("CREATE MATERIALIZED VIEW note_copies AS SELECT * FROM notes");
    client.execute("INSERT INTO notes VALUES ('a'), ('a'), (NULL)");
    client.execute("FLUSH");
    long latestEpoch =
        Long.parseLong(
            queryLines("SELECT epoch FROM termflow.get_epoch('note_copies')").getFirst());
    long firstEpoch = latestEpoch - latestEpoch % Predecessor.EPOCHS_PER_RANGE + 1;
    long futureEpoch = latestEpoch + 1_000_000;
    for (long epoch :
        List.of(1L, firstEpoch, futureEpoch, latestEpoch + Predecessor.EPOCHS_PER_RANGE)) {
      try (var subscriber = new Subscriber("note_copies")) {
        subscriber.completedEpoch = epoch;
        assertEquals(
            epoch == futureEpoch ? "22023" : "55000",
            assertThrows(SQLException.class, subscriber::receiveEpoch).getSQLState());
      }
    }
    try (var subscriber = new Subscriber("note_copies")) {
      subscriber.receiveEpoch();
      assertEquals(Map.of("a", 2L, "", 1L), subscriber.weights);
      subscriber.connection.getConnection().unwrap(PGConnection.class).cancelQuery();
      assertEquals("57014", receiveUntilError(subscriber).getSQLState());
      subscriber.receiveEpoch();
      client.execute("DROP MATERIALIZED VIEW note_copies");
      assertEquals("42P01", receiveUntilError(subscriber).getSQLState());
    }
  }

  private static SQLException receiveUntilError(Subscriber subscriber) {
    return assertThrows(
        SQLException.class,
        () -> {
          while (true) {
            subscriber.receiveEpoch();
          }
        });
  }

  private static void assertSqlState(String expected, String sql) throws SQLException {
    try (Statement statement = client.getConnection().createStatement()) {
      assertEquals(
          expected, assertThrows(SQLException.class, () -> statement.execute(sql)).getSQLState());
    }
  }

  private static long getEpoch(String view) {
    return Long.parseLong(
        queryLines("SELECT epoch FROM termflow.get_epoch('" + view + "')").getFirst());
  }

  /** Returns the rows as sorted lines of comma-separated values. */
  private static List<String> queryLines(String sql) {
    return QueryLines.queryLines(client, sql, ",");
  }

  @Test
  void explainAnalyzeReportsTheStateOfEachOperator() throws Exception {
    client.execute("CREATE TABLE visits (page integer)");
    client.execute("INSERT INTO visits SELECT n % 70 FROM generate_series(1, 500) n");
    client.execute(
        "CREATE MATERIALIZED VIEW page_counts WITH (parallelism = 2) AS SELECT page, count(*) FROM visits GROUP BY page");
    List<String> lines = queryLines("EXPLAIN ANALYZE MATERIALIZED VIEW page_counts");
    assertTrue(
        lines.stream()
            .anyMatch(
                line ->
                    line.matches(
                        " *Aggregate .*unbounded state.* state=70 rows, .* growth=0 rows/s.*")),
        lines::toString);
    assertTrue(
        lines.stream().anyMatch(line -> line.startsWith("Total of 2 tasks")), lines::toString);
  }
}
