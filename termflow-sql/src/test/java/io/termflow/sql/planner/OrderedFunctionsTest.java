package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Line N of ordered-results.txt holds what PostgreSQL 15 returns for query N of ordered.sql. */
class OrderedFunctionsTest {
  static final long NOW_MICROS = ViewChecker.START_TIME.getEpochSecond() * 1_000_000;

  private static final String ROWS =
      """
      t,1,1,2,s0,1.50
      t,2,1,2,s1,-0.25
      t,3,2,4,s0,
      t,4,,1,s0,0.75
      t,5,2,,,2.00
      t,6,1,3,s1,1.50
      t,7,3,4,s2,0.00
      u,1,1,1,s0,0.5
      u,2,2,3,s1,1.25
      u,3,2,,s1,0.5
      u,4,,4,s2,
      u,5,3,3,,-1
      u,6,1,0,s2,2
      e,1,1,4,s0,2027-01-31 23:59:20
      e,2,1,2,s0,2027-01-31 23:59:30
      e,3,1,2,s1,2027-01-31 23:59:30.5
      e,4,,0,s0,2027-01-31 23:59:45
      e,5,1,3,s0,2027-01-31 23:58:50
      e,6,2,1,,
      """;

  static TestDatabase createDatabase() {
    TestDatabase database = SmallWorkload.createDatabase();
    ROWS.lines()
        .map(line -> line.split(",", -1))
        .forEach(
            fields ->
                database.upsertRow(
                    fields[0],
                    Arrays.stream(fields)
                        .skip(1)
                        .map(field -> field.isEmpty() ? null : field)
                        .toArray(String[]::new)));
    return database;
  }

  @TestFactory
  Stream<DynamicTest> resultsEqualThoseOfPostgres() throws IOException {
    List<String> queries = ViewMaintenanceTest.readLines("ordered.sql").toList();
    List<String> results = ViewMaintenanceTest.readLines("ordered-results.txt").toList();
    assertEquals(queries.size(), results.size());
    return IntStream.range(0, queries.size())
        .mapToObj(
            index ->
                DynamicTest.dynamicTest(
                    queries.get(index),
                    () ->
                        assertEquals(
                            results.get(index),
                            String.join(
                                " ; ",
                                ViewChecker.runQuery(
                                    createDatabase(), queries.get(index), NOW_MICROS)))));
  }

  /** A one-off query treats every input as append-only, so a partial result is never retracted. */
  @Test
  void percentileOfSeveralStepsIsJoinedOnce() {
    assertEquals(
        List.of("1000"),
        ViewChecker.runQuery(
            createDatabase(),
            "SELECT count(*) FROM (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n) AS median, min(n) AS low FROM generate_series(0, 7999) n GROUP BY CASE WHEN n < 3000 THEN n / 3 ELSE n END) g WHERE median = low + 1",
            0));
  }
}
