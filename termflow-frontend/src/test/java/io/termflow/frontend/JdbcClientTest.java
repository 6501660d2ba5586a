package io.termflow.frontend;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.frontend.limits.Limits;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.Credentials;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.Arrays;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PGInterval;

@Timeout(60)
class JdbcClientTest {
  private FrontendFixture frontend;
  private Connection connection;

  @BeforeEach
  void startFrontend(@TempDir Path directory) throws Exception {
    frontend = new FrontendFixture(directory);
    connection = frontend.connect();
    execute(
        "CREATE TABLE t (a integer NOT NULL, b text DEFAULT 'x', c numeric(9,2)); CREATE TABLE u (a bigint)");
  }

  @AfterEach
  void stopFrontend() throws Exception {
    connection.close();
    frontend.close();
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private String query(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return formatRows(statement.executeQuery(sql));
    }
  }

  /** Formats the named columns, or all of them. */
  private static String formatRows(ResultSet rows, String... columns) throws SQLException {
    StringJoiner text = new StringJoiner(";");
    while (rows.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int index = 0;
          index < (columns.length > 0 ? columns.length : rows.getMetaData().getColumnCount());
          index++) {
        row.add(columns.length > 0 ? rows.getString(columns[index]) : rows.getString(index + 1));
      }
      text.add(row.toString());
    }
    return text.toString();
  }

  private void assertFails(String sqlState, String sql) {
    SQLException failure = assertThrows(SQLException.class, () -> execute(sql));
    assertEquals(sqlState, failure.getSQLState(), failure.getMessage());
  }

  private CopyManager getCopyManager() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  @Test
  void writeIdNeverOutlivesItsWrite() throws SQLException {
    String setId = "SET termflow.write_id = 'p:1'";
    for (String mode : List.of("extended", "simple")) {
      connection.close();
      connection =
          DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:"
                  + frontend.getPort()
                  + "/termflow?user=termflow&preferQueryMode="
                  + mode);
      for (String failing :
          List.of(
              "INSERT INTO u VALUES ('x')",
              "INSERT INTO missing VALUES (1)",
              "INSERT u",
              "DELETE FROM u",
              "TRUNCATE u",
              "SELECT 1 / 0; INSERT INTO u VALUES (1)")) {
        execute(setId);
        assertThrows(SQLException.class, () -> execute(failing));
        assertEquals("", query("SHOW termflow.write_id"), failing);
      }
      for (String block :
          List.of(setId + "; ROLLBACK", "SET LOCAL termflow.write_id = 'p:1'; COMMIT")) {
        execute("BEGIN; " + block);
        assertEquals("", query("SHOW termflow.write_id"), block);
      }
      for (String end : List.of("ROLLBACK", "COMMIT")) {
        execute(setId);
        execute("BEGIN");
        assertFails("22012", "SELECT 1 / 0");
        execute(end);
        assertEquals("", query("SHOW termflow.write_id"), end);
      }
      execute(setId);
      assertFails("22012", "SELECT 1 / 0");
      execute("INSERT INTO u VALUES (1)");
      assertEquals("p:1", frontend.getLog().writeIds.getLast());
    }
  }

  @Test
  void csvEndMarkerWithoutLineEndingIsData() throws Exception {
    execute("CREATE TABLE paths (path text)");
    String copy = "COPY paths FROM STDIN (FORMAT csv)";
    assertEquals(2, getCopyManager().copyIn(copy, new StringReader("a\n\\.")));
    assertEquals(1, getCopyManager().copyIn(copy, new StringReader("b\n\\.\n")));
    assertEquals("\\.;a;b", query("SELECT path FROM paths ORDER BY path"));
  }

  @Test
  void copyToWritesOneByteOrderMark() throws Exception {
    execute("INSERT INTO u VALUES (1), (2)");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    getCopyManager().copyOut("COPY u TO STDOUT (FORMAT csv, HEADER, ENCODING 'UTF-16')", output);
    assertArrayEquals("a\n1\n2\n".getBytes(StandardCharsets.UTF_16), output.toByteArray());
  }

  @Test
  void runsPreparedStatementsInTextAndBinary() throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?)");
        PreparedStatement select =
            connection.prepareStatement("SELECT a * 2, b, c FROM t WHERE a = ?")) {
      for (int value = 0; value < 10; value++) {
        insert.setInt(1, value);
        insert.setString(2, value % 2 == 0 ? null : "é");
        insert.setBigDecimal(3, new BigDecimal(value + ".505"));
        assertEquals(1, insert.executeUpdate());
        select.setLong(1, value);
        assertEquals(
            2 * value + (value % 2 == 0 ? "|null|" : "|é|") + value + ".51",
            formatRows(select.executeQuery()));
      }
    }
    assertEquals(
        "null|8;null|6;é|9;é|7",
        query("SELECT b, a FROM t WHERE a > 5 ORDER BY b NULLS FIRST, a DESC LIMIT 9"));
    assertEquals("é|5;null|5", query("SELECT b, count(*) FROM t GROUP BY b ORDER BY b"));
    assertEquals("é;null", query("SELECT b FROM t ORDER BY 1 LIMIT 2 OFFSET 4"));
    assertEquals(0, frontend.getReservedBytes());
  }

  /** Inserts 1,000 rows in one pipeline; the one at {@code invalidIndex} violates NOT NULL. */
  private void insertBatch(int invalidIndex) throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t (a) VALUES (?)")) {
      for (int index = 0; index < 1000; index++) {
        insert.setObject(1, index == invalidIndex ? null : index, Types.INTEGER);
        insert.addBatch();
      }
      assertEquals(1000, Arrays.stream(insert.executeBatch()).sum());
    }
  }

  @Test
  void pipelinedInsertsCommitTogetherAtEachSync() throws SQLException {
    insertBatch(-1);
    assertEquals("0:1000", query("SHOW termflow.last_write"));
    assertTrue(
        frontend.getLog().writeIds.size() < 100, frontend.getLog().writeIds.size() + " writes");
    // pgJDBC sends a Sync after every few hundred statements, and reports those before it as
    // applied.
    BatchUpdateException failure = assertThrows(BatchUpdateException.class, () -> insertBatch(700));
    assertEquals("23502", failure.getSQLState());
    assertEquals(
        String.valueOf(
            1000 + Arrays.stream(failure.getUpdateCounts()).filter(count -> count == 1).count()),
        query("SELECT count(*) FROM t"));
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "INSERT INTO u VALUES (1); INSERT INTO t VALUES (1); INSERT INTO u VALUES (2); INSERT INTO u SELECT sum(a) FROM u; INSERT INTO u VALUES (4); SELECT sum(a) FROM u");
      while (!statement.getMoreResults()) {
        assertEquals(1, statement.getUpdateCount());
      }
      assertEquals("10", formatRows(statement.getResultSet()));
    }
  }

  @Test
  void failedSharedWriteAcknowledgesNoInsert() throws SQLException {
    frontend.getLog().writeFailure = new TermflowException(SqlState.DISK_FULL, "scripted error");
    BatchUpdateException failure = assertThrows(BatchUpdateException.class, () -> insertBatch(-1));
    assertEquals("53100", failure.getSQLState());
    assertTrue(failure.getMessage().startsWith("Batch entry 0 "), failure.getMessage());
    failure = assertThrows(BatchUpdateException.class, () -> insertBatch(3));
    assertEquals("23502", failure.getSQLState());
    assertTrue(
        Arrays.stream(failure.getUpdateCounts())
            .allMatch(count -> count == Statement.EXECUTE_FAILED));
    assertEquals("0", query("SELECT count(*) FROM t"));
    frontend.getLog().writeFailure =
        new TermflowException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "scripted error");
    assertFails("40003", "INSERT INTO u VALUES (1)");
    assertThrows(
        SQLException.class, () -> execute("INSERT INTO u VALUES (1); INSERT INTO u VALUES (2)"));
    assertFalse(connection.isValid(1));
  }

  @Test
  void queryThatExceedsTheLimitOfATransactionCommitsInParts() throws SQLException {
    String inserts = "INSERT INTO u SELECT * FROM generate_series(1, 100000);".repeat(20);
    execute(inserts);
    assertEquals("2000000", query("SELECT count(*) FROM u"));
    assertFails("40003", inserts + "SELECT 1 / 0");
    assertEquals(0, frontend.getReservedBytes());
  }

  @Test
  void failedQueryRollsBackItsSettings() throws SQLException {
    assertFails("22012", "SET application_name = 'changed'; SELECT 1 / 0");
    assertNotEquals("changed", query("SHOW application_name"));
    assertFails("25006", "SET TRANSACTION READ ONLY; INSERT INTO u VALUES (1)");
    execute("INSERT INTO u VALUES (1)");
  }

  @Test
  void blockKeepsItsModesWhenSettingsAreReset() throws SQLException {
    for (boolean isDefault : List.of(false, true)) {
      execute("SET default_transaction_read_only = " + isDefault);
      execute((isDefault ? "BEGIN" : "BEGIN READ ONLY") + "; RESET ALL");
      assertFails("25006", "INSERT INTO u VALUES (1)");
      execute("ROLLBACK; RESET ALL");
    }
    execute("BEGIN ISOLATION LEVEL REPEATABLE READ; RESET ALL");
    assertEquals("repeatable read", query("SHOW transaction_isolation"));
  }

  @Test
  void timeoutEndsPlanningAndExpensiveExpressions() throws SQLException {
    String rollups = "SELECT a, c FROM t";
    for (int level = 0; level < 40; level++) {
      rollups = "SELECT a, sum(c) AS c FROM (" + rollups + ") s GROUP BY ROLLUP (a)";
    }
    String like = " LIKE '%' || repeat('a', 100000) || 'b'";
    execute("INSERT INTO u VALUES (1000000); SET statement_timeout = 300");
    for (String sql :
        List.of(
            rollups,
            "SELECT repeat('a', 1000000)" + like,
            "SELECT 1 FROM u WHERE repeat('a', a::int)" + like,
            "SELECT split_part(repeat('a', 4 * a::int), repeat('a', 1000000) || 'b', 1) FROM u",
            "SELECT strpos(repeat('a', 4 * a::int), repeat('a', 1000000) || 'b') FROM u",
            "SELECT repeat('a', 10 * a::int) ~ '(a{1,100}){1,9}b' FROM u",
            "SELECT btrim(repeat('a', 4 * a::int), repeat('b', 1000000) || 'a') FROM u",
            "INSERT INTO t (a) VALUES (1) RETURNING repeat('a', 1000000 + a)" + like,
            "SELECT sum(power(i + 0.5, 200.5)) FROM generate_series(1, 8000) i")) {
      SQLException failure =
          assertTimeoutPreemptively(
              Duration.ofSeconds(10),
              () -> assertThrows(SQLException.class, () -> execute(sql)),
              sql);
      assertTrue(List.of("57014", "54001").contains(failure.getSQLState()), failure.getMessage());
    }
    execute("RESET statement_timeout");
    assertEquals(
        "135|65",
        query(
            "SELECT strpos(repeat('a', 234) || 'b', repeat('a', 100) || 'b'), strpos(repeat('a', 164) || 'b', repeat('a', 100) || 'b')"));
    assertEquals("0", query("SELECT count(*) FROM t"));
  }

  @Test
  void streamsATableThatExceedsTheStatementsMemory() throws Exception {
    for (int part = 0; part < 50; part++) {
      execute("INSERT INTO u SELECT * FROM generate_series(1, 100000)");
    }
    assertFails("53200", "SELECT a FROM u ORDER BY a");
    assertEquals(
        5_000_000,
        getCopyManager()
            .copyOut("COPY u TO STDOUT (FORMAT binary)", OutputStream.nullOutputStream()));
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(30_000);
      long sum = 0;
      for (ResultSet rows = statement.executeQuery("SELECT a FROM u"); rows.next(); ) {
        sum += rows.getLong(1);
      }
      assertEquals(50 * 100_000L * 100_001 / 2, sum);
    }
    assertEquals(0, frontend.getReservedBytes());
  }

  @Test
  void commitsABatchAsOneWriteAndFetchesInParts() throws SQLException {
    connection.setAutoCommit(false);
    execute("SET termflow.write_id = 'p:1'");
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO u VALUES (?)")) {
      for (int value = 0; value < 100; value++) {
        insert.setInt(1, value);
        insert.addBatch();
      }
      assertEquals(100, IntStream.of(insert.executeBatch()).sum());
    }
    assertEquals("100", query("SELECT count(*) FROM u"));
    assertEquals(List.of(), frontend.getLog().writeIds);
    connection.commit();
    assertEquals(List.of("p:1"), frontend.getLog().writeIds);
    assertEquals("0:100", query("SHOW termflow.last_write"));
    try (Statement select = connection.createStatement()) {
      select.setFetchSize(7);
      assertEquals(
          IntStream.range(0, 100).mapToObj(String::valueOf).collect(Collectors.joining(";")),
          formatRows(select.executeQuery("SELECT a FROM u ORDER BY a")));
    }
  }

  @Test
  void rollsBackEverythingThatATransactionAccepted() throws SQLException {
    execute("CREATE TABLE k (a integer PRIMARY KEY)");
    Map<String, String> refusals =
        Map.of(
            "INSERT INTO u VALUES (1)",
            "0A000",
            "DELETE FROM k",
            "25001",
            "DROP TABLE u",
            "25001",
            "INSERT INTO t VALUES (NULL)",
            "23502");
    for (Map.Entry<String, String> refusal : refusals.entrySet()) {
      execute("BEGIN; SET application_name = 'changed'; INSERT INTO t VALUES (1)");
      assertFails(refusal.getValue(), refusal.getKey());
      assertFails("25P02", "SELECT 1");
      execute("ROLLBACK");
    }
    execute("BEGIN READ ONLY");
    assertFails("25006", "INSERT INTO t VALUES (1)");
    execute("ROLLBACK");
    assertNotEquals("changed", query("SHOW application_name"));
    assertEquals(List.of(), frontend.getLog().writeIds);
    assertEquals(0, frontend.getReservedBytes());
  }

  @Test
  void copiesAtomically() throws Exception {
    String rows = "1,2.5\n".repeat(10_000);
    SQLException failure =
        assertThrows(
            SQLException.class,
            () ->
                getCopyManager()
                    .copyIn(
                        "COPY t (a, c) FROM STDIN (FORMAT csv)",
                        new StringReader(rows + "1,x\n" + rows)));
    assertTrue(failure.getMessage().contains("line 10001, column c"), failure.getMessage());
    assertEquals(
        2,
        getCopyManager()
            .copyIn(
                "COPY t (c, a) FROM STDIN (FORMAT csv, HEADER)",
                new StringReader("c,a\n,1\n2.5,2\n")));
    StringWriter output = new StringWriter();
    assertEquals(
        2,
        getCopyManager().copyOut("COPY t TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (b))", output));
    assertEquals("a,b,c\n1,\"x\",\n2,\"x\",2.50\n", output.toString());
  }

  @Test
  void seesCatalogChangesOfAnotherFrontendAtOnce() throws SQLException {
    for (DataType type : List.of(DataType.INTEGER, DataType.TEXT, DataType.BOOLEAN)) {
      assertFails("42P01", "SELECT * FROM other");
      for (int count = 0; count < 2; count++) {
        long id =
            frontend
                .changeCatalog(
                    new CreateRelation(
                        new Relation.Table(
                            0,
                            "other",
                            List.of(new Relation.ColumnDefinition("c" + count, type, false, null)),
                            List.of(),
                            1,
                            -1),
                        0))
                .relationId();
        execute("INSERT INTO other VALUES ('1')");
        try (Statement select = connection.createStatement()) {
          assertEquals(
              type.equals(DataType.BOOLEAN) ? "t" : "1",
              formatRows(select.executeQuery("SELECT * FROM other"), "c" + count));
        }
        frontend.changeCatalog(new DropRelations(List.of(id), false));
      }
    }
  }

  @Test
  void cancelsAndTimesOutBlockedStatements() throws Exception {
    execute("INSERT INTO u VALUES (1)");
    CountDownLatch fetchBlocked = new CountDownLatch(1);
    frontend.getLog().fetchBlocked = fetchBlocked;
    CompletableFuture<Void> canceled =
        CompletableFuture.runAsync(() -> assertFails("57014", "SELECT * FROM u"));
    fetchBlocked.await();
    connection.unwrap(PGConnection.class).cancelQuery();
    canceled.join();
    assertEquals("1", query("SELECT * FROM u"));
    frontend.getLog().fetchBlocked = fetchBlocked;
    assertFails("57014", "SET statement_timeout = '20ms'; SELECT * FROM u");
  }

  @Test
  void refusesValuesThatExceedTheMemoryBudget() throws Exception {
    assertFails(
        "54000",
        "SELECT length(string_agg(repeat('x', 10000 + i % 2), ',')) FROM generate_series(1, 20000) i");
    String prefixes =
        "SELECT string_agg(i::text, ',') OVER (ORDER BY i) s FROM generate_series(1, 20000) i";
    assertFails("53200", prefixes);
    assertEquals("108893", query("SELECT max(length(s)) FROM (" + prefixes + ") q"));
    assertFails("53200", "SELECT repeat('x', 15000) || i FROM generate_series(1, 4000) i");
    assertEquals("1", query("SELECT 1"));
  }

  @Test
  void refusesAPlanWhoseBuffersExceedTheMemoryBudget() throws Exception {
    // Each level doubles the number of operators.
    String sql = "TABLE u";
    for (int level = 0; level < 9; level++) {
      sql = "SELECT count(DISTINCT a) + count(DISTINCT a / 2) AS a FROM (" + sql + ") s";
    }
    assertFails("53200", sql);
  }

  @Test
  void refusesWhatExceedsALimit() throws Exception {
    assertFails("54000", "SELECT '" + "x".repeat(Limits.MAX_MESSAGE_BYTES) + "'");
    assertFails(
        "53200",
        "SELECT ('[' || repeat('1,', n) || '1]')::json ->> 5 FROM generate_series(1000000, 1000000) n");
    getCopyManager().copyIn("COPY u FROM STDIN", new StringReader("1\n".repeat(1 << 20)));
    assertFails("53200", "SELECT a, a + 1, a + 2, a + 3, a + 4 FROM u ORDER BY a");
    assertEquals("1", query("SELECT a FROM u ORDER BY a + 1 LIMIT 1"));
    assertEquals(0, frontend.getReservedBytes());
    assertEquals(
        SqlState.CONFIG_FILE_ERROR,
        assertThrows(
                TermflowException.class,
                () ->
                    Credentials.checkListenAddress(
                        new NodeConfig(
                            "cluster",
                            "frontend",
                            Role.FRONTEND,
                            "host",
                            Path.of("data"),
                            new Address("127.0.0.1", 0),
                            "127.0.0.1",
                            null,
                            List.of(),
                            List.of(),
                            false),
                        new Address("0.0.0.0", 0)))
            .getSqlState());
  }

  @Test
  void resolvesTypesThatTheDriverLooksUp() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT interval '1 day', '[1]'::jsonb")) {
      assertTrue(rows.next());
      assertEquals("interval", rows.getMetaData().getColumnTypeName(1));
      assertEquals("jsonb", rows.getMetaData().getColumnTypeName(2));
      assertEquals(1, rows.getObject(1, org.postgresql.util.PGInterval.class).getDays());
      assertEquals("[1]", rows.getObject(2).toString());
    }
    assertEquals(
        "a_1|\"order\"|\"A\"\"b\"",
        query("SELECT quote_ident('a_1'), quote_ident('order'), quote_ident('A\"b')"));
  }

  @Test
  void bindsAnIntervalAndADateBeforeYearOne() throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT ?::interval::text, ?::date::text")) {
      statement.setObject(1, new PGInterval("1 day"));
      Calendar calendar = new GregorianCalendar(250, Calendar.OCTOBER, 19);
      calendar.set(Calendar.ERA, GregorianCalendar.BC);
      statement.setDate(2, new java.sql.Date(calendar.getTimeInMillis()));
      try (ResultSet rows = statement.executeQuery()) {
        assertTrue(rows.next());
        assertEquals("1 day", rows.getString(1));
        assertEquals("0250-10-19 BC", rows.getString(2));
      }
    }
  }

  @Test
  void copyAcceptsPostgresNamesOfEncodings() throws Exception {
    execute("CREATE TABLE encoded_names (name text)");
    var copy = connection.unwrap(PGConnection.class).getCopyAPI();
    copy.copyIn(
        "COPY encoded_names FROM STDIN (ENCODING 'ISO_8859_5')",
        new ByteArrayInputStream(new byte[] {(byte) 0xb6, '\n'}));
    copy.copyIn(
        "COPY encoded_names FROM STDIN (ENCODING 'UHC')",
        new ByteArrayInputStream(new byte[] {(byte) 0xb0, (byte) 0xa1, '\n'}));
    assertEquals("Ж가", query("SELECT string_agg(name, '' ORDER BY name) FROM encoded_names"));
  }

  @Test
  void answersMetadataQueries() throws SQLException {
    execute("CREATE TABLE k (a integer, b varchar(5), PRIMARY KEY (b, a))");
    DatabaseMetaData metadata = connection.getMetaData();
    assertEquals(
        "k;t;u",
        formatRows(metadata.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME"));
    assertEquals(
        "a|int4|10|NO;b|text|2147483647|YES;c|numeric|9|YES",
        formatRows(
            metadata.getColumns(null, "public", "t", "%"),
            "COLUMN_NAME",
            "TYPE_NAME",
            "COLUMN_SIZE",
            "IS_NULLABLE"));
    assertEquals(
        "b|1;a|2",
        formatRows(metadata.getPrimaryKeys(null, "public", "k"), "COLUMN_NAME", "KEY_SEQ"));
    assertEquals(
        "b;a", formatRows(metadata.getIndexInfo(null, "public", "k", true, false), "COLUMN_NAME"));
    assertEquals("", formatRows(metadata.getImportedKeys(null, "public", "k")));
    assertEquals(
        "information_schema;pg_catalog;public;termflow",
        formatRows(metadata.getSchemas(), "TABLE_SCHEM"));
    assertEquals("termflow", formatRows(metadata.getCatalogs()));
    assertTrue(formatRows(metadata.getTypeInfo(), "TYPE_NAME").contains("timestamptz"));
    assertEquals("public", connection.getSchema());
    assertTrue(connection.isValid(0));
  }
}
