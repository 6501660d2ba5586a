package io.termflow.frontend.system;

import static io.termflow.frontend.system.SystemTable.createRow;
import static io.termflow.frontend.system.SystemTable.define;

import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.Catalog;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The catalogs from which tools read primary keys, defaults and the list of analyzed tables. */
final class KeyAndDefaultTables {
  private static final String CONSTRAINT_COLUMNS =
      "constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name";

  static final List<SystemTable> TABLES =
      List.of(
          define(
              "pg_catalog",
              "pg_attrdef",
              "oid bigint, adrelid bigint, adnum smallint, adbin",
              snapshot ->
                  snapshot.getRelations().stream().flatMap(KeyAndDefaultTables::listDefaults)),
          define(
              "pg_catalog",
              "pg_stat_user_tables",
              "relid bigint, schemaname, relname",
              snapshot ->
                  snapshot.getRelations().stream()
                      .filter(relation -> !(relation instanceof Relation.PlainView))
                      .map(
                          relation ->
                              createRow(
                                  SystemTables.getOid(relation.id()),
                                  relation.getSchemaName(),
                                  relation.getLocalName()))),
          define(
              "information_schema",
              "table_constraints",
              CONSTRAINT_COLUMNS,
              snapshot -> listKeyedTables(snapshot).map(KeyAndDefaultTables::describeConstraint)),
          define(
              "information_schema",
              "key_column_usage",
              CONSTRAINT_COLUMNS + ", column_name, ordinal_position integer",
              snapshot -> listKeyedTables(snapshot).flatMap(KeyAndDefaultTables::listKeyColumns)));

  private KeyAndDefaultTables() {}

  private static Stream<List<?>> listDefaults(Relation relation) {
    return relation.listVisiblePositions().stream()
        .filter(index -> relation.columns().get(index).defaultValue() != null)
        .map(
            index ->
                createRow(
                    null,
                    SystemTables.getOid(relation.id()),
                    index + 1,
                    CatalogTables.formatDefault(relation.columns().get(index))));
  }

  private static Stream<Relation> listKeyedTables(SystemSnapshot snapshot) {
    return snapshot.getRelations().stream()
        .filter(
            relation ->
                !CatalogTables.getPrimaryKey(relation).isEmpty()
                    && CatalogTables.isAccessible(relation, snapshot));
  }

  private static List<?> describeConstraint(Relation table) {
    return createRow(
        Catalog.DATABASE_NAME,
        table.getSchemaName(),
        table.getLocalName() + "_pkey",
        Catalog.DATABASE_NAME,
        table.getSchemaName(),
        table.getLocalName());
  }

  private static Stream<List<?>> listKeyColumns(Relation table) {
    List<Integer> key = CatalogTables.getPrimaryKey(table);
    return IntStream.range(0, key.size())
        .mapToObj(
            index ->
                Stream.concat(
                        describeConstraint(table).stream(),
                        Stream.of(table.columns().get(key.get(index)).name(), index + 1))
                    .toList());
  }
}
