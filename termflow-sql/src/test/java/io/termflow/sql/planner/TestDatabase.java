package io.termflow.sql.planner;

import io.termflow.core.batch.Value;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.binder.Binder;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.Catalog;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.parser.SqlParser;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A catalog with the rows of its tables, and their changes since the last epoch. */
final class TestDatabase implements Catalog {
  final ZoneId zone;
  private final Map<String, Relation.Table> tables = new LinkedHashMap<>();
  private final Map<Long, List<List<Value>>> rows = new HashMap<>();
  private final Map<Long, Map<List<Value>, Long>> changes = new HashMap<>();

  TestDatabase(String schema, String timeZone) {
    zone = ZoneId.of(timeZone);
    for (StatementNode statement : SqlParser.parseStatements(schema)) {
      Relation.Table table = ((BoundStatement.CreateTable) bindStatement(statement)).table();
      long id = tables.size() + 1L;
      tables.put(
          table.name(),
          new Relation.Table(id, table.name(), table.columns(), table.primaryKey(), 1, -1));
      rows.put(id, new ArrayList<>());
      changes.put(id, new LinkedHashMap<>());
    }
  }

  @Override
  public Relation findRelation(String schema, String name) {
    return tables.get(name);
  }

  Collection<Relation.Table> getTables() {
    return tables.values();
  }

  Relation.Table getTable(long id) {
    return List.copyOf(tables.values()).get((int) id - 1);
  }

  List<List<Value>> getRows(long id) {
    return rows.get(id);
  }

  Map<List<Value>, Long> getChanges(long id) {
    return changes.get(id);
  }

  void clearChanges() {
    changes.values().forEach(Map::clear);
  }

  LogicalPlan bindQuery(String sql) {
    return ((BoundStatement.Query) bindStatement(SqlParser.parseStatements(sql).getFirst())).plan();
  }

  DataflowPlan planView(String sql) {
    DataflowPlan plan = Planner.planView(bindQuery(sql), zone.getId());
    return RecordCodec.decode(DataflowPlan.class, RecordCodec.encode(DataflowPlan.class, plan));
  }

  String explainView(String sql) {
    return String.join("\n", Planner.explainPlan(planView(sql), this::getTable));
  }

  /** Inserts the row with the text values {@code fields}, replacing one with its primary key. */
  void upsertRow(String tableName, String... fields) {
    Relation.Table table = tables.get(tableName);
    List<Value> row =
        IntStream.range(0, fields.length)
            .mapToObj(
                column ->
                    fields[column] == null
                        ? Value.NULL
                        : ValueFormat.create(table.getColumnTypes().get(column), zone)
                            .parseValue(fields[column].getBytes(StandardCharsets.UTF_8), false))
            .toList();
    if (!table.primaryKey().isEmpty()) {
      getRows(table.id()).stream()
          .filter(
              old -> table.primaryKey().stream().allMatch(key -> old.get(key).equals(row.get(key))))
          .findFirst()
          .ifPresent(old -> deleteRow(table, old));
    }
    getRows(table.id()).add(row);
    recordChange(table, row, 1);
  }

  void deleteRow(Relation.Table table, List<Value> row) {
    getRows(table.id()).remove(row);
    recordChange(table, row, -1);
  }

  /** Returns each row as its text values, separated by "|", in sorted order. */
  List<String> formatRows(List<List<Value>> result, List<DataType> types) {
    List<ValueFormat> formats = types.stream().map(type -> ValueFormat.create(type, zone)).toList();
    return result.stream()
        .map(
            row ->
                IntStream.range(0, types.size())
                    .mapToObj(
                        column ->
                            row.get(column).isNull()
                                ? "NULL"
                                : formats.get(column).formatValue(row.get(column)))
                    .collect(Collectors.joining("|")))
        .sorted()
        .toList();
  }

  private void recordChange(Relation.Table table, List<Value> row, long weight) {
    getChanges(table.id())
        .merge(row, weight, (first, second) -> first + second == 0 ? null : first + second);
  }

  private BoundStatement bindStatement(StatementNode statement) {
    return Binder.bindStatement(statement, List.of(), this, zone).statement();
  }
}
