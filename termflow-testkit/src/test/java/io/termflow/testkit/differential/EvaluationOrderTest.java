package io.termflow.testkit.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Queries that the generator avoids, because ties or errors make most of their kind ambiguous. */
final class EvaluationOrderTest {
  /** In table t, a + b is 10, and the key 2 has no row in table u. */
  private static final String QUERIES =
      """
      WITH c AS (SELECT * FROM t ORDER BY k LIMIT 2) SELECT (SELECT sum(a) FROM c) + (SELECT sum(b) FROM c)
      WITH c AS (SELECT * FROM t LIMIT 1) SELECT (SELECT a FROM c) + (SELECT b FROM c)
      WITH c AS (SELECT DISTINCT ON (k) * FROM t) SELECT (SELECT sum(a) FROM c) + (SELECT sum(b) FROM c)
      WITH c AS (SELECT *, row_number() OVER (PARTITION BY k) AS n FROM t) SELECT x.a + y.b FROM c x JOIN c y USING (k, n)
      WITH c AS (SELECT * FROM (SELECT * FROM t ORDER BY b) s LIMIT 1) SELECT * FROM c x, c y
      SELECT lag(1) OVER w, (SELECT min(k) FROM u), lag((SELECT min(k) FROM u) + (SELECT max(k) FROM u)) OVER w, row_number() OVER w IN (TABLE u) FROM (SELECT k FROM t) s WINDOW w AS (ORDER BY k)
      SELECT k, count(*), count(DISTINCT a / 2) FILTER (WHERE b > 6), count(DISTINCT a / 2), count(DISTINCT a / 2) FILTER (WHERE b < 9), sum(DISTINCT a / 2) FROM t GROUP BY k
      SELECT count(DISTINCT nullif(a, 1)) FILTER (WHERE b > 6), count(DISTINCT nullif(a, 1)), count(DISTINCT k), count(DISTINCT k) FILTER (WHERE b > 10), count(DISTINCT 100 / a) FILTER (WHERE a > 0) FROM t
      SELECT count(DISTINCT a), count(DISTINCT a) FILTER (WHERE b > 6) FROM t WHERE k > 2
      SELECT (SELECT sum(100 / a) FROM t WHERE t.k = u.k) FROM u
      SELECT (SELECT 100 / min(a) FROM t WHERE t.k = u.k) FROM u
      SELECT (SELECT max(label::integer) FROM t WHERE t.k = u.k) FROM u
      SELECT (SELECT 100 / a FROM t WHERE t.k = u.k ORDER BY 1 LIMIT 1) FROM u
      SELECT k, regr_count(k, k) FILTER (WHERE created_at > now()), regr_avgx(k, k) FILTER (WHERE created_at > now()), count(*) FILTER (WHERE created_at > now()) FROM events GROUP BY k
      SELECT k, (SELECT count(*) FROM t WHERE a > v) FROM (SELECT k, min(round(1.0, x::integer % 3)) AS v FROM measures GROUP BY k) c
      SELECT k, (SELECT count(*) FROM t WHERE a > v + w) FROM (SELECT k, min((x - 25) * 0) AS v, max((x - 25) * 0) AS w FROM measures GROUP BY k) c
      SELECT k, (SELECT count(*) FROM t WHERE a > v + w) FROM (SELECT k, min((x - 25) * 0) AS v, max((x - 25) * 0) AS w FROM measures WHERE created_at > now() GROUP BY k) c
      SELECT (a = ANY (ARRAY[1, b])) OR (a = ANY (ARRAY[1, b])), count(*) FROM t GROUP BY a = ANY (ARRAY[1, b])
      SELECT k = 2 OR (a = 1 OR b = 8), k = 1 AND (a > 1 AND b > 1), NOT (a = 1 OR b = 8) FROM t GROUP BY a = 1 OR b = 8, k, a > 1 AND b > 1
      SELECT k, (SELECT count(*) FROM t WHERE a < total) FROM (SELECT k, sum(x) OVER (PARTITION BY k) AS total FROM measures) c
      WITH c AS (SELECT x, x / avg(x) OVER (PARTITION BY k) AS share FROM measures) SELECT count(*) FROM c l JOIN c r USING (x, share)
      SELECT count(*) FROM t WHERE a * 14 >= 12 * (SELECT avg(s.a) FROM t s WHERE s.k = t.k) AND a * 14 <= 12 * (SELECT avg(s.a) FROM t s WHERE s.k = t.k)
      SELECT ARRAY(SELECT e FROM unnest(ARRAY[b, (SELECT max(k) FROM u), a]) e), ARRAY(SELECT e + (SELECT max(k) FROM u) FROM unnest(ARRAY[b, a]) e) FROM t
      SELECT count(*) FROM (SELECT x FROM measures WHERE k = 1) l JOIN (VALUES ('Infinity'::float8), (0)) r (y) ON abs(x - y) <= 'Infinity'
      SELECT sum(duration) FROM measures JOIN tariffs USING (k)
      WITH c AS (SELECT k, sum(x) AS total FROM measures GROUP BY k) SELECT count(*) FROM c l JOIN c r USING (total)
      WITH c AS (SELECT k, avg(x) AS mean FROM measures WHERE created_at > now() GROUP BY k) SELECT k, (SELECT count(*) FROM c r WHERE r.mean > l.mean) FROM c l
      SELECT k, (SELECT count(*) FROM t WHERE a < total) FROM (SELECT k, sum(x) AS total FROM measures GROUP BY k) c
      SELECT k FROM measures GROUP BY k HAVING sum(x) IN (SELECT max(total) FROM (SELECT k, count(*), sum(x) AS total FROM measures GROUP BY k) c GROUP BY k / 2)
      SELECT k, sum(x) FROM measures GROUP BY ROLLUP (k) EXCEPT SELECT k, sum(x) FROM measures GROUP BY ROLLUP (k)
      SELECT length(p), (SELECT count(*) FROM t WHERE label < q || 'z' OR label > q) FROM (SELECT string_agg(a::text, '') AS p, string_agg(b::text, '') AS q FROM t) c
      """;

  @Test
  void queriesAgreeWithPostgres() throws IOException, SQLException {
    assumeTrue(PostgresServer.isInstalled(), PostgresServer.MISSING_MESSAGE);
    ZoneId zone = ZoneId.of("UTC");
    try (PostgresServer server = new PostgresServer();
        ReferenceDatabase reference = new ReferenceDatabase(server, zone);
        InProcessDatabase database = new InProcessDatabase(zone)) {
      for (String definition :
          List.of(
              "CREATE TABLE t (k integer, a integer, b integer, label text)",
              "CREATE TABLE u (k integer)",
              "CREATE TABLE measures (k integer, x float8, created_at timestamptz)",
              "CREATE TABLE tariffs (k integer PRIMARY KEY, duration interval)",
              "CREATE TABLE events (k integer, created_at timestamptz)")) {
        reference.executeStatement(definition);
        database.createTable(definition);
      }
      reference.executeStatement(
          "INSERT INTO t VALUES (1, 1, 9, '1'), (1, 2, 8, '2'), (1, 4, 6, '3'), (2, 0, 10, 'x'); INSERT INTO u VALUES (1), (3)");
      reference.executeStatement(
          "INSERT INTO events VALUES (1, '1960-01-01Z'), (2, '2100-01-01Z')");
      reference.executeStatement(
          "INSERT INTO measures SELECT n % 20, sqrt(n), '2100-01-01Z' FROM generate_series(1, 2000) n; INSERT INTO tariffs VALUES (1, '2000000:00:00.000001')");
      database.applyChanges(List.of(), reference);
      List<String> differences = new ArrayList<>();
      for (String sql : QUERIES.lines().toList()) {
        Answer expected = reference.runQuery(sql, Instant.EPOCH);
        for (TestedDatabase.Subject subject :
            List.of(database.createQuery(sql), database.createView(sql, 3, new Random(1)))) {
          Answer actual = subject.readAnswer();
          if (Outcome.compareAnswers(expected, actual, false) != Outcome.EQUAL) {
            differences.add(sql + ": " + RowComparison.describeDifference(expected, actual));
          }
        }
      }
      assertEquals(List.of(), differences);
    }
  }
}
