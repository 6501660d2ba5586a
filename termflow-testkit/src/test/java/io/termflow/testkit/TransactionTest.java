package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Implicit transactions and transaction blocks on a real cluster, with write ids and concurrent
 * writers.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class TransactionTest {
  @TempDir static Path directory;
  private static Address address;

  private Connection connection;
  private Connection other;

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

  @BeforeEach
  void createTables() throws SQLException {
    connection = openConnection("extended");
    other = openConnection("extended");
    execute(
        "DROP TABLE IF EXISTS events, items, created CASCADE; CREATE TABLE events (id int NOT NULL) WITH (partitions = 1); CREATE TABLE items (id int PRIMARY KEY, amount int)");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    connection.close();
    other.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void writeIdBelongsToTheFirstWriteOfItsQuery(String mode) throws SQLException {
    useQueryMode(mode);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(
          "0;1", execute("SET LOCAL termflow.write_id = 'p:1'; INSERT INTO events VALUES (1)"));
      assertEquals("", execute("SHOW termflow.write_id"));
    }
    execute("INSERT INTO items VALUES (1, 0), (2, 0)");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(
          "0;2;1",
          execute(
              "SET termflow.write_id = 'p:2'; INSERT INTO events SELECT generate_series(2, 3); INSERT INTO events VALUES (10)"));
      assertEquals(
          "0;2;1",
          execute(
              "SET termflow.write_id = 'p:2'; UPDATE items SET amount = amount + 1 WHERE amount = 0; INSERT INTO items VALUES (10, 0)"));
    }
    assertFails(
        "23505",
        "SET termflow.write_id = 'p:3'; DELETE FROM items WHERE id = 1; DELETE FROM items WHERE id = 10; INSERT INTO items VALUES (2, 0)");
    assertFails(
        "22023",
        "INSERT INTO events VALUES (9); SET termflow.write_id = 'p:1'; INSERT INTO items VALUES (9, 0)");
    assertEquals(
        "1,2,3,10;1|1,2|1,10|0",
        execute("SELECT id FROM events ORDER BY id; SELECT * FROM items ORDER BY id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "items"})
  void concurrentAttemptsStoreEachWriteOnce(String table) throws Exception {
    execute("CREATE TABLE created (id int PRIMARY KEY)");
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      for (int sequence = 1; sequence <= 30; sequence++) {
        String query =
            "SET termflow.write_id = 'p:%2$d'; INSERT INTO %1$s VALUES (%2$d); INSERT INTO created VALUES (%2$d); INSERT INTO %1$s VALUES (100 + %2$d)"
                .formatted(table, sequence);
        Future<String> result = clients.submit(() -> executeWithRetry(other, query));
        assertEquals("0;1;1;1", executeWithRetry(connection, query));
        assertEquals("0;1;1;1", result.get());
      }
    }
    assertEquals("60|60", execute("SELECT count(*), count(DISTINCT id) FROM " + table));
    assertEquals("30", execute("SELECT count(*) FROM created"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "items"})
  void writeAfterARepeatIsNotDiscarded(String table) throws SQLException {
    String original = "SET termflow.write_id = 'p:1'; INSERT INTO %1$s VALUES (1)";
    execute(original.formatted(table));
    assertFails("22023", (original + "; INSERT INTO %1$s VALUES (2)").formatted(table));
    execute(
        (original
                + "; SET termflow.write_id = 'p:2'; INSERT INTO %1$s VALUES (3); SET termflow.write_id = 'p:3'; INSERT INTO %1$s VALUES (4)")
            .formatted(table));
    assertEquals("1,3,4", execute("SELECT id FROM " + table + " ORDER BY id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "items"})
  void repeatOfOnlyTheFirstWriteIsRefused(String table) throws SQLException {
    String firstWrite = "SET termflow.write_id = 'p:1'; INSERT INTO " + table + " VALUES (1)";
    assertEquals("0;1;2", execute(firstWrite + "; INSERT INTO " + table + " VALUES (2), (3)"));
    assertFails("22023", firstWrite);
  }

  @ParameterizedTest
  @ValueSource(ints = {255, 256, 510, 1000})
  void writeIdCoversABatchThatTheDriverDivides(int rowCount) throws SQLException {
    insertBatch(0, rowCount);
    insertBatch(0, rowCount);
    assertEquals(
        "22023", assertThrows(SQLException.class, () -> insertBatch(1, rowCount)).getSQLState());
    assertEquals(
        rowCount + "|" + rowCount, execute("SELECT count(*), count(DISTINCT id) FROM events"));
  }

  private void insertBatch(int firstId, int rowCount) throws SQLException {
    execute("SET termflow.write_id = 'p:1'");
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO events VALUES (?)")) {
      for (int id = firstId; id < firstId + rowCount; id++) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      assertEquals(rowCount, IntStream.of(insert.executeBatch()).sum());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void queryReadsThePendingChangesOfEachTable(String mode) throws SQLException {
    useQueryMode(mode);
    execute("CREATE TABLE created (id int PRIMARY KEY, amount int)");
    execute("INSERT INTO items VALUES (1, 10); INSERT INTO created VALUES (1, 20)");
    String updates =
        "UPDATE items SET amount = amount + 1; UPDATE created SET amount = amount + 1;";
    assertEquals(
        "1;1;2;11,21",
        execute(
            updates
                + "INSERT INTO events SELECT amount FROM items UNION ALL SELECT amount FROM created; SELECT id FROM events ORDER BY id"));
    assertEquals(
        "1;1;1|22", execute(updates + "SELECT items.id, created.amount FROM items, created"));
  }

  @Test
  void failedBatchLeavesNoRowInAnyTable() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql :
          List.of(
              "INSERT INTO events VALUES (1)",
              "INSERT INTO items VALUES (1, 1)",
              "CREATE TABLE created (id int)",
              "INSERT INTO created VALUES (1)",
              "INSERT INTO items VALUES (1, 2)",
              "INSERT INTO events VALUES (2)")) {
        statement.addBatch(sql);
      }
      BatchUpdateException failure =
          assertThrows(BatchUpdateException.class, statement::executeBatch);
      assertEquals("23505", failure.getSQLState());
      assertTrue(failure.getMessage().startsWith("Batch entry 4 "), failure.getMessage());
    }
    assertEquals(";", execute("TABLE events; TABLE items"));
    assertFails("42P01", "TABLE created");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void alterationThatRemovesNothingDoesNotCommitEarlierWrites(String mode) throws SQLException {
    useQueryMode(mode);
    String writes = "INSERT INTO events (id) VALUES (1); INSERT INTO items VALUES (1, 1); ";
    assertThrows(
        SQLException.class,
        () ->
            execute(
                writes
                    + "ALTER TABLE events ADD note text; ALTER TABLE events SET (partitions = 3); SELECT 1 / 0"));
    assertEquals("0;0", execute("SELECT count(*) FROM events; SELECT count(*) FROM items"));
    execute(
        writes + "ALTER TABLE items ADD added int DEFAULT 7; INSERT INTO items VALUES (2, 2, 2)");
    assertEquals("1|1|7,2|2|2", execute("SELECT * FROM items ORDER BY 1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void statementThatNeedsEarlierWritesCommitsThem(String mode) throws SQLException {
    useQueryMode(mode);
    assertEquals(
        "1;0;1;1;0;3",
        execute(
            "INSERT INTO events VALUES (1); CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events; TABLE total; INSERT INTO events VALUES (2); FLUSH; TABLE total"));
    SQLException failure =
        assertThrows(
            SQLException.class,
            () ->
                execute(
                    "INSERT INTO events VALUES (3); FLUSH; INSERT INTO events VALUES (4); SELECT 1 / 0"));
    assertTrue(failure.getMessage().contains("were committed"), failure.getMessage());
    execute(
        "INSERT INTO events VALUES (5); BEGIN; SAVEPOINT started; INSERT INTO items VALUES (1, 1); ROLLBACK TO started; INSERT INTO items VALUES (2, 2); COMMIT");
    assertEquals("1,2,3,5;2|2", execute("SELECT id FROM events ORDER BY id; TABLE items"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FLUSH",
        "DROP TABLE created",
        "ALTER TABLE created RENAME TO renamed",
        "COMMENT ON TABLE items IS 'changed'",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events"
      })
  void failingWriteIsFoundBeforeAnEarlyCommit(String sql) throws SQLException {
    execute("CREATE TABLE created (id int); INSERT INTO items VALUES (1, 1)");
    String prefix = "INSERT INTO events VALUES (1); UPDATE items SET amount = 2; " + sql + "; ";
    for (String mode : List.of("simple", "extended")) {
      useQueryMode(mode);
      assertFails("23502", prefix + "INSERT INTO events VALUES (NULL)");
      assertFails("22012", prefix + "FLUSH; UPDATE items SET amount = 1 / (amount - 2); FLUSH");
    }
    try (Statement statement = connection.createStatement()) {
      for (String entry : (prefix + "INSERT INTO items VALUES (1, 3)").split("; ", -1)) {
        statement.addBatch(entry);
      }
      BatchUpdateException failure =
          assertThrows(BatchUpdateException.class, statement::executeBatch);
      assertEquals("23505", failure.getSQLState());
      assertTrue(failure.getMessage().startsWith("Batch entry 3 "), failure.getMessage());
    }
    assertEquals(";1|1;", execute("TABLE events; TABLE items; TABLE created"));
    assertFails("42P01", "TABLE total");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void writesSeeTheEffectsOfEarlierDefinitionsAndFlushes(String mode) throws SQLException {
    useQueryMode(mode);
    execute("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events");
    assertEquals(
        "1;0;1;0;1;0;0;1;0;0;1;1;1,2;1|a,2|b",
        execute(
            """
            INSERT INTO events VALUES (1); FLUSH; INSERT INTO items VALUES (1, 1); FLUSH;
            INSERT INTO events SELECT sum + 1 FROM total;
            DROP TABLE items; CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY, amount int);
            INSERT INTO items VALUES (1, 1); ALTER TABLE items DROP amount;
            ALTER TABLE items ADD note text DEFAULT 'a'; INSERT INTO items VALUES (2, 'b');
            UPDATE items SET note = note WHERE id = 1;
            SELECT id FROM events ORDER BY id; SELECT * FROM items ORDER BY id"""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void errorAfterAnEarlyCommitReportsAnUnknownOutcome(String mode) throws SQLException {
    useQueryMode(mode);
    execute("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events");
    assertFails("40003", "INSERT INTO events VALUES (1); FLUSH; SELECT 1 / (sum - 1) FROM total");
    assertFails(
        "2BP01", "INSERT INTO events VALUES (2); DROP TABLE events; INSERT INTO events VALUES (9)");
    assertFails("22012", "INSERT INTO events VALUES (3); FLUSH; COMMIT; SELECT 1 / 0");
    assertEquals("1,3", execute("SELECT id FROM events ORDER BY id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "items"})
  void queryDoesNotCommitAWriteWithANewId(String table) throws SQLException {
    String query =
        "SET termflow.write_id = 'p:1'; INSERT INTO %1$s VALUES (1); SELECT count(*) FROM %1$s"
            .formatted(table);
    assertFails("22012", query + "; SELECT 1 / 0");
    assertEquals("", execute("TABLE " + table));
    assertEquals("0;1;1", execute(query));
    assertEquals("0;1;1", execute(query));
  }

  @Test
  void counterThatIsIncrementedWithAWriteIdYieldsDistinctValues() throws Exception {
    execute("INSERT INTO items VALUES (0, 0)");
    List<Callable<Integer>> clients = new ArrayList<>();
    for (String producer : List.of("a", "b", "c", "d")) {
      clients.add(
          () -> {
            try (Connection own = openConnection("simple")) {
              for (int sequence = 1; sequence <= 25; sequence++) {
                execute(
                    own,
                    "SET termflow.write_id = '%s:%d'; UPDATE items SET amount = amount + 1; INSERT INTO events SELECT amount FROM items"
                        .formatted(producer, sequence));
              }
            }
            return 0;
          });
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Integer> result : executor.invokeAll(clients)) {
        result.get();
      }
    }
    assertEquals("100|100", execute("SELECT count(*), count(DISTINCT id) FROM events"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void conflictingQueriesRunAgainInsteadOfFailing(String mode) throws Exception {
    execute("INSERT INTO items VALUES (0, 0)");
    Set<String> numbers = ConcurrentHashMap.newKeySet();
    Callable<Integer> client =
        () -> {
          int insertedCount = 0;
          try (Connection own = openConnection(mode)) {
            for (int id = 1; id <= 50; id++) {
              String[] results =
                  execute(
                          own,
                          "INSERT INTO items VALUES ("
                              + id
                              + ", 0) ON CONFLICT DO NOTHING; UPDATE items SET amount = amount + 1 WHERE id = 0; INSERT INTO events VALUES (1); SELECT amount FROM items WHERE id = 0")
                      .split(";", -1);
              insertedCount += Integer.parseInt(results[0]);
              numbers.add(results[3]);
              execute(
                  own,
                  "UPDATE items SET amount = amount + 1 WHERE id = 1 RETURNING amount; DELETE FROM items WHERE id < 0");
            }
          }
          return insertedCount;
        };
    int insertedCount = 0;
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      for (Future<Integer> result : clients.invokeAll(Collections.nCopies(3, client))) {
        insertedCount += result.get();
      }
    }
    assertEquals(50, insertedCount);
    assertEquals(150, numbers.size());
    assertEquals(
        "150,150;150",
        execute("SELECT amount FROM items WHERE id < 2; SELECT count(*) FROM events"));
  }

  /** The INSERT reads a dry run of the UPDATE, which the limit on expressions then commits. */
  @Test
  void insertAtTheSizeLimitStoresTheValueThatItsUpdateCommitted() throws Exception {
    // The 17th use of this default exceeds 16 MiB. A query text of that size would not be repeated.
    execute("ALTER TABLE items ADD note text DEFAULT '" + "x".repeat(1_000_000) + "'");
    execute("INSERT INTO items VALUES (0, 0, NULL)");
    String query =
        "UPDATE items SET amount = amount + 1 WHERE id = 0;"
            + "UPDATE items SET note = DEFAULT WHERE id = -1;".repeat(16)
            + "INSERT INTO items SELECT 1, amount, NULL FROM items WHERE id = 0 ON CONFLICT (id) DO UPDATE SET note = DEFAULT";
    // The statements before the INSERT commit early.
    assertFails("40003", query + "; SELECT 1 / 0");
    assertEquals("0|1", execute("SELECT id, amount FROM items"));

    Set<String> otherAmounts = new HashSet<>();
    try (ExecutorService client = Executors.newSingleThreadExecutor()) {
      Future<String> result = client.submit(() -> executeWithRetry(connection, query));
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
      while (!result.isDone() && System.nanoTime() < deadlineNanos) {
        otherAmounts.add(
            execute(other, "UPDATE items SET amount = amount + 1 WHERE id = 0 RETURNING amount"));
      }
      assertEquals("1;" + "0;".repeat(16) + "1", result.get());
    }
    String storedAmount = execute("SELECT amount FROM items WHERE id = 1");
    assertFalse(
        otherAmounts.contains(storedAmount), "both clients obtained the amount " + storedAmount);
    assertEquals(
        String.valueOf(2 + otherAmounts.size()), execute("SELECT amount FROM items WHERE id = 0"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE items SET amount = amount - 1 WHERE id = 1; SELECT 1 FROM items WHERE id = 1 AND amount > 100",
        "UPDATE items SET amount = amount - 1; SAVEPOINT read; DELETE FROM items WHERE id = 2; TABLE items; ROLLBACK TO read",
        "INSERT INTO items VALUES (1, 0), (3, 0) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1; SELECT amount FROM items WHERE id = 1",
        "UPDATE items SET amount = amount + 1 WHERE id = 1; INSERT INTO items SELECT 9, amount FROM items WHERE id = 1",
        "DELETE FROM items WHERE amount = 10; TABLE items"
      })
  void commitFailsIfOwnChangesThatWereReadWouldDiffer(String statements) throws SQLException {
    execute("INSERT INTO items VALUES (1, 10), (2, 20)");
    execute("BEGIN; " + statements);
    execute(other, "UPDATE items SET amount = 30 - amount");
    assertFails("40001", "COMMIT");
  }

  @Test
  void readOfOwnChangesIgnoresOtherRowsAndAddedColumns() throws SQLException {
    execute("INSERT INTO items VALUES (1, 10), (2, 20)");
    assertEquals(
        "0;1;31",
        execute(
            "BEGIN; UPDATE items SET amount = amount + 1 WHERE id = 1; SELECT sum(amount) FROM items"));
    execute(
        other,
        "UPDATE items SET amount = 0 WHERE id = 2; ALTER TABLE items ADD COLUMN note text DEFAULT 'none'");
    execute("INSERT INTO items VALUES (3, 30, 'new'); COMMIT");
    assertEquals("1|11|none,2|0|none,3|30|new", execute("SELECT * FROM items ORDER BY id"));
  }

  @Test
  void blockNeverSeesAKeyTwice() throws SQLException {
    execute("BEGIN; INSERT INTO items VALUES (1, 1)");
    execute(other, "INSERT INTO items VALUES (1, 2)");
    assertEquals("1", execute("SELECT amount FROM items"));
    assertFails("23505", "COMMIT");
    execute(
        "BEGIN; CREATE TABLE created (id numeric PRIMARY KEY); INSERT INTO created VALUES (1.0); SAVEPOINT loaded");
    for (String rows : List.of("(1.00)", "(2), (2)")) {
      assertFails("23505", "INSERT INTO created VALUES " + rows);
      execute("ROLLBACK TO loaded");
    }
    assertEquals(
        "1;0;1.0,2",
        execute("INSERT INTO created VALUES (2); COMMIT; SELECT id FROM created ORDER BY id"));
  }

  @Test
  void repeatedBlockReportsTheDuplicateKeysOfItsOriginal() throws SQLException {
    execute("INSERT INTO items VALUES (2, 0)");
    for (int attempt = 0; attempt < 2; attempt++) {
      execute(
          "BEGIN; SET termflow.write_id = 'p:1'; INSERT INTO items VALUES (1, 0); SAVEPOINT loaded");
      assertFails("23505", "INSERT INTO items VALUES (2, 1)");
      assertEquals(
          "0;1;1;0",
          execute(
              "ROLLBACK TO loaded; INSERT INTO items VALUES (3, 0); DELETE FROM items WHERE id = 2; COMMIT"));
    }
    assertEquals("1,3", execute("SELECT id FROM items ORDER BY id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "items"})
  void repeatedBlockReadsItsRowsOnce(String table) throws SQLException {
    String count = "SELECT count(*) FROM " + table;
    String body =
        "SET termflow.write_id = 'p:1'; INSERT INTO %s VALUES (1); %s; COMMIT"
            .formatted(table, count);
    // This repeat pins its offsets before the original commits.
    assertEquals("0;0", execute(other, "BEGIN; " + count));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals("0;0;1;1;0", execute("BEGIN; " + body));
    }
    assertEquals("0;1;1;0", execute(other, body));
  }

  @Test
  void deferredAlterConflictsOnlyWithRelatedDefinitions() throws SQLException {
    execute("BEGIN; ALTER TABLE events ADD COLUMN note text");
    execute(other, "CREATE TABLE created (id int)");
    execute("COMMIT");
    execute("BEGIN; ALTER TABLE events DROP COLUMN note");
    execute(other, "CREATE VIEW notes AS SELECT note FROM events");
    assertFails("40001", "COMMIT");
    assertEquals("", execute("TABLE notes"));
  }

  @Test
  void rollbackToSavepointClosesLaterCursors() throws SQLException {
    connection.setAutoCommit(false);
    execute("SAVEPOINT started; INSERT INTO events SELECT generate_series(1, 4)");
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery("TABLE events");
      assertTrue(rows.next());
      execute("ROLLBACK TO started");
      assertEquals("34000", assertThrows(SQLException.class, rows::next).getSQLState());
    }
  }

  @Test
  void blockHasNoLimitOnUpdatesByKeyAmongOtherWrites() throws SQLException {
    execute(
        "CREATE TABLE created (region varchar(9), id int, amount int, PRIMARY KEY (region, id))");
    connection.setAutoCommit(false);
    execute("DELETE FROM created; INSERT INTO created SELECT 'north', generate_series(1, 1100), 0");
    try (PreparedStatement update =
        connection.prepareStatement(
            "UPDATE created SET amount = 1 WHERE region = ?::varchar AND id = ?::bigint")) {
      for (short id = 1; id <= 1100; id++) {
        update.setString(1, "north");
        update.setShort(2, id);
        assertEquals(1, update.executeUpdate());
      }
    }
    connection.commit();
    assertEquals("1100", execute("SELECT sum(amount) FROM created"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE items SET amount = 5 WHERE id = 2; SELECT amount FROM items WHERE id = 1",
        "DELETE FROM items WHERE id = 1 RETURNING amount"
      })
  void rollbackToSavepointDoesNotReturnToOlderRows(String sql) throws SQLException {
    execute("INSERT INTO items VALUES (1, 1), (2, 1)");
    connection.setAutoCommit(false);
    assertEquals("1", execute("SELECT amount FROM items WHERE id = 1"));
    execute(other, "UPDATE items SET amount = 2 WHERE id = 1");
    execute("SAVEPOINT step");
    assertTrue(execute(sql).endsWith("2"));
    execute("ROLLBACK TO step");
    assertEquals("1|2,2|1", execute("SELECT * FROM items ORDER BY id"));
  }

  @Test
  void batchOfUpdatesWithoutKeyReportsEachRowCount() throws SQLException {
    execute("INSERT INTO items SELECT id, id / 2 FROM generate_series(0, 99) id");
    int[] expectedCounts = new int[1500];
    try (PreparedStatement update =
        connection.prepareStatement("UPDATE items SET amount = -1 WHERE amount = ?")) {
      for (int amount = 0; amount < expectedCounts.length; amount++) {
        update.setInt(1, amount);
        update.addBatch();
        expectedCounts[amount] = amount < 50 ? 2 : 0;
      }
      assertArrayEquals(expectedCounts, update.executeBatch());
    }
  }

  private void useQueryMode(String mode) throws SQLException {
    connection.close();
    connection = openConnection(mode);
  }

  private void assertFails(String sqlState, String sql) {
    SQLException failure = assertThrows(SQLException.class, () -> execute(sql));
    assertEquals(sqlState, failure.getSQLState(), failure.getMessage());
  }

  private String execute(String sql) throws SQLException {
    return execute(connection, sql);
  }

  /** Returns the row count or the rows of each statement, separated by semicolons. */
  private static String execute(Connection target, String sql) throws SQLException {
    List<String> results = new ArrayList<>();
    try (Statement statement = target.createStatement()) {
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        results.add(
            hasRows
                ? formatRows(statement.getResultSet())
                : String.valueOf(statement.getUpdateCount()));
      }
    }
    return String.join(";", results);
  }

  private static String executeWithRetry(Connection target, String sql) throws SQLException {
    try {
      return execute(target, sql);
    } catch (SQLException failure) {
      assertEquals("40001", failure.getSQLState(), failure.getMessage());
      return execute(target, sql);
    }
  }

  private static String formatRows(ResultSet rows) throws SQLException {
    StringJoiner text = new StringJoiner(",");
    while (rows.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        row.add(rows.getString(column));
      }
      text.add(row.toString());
    }
    return text.toString();
  }

  private static Connection openConnection(String mode) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + address + "/termflow?user=termflow&preferQueryMode=" + mode);
  }
}
