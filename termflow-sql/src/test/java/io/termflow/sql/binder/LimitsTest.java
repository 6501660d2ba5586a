package io.termflow.sql.binder;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.TermflowException;
import io.termflow.sql.parser.SqlLimits;
import io.termflow.sql.planner.Planner;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Statements at the limits are planned, and larger ones are refused, on a default-sized stack. */
class LimitsTest {
  private static final long STACK_BYTES = 1 << 20;

  private final TestCatalog catalog = TestCatalog.createWithTestSchema();

  private static List<String> createDeepStatements(int count) {
    return List.of(
        "SELECT " + "(".repeat(count) + "1" + ")".repeat(count),
        "(".repeat(count) + "SELECT 1" + ")".repeat(count),
        "SELECT " + "abs(".repeat(count) + "a" + ")".repeat(count) + " FROM t",
        "SELECT " + "CASE WHEN f THEN ".repeat(count) + "1" + " END".repeat(count) + " FROM t",
        "SELECT " + "(SELECT ".repeat(count / 2) + "1" + ")".repeat(count / 2),
        "SELECT * FROM " + "(SELECT * FROM ".repeat(count / 2) + "u" + ") p".repeat(count / 2),
        "SELECT " + "NOT ".repeat(count * 2) + "true",
        "SELECT " + "- ".repeat(count * 2) + "a FROM t",
        "SELECT a" + " + 1".repeat(count * 2) + " FROM t GROUP BY 1",
        "SELECT a" + "::bigint::int".repeat(count) + " FROM t",
        "SELECT 1" + " UNION SELECT 1 EXCEPT SELECT 2".repeat(count / 3),
        "SELECT 1 FROM u" + repeatNumbered(" JOIN u u# USING (a)", count),
        "SELECT 1 FROM u" + repeatNumbered(", u u#", count),
        "SELECT 1 FROM u" + repeatNumbered(" JOIN u u#", count) + " ON true".repeat(count),
        "SELECT 1" + repeatNumbered(", (SELECT max(a) + # FROM u)", count),
        "WITH p0 AS (SELECT 1)"
            + repeatNumbered(", p# AS (TABLE p@)", count / 2)
            + " TABLE p"
            + count / 2);
  }

  @Test
  void plansStatementsNearTheLimits() throws Exception {
    for (String sql : createDeepStatements(96)) {
      assertEquals("planned", planStatement(sql), sql.substring(0, 60));
    }
  }

  @Test
  void refusesDeepStatements() throws Exception {
    for (String sql : createDeepStatements(1500)) {
      assertEquals("54001", planStatement(sql), sql.substring(0, 60));
    }
    assertEquals("54001", planStatement("SELECT " + "NOT ".repeat(100_000) + "true"));
    assertEquals("54001", planStatement("SELECT 1" + " + 1".repeat(100_000)));
  }

  @Test
  void refusesStatementsThatExpandExponentially() throws Exception {
    assertEquals(
        "54001",
        planStatement(
            "SELECT " + "nullif(".repeat(60) + "s::char(3)" + ", 'a')".repeat(60) + " FROM t"));
    assertEquals(
        "54001",
        planStatement(
            "WITH p0 AS (SELECT 1)"
                + repeatNumbered(", p# AS (TABLE p@ UNION ALL TABLE p@)", 25)
                + " TABLE p25"));
    assertEquals(
        "54001",
        planStatement(
            "SELECT " + "(".repeat(60) + "f" + " BETWEEN f AND f)".repeat(60) + " FROM t"));
    assertEquals(
        "54001",
        planStatement("SELECT " + "(".repeat(60) + "f" + " IN (f, NOT f))".repeat(60) + " FROM t"));
    assertEquals(
        "54001", planStatement("SELECT 1 FROM t GROUP BY CUBE (a, b, c, d, e, f, g, h, s)"));
  }

  @Test
  void plansLongFlatStatements() throws Exception {
    assertEquals(
        "planned",
        planStatement("SELECT 1 FROM t WHERE a = 0" + repeatNumbered(" OR a = #", 5000)));
    assertEquals(
        "planned",
        planStatement("SELECT 1 FROM t WHERE a IN (0" + repeatNumbered(", #", 20_000) + ")"));
    assertEquals(
        "planned", planStatement("SELECT 0" + repeatNumbered(" UNION ALL SELECT #", 1000)));
  }

  @Test
  void refusesLargeStatements() throws Exception {
    assertEquals("54000", planStatement(" ".repeat(SqlLimits.MAX_TEXT_LENGTH + 1)));
    assertEquals(
        "54000",
        planStatement("SELECT 1 IN (1" + ",1".repeat(SqlLimits.MAX_TOKEN_COUNT / 2) + ")"));
  }

  /** Repeats {@code text} with # replaced by the numbers from 1, and @ by their predecessors. */
  private static String repeatNumbered(String text, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> text.replace("#", "" + number).replace("@", "" + (number - 1)))
        .collect(Collectors.joining());
  }

  private String planStatement(String sql) throws Exception {
    FutureTask<String> task =
        new FutureTask<>(
            () -> {
              try {
                Planner.planQuery(
                    ((BoundStatement.Query) catalog.bindSql(sql).statement()).plan(), "UTC");
                return "planned";
              } catch (TermflowException failure) {
                return failure.getSqlState().getCode();
              }
            });
    new Thread(null, task, "planner", STACK_BYTES).start();
    return task.get();
  }
}
