package io.termflow.testkit.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares the views of streams.sql with PostgreSQL under late events and changing dimensions. One
 * copy of each is restored or rescaled after every epoch; the other rolls back and has standbys.
 */
final class StreamShapesTest {
  private static final int EPOCH_COUNT = 25;
  private static final List<String> TABLE_DEFINITIONS =
      List.of(
          "CREATE TABLE items (code text PRIMARY KEY, kind text, bound integer, latitude float8)",
          "CREATE TABLE events (id bigint NOT NULL, code text, state text, n integer, amount numeric(9,2), latitude float8, at timestamptz)");

  /** Arguments: the epoch and its time. A few codes have another format, and some rows repeat. */
  private static final String CHANGES =
      """
      SELECT setseed(%1$d / 100.0);
      INSERT INTO events
        SELECT id, code, state, n, amount, latitude, at FROM (
          SELECT %1$d * 1000 + g AS id,
            CASE WHEN random() < 0.05 THEN NULL
              WHEN %1$d %% 5 = 0 AND random() < 0.1 THEN 'other'
              ELSE 'ITEM-' || (9990 + floor(random() * CASE WHEN %1$d %% 4 = 0 THEN 30 ELSE 10 END)) END AS code,
            (ARRAY['new', 'paid', 'returned'])[1 + floor(random() * 4)] AS state,
            nullif(floor(random() * 8), 7) AS n,
            nullif(floor(random() * 9), 8) * 1.25 AS amount,
            CASE WHEN %1$d %% 3 = 0 THEN random() ELSE round(random() * 1000) / 100 END AS latitude,
            '%2$s'::timestamptz - power(random(), 4) * INTERVAL '40 seconds' AS at
          FROM generate_series(1, 60) g) s,
          generate_series(1, CASE WHEN %1$d %% 7 = 0 AND id %% 9 = 0 THEN 3 ELSE 1 END);
      DELETE FROM items WHERE random() < 0.1;
      UPDATE items SET bound = nullif(floor(random() * 8), 7), kind = 'kind ' || floor(random() * 3) WHERE random() < 0.2;
      INSERT INTO items
        SELECT 'ITEM-' || g, 'kind ' || g %% 3, g %% 7, g %% 100 / 10.0 FROM generate_series(9990, 10010) g WHERE random() < 0.4
        ON CONFLICT DO NOTHING
      """;

  private record Views(
      String sql, TestedDatabase.Subject restored, TestedDatabase.Subject running) {}

  @Test
  void viewsAgreeWithPostgres() throws IOException, SQLException {
    assumeTrue(PostgresServer.isInstalled(), PostgresServer.MISSING_MESSAGE);
    ZoneId zone = ZoneId.of("UTC");
    Random random = new Random(1);
    try (PostgresServer server = new PostgresServer();
        ReferenceDatabase reference = new ReferenceDatabase(server, zone);
        InProcessDatabase database = new InProcessDatabase(zone)) {
      for (String definition : TABLE_DEFINITIONS) {
        reference.executeStatement(definition);
        database.createTable(definition);
      }
      List<Views> allViews =
          ShapeGenerator.loadTemplates("streams.sql").stream()
              .map(
                  sql ->
                      new Views(
                          sql,
                          database.createView(sql, 2, random),
                          database.createView(sql, 2, random)))
              .toList();
      Instant time = Instant.parse("2027-01-31T23:59:30Z");
      for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
        time = time.plusSeconds(random.nextInt(6));
        database.setTime(time);
        reference.executeStatement(CHANGES.formatted(epoch, time));
        database.applyChanges(List.of(), reference);
        for (Views views : allViews) {
          Answer expected = reference.runQuery(views.sql, time);
          for (TestedDatabase.Subject view : List.of(views.restored, views.running)) {
            Answer actual = view.readAnswer();
            assertEquals(
                Outcome.EQUAL,
                Outcome.compareAnswers(expected, actual, false),
                () -> views.sql + ": " + RowComparison.describeDifference(expected, actual));
          }
          views.restored.resetView(1 + random.nextInt(3));
        }
      }
    }
  }
}
