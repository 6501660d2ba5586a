package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final String RECENT = "ts > now() - INTERVAL '1 minute'";

  private final TestDatabase database = OrderedFunctionsTest.createDatabase();

  @Test
  void windowOnGroupKeyExpiresGroups() {
    assertOperators(
        "SELECT date_trunc('minute', ts), count(*) FROM e WHERE date_trunc('minute', ts) > now() - INTERVAL '5 minutes' GROUP BY 1",
        "Aggregate Exchange Scan");
  }

  @Test
  void slidingWindowUsesPanesAndOneExchange() {
    assertOperators(
        "SELECT a, max(b) FROM e WHERE " + RECENT + " GROUP BY a",
        "SlidingAggregate Exchange Scan");
  }

  @Test
  void plansKeepOnlyTheRowsThatLaterInputNeeds() {
    String window = "ts > now() - INTERVAL '1 minute'";
    assertOperators(
        "SELECT id FROM t WHERE NOT EXISTS (SELECT FROM e WHERE a = t.id AND " + window + ")",
        "LookupJoin KeyedTable Exchange Scan SlidingAggregate Exchange Scan");
    assertOperators(
        "SELECT DISTINCT ON (a) a, b FROM e WHERE ts <= now() AND "
            + window
            + " ORDER BY a, ts DESC",
        "TopN Exchange Delay Scan");
    assertOperators(
        "SELECT a, b FROM e JOIN (SELECT a, max(ts) AS ts FROM e GROUP BY a) m USING (a, ts)",
        "TopN Exchange Scan");
    assertOperators(
        "SELECT DISTINCT ON (e.a) e.a, t.s FROM e JOIN t ON e.a = t.id ORDER BY e.a, e.ts DESC",
        "LookupJoin TopN Exchange Scan KeyedTable Exchange Scan");
    assertOperators(
        "SELECT e.a, e.b, t.s FROM e JOIN t ON e.a = t.id WHERE e." + window,
        "LookupJoin Exchange Scan KeyedTable Exchange Scan");
  }

  @Test
  void groupingSetsOfKeyedTableShareOnlyASetWithAllKeys() {
    String query = "SELECT id % 7, s, count(*) FROM t GROUP BY ";
    assertTrue(database.explainView(query + "ROLLUP (id % 7, s)").contains("TableFunction"));
    assertFalse(
        database.explainView(query + "GROUPING SETS ((id % 7), (s))").contains("TableFunction"));
  }

  @Test
  void repeatedScansHaveOneSource() {
    assertEquals(
        1,
        database
            .planView("SELECT a, count(DISTINCT s), sum(b) FROM e WHERE " + RECENT + " GROUP BY a")
            .sources()
            .size());
  }

  @Test
  void filtersOfOuterRowsBoundTheDomainOfASubquery() {
    String plan =
        database.explainView(
            "SELECT x.id, p.b FROM e x, LATERAL (SELECT b FROM e WHERE a = x.a AND ts <= x.ts AND "
                + RECENT
                + " ORDER BY ts DESC LIMIT 1) p WHERE x."
                + RECENT);
    assertFalse(plan.contains("unbounded state"), plan);
  }

  @Test
  void failingRowsAloneAreStoredForLaterEvaluation() {
    for (String sql :
        List.of(
            "SELECT CASE WHEN a > 0 THEN (SELECT max(100 / b) FROM e) END FROM t",
            "SELECT a > 0 OR a IN (SELECT 100 / b FROM e WHERE " + RECENT + ") FROM t",
            "SELECT CASE WHEN a > 0 THEN (SELECT max(100 / a) FROM t) END FROM e WHERE " + RECENT,
            "SELECT max(a), sum(100 / b) FILTER (WHERE " + RECENT + ") FROM e")) {
      String plan = database.explainView(sql);
      assertFalse(plan.contains("unbounded state"), plan);
    }
  }

  @Test
  void latestRowExpiresInTopN() {
    assertOperators(
        "SELECT DISTINCT ON (a) a, b FROM e WHERE " + RECENT + " ORDER BY a, ts DESC",
        "TopN Exchange Scan");
    assertOperators(
        "SELECT DISTINCT ON (a) a, b FROM e WHERE " + RECENT + " ORDER BY a, ts",
        "TopN Exchange Scan");
  }

  @Test
  void aggregateMovesBelowJoinWithKeyedTable() {
    assertOperators(
        "SELECT t.s, sum(e.b) FROM e JOIN t ON t.id = e.a GROUP BY 1",
        "Aggregate Exchange AdditiveJoin Join Aggregate Exchange Scan Exchange Scan");
    assertOperators(
        "SELECT t.s, max(e.b) FROM e JOIN t ON t.id = e.a GROUP BY 1",
        "Aggregate Exchange LookupJoin Aggregate Exchange Scan KeyedTable Exchange Scan");
    assertOperators(
        "SELECT t.s, sum(1 / e.b) FROM e JOIN t ON t.id = e.a GROUP BY 1",
        "Aggregate Exchange LookupJoin Aggregate Exchange Scan KeyedTable Exchange Scan");
  }

  @Test
  void topNPrunesTheGroupsOfAnAggregate() {
    assertOperators(
        "SELECT a, max(b) FROM e GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "TopN Exchange Aggregate Exchange RankFilter Scan");
    // A group whose rows were dropped would be NULL, and come first.
    assertOperators(
        "SELECT b, max(a) FROM e GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "TopN Exchange TopCandidates Aggregate Exchange Scan");
    assertOperators(
        "SELECT a, sum(b) FROM e GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "TopN Exchange TopCandidates Aggregate Exchange Scan");
  }

  @Test
  void usualSubqueriesReadEachTableOnce() {
    for (String predicate :
        List.of(
            "NOT EXISTS (SELECT 1 FROM u WHERE u.a = t.a AND u.b > t.b)",
            "a IN (SELECT a FROM u)",
            "b > (SELECT count(*) FROM u WHERE u.b = t.a)",
            "s = (SELECT s FROM u WHERE u.a = t.a ORDER BY id LIMIT 1)")) {
      assertEquals(
          2, database.planView("SELECT id FROM t WHERE " + predicate).sources().size(), predicate);
    }
  }

  @Test
  void joinOrderAvoidsCrossProduct() {
    String plan = database.explainView("SELECT t.id FROM t, u, e WHERE t.a = e.a AND u.b = e.b");
    assertFalse(plan.contains("Exchange to one task"), plan);
  }

  @Test
  void onlyInfallibleFiltersReachTheSource() {
    DataflowPlan plan = database.planView("SELECT id FROM e WHERE 10 / a > 1 AND b = 2");
    assertFalse(Expressions.canFail(plan.sources().getFirst().scan().filter()));
    assertFailure(SqlState.DIVISION_BY_ZERO, "SELECT id FROM e WHERE 10 / b > 100");
    assertEquals(List.of(0, 1), plan.sources().getFirst().scan().columns());
  }

  @Test
  void lookupBindsItsParameterIntoTheScan() {
    PreparedQuery query = prepareQuery("SELECT id, a FROM t WHERE a = $1 ORDER BY id DESC LIMIT 2");
    QueryPlan plan = query.bindParameters(List.of(Value.of(1)), 0);
    assertTrue(plan.isScanOnly());
    assertEquals(2, plan.plan().sources().getFirst().scan().limit());
    assertEquals(
        List.of(List.of(Value.of(6), Value.of(1)), List.of(Value.of(2), Value.of(1))),
        PlanRunner.runQuery(database, plan, 0));
    assertEquals(
        List.of(List.of(Value.of(7), Value.of(3))),
        PlanRunner.runQuery(database, query.bindParameters(List.of(Value.of(3)), 0), 0));
  }

  @Test
  void nestedLimitCanBeAParameter() {
    QueryPlan plan =
        prepareQuery("SELECT count(*) FROM (SELECT id FROM t ORDER BY id LIMIT $1) x")
            .bindParameters(List.of(Value.of(3)), 0);
    assertEquals(List.of(List.of(Value.of(3))), PlanRunner.runQuery(database, plan, 0));
  }

  @Test
  void scalarSubqueryFailsOnlyForRowsThatUseIt() {
    assertFailure(
        SqlState.CARDINALITY_VIOLATION, "SELECT (SELECT b FROM u WHERE u.a = t.a) FROM t");
    assertFailure(SqlState.CARDINALITY_VIOLATION, "SELECT (SELECT b FROM u) FROM t");
    assertEquals(
        List.of("7"),
        ViewChecker.runQuery(
            database, "SELECT id FROM t WHERE a = 3 AND (SELECT b FROM u WHERE u.a = t.a) = 3", 0));
    assertEquals(
        List.of(),
        ViewChecker.runQuery(database, "SELECT (SELECT b FROM u) FROM t WHERE a = 9", 0));
  }

  @Test
  void invalidArgumentsHavePostgresStates() {
    assertFailure(SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "SELECT id FROM t LIMIT -1");
    assertFailure(
        SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
        "SELECT sum(a) OVER (ORDER BY id ROWS -1 PRECEDING) FROM t");
    assertFailure(
        SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
        "SELECT sum(a) OVER (ORDER BY id::float8 RANGE 'NaN' PRECEDING) FROM t");
    assertFailure(SqlState.INVALID_PARAMETER_VALUE, "SELECT * FROM generate_series(1, 2, 0)");
    assertFailure(SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION, "SELECT ntile(0) OVER () FROM t");
  }

  @Test
  void exponentialPlanIsRefused() {
    assertFailure(
        SqlState.STATEMENT_TOO_COMPLEX,
        "SELECT a FROM t WHERE a NOT IN (".repeat(20) + "SELECT a FROM t" + ")".repeat(20));
  }

  @Test
  void unboundedStateIsReported() {
    assertEquals(
        List.of(),
        Planner.findUnboundedState(
            database.planView("SELECT a, count(*) FROM e WHERE " + RECENT + " GROUP BY a"),
            database::getTable));
    String plan = database.explainView("SELECT 1 FROM t JOIN e ON e.a = t.a");
    assertTrue(plan.contains("[unbounded state: every right row]"), plan);
  }

  private PreparedQuery prepareQuery(String sql) {
    return Planner.planQuery(database.bindQuery(sql), "UTC");
  }

  private void assertFailure(SqlState expected, String sql) {
    assertEquals(
        expected,
        assertThrows(TermflowException.class, () -> ViewChecker.runQuery(database, sql, 0))
            .getSqlState(),
        sql);
  }

  private void assertOperators(String sql, String expected) {
    String plan = database.explainView(sql);
    assertEquals(
        expected,
        plan.lines()
            .map(line -> line.strip().split(" ", -1)[0])
            .filter(name -> !name.equals("Project") && !name.equals("Filter"))
            .collect(Collectors.joining(" ")),
        plan);
  }
}
