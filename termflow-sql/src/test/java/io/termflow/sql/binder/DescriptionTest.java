package io.termflow.sql.binder;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.TermflowException;
import io.termflow.sql.planner.Planner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Compares result names, types, parameter types and SQLSTATEs with those recorded from PostgreSQL.
 */
class DescriptionTest {
  @TestFactory
  Stream<DynamicTest> describesStatementsAsPostgresDoes() {
    TestCatalog catalog = TestCatalog.createWithTestSchema();
    return readExpectedDescriptions().entrySet().stream()
        .map(
            entry ->
                DynamicTest.dynamicTest(
                    entry.getKey(),
                    () ->
                        assertEquals(
                            entry.getValue(),
                            describeStatement(catalog, entry.getKey()),
                            entry.getKey())));
  }

  static Map<String, String> readExpectedDescriptions() {
    List<String> lines =
        TestCatalog.readResource("descriptions.txt")
            .lines()
            .filter(line -> !line.startsWith("#"))
            .toList();
    Map<String, String> descriptions = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index += 2) {
      descriptions.put(lines.get(index), lines.get(index + 1).strip());
    }
    return descriptions;
  }

  private static String describeStatement(TestCatalog catalog, String sql) {
    Binding binding;
    try {
      binding = catalog.bindSql(sql);
    } catch (TermflowException failure) {
      return failure.getSqlState().getCode();
    }
    List<String> columns = new ArrayList<>();
    if (binding.statement() instanceof BoundStatement.Query query) {
      Planner.planQuery(query.plan(), "UTC");
      query
          .getColumnTypes()
          .forEach(
              type ->
                  columns.add(
                      query.columnNames().get(columns.size()) + ": " + type.kind().getSqlName()));
    }
    return binding.parameterTypes() + " " + columns;
  }
}
