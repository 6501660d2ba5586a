package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.failure.FailureReport;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overflows of a join's weights and of the sums below a join are failing rows. */
final class JoinOverflowTest {
  private static final long START_MICROS = ViewChecker.START_TIME.getEpochSecond() * 1_000_000;
  private static final long EXPIRED_MICROS = START_MICROS + 3_600_000_000L;

  private final TestDatabase database =
      new TestDatabase(
          "CREATE TABLE m (id int PRIMARY KEY, g int); CREATE TABLE e (g int, x int, t timestamptz)",
          "UTC");

  /** With several keys, the sum of the pairs' weights overflows before any one weight does. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void countOfSelfJoinIsExactOrFailing(int keyCount) {
    PlanRunner runner = createRunner("SELECT count(*) FROM " + buildSelfJoin("m"));
    int rowsPerKey = 0;
    int epoch = 0;
    for (int target : new int[] {3, 9, 10, 50, 70, 75, 78, 79, 128, 300, 299, 55, 400, 2, 0, 50}) {
      database.clearChanges();
      for (int id = rowsPerKey * keyCount; id < target * keyCount; id++) {
        database.upsertRow("m", Integer.toString(id), Integer.toString(id % keyCount));
      }
      while (database.getRows(1).size() > target * keyCount) {
        database.deleteRow(database.getTable(1), database.getRows(1).getLast());
      }
      rowsPerKey = target;
      FailureReport report = runner.runFailingEpoch(START_MICROS);
      BigInteger expected =
          BigInteger.valueOf(target).pow(10).multiply(BigInteger.valueOf(keyCount));
      // From 2^61 on, one of three tasks can exceed its share of the range.
      if (expected.bitLength() <= 61 || report.rowCount() == 0) {
        assertEquals(0, report.rowCount(), target + " rows per key");
        assertEquals(List.of(List.of(Value.of(expected.longValueExact()))), runner.readRows());
      } else {
        assertOverflow(report);
      }
      if (++epoch % 2 == 0) {
        runner.restoreTasks(1 + epoch % 3);
      }
    }
  }

  @Test
  void overflowOfWeightsExpires() {
    PlanRunner runner =
        createRunner(
            "WITH r AS (SELECT g FROM e WHERE t > now() - INTERVAL '3 seconds') SELECT count(*) FROM "
                + buildSelfJoin("r"));
    for (int row = 0; row < 100; row++) {
      database.upsertRow("e", "1", "1", ViewChecker.START_TIME.toString());
    }
    assertOverflow(runner.runFailingEpoch(START_MICROS));
    database.clearChanges();
    assertEquals(0, runner.runFailingEpoch(EXPIRED_MICROS).rowCount());
    assertEquals(List.of(List.of(Value.of(0))), runner.readRows());
  }

  @Test
  void sumBelowAdditiveJoinFailsOnlyWhileItOverflows() {
    String view = "SELECT m.g, sum(e.x) FROM e JOIN m ON m.id = e.g GROUP BY 1";
    assertTrue(database.explainView(view).contains("AdditiveJoin"));
    PlanRunner runner = createRunner(view);
    database.upsertRow("m", "1", "7");
    runner.runFailingEpoch(START_MICROS);
    int previous = 0;
    int epoch = 0;
    // The sum is target * 2^60. The difference of 7 and -7 does not fit bigint.
    for (int target : new int[] {1, 2, 9, 12, 7, -7, -9, -3, 0, 1}) {
      database.clearChanges();
      int value = Integer.signum(target - previous) << 30;
      long weight = (long) Math.abs(target - previous) << 30;
      database.upsertRow("e", "1", Integer.toString(value), null);
      database.getChanges(2).replaceAll((_, _) -> weight);
      database.upsertRow("m", "1", Integer.toString(++epoch));
      previous = target;
      FailureReport report = runner.runFailingEpoch(START_MICROS);
      if (Math.abs(target) > 8) {
        assertOverflow(report);
        assertEquals(List.of(), runner.readRows());
      } else {
        assertEquals(0, report.rowCount());
        assertEquals(
            List.of(List.of(Value.of(epoch), Value.of((long) target << 60))), runner.readRows());
      }
      if (epoch % 2 == 0) {
        runner.restoreTasks(1 + epoch % 3);
      }
    }
  }

  /** 70 ^ 10 pairs fit bigint, but four copies of each do not. */
  @Test
  void seriesOverPairsDoesNotWrap() {
    PlanRunner runner =
        new PlanRunner(
            database,
            database.planView(
                "SELECT count(*) FROM " + buildSelfJoin("m") + ", generate_series(1, 4 * g)"),
            1,
            1);
    insertRows(0, 40, 1);
    assertEquals(0, runner.runFailingEpoch(START_MICROS).rowCount());
    assertEquals(List.of(List.of(Value.of(4 * Math.powExact(40L, 10)))), runner.readRows());
    // Only the sum over several epochs and terms overflows.
    insertRows(40, 25, 1);
    assertEquals(0, runner.runFailingEpoch(START_MICROS).rowCount());
    runner.restoreTasks(1);
    insertRows(65, 5, 1);
    assertEquals(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        assertThrows(TermflowException.class, () -> runner.runFailingEpoch(START_MICROS))
            .getSqlState());
  }

  /** One key has nearly 2 ^ 63 pairs before the others get tasks, and shares, of their own. */
  @Test
  void increaseOfParallelismKeepsTheLimit() {
    PlanRunner runner =
        new PlanRunner(
            database, database.planView("SELECT count(*) FROM " + buildSelfJoin("m")), 1, 1);
    insertRows(0, 78, 0);
    assertEquals(0, runner.runFailingEpoch(START_MICROS).rowCount());
    runner.restoreTasks(3);
    database.clearChanges();
    assertOverflow(runner.runFailingEpoch(START_MICROS));
    for (int key = 1; key <= 4; key++) {
      insertRows(100 * key, 62, key);
      assertOverflow(runner.runFailingEpoch(START_MICROS));
      assertTrue(runner.readRows().getFirst().getFirst().getLong() >= 0);
    }
  }

  private void insertRows(int firstId, int count, int key) {
    database.clearChanges();
    for (int id = firstId; id < firstId + count; id++) {
      database.upsertRow("m", Integer.toString(id), Integer.toString(key));
    }
  }

  private PlanRunner createRunner(String view) {
    return new PlanRunner(database, database.planView(view), 2, 1);
  }

  private static String buildSelfJoin(String table) {
    StringBuilder join = new StringBuilder(table + " t0");
    for (int index = 1; index < 10; index++) {
      join.append(" JOIN %s t%d USING (g)".formatted(table, index));
    }
    return join.toString();
  }

  private static void assertOverflow(FailureReport report) {
    assertTrue(report.rowCount() > 0, report.toString());
    assertEquals(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, report.rows().getFirst().sqlState());
  }
}
