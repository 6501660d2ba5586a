package io.termflow.frontend.system;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.model.Relation;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A read-only table whose rows are computed for each statement. */
record SystemTable(
    String schema,
    String name,
    List<Relation.ColumnDefinition> columns,
    Function<SystemSnapshot, BatchSource> sourceFactory) {
  /**
   * {@code columns} is a list such as {@code "name, pid bigint"}; the default type is text. {@code
   * rows} returns rows of strings, integers, booleans, enums and nulls; a timestamp is given in
   * microseconds.
   */
  static SystemTable define(
      String schema, String name, String columns, Function<SystemSnapshot, Stream<List<?>>> rows) {
    List<Relation.ColumnDefinition> definitions = parseColumns(columns);
    return new SystemTable(
        schema,
        name,
        definitions,
        snapshot ->
            new SystemRowSource(
                definitions, rows.apply(snapshot).iterator(), snapshot.getMemory()));
  }

  static List<Relation.ColumnDefinition> parseColumns(String columns) {
    return Arrays.stream(columns.split(", ", -1))
        .map(column -> column.split(" ", -1))
        .map(
            words ->
                new Relation.ColumnDefinition(
                    words[0],
                    words.length == 1
                        ? DataType.TEXT
                        : DataType.of(TypeKind.valueOf(words[1].toUpperCase(Locale.ROOT))),
                    false,
                    null))
        .toList();
  }

  static List<?> createRow(@Nullable Object... values) {
    return Arrays.asList(values);
  }

  static Batch createBatch(List<Relation.ColumnDefinition> columns, Stream<List<?>> rows) {
    return Batch.fromRows(
        columns.stream().map(Relation.ColumnDefinition::type).toList(),
        rows.map(row -> row.stream().map(SystemTable::toValue).toList()).toList());
  }

  static Value toValue(@Nullable Object value) {
    return switch (value) {
      case null -> Value.NULL;
      case Value physical -> physical;
      case Boolean flag -> Value.of(flag.booleanValue());
      case Number number -> Value.of(number.longValue());
      default -> Value.of(value.toString());
    };
  }
}
