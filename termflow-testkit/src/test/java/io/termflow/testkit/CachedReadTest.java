package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Repeats each read, so that it comes from the result cache, on two frontends. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
final class CachedReadTest {
  /** More than a frontend needs to fetch a small view whole. */
  private static final int REPETITION_COUNT = 120;

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static SqlClient writer;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            ClusterLayout.create(new ClusterSize(2, 2, 1, 1, 2), Ports.findFreeRange(2), false));
    writer = new SqlClient(cluster.getLayout().getSqlAddresses(), 0);
    writer.execute("CREATE TABLE sales (item integer, amount bigint, sold_at timestamptz)");
    writer.execute(
        "INSERT INTO sales SELECT n, n, '2020-01-01 00:00+00' FROM generate_series(1, 200) n");
    writer.execute(
        "CREATE MATERIALIZED VIEW totals AS SELECT item, sum(amount) AS total, max(sold_at) AS last_sale FROM sales GROUP BY item");
  }

  @AfterAll
  static void killCluster() throws IOException {
    if (LocalCluster.exists(directory)) {
      LocalCluster.open(directory).killAll();
    }
  }

  private static SqlClient connectReader() {
    return new SqlClient(cluster.getLayout().getSqlAddresses(), 1);
  }

  private static String queryText(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      StringJoiner values = new StringJoiner(",");
      for (ResultSet rows = statement.executeQuery(sql); rows.next(); ) {
        values.add(rows.getString(1));
      }
      return values.toString();
    }
  }

  private static void assertRepeatedly(String expected, SqlClient reader, String sql)
      throws SQLException {
    for (int index = 0; index < REPETITION_COUNT; index++) {
      assertEquals(expected, queryText(reader.getConnection(), sql), sql);
    }
  }

  @Test
  void readSeesAFlushOnAnotherFrontendUnlessItsEpochIsPinned() throws SQLException {
    String sql = "SELECT total FROM totals WHERE item = 1";
    try (SqlClient reader = connectReader();
        SqlClient pinned = connectReader()) {
      pinned.execute("BEGIN");
      assertRepeatedly("1", pinned, sql);
      for (int total = 2; total <= 6; total++) {
        writer.execute("INSERT INTO sales VALUES (1, 1, NULL)");
        if (total == 4) {
          writer.execute("ALTER MATERIALIZED VIEW totals RESET");
        }
        writer.execute("FLUSH");
        assertRepeatedly(String.valueOf(total), reader, sql);
        assertEquals("1", queryText(pinned.getConnection(), sql));
      }
    }
  }

  @Test
  void queriesOnCachedTasksFilterSortAndLimit() throws SQLException {
    try (SqlClient reader = connectReader()) {
      for (int item = 10; item < 190; item++) {
        assertEquals(
            String.valueOf(item),
            queryText(reader.getConnection(), "SELECT total FROM totals WHERE item = " + item));
        assertEquals(
            (item - 1) + "," + (item - 2),
            queryText(
                reader.getConnection(),
                "SELECT item FROM totals WHERE item <= "
                    + item
                    + " ORDER BY item DESC LIMIT 2 OFFSET 1"));
        assertEquals(
            String.valueOf(item),
            queryText(reader.getConnection(), "SELECT count(*) FROM totals WHERE item <= " + item));
      }
    }
  }

  @Test
  void recreatedViewHasItsOwnRows() throws SQLException {
    try (SqlClient reader = connectReader()) {
      for (int item = 10; item < 13; item++) {
        writer.execute(
            "CREATE MATERIALIZED VIEW one AS SELECT item FROM sales WHERE item = " + item);
        assertRepeatedly(String.valueOf(item), reader, "SELECT * FROM one");
        writer.execute("DROP MATERIALIZED VIEW one");
        assertEquals(
            "42P01",
            assertThrows(
                    SQLException.class,
                    () -> queryText(reader.getConnection(), "SELECT * FROM one"))
                .getSQLState());
      }
    }
  }

  @Test
  void resultsDependOnTheTimeZoneTheFormatAndNow() throws SQLException {
    try (SqlClient reader = connectReader();
        SqlClient tokyo = connectReader()) {
      reader.execute("SET TimeZone = 'UTC'");
      tokyo.execute("SET TimeZone = 'Asia/Tokyo'");
      String sql = "SELECT last_sale FROM totals WHERE item = 7";
      PreparedStatement binary = reader.prepareStatement(sql);
      Set<String> times = new HashSet<>();
      for (int index = 0; index < REPETITION_COUNT; index++) {
        assertEquals("2020-01-01 00:00:00+00", queryText(reader.getConnection(), sql));
        assertEquals("2020-01-01 09:00:00+09", queryText(tokyo.getConnection(), sql));
        ResultSet rows = binary.executeQuery();
        assertTrue(rows.next());
        assertEquals(Instant.parse("2020-01-01T00:00:00Z"), rows.getTimestamp(1).toInstant());
        assertTrue(
            times.add(
                queryText(reader.getConnection(), "SELECT now() FROM totals WHERE item = 7")));
      }
    }
  }

  @Test
  void cachedResultCanBeFetchedInParts() throws SQLException {
    try (SqlClient reader = connectReader()) {
      reader.getConnection().setAutoCommit(false);
      PreparedStatement statement =
          reader.prepareStatement("SELECT item FROM totals ORDER BY item");
      for (int fetchSize : List.of(0, 7, 200, 199, 0)) {
        statement.setFetchSize(fetchSize);
        int rowCount = 0;
        for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
          assertEquals(++rowCount, rows.getInt(1));
        }
        assertEquals(200, rowCount);
      }
    }
  }

  @Test
  void disabledRoleLosesAccessToCachedResults() throws SQLException {
    writer.execute("CREATE ROLE analyst LOGIN; GRANT SELECT ON totals TO analyst");
    String sql = "SELECT total FROM totals WHERE item = 9";
    try (Connection analyst =
        DriverManager.getConnection(
            "jdbc:postgresql://"
                + cluster.getLayout().getSqlAddresses().get(1)
                + "/termflow?user=analyst")) {
      for (int index = 0; index < REPETITION_COUNT; index++) {
        assertEquals("9", queryText(analyst, sql));
      }
      writer.execute("ALTER ROLE analyst NOLOGIN");
      assertEquals(
          "42501", assertThrows(SQLException.class, () -> queryText(analyst, sql)).getSQLState());
    }
  }
}
