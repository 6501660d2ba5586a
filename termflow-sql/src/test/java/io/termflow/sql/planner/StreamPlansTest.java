package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.TestCatalog;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks which operators store or collect rows. StreamShapesTest checks their results. */
final class StreamPlansTest {
  private static final String SCHEMA =
      """
      CREATE TABLE events (k integer, n integer, amount numeric(9,2), at timestamptz);
      CREATE TABLE items (k integer PRIMARY KEY, a integer, b integer);
      CREATE MATERIALIZED VIEW item_values AS SELECT a, b FROM items;
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT x.a, y.b, count(*) FROM items x JOIN items y ON x.a = y.b GROUP BY CUBE (x.a, y.b) | Aggregate Aggregate Join
          SELECT i, count(*) FROM events, generate_series(1, 20) i GROUP BY i | Aggregate
          SELECT v, n FROM events JOIN (VALUES (1, 'a'), (2, 'b')) t (k, v) USING (k) WHERE RECENT | TemporalFilter
          SELECT i.k, count(*) FROM events JOIN items i ON n BETWEEN a AND b WHERE RECENT GROUP BY 1 | Aggregate Join ToOneTask ToOneTask
          SELECT * FROM items ORDER BY a, k LIMIT 5 | TopN ToOneTask TableCandidates KeyedTable
          SELECT b FROM items ORDER BY a LIMIT 5 | TopN ToOneTask TableCandidates KeyedTable
          SELECT k, count(*) FROM events WHERE RECENT GROUP BY k ORDER BY 2 DESC LIMIT 5 | TopN ToOneTask TableCandidates SlidingAggregate
          SELECT k, stddev(n) FROM events WHERE RECENT GROUP BY k HAVING count(*) > 5 | KeyedTable SlidingAggregate
          SELECT k, max(n) FROM events WHERE RECENT GROUP BY k HAVING count(*) > 5 | SlidingAggregate
          SELECT * FROM item_values ORDER BY a, b LIMIT 5 | TopN ToOneTask TopN
          SELECT max(a) FROM items | Aggregate ToOneTask Aggregate
          SELECT k, n FROM events WHERE RECENT ORDER BY n DESC LIMIT 5 | TopN ToOneTask RankFilter
          SELECT k, sum(CASE WHEN n > 0 THEN amount ELSE 0 END) FROM events WHERE RECENT GROUP BY k | SlidingAggregate
          SELECT a, n, count(*) FROM events JOIN items USING (k) WHERE RECENT GROUP BY a, n | Aggregate LookupJoin PartialAggregate KeyedTable
          SELECT a, count(*) FROM events JOIN items USING (k) WHERE at > now() - INTERVAL '1 hour' GROUP BY a | Aggregate LookupJoin SlidingAggregate KeyedTable
          """)
  void planHasOperators(String query, String expectedOperators) {
    TestCatalog catalog =
        new TestCatalog()
            .executeScript(
                SCHEMA
                    + "CREATE MATERIALIZED VIEW v AS "
                    + query.replace("RECENT", "at > now() - INTERVAL '1 minute'"));
    Relation.View view = (Relation.View) Objects.requireNonNull(catalog.findRelation(null, "v"));
    assertEquals(
        expectedOperators,
        FailureSites.listNodes(view.plan().root()).stream()
            .map(
                node ->
                    node instanceof PlanNode.Exchange exchange && exchange.keys().isEmpty()
                        ? "ToOneTask"
                        : node.getClass().getSimpleName())
            .filter(
                name -> !name.matches("Scan|Values|Project|Filter|Union|Exchange|TableFunction"))
            .collect(Collectors.joining(" ")));
  }
}
