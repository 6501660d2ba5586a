package io.termflow.frontend.statement;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.sql.binder.Binding;
import io.termflow.sql.binder.BoundStatement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StatementCacheTest {
  private final StatementCache cache = new StatementCache(4 << 20);

  private StatementCache.ParsedStatement storePlan(
      int number, long catalogVersion, int textLength) {
    StatementCache.ParsedStatement statement = cache.parseStatements("SELECT " + number).getFirst();
    cache.storePlan(
        statement,
        new StatementPlan(
            new CatalogVersion(catalogVersion, List.of(), AccessCatalog.INITIAL, List.of()),
            List.of(),
            ZoneOffset.UTC,
            new Binding(
                new BoundStatement.Skipped("SELECT", "x".repeat(textLength)),
                List.of(),
                List.of(),
                false,
                0,
                Set.of(),
                List.of(),
                new Binding.References(List.of(), Set.of()),
                List.of()),
            null,
            Map.of(),
            List.of(),
            new PlanScope(List.of(), List.of(), List.of(), List.of(), false)));
    return statement;
  }

  @Test
  void plansRetainOnlyTheLatestCatalog() {
    StatementCache.ParsedStatement first = storePlan(1, 1, 0);
    storePlan(2, 1, 0);
    assertNotNull(first.latestPlan);
    StatementCache.ParsedStatement newer = storePlan(3, 2, 0);
    assertNull(first.latestPlan);
    assertNull(storePlan(4, 1, 0).latestPlan);
    assertNotNull(newer.latestPlan);
  }

  @Test
  void largePlansAreBounded() {
    List<StatementCache.ParsedStatement> statements = new ArrayList<>();
    for (int number = 0; number < 1000; number++) {
      statements.add(storePlan(number, 1, 100_000));
    }
    assertNotNull(statements.getLast().latestPlan);
    assertTrue(statements.stream().filter(statement -> statement.latestPlan != null).count() <= 20);
  }

  @Test
  void syntaxTreesAreBounded() {
    var first = cache.parseStatements("SELECT 0");
    assertSame(first, cache.parseStatements("SELECT 0"));
    for (int number = 0; number < 200; number++) {
      cache.parseStatements("SELECT " + number + ",a".repeat(1000));
    }
    assertNotSame(first, cache.parseStatements("SELECT 0"));
  }
}
