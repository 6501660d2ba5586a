package io.termflow.sql.planner;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class ViewMaintenanceTest {
  private static final int SEED_COUNT = 2;

  @TestFactory
  Stream<DynamicTest> viewsEqualTheReference() throws IOException {
    return readLines("relational.sql")
        .map(
            sql ->
                DynamicTest.dynamicTest(
                    sql,
                    () -> {
                      for (int seed = 0; seed < SEED_COUNT; seed++) {
                        ViewChecker.checkView(
                            SmallWorkload.createDatabase(),
                            sql,
                            SmallWorkload::changeRows,
                            seed + sql.hashCode());
                      }
                    }));
  }

  /** With this seed, the join retracts a pair that an append-only top-N no longer has. */
  @Test
  void firstRanksAcceptTheRetractionsOfANearestJoin() {
    String sql =
        "SELECT * FROM (SELECT x.id, y.s, dense_rank() OVER (PARTITION BY x.b ORDER BY y.b) AS r FROM e x JOIN e y ON x.a = y.a AND y.b > x.b) ranked WHERE r = 1";
    TestDatabase database = SmallWorkload.createDatabase();
    ViewChecker.checkView(
        database,
        sql,
        SmallWorkload::changeRows,
        203,
        now -> ViewChecker.runQuery(database, sql.replace("r = 1", "r + 0 = 1"), now));
  }

  @Test
  void latestTimeIsNullInAnEmptyWindow() {
    for (int seed = 0; seed < 4; seed++) {
      ViewChecker.checkView(
          SmallWorkload.createDatabase(),
          "SELECT max(ts) FROM e WHERE ts > now() - INTERVAL '5 seconds'",
          SmallWorkload::changeRows,
          seed);
    }
  }

  /** With this seed, a rescaled task that has no changes must replace another task's first row. */
  @Test
  void topCandidatesAreCompletedAfterRescaling() {
    ViewChecker.checkView(
        SmallWorkload.createDatabase(),
        "SELECT id % 8 AS member, sum(n) AS total, max(s) AS last FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1",
        SmallWorkload::changeRows,
        144);
  }

  @TestFactory
  Stream<DynamicTest> temporalViewsEqualTheReferenceInEachZone() throws IOException {
    return readLines("temporal.sql")
        .map(
            sql ->
                DynamicTest.dynamicTest(
                    sql,
                    () -> {
                      for (String zone : List.of("UTC", "+05:30", "Europe/London")) {
                        ViewChecker.checkView(
                            new TestDatabase(SmallWorkload.SCHEMA, zone),
                            sql,
                            SmallWorkload::changeRows,
                            (sql + zone).hashCode());
                      }
                    }));
  }

  /** The values of these functions are checked by {@link OrderedFunctionsTest}. */
  @TestFactory
  Stream<DynamicTest> orderedViewsEqualTheirRecomputation() throws IOException {
    return readLines("ordered.sql")
        .map(
            sql ->
                DynamicTest.dynamicTest(
                    sql,
                    () -> {
                      TestDatabase database = SmallWorkload.createDatabase();
                      ViewChecker.checkView(
                          database,
                          sql,
                          (target, random, time) ->
                              IntStream.range(0, 4)
                                  .forEach(_ -> SmallWorkload.changeRows(target, random, time)),
                          sql.hashCode(),
                          now -> ViewChecker.runQuery(database, sql, now));
                    }));
  }

  static Stream<String> readLines(String name) throws IOException {
    try (InputStream input = ViewMaintenanceTest.class.getResourceAsStream(name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("--"));
    }
  }
}
