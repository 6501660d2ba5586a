package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.logical.LogicalPlan;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the operators on the ordered index with groups of many rows, ties and late rows. */
final class OrderedIndexTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      true | SELECT t.id, p.* FROM t, LATERAL (SELECT u.id, u.b FROM u WHERE u.a = t.a AND u.b <= t.b ORDER BY u.b DESC, u.id LIMIT 1) p
      true | SELECT t.id, p.* FROM t LEFT JOIN LATERAL (SELECT u.id FROM u WHERE t.a < u.a ORDER BY u.a, u.id DESC LIMIT 1) p ON true
      true | SELECT x.id, (SELECT y.ts FROM e y WHERE y.s = x.s AND y.ts < x.ts AND y.ts > now() - INTERVAL '40 seconds' ORDER BY y.ts DESC LIMIT 1) FROM e x WHERE x.ts > now() - INTERVAL '60 seconds'
      true | SELECT t.id, (SELECT e.id FROM e WHERE e.b >= t.a AND e.ts > now() - INTERVAL '20 seconds' ORDER BY e.b, e.id LIMIT 1) FROM t
      true | SELECT DISTINCT ON (t.id) t.id, u.id FROM u JOIN t ON u.s IS NOT DISTINCT FROM t.s AND u.id <= t.id ORDER BY t.id, u.id DESC
      false | SELECT DISTINCT ON (u.s) u.s, u.id FROM u JOIN t ON u.id <= t.id ORDER BY u.s, u.id DESC
      false | SELECT t.id, (SELECT u.id FROM u WHERE u.id <= t.id ORDER BY u.id LIMIT 1) FROM t
      false | SELECT t.id, p.id FROM t, LATERAL (SELECT u.id FROM u WHERE u.id <= t.id ORDER BY u.id DESC LIMIT 2) p
      """)
  void topOneOfAnInequalityJoinEqualsItsQuery(boolean isNearestJoin, String sql) {
    String plan = SmallWorkload.createDatabase().explainView(sql);
    assertEquals(isNearestJoin, plan.contains(" nearest="), plan);
    checkView(sql, sql);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      SELECT s, (4 * percentile_cont(0.5) WITHIN GROUP (ORDER BY id))::bigint FROM r GROUP BY s | SELECT s, (4 * sum(id) / count(*))::bigint FROM (SELECT s, id, row_number() OVER (PARTITION BY s ORDER BY id) n FROM r) x WHERE 2 * n - (SELECT count(*) FROM r WHERE r.s IS NOT DISTINCT FROM x.s) BETWEEN 0 AND 2 GROUP BY s
      SELECT percentile_disc(0.75) WITHIN GROUP (ORDER BY a + id DESC) FROM r | SELECT max(v) FROM (SELECT a + id v, row_number() OVER (ORDER BY a + id DESC) n FROM r WHERE a IS NOT NULL) x WHERE 4 * n >= 3 * (SELECT count(a) FROM r)
      SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY s) FROM t | SELECT min(s) FROM (SELECT s, row_number() OVER (ORDER BY s) n FROM t) x WHERE 2 * n >= (SELECT count(s) FROM t)
      SELECT ts, lag(ts) OVER w, lead(ts, 2) OVER w FROM r WINDOW w AS (ORDER BY ts) | , x AS (SELECT ts, row_number() OVER (ORDER BY ts) n FROM r) SELECT x.ts, p.ts, f.ts FROM x LEFT JOIN x p ON p.n = x.n - 1 LEFT JOIN x f ON f.n = x.n + 2
      """)
  void orderedFunctionEqualsItsDefinitionByRowNumbers(String sql, String model) {
    String recentRows = "WITH r AS (SELECT * FROM e WHERE ts > now() - INTERVAL '80 seconds') ";
    checkView(recentRows + sql, recentRows + model);
  }

  private static void checkView(String sql, String modelSql) {
    int rowCount = 0;
    for (int seed = 1; seed <= 5; seed++) {
      int repeatCount = seed;
      TestDatabase database = SmallWorkload.createDatabase();
      LogicalPlan model = database.bindQuery(modelSql);
      rowCount +=
          ViewChecker.checkView(
              database,
              sql,
              (_, random, time) ->
                  IntStream.range(0, repeatCount)
                      .forEach(_ -> SmallWorkload.changeRows(database, random, time)),
              seed,
              now ->
                  database.formatRows(
                      new ReferenceEvaluator(database, now).evaluatePlan(model),
                      Lists.mapList(model.getColumns(), Expression::type)));
    }
    assertTrue(rowCount > 0, sql);
  }
}
