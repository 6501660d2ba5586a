package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.operator.RowDescriber;
import io.termflow.dataflow.plan.DataflowPlan;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** Each line of failing.txt has a view, its result without failing rows, and a query for those. */
final class FailingRowsTest {
  private final TestDatabase database =
      new TestDatabase(
          "CREATE TABLE m (id int PRIMARY KEY, g int, x int, t timestamptz); CREATE TABLE e (id int, g int, x int, t timestamptz)",
          "UTC");

  @ParameterizedTest
  @CsvFileSource(resources = "failing.txt", delimiter = '|')
  void viewFailsExactlyWhileAFailingRowExists(String view, String validRows, String failingRows) {
    Random random = new Random(1);
    DataflowPlan plan = database.planView(expandQuery(view));
    PlanRunner runner = new PlanRunner(database, plan, 2, 1);
    int recoveryCount = 0;
    boolean wasFailing = false;
    for (int epoch = 1; epoch <= 150; epoch++) {
      Instant time = ViewChecker.START_TIME.plusSeconds(epoch);
      long nowMicros = time.getEpochSecond() * 1_000_000;
      changeRows(random, time);
      FailureReport report = runner.runFailingEpoch(nowMicros);
      boolean isFailing =
          !ViewChecker.runQuery(database, expandQuery(failingRows), nowMicros).isEmpty();
      assertEquals(
          isFailing ? 1 : 0,
          Long.signum(report.rowCount()),
          view + ", epoch " + epoch + ": " + report);
      assertEquals(
          ViewChecker.runQuery(database, expandQuery(validRows), nowMicros),
          database.formatRows(runner.readRows(), plan.root().getOutputTypes()),
          view + ", epoch " + epoch);
      recoveryCount += wasFailing && !isFailing ? 1 : 0;
      wasFailing = isFailing;
      if (random.nextInt(5) == 0) {
        runner.restoreTasks(1 + random.nextInt(3));
      }
    }
    assertTrue(recoveryCount >= 2, view + " recovered " + recoveryCount + " times");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
100 / a.x | e a JOIN m b ON b.id = a.g
100 / a.x | m b LEFT JOIN e a ON b.id = a.g
a.x * b.x | e a JOIN m b ON b.id = a.g
a.x * b.x | m b LEFT JOIN e a ON b.id = a.g
""")
  void omittingFailingRowsKeepsTheJoinBounded(String operand, String tables) {
    for (String window : List.of("a.RECENT", "a.RECENT AND a.t <= now()")) {
      String sql =
          expandQuery(
              "SELECT b.g, count(*), max(a.id), sum(%s) FILTER (WHERE %s) FROM %s GROUP BY 1"
                  .formatted(operand, window, tables));
      List<String> operators =
          Planner.findUnboundedState(database.planView(sql), database::getTable);
      // The outer join for the padded rows stores their groups.
      assertEquals(
          operators.stream().filter(operator -> operator.contains("keys=[g, (t = t)]")).count(),
          operators.stream().filter(operator -> operator.contains("Join")).count(),
          sql + ": " + operators);
    }
  }

  @Test
  void reportNamesOnlyRowsThatNoTaskHasRetracted() {
    DataflowPlan plan = database.planView("SELECT id, 100 / x FROM m");
    PlanRunner runner = new PlanRunner(database, plan, 1, 1);
    database.upsertRow("m", "1", "0", "0", null);
    database.upsertRow("m", "2", "0", "0", null);
    assertEquals(2, runner.runFailingEpoch(0).rowCount());
    runner.restoreTasks(3);
    database.clearChanges();
    database.upsertRow("m", "1", "0", "4", null);
    RowDescriber describer = new RowDescriber(plan, _ -> "m", _ -> List.of("id", "g", "x", "t"));
    assertEquals(
        List.of("(id, x)=(2, 0) of m"),
        runner.runFailingEpoch(0).rows().stream().map(describer::describeRow).toList());
  }

  /** The cross join has 2 ^ 25 copies of one row while the table has two rows. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
SELECT max(n) FROM (SELECT count(*) OVER (ORDER BY g) n FROM copies) c | 1
SELECT bit_xor(g) FROM copies | 1
SELECT count(*) FILTER (WHERE n IS NULL) FROM (SELECT lag(g) OVER () n FROM copies) c | 0
""")
  void oversizedPartitionFailsOnlyUntilRowsLeave(String query, long expectedFailureCount) {
    DataflowPlan plan =
        database.planView(
            "WITH p AS (SELECT a.g FROM m a, m b, m c, m d, m e), copies AS (SELECT a.g FROM p a, p b, p c, p d, p e) "
                + query);
    PlanRunner runner = new PlanRunner(database, plan, 1, 1);
    database.upsertRow("m", "1", "1", "0", null);
    database.upsertRow("m", "2", "1", "0", null);
    assertEquals(expectedFailureCount, runner.runFailingEpoch(0).rowCount());
    runner.restoreTasks(2);
    database.clearChanges();
    database.deleteRow(database.getTable(1), database.getRows(1).getFirst());
    assertEquals(0, runner.runFailingEpoch(0).rowCount());
    assertEquals(
        ViewChecker.runQuery(database, "SELECT 1", 0),
        database.formatRows(runner.readRows(), plan.root().getOutputTypes()));
  }

  private static String expandQuery(String sql) {
    return sql.replace("RECENT", "t > now() - INTERVAL '3 seconds'");
  }

  private void changeRows(Random random, Instant time) {
    database.clearChanges();
    for (int count = random.nextInt(7); count > 0; count--) {
      boolean isEvent = random.nextBoolean();
      database.upsertRow(
          isEvent ? "e" : "m",
          Integer.toString(isEvent ? database.getRows(2).size() : random.nextInt(6)),
          Integer.toString(random.nextInt(3)),
          Integer.toString(random.nextInt(8)),
          time.minusSeconds(random.nextInt(3) == 0 ? random.nextInt(5) : 0).toString());
    }
    if (random.nextInt(4) == 0 && !database.getRows(1).isEmpty()) {
      database.deleteRow(database.getTable(1), database.getRows(1).getFirst());
    }
  }
}
