package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.backup.BackupCommand;
import io.termflow.cli.backup.RestoreCommand;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.Commands;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Alters tables and replaces views on a running cluster. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class SchemaChangeTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  private final SqlClient client = new SqlClient(cluster.getLayout().getSqlAddresses(), 0);

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterLayout.create(new ClusterSize(2, 2, 1, 1, 1), Ports.findFreeRange(1), false));
  }

  @AfterAll
  static void killCluster() {
    if (cluster != null) {
      cluster.killAll();
    }
  }

  @AfterEach
  void dropTables() {
    client.execute("DROP TABLE IF EXISTS events, keyed, renamed, memos, memo_tags CASCADE");
    client.close();
  }

  @Test
  void stateLimitIgnoresDeletedRows() throws SQLException {
    Map<String, String> queries =
        Map.of(
            "memo_copied", "SELECT id, body, ratio FROM memos",
            "memo_joined",
                "SELECT body, count(*) FROM memos JOIN memo_tags USING (tag) GROUP BY body",
            "memo_counted", "SELECT id, body, (SELECT count(*) FROM memos) FROM memos",
            "memo_indirect", "SELECT id, body FROM all_memos");
    execute(
        """
        CREATE TABLE memos (id int PRIMARY KEY, tag int, body text, ratio float8);
        CREATE TABLE memo_tags (tag int);
        INSERT INTO memo_tags VALUES (1), (1);
        INSERT INTO memos SELECT i, 1, 'old', '-0' FROM generate_series(1, 10) i;
        CREATE MATERIALIZED VIEW all_memos AS TABLE memos""");
    for (String name : queries.keySet()) {
      execute(
          "CREATE MATERIALIZED VIEW %s WITH (state_limit = '8MB', parallelism = 2) AS %s"
              .formatted(name, queries.get(name)));
    }
    execute(
        """
        INSERT INTO memos SELECT i, 1, md5(i::text) FROM generate_series(100, 300000) i;
        FLUSH""");
    String countSuspended =
        "SELECT count(*) FROM termflow.views WHERE state = 'SUSPENDED' AND view_name LIKE 'memo%'";
    assertEquals(List.of("4"), QueryLines.queryLines(client, countSuspended, "|"));
    execute(
        """
        DELETE FROM memos WHERE id > 8;
        UPDATE memos SET body = NULL, ratio = 0 WHERE id < 3;
        FLUSH""");
    for (String name : queries.keySet()) {
      execute("ALTER MATERIALIZED VIEW " + name + " RESET");
      execute("FLUSH");
      assertEquals(
          QueryLines.queryLines(client, queries.get(name) + " ORDER BY 1", "|"),
          QueryLines.queryLines(client, "SELECT * FROM " + name + " ORDER BY 1", "|"));
    }
  }

  @Test
  void stateLimitSuspendsAViewUntilItIsRaised() throws SQLException {
    execute(
        """
        CREATE TABLE events (id int, body text);
        CREATE MATERIALIZED VIEW copied WITH (state_limit = '2MB') AS TABLE events;
        ALTER MATERIALIZED VIEW copied RENAME TO limited;
        INSERT INTO events SELECT i, md5(i::text) FROM generate_series(1, 100000) i;
        FLUSH""");
    assertFails(
        "53200", "CREATE MATERIALIZED VIEW other WITH (state_limit = '2MB') AS TABLE events");
    assertFails("22023", "ALTER MATERIALIZED VIEW limited SET (state_limit = 'much')");
    assertEquals(List.of("0"), QueryLines.queryLines(client, "SELECT count(*) FROM limited", "|"));
    execute("ALTER MATERIALIZED VIEW limited SET (state_limit = '1GB')");
    assertTrue(
        Waiting.waitUntil(
            Duration.ofMinutes(2),
            Duration.ofMillis(100),
            () ->
                QueryLines.queryLines(client, "SELECT count(*) FROM limited", "|")
                    .equals(List.of("100000"))));
  }

  @Test
  void alterationsKeepViewsExactThroughKillAndRestore() throws Exception {
    execute(
        """
        CREATE TABLE events (id int, unused text NOT NULL, amount int) WITH (partitions = 1);
        CREATE TABLE keyed (unused int NOT NULL, id int PRIMARY KEY, label text);
        INSERT INTO events VALUES (1, 'x', 10);
        INSERT INTO keyed VALUES (0, 1, 'a'), (0, 2, 'b');
        CREATE VIEW plain AS SELECT label, amount FROM public.events JOIN keyed USING (id);
        CREATE MATERIALIZED VIEW totals AS SELECT label, sum(amount) AS total FROM plain GROUP BY label;
        CREATE VIEW natural_count AS SELECT count(*) FROM events NATURAL JOIN (SELECT 'x' AS unused) AS other""");
    assertFails("2BP01", "ALTER TABLE events DROP amount");
    assertFails("2BP01", "ALTER TABLE events DROP unused");
    assertFails("0A000", "ALTER TABLE keyed DROP id");
    assertFails("23502", "ALTER TABLE events ADD required int NOT NULL");
    assertFails("42701", "ALTER TABLE events RENAME id TO amount");
    assertFails("42P07", "ALTER TABLE events RENAME TO keyed");
    assertFails("42809", "ALTER TABLE totals ADD extra int");
    execute(
        """
        ALTER TABLE events DROP unused CASCADE, ADD COLUMN label text NOT NULL DEFAULT 'old';
        ALTER TABLE keyed DROP COLUMN unused;
        CREATE VIEW all_keyed AS TABLE keyed;
        ALTER TABLE keyed ADD weight numeric DEFAULT 1.5, ADD added_at timestamptz DEFAULT now();
        ALTER TABLE events RENAME amount TO cents;
        ALTER TABLE events RENAME TO renamed;
        ALTER MATERIALIZED VIEW totals RENAME total TO cents;
        ALTER MATERIALIZED VIEW totals RENAME TO sums;
        CREATE TABLE events (other int);
        CREATE MATERIALIZED VIEW weights AS SELECT r.label, sum(weight) FROM renamed r JOIN keyed USING (id) GROUP BY 1""");
    execute(
        """
        INSERT INTO renamed VALUES (2, 20, 'new');
        INSERT INTO keyed VALUES (3, 'c', 3);
        UPDATE keyed SET weight = weight + 1 WHERE id = 2;
        FLUSH""");
    assertRows("SELECT DISTINCT term FROM termflow.views", "1");
    Runnable checkResults =
        () -> {
          assertRows("TABLE renamed", "1|10|old", "2|20|new");
          assertRows("SELECT id FROM renamed WHERE label = 'old'", "1");
          assertRows("TABLE all_keyed", "1|a", "2|b", "3|c");
          assertRows("SELECT count(DISTINCT added_at) FROM keyed", "2");
          assertRows("TABLE plain", "a|10", "b|20");
          assertRows("SELECT label, cents FROM sums", "a|10", "b|20");
          assertRows("TABLE weights", "new|2.5", "old|1.5");
        };
    checkResults.run();
    restartCluster();
    execute(
        "UPDATE keyed SET label = 'z' WHERE id = 1; UPDATE keyed SET label = 'a' WHERE id = 1; FLUSH");
    checkResults.run();
    backUpAndRestore("backup");
    checkResults.run();
  }

  @Test
  void typesAndCommentsSurviveKillAndRestore() throws Exception {
    execute(
        """
        BEGIN;
        CREATE TABLE keyed (id int[] PRIMARY KEY, opens time, body json, expiry timestamptz);
        COMMENT ON TABLE keyed IS 'It''s "new"';
        COMMENT ON COLUMN public.keyed.opens IS 'Local time';
        COMMIT;
        INSERT INTO keyed VALUES ('{1,2}', '08:00', '{"a":  1}', 'infinity'), ('{}', NULL, '1', '-infinity'), ('{2}', '09:30', '[ ]', 'infinity');
        ALTER TABLE keyed ADD tags varchar(2)[] DEFAULT '{a}';
        CREATE MATERIALIZED VIEW totals AS SELECT 0 AS times FROM keyed;
        BEGIN; COMMENT ON MATERIALIZED VIEW totals IS 'View'; COMMENT ON COLUMN totals.times IS 'Column'; COMMIT;
        BEGIN; COMMENT ON TABLE keyed IS NULL; ROLLBACK;
        CREATE OR REPLACE MATERIALIZED VIEW totals AS
          SELECT element, array_agg(opens ORDER BY id) AS times, json_agg(body ORDER BY id) FROM keyed, unnest(id) element WHERE expiry > now() GROUP BY 1""");
    assertFails("22001", "UPDATE keyed SET tags = tags || 'long'::text");
    assertFails("42809", "COMMENT ON TABLE totals IS 'x'");
    assertFails("42703", "COMMENT ON COLUMN keyed.missing IS 'x'");
    assertFails("0A000", "COMMENT ON SCHEMA public IS 'x'");
    assertRows(
        "TABLE totals", "1|{08:00:00}|[{\"a\":  1}]", "2|{08:00:00,09:30:00}|[{\"a\":  1}, [ ]]");
    restartCluster();
    assertRows("DELETE FROM keyed WHERE id = '{1,2}' RETURNING tags, expiry", "{a}|infinity");
    execute("FLUSH");
    assertRows("TABLE totals", "2|{09:30:00}|[[ ]]");
    backUpAndRestore("types-backup");
    assertRows("TABLE totals", "2|{09:30:00}|[[ ]]");
    assertRows(
        "SELECT obj_description(oid, 'pg_class'), col_description(oid, 2) FROM pg_class WHERE relname IN ('keyed', 'totals')",
        "It's \"new\"|Local time",
        "View|Column");
  }

  @Test
  void returningReportsExactlyTheCommittedRows() throws Exception {
    execute("CREATE TABLE keyed (id int PRIMARY KEY, amount int); INSERT INTO keyed VALUES (1, 0)");
    assertRows("INSERT INTO keyed VALUES (1, 5), (2, 5) ON CONFLICT DO NOTHING RETURNING *", "2|5");
    assertRows(
        "INSERT INTO keyed AS k VALUES (1, 1), (2, 1), (3, 1) ON CONFLICT (id) DO UPDATE SET amount = k.amount + 1 WHERE k.id > 1 RETURNING k.*",
        "2|6",
        "3|1");
    assertRows("UPDATE keyed SET amount = amount WHERE id > 1 RETURNING 'x'", "x", "x");
    assertRows("DELETE FROM keyed WHERE id = 4 RETURNING id");
    assertFails("22012", "DELETE FROM keyed RETURNING 1 / amount");
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; UPDATE keyed SET amount = 10 WHERE id = 2");
      assertEquals(
          "20",
          queryValue(
              statement, "UPDATE keyed SET amount = amount * 2 WHERE id = 2 RETURNING amount"));
      assertEquals("1", queryValue(statement, "DELETE FROM keyed WHERE id = 3 RETURNING amount"));
      execute("UPDATE keyed SET amount = 7 WHERE id = 3");
      assertEquals(
          "40001",
          assertThrows(SQLException.class, () -> statement.execute("COMMIT")).getSQLState());

      // Plain increments conflict with the dry runs of those with RETURNING.
      var writer =
          new FutureTask<>(
              () -> {
                execute("UPDATE keyed SET amount = amount + 1000 WHERE id = 1;".repeat(50));
                return true;
              });
      Thread.ofPlatform().daemon().start(writer);
      for (int expected = 1; expected <= 50; expected++) {
        assertEquals(
            expected,
            Integer.parseInt(
                    queryValue(
                        statement,
                        "UPDATE keyed SET amount = amount + 1 WHERE id = 1 RETURNING amount"))
                % 1000);
      }
      assertTrue(writer.get());
    }
    assertRows("TABLE keyed", "1|50050", "2|6", "3|7");
  }

  @Test
  void writeThatWasBoundBeforeAddColumnKeepsThatColumn() throws SQLException {
    execute("CREATE TABLE keyed (id int PRIMARY KEY, amount int); INSERT INTO keyed VALUES (1, 1)");
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "BEGIN; INSERT INTO keyed VALUES (1, 10), (2, 20) ON CONFLICT (id) DO UPDATE SET amount = keyed.amount + excluded.amount WHERE excluded.id = 1");
      execute("ALTER TABLE keyed ADD extra int DEFAULT 7; UPDATE keyed SET extra = 8");
      statement.execute("COMMIT");
    }
    assertRows("TABLE keyed", "1|11|8", "2|20|7");
  }

  @Test
  void replacementSwitchesReadersAndDependentsWithoutGoingBack() throws Exception {
    execute(
        """
        CREATE TABLE events (amount int);
        CREATE MATERIALIZED VIEW totals WITH (parallelism = 2) AS SELECT count(*) AS row_count, 0 AS revision FROM events;
        CREATE VIEW plain AS TABLE totals;
        CREATE MATERIALIZED VIEW dependent AS SELECT * FROM plain;
        CREATE INDEX by_revision ON totals (revision)""");
    var isStopped = new AtomicBoolean();
    var reader =
        new FutureTask<>(
            () -> {
              long[] previous = new long[4];
              try (Connection connection = openConnection();
                  Statement statement = connection.createStatement()) {
                while (!isStopped.get()) {
                  statement.execute("INSERT INTO events VALUES (1)");
                  ResultSet row =
                      statement.executeQuery(
                          "SELECT row_count, revision, epoch, extract(epoch FROM epoch_time)::bigint FROM dependent, termflow.get_epoch('dependent')");
                  assertTrue(row.next());
                  for (int column = 0; column < previous.length; column++) {
                    assertTrue(
                        row.getLong(column + 1) >= previous[column],
                        "column " + column + " decreased");
                    previous[column] = row.getLong(column + 1);
                  }
                }
              }
              return previous[0];
            });
    Thread.ofPlatform().daemon().start(reader);
    try {
      for (int revision = 1; revision <= 5; revision++) {
        execute(
            "FLUSH; CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT "
                + revision
                + " AS revision, max(amount), count(*) AS row_count FROM events");
      }
    } finally {
      isStopped.set(true);
    }
    assertTrue(reader.get() > 0);
    String replace = "CREATE OR REPLACE MATERIALIZED VIEW totals AS ";
    assertFails("2BP01", replace + "SELECT 1 AS revision");
    assertFails("42P16", replace + "TABLE dependent");
    assertFails(
        "22012", replace + "SELECT 1 AS revision, sum(1 / (amount - 1)) AS row_count FROM events");
    assertRows("SELECT view_name FROM termflow.views", "dependent", "totals");
    assertRows("SELECT count(*) FROM termflow.tasks WHERE view_name = 'totals'", "2");
    restartCluster();
    execute("INSERT INTO events VALUES (1); FLUSH");
    assertRows("SELECT revision, row_count = (SELECT count(*) FROM events) FROM dependent", "5|t");
    assertRows(
        "SELECT indexdef FROM pg_indexes",
        "CREATE INDEX by_revision ON public.totals USING btree (revision)");
  }

  @Test
  void pinnedEpochStaysReadableAfterReplacement() throws Exception {
    execute(
        """
        CREATE TABLE events (id int, amount int) WITH (partitions = 1);
        INSERT INTO events SELECT i, 2 * i FROM generate_series(1, 100000) i;
        CREATE MATERIALIZED VIEW totals AS SELECT id, sum(amount) AS total FROM events GROUP BY id;
        CREATE VIEW plain AS TABLE totals;
        CREATE MATERIALIZED VIEW dependent AS SELECT max(total) FROM plain""");
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; SELECT * FROM termflow.get_epoch('totals')");
      String epochQuery =
          "SELECT epoch || input_name || end_offset FROM termflow.get_epoch('dependent')";
      String epoch = queryValue(statement, epochQuery);
      execute(
          "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT 'new' AS total, id FROM events; TABLE dependent");
      assertEquals("200000", queryValue(statement, "TABLE dependent"));
      assertEquals("14", queryValue(statement, "SELECT total FROM totals WHERE id = 7"));
      for (String worker : List.of("worker-0", "worker-1")) {
        cluster.signalNode(worker, Signal.KILL);
        assertTrue(
            Waiting.waitUntil(
                Duration.ofMinutes(1),
                Duration.ofMillis(10),
                () -> cluster.findProcess(worker).isEmpty()));
        cluster.startNode(worker);
      }
      assertEquals(
          "16",
          queryValue(statement, "SELECT total FROM plain JOIN events USING (id) WHERE id = 8"));
      assertEquals(epoch, queryValue(statement, epochQuery));
      statement.execute("COMMIT");
      assertEquals("new", queryValue(statement, "SELECT total FROM totals WHERE id = 7"));
    }
  }

  private static String queryValue(Statement statement, String sql) throws SQLException {
    ResultSet row = statement.executeQuery(sql);
    assertTrue(row.next(), sql);
    return row.getString(1);
  }

  @Test
  void concurrentReplacementsNeverDropTheView() throws Exception {
    execute(
        "CREATE TABLE events (amount int); CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM events");
    String replace =
        "CREATE OR REPLACE MATERIALIZED VIEW totals WITH (rebuild) AS SELECT count(*) + 1 FROM events";
    var first =
        new FutureTask<>(
            () -> {
              execute(replace);
              return true;
            });
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      Thread.ofPlatform().daemon().start(first);
      while (!first.isDone()
          && QueryLines.queryLines(client, "TABLE pg_matviews", "|").size() == 1) {
        Thread.onSpinWait();
      }
      // This is bound while the first replacement is incomplete, and runs after it.
      statement.execute("BEGIN; " + replace);
      assertTrue(first.get());
      try {
        statement.execute("COMMIT");
      } catch (SQLException failure) {
        assertEquals("40001", failure.getSQLState());
      }
    }
    assertRows("TABLE totals", "1");
    assertRows("SELECT view_name FROM termflow.views", "totals");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DROP TABLE events CASCADE | ALTER TABLE events RENAME TO renamed
          DROP TABLE events CASCADE; CREATE TABLE events (id int); INSERT INTO events VALUES (1) | ALTER TABLE events RENAME TO renamed
          DROP MATERIALIZED VIEW totals | CREATE OR REPLACE MATERIALIZED VIEW totals WITH (rebuild) AS TABLE events
          COMMENT ON COLUMN events.amount IS 'x' | ALTER TABLE events RENAME amount TO cents
          CREATE VIEW other AS TABLE events | ALTER TABLE events ADD extra int
          CREATE OR REPLACE VIEW plain AS TABLE events | ALTER VIEW plain RENAME TO other
          CREATE MATERIALIZED VIEW other AS TABLE plain | ALTER VIEW plain RENAME amount TO cents
          CREATE OR REPLACE MATERIALIZED VIEW totals WITH (rebuild) AS TABLE events | ALTER MATERIALIZED VIEW totals RENAME TO other
          ALTER TABLE events SET (retention = '1 second') | ALTER TABLE events RENAME TO renamed
          ALTER TABLE events SET (partitions = 8) | ALTER TABLE events RENAME TO renamed
          ALTER MATERIALIZED VIEW totals SET (on_error = 'skip') | ALTER MATERIALIZED VIEW totals RENAME TO other
          ALTER MATERIALIZED VIEW totals SET (parallelism = 2) | ALTER MATERIALIZED VIEW totals RENAME TO other
          ALTER MATERIALIZED VIEW totals RESET | CREATE OR REPLACE MATERIALIZED VIEW totals WITH (rebuild) AS TABLE events
          """)
  void blockFailsIfWhatItWasBoundToChanges(String block, String concurrentChange)
      throws SQLException {
    execute(
        """
        CREATE TABLE events (id int, amount int);
        CREATE VIEW plain AS TABLE events;
        CREATE MATERIALIZED VIEW totals AS TABLE events""");
    String catalogQuery = "SELECT oid, relname FROM pg_class";
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; " + block);
      execute(concurrentChange);
      List<String> expected = QueryLines.queryLines(client, catalogQuery, "|");
      assertEquals(
          "40001",
          assertThrows(SQLException.class, () -> statement.execute("COMMIT")).getSQLState());
      assertEquals(expected, QueryLines.queryLines(client, catalogQuery, "|"));
    }
  }

  @Test
  void replacementSkipsExistingFailingRowsIfItKeepsTheErrorPolicy() throws SQLException {
    execute(
        """
        CREATE TABLE events (id int, amount int);
        INSERT INTO events VALUES (1, 10), (2, 0);
        CREATE MATERIALIZED VIEW shares WITH (on_error = 'skip') AS SELECT 100 / amount FROM events""");
    String replace =
        "CREATE OR REPLACE MATERIALIZED VIEW shares %s AS SELECT id, 50 / amount FROM events";
    execute(replace.formatted(""));
    assertRows("TABLE shares", "1|5");
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      String suspending = replace.formatted("WITH (on_error = 'suspend')");
      assertEquals(
          "22012",
          assertThrows(SQLException.class, () -> statement.execute(suspending)).getSQLState());
    }
    assertRows("SELECT state FROM termflow.views", "RUNNING");
  }

  @Test
  void replacementKeepsChangesSinceItsBinding() throws SQLException {
    execute(
        """
        CREATE TABLE events (id int, amount int);
        INSERT INTO events VALUES (1, 10);
        CREATE MATERIALIZED VIEW totals AS TABLE events;
        CREATE VIEW plain AS TABLE totals;
        CREATE MATERIALIZED VIEW dependent AS SELECT id, 100 / amount AS share FROM plain;
        CREATE INDEX dropped ON dependent (id)""");
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "BEGIN; CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT 2 * amount AS amount, id FROM events");
      execute(
          """
          CREATE INDEX added ON totals (id);
          DROP INDEX dropped;
          ALTER VIEW plain RENAME amount TO cents;
          ALTER MATERIALIZED VIEW dependent RENAME share TO ratio;
          ALTER MATERIALIZED VIEW dependent SET (on_error = 'skip');
          ALTER MATERIALIZED VIEW dependent SET (parallelism = 1);
          ALTER MATERIALIZED VIEW dependent RENAME TO shares""");
      statement.execute("COMMIT");
    }
    execute("INSERT INTO events VALUES (2, 0), (3, 1); FLUSH");
    assertRows("SELECT count(*) FROM termflow.tasks WHERE view_name = 'shares'", "1");
    backUpAndRestore("replacement-backup");
    assertRows("SELECT id, ratio FROM shares", "1|5", "3|50");
    assertRows("SELECT cents FROM plain", "0", "2", "20");
    assertRows(
        "SELECT indexdef FROM pg_indexes", "CREATE INDEX added ON public.totals USING btree (id)");
  }

  @Test
  void statementOutsideABlockIsBoundAgainAfterAConcurrentChange() throws Exception {
    execute("CREATE TABLE events (id int); INSERT INTO events VALUES (1)");
    var alterations =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < 100; index++) {
                execute("ALTER TABLE events ADD column_" + index + " int");
              }
              return true;
            });
    Thread.ofPlatform().daemon().start(alterations);
    for (int index = 0; index < 100; index++) {
      execute("CREATE VIEW view_" + index + " AS TABLE events");
    }
    assertTrue(alterations.get());
    for (int index = 0; index < 100; index++) {
      assertRows("SELECT id FROM view_" + index, "1");
    }
  }

  @Test
  void subscriptionDoesNotResumeOnARecreatedView() throws Exception {
    String create = "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM events";
    execute("CREATE TABLE events (id int); " + create);
    long oldEpoch = readFirstEpoch("totals");
    execute("ALTER MATERIALIZED VIEW totals RENAME TO other");
    assertTrue(readFirstEpoch("other FROM EPOCH " + oldEpoch) > oldEpoch);
    execute("ALTER MATERIALIZED VIEW other RENAME TO totals");
    assertTrue(readFirstEpoch("totals FROM EPOCH " + oldEpoch) > oldEpoch);
    execute("DROP MATERIALIZED VIEW totals");
    restartCluster();
    execute(create);
    long newEpoch = readFirstEpoch("totals");
    assertEquals(
        "55000",
        assertThrows(SQLException.class, () -> readFirstEpoch("totals FROM EPOCH " + oldEpoch))
            .getSQLState());
    assertTrue(readFirstEpoch("totals FROM EPOCH " + newEpoch) > newEpoch);
    assertRows("SELECT DISTINCT epoch > " + newEpoch + " FROM termflow.get_epoch('totals')", "t");
  }

  private static long readFirstEpoch(String subscription) throws SQLException {
    try (Connection connection = openConnection()) {
      byte[] row =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SUBSCRIBE " + subscription + ") TO STDOUT")
              .readFromCopy();
      String line = new String(row, StandardCharsets.UTF_8);
      return Long.parseLong(line.substring(0, line.indexOf('\t')));
    }
  }

  @Test
  void replacementRefusesToLoseRowsThatRetentionRemoved() throws Exception {
    execute(
        """
        CREATE TABLE events (amount int) WITH (retention = '1 millisecond');
        CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM events;
        INSERT INTO events VALUES (300)""");
    while (!QueryLines.queryLines(client, "TABLE events", "|").isEmpty()) {
      Thread.sleep(100);
    }
    assertFails(
        "55000", "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT count(*) FROM events");
    assertRows("TABLE totals", "300");
    execute(
        "CREATE OR REPLACE MATERIALIZED VIEW totals WITH (allow_removed_rows) AS SELECT count(*) FROM events");
    assertRows("TABLE totals", "0");
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE MATERIALIZED VIEW late AS SELECT count(*) FROM events");
      assertTrue(statement.getWarnings().getMessage().contains("retention has removed"));
    }
  }

  @Test
  void replacementWarnsOfRemovedRowsInANewInput() throws Exception {
    execute(
        """
        CREATE TABLE events (amount int) WITH (retention = '1 millisecond');
        CREATE TABLE keyed (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM keyed;
        INSERT INTO events VALUES (300)""");
    while (!QueryLines.queryLines(client, "TABLE events", "|").isEmpty()) {
      Thread.sleep(100);
    }
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT count(*) FROM events");
      assertTrue(
          String.valueOf(statement.getWarnings()).contains("removed rows of table \"events\""));
    }
  }

  @Test
  void createIfNotExistsWaitsForTheExistingView() throws SQLException {
    String create =
        "CREATE MATERIALIZED VIEW IF NOT EXISTS totals AS SELECT count(DISTINCT md5(repeat(amount::text, 2000))) FROM events";
    execute("CREATE TABLE events (amount int); " + create);
    execute("INSERT INTO events SELECT generate_series(1, 20000)");
    execute(create);
    assertRows("TABLE totals", "20000");
  }

  @Test
  void indexLookupsEqualTableScansThroughUpdatesAndResets() throws SQLException {
    execute(
        """
        CREATE TABLE keyed (id int PRIMARY KEY, code text, region int);
        INSERT INTO keyed SELECT id, 'c' || id % 5000, id % 3 FROM generate_series(1, 40000) AS id;
        CREATE MATERIALIZED VIEW latest AS SELECT id, max(code) AS code, sum(region) AS region FROM keyed GROUP BY id;
        CREATE INDEX ON latest (code, region);
        CREATE INDEX ON latest (code)""");
    assertFails("42P07", "CREATE INDEX latest_code_idx ON latest (region)");
    for (int round = 0; round < 8; round++) {
      execute(
          "UPDATE keyed SET code = 'c' || (id + "
              + round
              + ") % 5000 WHERE id % 2 = 0; DELETE FROM keyed WHERE id % 97 = "
              + round
              + (round == 1 ? "; ALTER MATERIALIZED VIEW latest RESET" : "")
              + "; FLUSH");
      for (int code = 0; code < 10; code++) {
        String filter = " WHERE code = 'c" + code + (code < 5 ? "'" : "' AND region = 1");
        assertEquals(
            QueryLines.queryLines(client, "SELECT * FROM keyed" + filter, "|"),
            QueryLines.queryLines(client, "SELECT * FROM latest" + filter, "|"));
      }
    }
    execute("DROP INDEX latest_code_idx");
    assertRows("SELECT indexname FROM pg_indexes", "latest_code_region_idx");
  }

  private void restartCluster() throws IOException {
    client.close();
    cluster.killAll();
    cluster = LocalCluster.start(directory.resolve("cluster"), cluster.getLayout());
  }

  private static Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://"
            + cluster.getLayout().getSqlAddresses().getFirst()
            + "/termflow?user=termflow");
  }

  private static void execute(String sql) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static void assertFails(String sqlState, String sql) {
    SQLException failure = assertThrows(SQLException.class, () -> execute(sql));
    assertEquals(sqlState, failure.getSQLState(), failure.getMessage());
  }

  private void assertRows(String sql, String... expected) {
    assertEquals(List.of(expected), QueryLines.queryLines(client, sql, "|"), sql);
  }

  private void backUpAndRestore(String backupName) {
    String[] arguments = {
      directory.resolve(backupName).toString(),
      "--frontend=" + cluster.getLayout().getSqlAddresses().getFirst()
    };
    assertEquals(0, Commands.execute(new BackupCommand(), arguments));
    dropTables();
    assertEquals(0, Commands.execute(new RestoreCommand(), arguments));
  }
}
