package io.termflow.sql.binder;

import io.termflow.core.type.DataType;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.parser.SqlParser;
import io.termflow.sql.planner.Planner;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An in-memory catalog that is filled by CREATE statements. */
public final class TestCatalog implements Catalog {
  private final Map<String, Relation> relations = new LinkedHashMap<>();

  static TestCatalog createWithTestSchema() {
    return new TestCatalog().executeScript(readResource("schema.sql"));
  }

  static String readResource(String name) {
    try (InputStream input = TestCatalog.class.getResourceAsStream("/binder/" + name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Creates the tables and views of {@code script}. */
  public TestCatalog executeScript(String script) {
    for (StatementNode node : SqlParser.parseStatements(script)) {
      long id = relations.size() + 1L;
      Relation relation =
          switch (Binder.bindStatement(node, List.of(), this, ZoneOffset.UTC).statement()) {
            case BoundStatement.CreateTable(Relation.Table table, _) ->
                new Relation.Table(
                    id,
                    table.name(),
                    table.columns(),
                    table.primaryKey(),
                    table.partitionCount(),
                    table.retentionMillis());
            case BoundStatement.CreateView view ->
                new Relation.View(
                    id,
                    view.name(),
                    view.getColumns(),
                    view.queryText(),
                    Planner.planView(view.query().plan(), "UTC"));
            default -> throw new IllegalArgumentException("not a CREATE statement: " + node);
          };
      relations.put(relation.name(), relation);
    }
    return this;
  }

  public Binding bindSql(String sql, DataType... parameterTypes) {
    return Binder.bindStatement(
        SqlParser.parseStatements(sql).getFirst(), List.of(parameterTypes), this, ZoneOffset.UTC);
  }

  public Collection<Relation> getRelations() {
    return relations.values();
  }

  @Override
  public @Nullable Relation findRelation(@Nullable String schema, String name) {
    return schema == null || schema.equals(Schema.PUBLIC) ? relations.get(name) : null;
  }
}
