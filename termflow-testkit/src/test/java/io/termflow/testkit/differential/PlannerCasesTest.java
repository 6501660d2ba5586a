package io.termflow.testkit.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the queries of planner.sql with PostgreSQL, in which none of them fails. */
final class PlannerCasesTest {
  private static final List<String> TABLE_DEFINITIONS =
      List.of(
          "CREATE TABLE t (id integer PRIMARY KEY, k integer, d integer, label text, a integer[], j jsonb, at timestamptz, due text)",
          "CREATE TABLE u (k integer PRIMARY KEY)",
          "CREATE TABLE events (k integer, n integer, x float8, at timestamptz)",
          "CREATE TABLE ticks (at timestamptz)");

  private static final String INSERTS =
      """
      INSERT INTO t VALUES
        (1, 1, 2, '3', '{7,9,8}', '[1, 2]', '2100-01-01Z', '2100-01-01Z'),
        (2, 1, 1, '1', '{6,4,5}', '[]', '2100-01-01Z', '2000-01-01Z'),
        (3, 2, 5, '4', '{2,1}', '{}', '2100-01-01Z', NULL),
        (4, 2, 0, 'x', '{}', 'null', '2000-01-01Z', 'n/a');
      INSERT INTO u VALUES (1), (3);
      INSERT INTO events SELECT n % 20, n % 3, sqrt(n), '2100-01-01Z' FROM generate_series(1, 2000) n;
      INSERT INTO events VALUES
        (-1, NULL, 1, '2000-01-01Z'), (0, 1, 1, '99999-12-31 23:59:59.5Z'), (0, 1, 1, '4714-11-24Z BC');
      INSERT INTO ticks
        SELECT '2027-01-31 23:59:30Z'::timestamptz + n * INTERVAL '50 ms' FROM generate_series(-60, 60) n
      """;

  @Test
  void queriesAgreeWithPostgres() throws IOException, SQLException {
    assumeTrue(PostgresServer.isInstalled(), PostgresServer.MISSING_MESSAGE);
    ZoneId zone = ZoneId.of("UTC");
    try (PostgresServer server = new PostgresServer();
        ReferenceDatabase reference = new ReferenceDatabase(server, zone);
        InProcessDatabase database = new InProcessDatabase(zone)) {
      for (String definition : TABLE_DEFINITIONS) {
        reference.executeStatement(definition);
        database.createTable(definition);
      }
      reference.executeStatement(INSERTS);
      database.applyChanges(List.of(), reference);
      List<String> differences = new ArrayList<>();
      for (String sql : ShapeGenerator.loadTemplates("planner.sql")) {
        for (TestedDatabase.Subject subject :
            List.of(database.createQuery(sql), database.createView(sql, 3, new Random(1)))) {
          Answer expected = reference.runQuery(sql, subject.beginRead());
          Answer actual = subject.readAnswer();
          if (Outcome.compareAnswers(expected, actual, false) != Outcome.EQUAL) {
            differences.add(sql + ": " + RowComparison.describeDifference(expected, actual));
          }
        }
      }
      assertEquals("", String.join("\n", differences));
    }
  }
}
