package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Uses one real cluster through psql, pgJDBC, psycopg and node-postgres. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class ClientCompatibilityTest {
  private static final Path SCRIPTS =
      Checkout.ROOT.resolve("termflow-testkit/src/test/resources/clients");

  @TempDir static Path directory;
  private static Address address;

  @BeforeAll
  static void startCluster() throws IOException {
    ClusterLayout layout =
        ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), Ports.findFreeRange(1), false);
    LocalCluster.start(directory, layout);
    address = layout.getSqlAddresses().getFirst();
  }

  @AfterAll
  static void killCluster() throws IOException {
    if (LocalCluster.exists(directory)) {
      LocalCluster.open(directory).killAll();
    }
  }

  @Test
  void psqlLoadsQueriesAndDescribes() throws IOException {
    assumeInstalled("Debian's package postgresql-client-15", "psql", "--version");
    Path rows =
        Files.writeString(
            directory.resolve("rows.csv"), "code,seen\r\na,2027-01-02 03:04:05.6\r\n");
    Path script =
        Files.writeString(
            directory.resolve("script.sql"),
            """
        CREATE TABLE psql_events (code char(2), seen timestamp(0));
        CREATE MATERIALIZED VIEW psql_latest AS SELECT code, max(seen) FROM psql_events GROUP BY code;
        \\copy psql_events FROM '%s' CSV HEADER
        FLUSH;
        TABLE psql_latest;
        \\d psql_events
        \\dt psql*
        \\dm psql*
        """
                .formatted(rows));
    assertEquals(
        """
        a |2027-01-02 03:04:06
        code|character(2)|||
        seen|timestamp(0) without time zone|||
        public|psql_events|table|termflow
        public|psql_latest|materialized view|termflow
        """,
        runClient("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-f", script.toString())
            .replaceAll("(?m)^.* NOTICE: .*\n", ""));
  }

  @Test
  void repeatedWriteIdInBlockReportsOriginalRowCount() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE balances (id int PRIMARY KEY, amount int); INSERT INTO balances VALUES (1, 100)");
      connection.setAutoCommit(false);
      List<String> changes = List.of("- 80 WHERE amount >= 80", "+ 2000000000");
      for (int attempt = 0; attempt < 4; attempt++) {
        statement.execute("SET termflow.write_id = 'p:" + attempt / 2 + "'");
        assertEquals(
            1,
            statement.executeUpdate(
                "UPDATE balances SET amount = amount " + changes.get(attempt / 2)));
        connection.commit();
      }
      assertTrue(statement.executeQuery("SELECT 1 FROM balances WHERE amount = 2000000020").next());
    }
  }

  @Test
  void repeatedBlockReportsOriginalRowCountOfEachStatement() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE stock (id int PRIMARY KEY, amount int); INSERT INTO stock VALUES (1, 1), (2, 1), (3, 5)");
      connection.setAutoCommit(false);
      for (int attempt = 0; attempt < 2; attempt++) {
        statement.execute("SET termflow.write_id = 'p:1'");
        assertEquals(2, statement.executeUpdate("UPDATE stock SET amount = 2 WHERE amount = 1"));
        assertEquals(1, statement.executeUpdate("INSERT INTO stock VALUES (4, 2)"));
        assertEquals(0, statement.executeUpdate("DELETE FROM stock WHERE id = 5"));
        assertEquals(
            1,
            statement.executeUpdate(
                "INSERT INTO stock VALUES (4, 0), (5, 9) ON CONFLICT DO NOTHING"));
        assertEquals(3, statement.executeUpdate("DELETE FROM stock WHERE amount = 2"));
        connection.commit();
      }
      assertTrue(statement.executeQuery("SELECT 1 FROM stock HAVING sum(amount) = 14").next());
    }
  }

  @Test
  void repeatedBlockReportsOriginalOutcomesOfFailedAndRolledBackStatements() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE bins (id int PRIMARY KEY, amount int); INSERT INTO bins VALUES (1, 0), (2, 1), (3, 1)");
      connection.setAutoCommit(false);
      for (int attempt = 0; attempt < 2; attempt++) {
        statement.execute(
            "SET termflow.write_id = 'p:1'; INSERT INTO bins VALUES (4, 7); SAVEPOINT loaded");
        assertEquals(4, statement.executeUpdate("DELETE FROM bins"));
        statement.execute("ROLLBACK TO loaded");
        assertEquals(
            "22012",
            assertThrows(
                    SQLException.class,
                    () -> statement.executeUpdate("UPDATE bins SET amount = 1 / amount"))
                .getSQLState());
        statement.execute("ROLLBACK TO loaded");
        assertEquals(1, statement.executeUpdate("DELETE FROM bins WHERE amount = 0"));
        assertEquals(2, statement.executeUpdate("UPDATE bins SET amount = 2 WHERE amount = 1"));
        connection.commit();
      }
      assertTrue(statement.executeQuery("SELECT 1 FROM bins HAVING sum(amount) = 11").next());
    }
  }

  @Test
  void blockNeedsItsWriteIdAgainAfterItsFirstWriteIsRolledBack() throws SQLException {
    String copyRows = "INSERT INTO copies SELECT * FROM copies";
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE copies (id int NOT NULL); INSERT INTO copies VALUES (1)");
      connection.setAutoCommit(false);
      for (int attempt = 0; attempt < 2; attempt++) {
        statement.execute("SET termflow.write_id = 'p:1'; SAVEPOINT started");
        assertThrows(
            SQLException.class, () -> statement.execute("INSERT INTO copies VALUES (NULL)"));
        statement.execute("ROLLBACK TO started");
        assertEquals(
            "25001",
            assertThrows(SQLException.class, () -> statement.execute(copyRows)).getSQLState());
        statement.execute("ROLLBACK TO started; SET termflow.write_id = 'p:1'");
        assertEquals(1, statement.executeUpdate(copyRows));
        assertEquals(2, statement.executeUpdate(copyRows));
        connection.commit();
      }
      assertTrue(statement.executeQuery("SELECT 1 FROM copies HAVING count(*) = 4").next());
    }
  }

  @Test
  void repeatedOrOlderBlockThatReplacesItsTableChangesNothing() throws SQLException {
    String block =
        "BEGIN; SET termflow.write_id = 'p:%d'; DROP TABLE IF EXISTS rates; CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1); COMMIT";
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(block.formatted(2));
      statement.execute("INSERT INTO rates VALUES (2)");
      statement.execute(block.formatted(2));
      ResultSet position = statement.executeQuery("SHOW termflow.last_write");
      assertTrue(position.next());
      assertEquals("0:1", position.getString(1));
      assertEquals(
          "22023",
          assertThrows(SQLException.class, () -> statement.execute(block.formatted(1)))
              .getSQLState());
      assertTrue(statement.executeQuery("SELECT 1 FROM rates HAVING count(*) = 2").next());
      statement.execute(block.formatted(3));
      assertTrue(statement.executeQuery("SELECT 1 FROM rates HAVING count(*) = 1").next());
    }
  }

  @Test
  void plainViewsExpandInQueriesAndMaterializedViews() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
        CREATE TABLE trips (id integer, departure timestamptz);
        INSERT INTO trips VALUES (1, '2026-12-31 14:00Z'), (2, '2026-12-31 16:00Z');
        SET TimeZone = 'Asia/Tokyo';
        CREATE VIEW late (trip) AS SELECT id FROM trips WHERE false;
        CREATE OR REPLACE VIEW late (trip) AS SELECT id, departure::date AS day FROM trips WHERE departure > '2027-01-01';
        SET TimeZone = 'UTC';
        CREATE VIEW pairs AS SELECT a.trip, b.day FROM late a JOIN late b USING (trip);
        CREATE MATERIALIZED VIEW pair_count AS SELECT count(*) FROM pairs;
        INSERT INTO trips VALUES (3, '2027-01-05 00:00Z');
        FLUSH""");
      // The literal keeps the time zone of CREATE, the cast has the session's, and WITH is not
      // visible in the view.
      ResultSet row =
          statement.executeQuery(
              "WITH trips AS (SELECT 1) SELECT concat_ws(' ', trip, day, count) FROM pairs, pair_count ORDER BY trip");
      assertTrue(row.next());
      assertEquals("2 2026-12-31 2", row.getString(1));
      for (var expected :
          Map.of(
                  "DROP TABLE trips", "2BP01",
                  "DROP VIEW pairs", "2BP01",
                  "DROP TABLE late", "42809",
                  "DROP VIEW pair_count", "42809",
                  "INSERT INTO late VALUES (1)", "42809",
                  "CREATE VIEW late AS SELECT 1", "42P07",
                  "CREATE OR REPLACE VIEW trips AS SELECT 1", "42809",
                  "CREATE OR REPLACE VIEW late AS SELECT 1 AS trip", "42P16",
                  "CREATE OR REPLACE VIEW late AS TABLE pairs", "0A000")
              .entrySet()) {
        assertEquals(
            expected.getValue(),
            assertThrows(SQLException.class, () -> statement.execute(expected.getKey()))
                .getSQLState(),
            expected.getKey());
      }
      assertTrue(
          connection.getMetaData().getTables(null, "public", "late", new String[] {"VIEW"}).next());
      statement.execute("DROP VIEW late CASCADE");
      assertEquals(
          "42P01",
          assertThrows(SQLException.class, () -> statement.execute("TABLE pair_count"))
              .getSQLState());
      statement.execute("DROP TABLE trips");
    }
  }

  /** A restore binds the text again, so it needs a table that the plan does not scan. */
  @Test
  void materializedViewDependsOnEveryTableThatItNames() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE unscanned (id integer)");
      statement.execute(
          "CREATE MATERIALIZED VIEW constant_row AS WITH unused AS (TABLE unscanned) SELECT 1 AS id");
      assertEquals(
          "2BP01",
          assertThrows(SQLException.class, () -> statement.execute("DROP TABLE unscanned"))
              .getSQLState());
      statement.execute("DROP TABLE unscanned CASCADE");
      assertEquals(
          "42P01",
          assertThrows(SQLException.class, () -> statement.execute("TABLE constant_row"))
              .getSQLState());
    }
  }

  @Test
  void copyWarnsOfAHeaderInAnotherOrder() throws SQLException, IOException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE positions (latitude real, longitude real)");
      var copies = connection.unwrap(PGConnection.class).getCopyAPI();
      copies.copyIn(
          "COPY positions FROM STDIN CSV HEADER", new StringReader("Latitude,lon\n1,2\n"));
      assertNull(connection.getWarnings());
      copies.copyIn(
          "COPY positions FROM STDIN CSV HEADER", new StringReader("Longitude,Latitude\n2,1\n"));
      assertTrue(
          connection
              .getWarnings()
              .getMessage()
              .contains("is \"Longitude\", but COPY loads it into column \"latitude\""));
    }
  }

  /** The queries have the shapes by which those of Grafana's query builder are recognized. */
  @Test
  void grafanaListsTablesAndColumns() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE \"A panel\" (seen timestamptz); INSERT INTO \"A panel\" VALUES ('1970-01-01 00:01:30Z')");
      for (var expected :
          Map.of(
                  "SELECT current_setting('server_version_num')::int / 100", "1500",
                  "SELECT quote_ident(table_name) AS \"table\" FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('pg_catalog') AND table_schema = ANY (string_to_array('public', ','))",
                      "\"A panel\"",
                  "SELECT quote_ident(column_name) AS \"column\", data_type AS \"type\" FROM information_schema.columns WHERE CASE WHEN array_length(parse_ident('\"A panel\"'), 1) = 1 THEN true END",
                      "seen",
                  "SELECT floor(extract(epoch FROM seen) / 60) * 60 FROM \"A panel\" WHERE seen BETWEEN '1970-01-01T00:00:00Z' AND '1970-01-02T00:00:00.5Z'",
                      "60")
              .entrySet()) {
        ResultSet row = statement.executeQuery(expected.getKey());
        assertTrue(row.next(), expected.getKey());
        assertEquals(expected.getValue(), row.getString(1));
      }
    }
  }

  @Test
  void psycopgWorksWithoutAutocommit() throws IOException {
    assumeInstalled("Debian's package python3-psycopg", "/usr/bin/python3", "-c", "import psycopg");
    assertEquals("", runClient("/usr/bin/python3", SCRIPTS.resolve("check_psycopg.py").toString()));
  }

  @Test
  void sqlAlchemyPandasAsyncpgAndAdbcWorkWithTheirDefaults() throws IOException {
    String python = System.getenv().getOrDefault("TERMFLOW_CLIENT_PYTHON", "python3");
    assumeInstalled(
        "SQLAlchemy 2, psycopg, pandas, asyncpg and ADBC in the Python that TERMFLOW_CLIENT_PYTHON names",
        python,
        "-c",
        "import sqlalchemy, psycopg, pandas, asyncpg, adbc_driver_postgresql");
    assertEquals("", runClient(python, SCRIPTS.resolve("check_python_libraries.py").toString()));
  }

  @Test
  void everyKindOfWriteDrawsUuidDefaultsAndInsertReturnsThem() throws Exception {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), other uuid DEFAULT gen_random_uuid(), amount int)");
      statement.execute(
          "INSERT INTO tokens (amount) SELECT generate_series(1, 5000); INSERT INTO tokens VALUES (DEFAULT, gen_random_uuid(), 1)");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY tokens (amount) FROM STDIN", new StringReader("1\n2\n"));
      assertThrows(
          SQLException.class,
          () -> statement.execute("INSERT INTO tokens (amount) VALUES (0) RETURNING 1 / amount"));
      assertEquals(
          1,
          statement.executeUpdate(
              "INSERT INTO tokens (amount) VALUES (-1)", Statement.RETURN_GENERATED_KEYS));
      ResultSet keys = statement.getGeneratedKeys();
      assertTrue(keys.next());
      String expected = "5004 5004 0 " + keys.getString("id");
      ResultSet row =
          statement.executeQuery(
              "SELECT concat_ws(' ', count(*), count(DISTINCT other), count(*) FILTER (WHERE id = other), min(id::text) FILTER (WHERE amount < 0)) FROM tokens");
      assertTrue(row.next());
      assertEquals(expected, row.getString(1));
    }
  }

  @Test
  void batchOfKeyedStatementsInOneBlockReportsEachRowCount() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE batched (id bigint PRIMARY KEY, amount int)");
      connection.setAutoCommit(false);
      Map<Integer, Integer> amounts = new HashMap<>();
      int[] expectedCounts = new int[1200];
      var random = new Random(1);
      for (int index = 0; index < expectedCounts.length; index++) {
        int id = random.nextInt(100);
        boolean isAffected = amounts.containsKey(id);
        switch (random.nextInt(3)) {
          case 0 -> {
            statement.addBatch("INSERT INTO batched VALUES (" + id + ", 1) ON CONFLICT DO NOTHING");
            isAffected = amounts.putIfAbsent(id, 1) == null;
          }
          case 1 -> {
            statement.addBatch("UPDATE batched SET amount = amount + 1 WHERE id = " + id);
            amounts.computeIfPresent(id, (_, amount) -> amount + 1);
          }
          default -> {
            statement.addBatch("DELETE FROM batched WHERE id = " + id);
            amounts.remove(id);
          }
        }
        expectedCounts[index] = isAffected ? 1 : 0;
      }
      assertArrayEquals(expectedCounts, statement.executeBatch());
      connection.commit();
      ResultSet row = statement.executeQuery("SELECT sum(amount) FROM batched");
      assertTrue(row.next());
      assertEquals(amounts.values().stream().mapToInt(amount -> amount).sum(), row.getInt(1));
    }
  }

  @Test
  void nodePostgresWorks() throws IOException {
    assumeInstalled(
        "the npm package pg, in a directory of NODE_PATH", "node", "-e", "require('pg')");
    assertEquals("", runClient("node", SCRIPTS.resolve("check_node_postgres.js").toString()));
  }

  /** Each line has a declaration, and the type name, JDBC type and size that PostgreSQL reports. */
  @Test
  void jdbcDescribesAllColumnTypes() throws SQLException {
    List<String[]> types =
        """
        boolean|t|bool -7 1
        smallint|1|int2 5 5
        integer|1|int4 4 10
        bigint|1|int8 -5 19
        real|1.5|float4 7 8
        double precision|1.5|float8 8 17
        numeric|1.5|numeric 2 0
        numeric(9,2)|1.50|numeric 2 9
        text|a|text 12 2147483647
        varchar(5)|a|varchar 12 5
        char(2)|ab|bpchar 1 2
        date|2027-01-02|date 91 13
        timestamp|2027-01-02 03:04:05|timestamp 93 29
        timestamp(3)|2027-01-02 03:04:05.678|timestamp 93 26
        timestamptz|2027-01-02 03:04:05+00|timestamptz 93 35
        interval|1 day|interval 1111 49
        uuid|00000000-0000-0000-0000-000000000001|uuid 1111 2147483647
        jsonb|{"a": 1}|jsonb 1111 2147483647
        """
            .lines()
            .map(line -> line.split("\\|", -1))
            .toList();
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          IntStream.range(0, types.size())
              .mapToObj(index -> "c" + index + " " + types.get(index)[0])
              .collect(Collectors.joining(", ", "CREATE TABLE jdbc_types (", ")")));
      statement.execute(
          types.stream()
              .map(type -> "'" + type[1] + "'")
              .collect(Collectors.joining(", ", "INSERT INTO jdbc_types VALUES (", ")")));
      ResultSet row = statement.executeQuery("TABLE jdbc_types");
      assertTrue(row.next());
      ResultSetMetaData metadata = row.getMetaData();
      ResultSet columns = connection.getMetaData().getColumns(null, "public", "jdbc_types", "%");
      for (int column = 1; column <= types.size(); column++) {
        String expected = types.get(column - 1)[2];
        assertTrue(columns.next());
        assertEquals(
            expected,
            columns.getString("TYPE_NAME")
                + " "
                + columns.getInt("DATA_TYPE")
                + " "
                + columns.getInt("COLUMN_SIZE"));
        assertEquals(
            expected,
            metadata.getColumnTypeName(column)
                + " "
                + metadata.getColumnType(column)
                + " "
                + metadata.getPrecision(column));
        assertNotNull(row.getObject(column));
        assertNotNull(metadata.getColumnClassName(column));
        assertNotEquals(ResultSetMetaData.columnNoNulls, metadata.isNullable(column));
        assertFalse(metadata.isAutoIncrement(column));
        try (PreparedStatement select =
            connection.prepareStatement(
                "SELECT 1 FROM jdbc_types WHERE c" + (column - 1) + " = ANY(?)")) {
          assertEquals(
              "_" + metadata.getColumnTypeName(column).replace("varchar", "text"),
              select.getParameterMetaData().getParameterTypeName(1));
          select.setArray(
              1,
              connection.createArrayOf(
                  metadata.getColumnTypeName(column),
                  new String[] {types.get(column - 1)[1], null}));
          assertTrue(select.executeQuery().next(), expected);
        }
      }
    }
  }

  @Test
  void jdbcCommitsOneStatementOrNothing() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        Connection other = openConnection();
        Statement concurrent = other.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("CREATE TABLE jdbc_keys (id integer PRIMARY KEY)");
      connection.rollback();
      assertEquals(
          "42P01",
          assertThrows(SQLException.class, () -> concurrent.execute("TABLE jdbc_keys"))
              .getSQLState());
      statement.execute("CREATE TABLE jdbc_keys (id integer PRIMARY KEY)");
      connection.commit();
      assertEquals(
          2,
          statement.executeUpdate("INSERT INTO jdbc_keys VALUES (1), (2) ON CONFLICT DO NOTHING"));
      assertFalse(concurrent.executeQuery("TABLE jdbc_keys").next());
      connection.commit();

      assertEquals(2, statement.executeUpdate("DELETE FROM jdbc_keys"));
      concurrent.execute("INSERT INTO jdbc_keys VALUES (3)");
      assertEquals("40001", assertThrows(SQLException.class, connection::commit).getSQLState());

      try (PreparedStatement delete =
          connection.prepareStatement("DELETE FROM jdbc_keys WHERE id = ANY(?)")) {
        delete.setObject(1, new int[] {1, 2, 3, 4});
        assertEquals(3, delete.executeUpdate());
      }
      connection.commit();
      assertFalse(concurrent.executeQuery("TABLE jdbc_keys").next());
    }
  }

  private static Connection openConnection() throws SQLException {
    return DriverManager.getConnection("jdbc:postgresql://" + address + "/termflow?user=termflow");
  }

  private static void assumeInstalled(String requirement, String... probe) {
    boolean isInstalled;
    try {
      isInstalled = new ProcessBuilder(probe).start().onExit().join().exitValue() == 0;
    } catch (IOException failure) {
      isInstalled = false;
    }
    assumeTrue(
        isInstalled, "skipped, because it requires " + requirement + "; .ci/run installs it");
  }

  private static String runClient(String... command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                address.host(),
                "PGPORT",
                Integer.toString(address.port()),
                "PGUSER",
                "termflow",
                "PGDATABASE",
                "termflow"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.onExit().join().exitValue(), output);
    return output;
  }
}
