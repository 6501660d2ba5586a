package io.termflow.frontend.system;

import static io.termflow.frontend.system.SystemTable.createRow;
import static io.termflow.frontend.system.SystemTable.define;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.Identifiers;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.ArrayText;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.Catalog;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that describe the catalog: Termflow's own, and the parts of pg_catalog and
 * information_schema that clients read. An OID is a bigint.
 */
final class CatalogTables {
  static final int DATABASE_OID = 1;

  private static final String PG_CATALOG = "pg_catalog";
  private static final String INFORMATION_SCHEMA = "information_schema";

  static final List<SystemTable> TABLES =
      List.of(
          define(
              ClusterTables.SCHEMA,
              "relations",
              "oid bigint, schema_name, relation_name, kind, partition_count integer, retention_ms bigint, primary_key, definition",
              snapshot -> listRelations(snapshot).map(CatalogTables::describeRelation)),
          define(
              ClusterTables.SCHEMA,
              "columns",
              "relation_oid bigint, schema_name, relation_name, column_name, ordinal_position integer, data_type, type_oid bigint, type_modifier integer, type_length integer, is_not_null boolean, column_default, key_position integer",
              snapshot -> listColumns(snapshot).map(CatalogTables::describeColumn)),
          define(
              PG_CATALOG,
              "pg_class",
              "oid bigint, relname, relnamespace bigint, relkind, relowner bigint, relam bigint, relpersistence, relhasindex boolean, relispartition boolean, relacl text_array, relnatts smallint",
              snapshot ->
                  listRelations(snapshot)
                      .map(
                          relation ->
                              createRow(
                                  getOid(relation),
                                  relation.getLocalName(),
                                  AccessTables.findSchemaOid(
                                      SystemTables.getSchemaName(relation), snapshot.getAccess()),
                                  switch (relation) {
                                    case Relation.Table _ -> "r";
                                    case Relation.View _ -> "m";
                                    case Relation.PlainView _ -> "v";
                                  },
                                  AccessTables.findOwnerOid(
                                      relation.getAccess().acl(), snapshot.getAccess()),
                                  0,
                                  "p",
                                  !getPrimaryKey(relation).isEmpty(),
                                  false,
                                  AccessTables.formatAcl(
                                      AccessTables.getAcl(relation, snapshot.getAccess()),
                                      ObjectKind.TABLE,
                                      snapshot.getAccess()),
                                  relation.columns().size()))),
          define(
              PG_CATALOG,
              "pg_attribute",
              "attrelid bigint, attname, atttypid bigint, attlen smallint, attnum smallint, atttypmod integer, attnotnull boolean, atthasdef boolean, attisdropped boolean, attidentity, attgenerated",
              snapshot -> listColumns(snapshot).map(CatalogTables::describeAttribute)),
          define(
              PG_CATALOG,
              "pg_type",
              "oid bigint, typname, typnamespace bigint, typlen smallint, typtype, typrelid bigint, typbasetype bigint, typelem bigint, typarray bigint, typdelim, typreceive, typinput, typcategory",
              snapshot ->
                  Arrays.stream(TypeKind.values())
                      .map(kind -> describeType(kind, snapshot.getAccess()))),
          define(
              PG_CATALOG,
              "pg_database",
              "oid bigint, datname, datdba bigint, datcollate, datctype, datallowconn boolean, datistemplate boolean, datacl text_array",
              snapshot -> Stream.of(describeDatabase(snapshot.getAccess()))),
          define(
              PG_CATALOG,
              "pg_settings",
              "name, setting",
              snapshot ->
                  snapshot.getSettings().entrySet().stream()
                      .map(setting -> createRow(setting.getKey(), setting.getValue()))),
          define(
              PG_CATALOG,
              "pg_tables",
              "schemaname, tablename, tableowner",
              snapshot ->
                  listRelations(snapshot)
                      .filter(Relation.Table.class::isInstance)
                      .map(
                          table ->
                              createRow(
                                  SystemTables.getSchemaName(table),
                                  table.getLocalName(),
                                  getOwner(table, snapshot)))),
          define(
              PG_CATALOG,
              "pg_matviews",
              "schemaname, matviewname, matviewowner, definition",
              snapshot ->
                  listRelations(snapshot)
                      .filter(Relation.View.class::isInstance)
                      .map(
                          view ->
                              createRow(
                                  view.getSchemaName(),
                                  view.getLocalName(),
                                  getOwner(view, snapshot),
                                  ((Relation.View) view).query()))),
          define(
              PG_CATALOG,
              "pg_views",
              "schemaname, viewname, viewowner, definition",
              snapshot ->
                  listRelations(snapshot)
                      .filter(Relation.PlainView.class::isInstance)
                      .map(
                          view ->
                              createRow(
                                  view.getSchemaName(),
                                  view.getLocalName(),
                                  getOwner(view, snapshot),
                                  ((Relation.PlainView) view).query()))),
          define(
              PG_CATALOG,
              "pg_indexes",
              "schemaname, tablename, indexname, indexdef",
              snapshot -> snapshot.getRelations().stream().flatMap(CatalogTables::describeIndexes)),
          define(PG_CATALOG, "pg_am", "oid bigint, amname", _ -> Stream.of()),
          Descriptions.TABLE,
          define(
              PG_CATALOG,
              "pg_constraint",
              "oid bigint, conname, connamespace bigint, contype, conrelid bigint, conkey smallint_array",
              snapshot ->
                  snapshot.getRelations().stream()
                      .filter(relation -> !getPrimaryKey(relation).isEmpty())
                      .map(table -> describeConstraint(table, snapshot.getAccess()))),
          define(
              PG_CATALOG,
              "pg_range",
              "rngtypid bigint, rngsubtype bigint, rngmultitypid bigint",
              _ -> Stream.of()),
          define(
              PG_CATALOG,
              "pg_extension",
              "oid bigint, extname, extversion",
              _ -> Stream.of(createRow(TypeKind.GEOMETRY.getOid() - 1, "postgis", "3.3"))),
          define(
              INFORMATION_SCHEMA,
              "tables",
              "table_catalog, table_schema, table_name, table_type",
              snapshot ->
                  listRelations(snapshot)
                      .filter(relation -> isAccessible(relation, snapshot))
                      .map(
                          relation ->
                              createRow(
                                  Catalog.DATABASE_NAME,
                                  SystemTables.getSchemaName(relation),
                                  relation.getLocalName(),
                                  relation instanceof Relation.Table ? "BASE TABLE" : "VIEW"))),
          define(
              INFORMATION_SCHEMA,
              "columns",
              "table_catalog, table_schema, table_name, column_name, ordinal_position integer, column_default, is_nullable, data_type, udt_name, character_maximum_length integer, numeric_precision integer, numeric_scale integer, is_generated",
              snapshot ->
                  listColumns(snapshot)
                      .filter(column -> isAccessible(column.relation(), snapshot))
                      .map(CatalogTables::describeStandardColumn)));

  private record RelationColumn(
      Relation relation, int index, Relation.ColumnDefinition definition) {}

  private CatalogTables() {}

  private static Stream<Relation> listRelations(SystemSnapshot snapshot) {
    return Stream.concat(snapshot.getRelations().stream(), SystemTables.getRelations().stream());
  }

  private static Stream<RelationColumn> listColumns(SystemSnapshot snapshot) {
    return listRelations(snapshot)
        .flatMap(
            relation ->
                relation.listVisiblePositions().stream()
                    .map(
                        index ->
                            new RelationColumn(relation, index, relation.columns().get(index))));
  }

  private static List<?> describeRelation(Relation relation) {
    String key =
        getPrimaryKey(relation).stream()
            .map(column -> relation.columns().get(column).name())
            .collect(Collectors.joining(", "));
    return switch (relation) {
      case Relation.View view ->
          createRow(
              getOid(view),
              view.getSchemaName(),
              view.getLocalName(),
              "materialized view",
              null,
              null,
              null,
              view.query());
      case Relation.PlainView view ->
          createRow(
              getOid(view),
              view.getSchemaName(),
              view.getLocalName(),
              "view",
              null,
              null,
              null,
              view.query());
      case Relation.Table table ->
          createRow(
              getOid(table),
              SystemTables.getSchemaName(table),
              table.getLocalName(),
              "table",
              table.getWritablePartitionCount(),
              table.retentionMillis() < 0 ? null : table.retentionMillis(),
              key.isEmpty() ? null : key,
              null);
    };
  }

  private static Stream<List<?>> describeIndexes(Relation relation) {
    List<Relation.Index> indexes =
        relation instanceof Relation.View view ? view.indexes() : List.of();
    return indexes.stream()
        .map(
            index ->
                createRow(
                    relation.getSchemaName(),
                    relation.getLocalName(),
                    index.name(),
                    "CREATE INDEX "
                        + Identifiers.quoteIfNeeded(index.name())
                        + " ON "
                        + Identifiers.quoteIfNeeded(relation.getSchemaName())
                        + "."
                        + Identifiers.quoteIfNeeded(relation.getLocalName())
                        + index.getKeys().stream()
                            .map(key -> formatIndexKey(relation, key))
                            .collect(Collectors.joining(", ", " USING btree (", ")"))));
  }

  private static String formatIndexKey(Relation relation, SortKey key) {
    return Identifiers.quoteIfNeeded(relation.columns().get(key.column()).name())
        + (key.isDescending() ? " DESC" : "")
        + (key.areNullsFirst() == key.isDescending()
            ? ""
            : key.areNullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  private static List<?> describeConstraint(Relation table, AccessCatalog access) {
    List<Value> columnNumbers =
        getPrimaryKey(table).stream().map(index -> Value.of(index + 1L)).toList();
    return createRow(
        getOid(table),
        table.getLocalName() + "_pkey",
        AccessTables.findSchemaOid(table.getSchemaName(), access),
        "p",
        getOid(table),
        ArrayValue.toValue(columnNumbers, DataType.SMALLINT.getArrayType()));
  }

  private static List<?> describeColumn(RelationColumn column) {
    Relation relation = column.relation();
    DataType type = column.definition().type();
    int keyIndex = getPrimaryKey(relation).indexOf(column.index());
    return createRow(
        getOid(relation),
        SystemTables.getSchemaName(relation),
        relation.getLocalName(),
        column.definition().name(),
        column.index() + 1,
        type.getModifier() < 0 ? type.kind().getSqlName() : type,
        PostgresTypes.getOid(type),
        type.getModifier(),
        PostgresTypes.getLength(type),
        column.definition().isNotNull(),
        formatDefault(column.definition()),
        keyIndex < 0 ? null : keyIndex + 1);
  }

  private static List<?> describeAttribute(RelationColumn column) {
    Relation.ColumnDefinition definition = column.definition();
    DataType type = definition.type();
    return createRow(
        getOid(column.relation()),
        definition.name(),
        PostgresTypes.getOid(type),
        PostgresTypes.getLength(type),
        column.index() + 1,
        type.getModifier(),
        definition.isNotNull(),
        definition.defaultValue() != null,
        false,
        "",
        definition.generation() == null ? "" : "s");
  }

  private static List<?> describeStandardColumn(RelationColumn column) {
    DataType type = column.definition().type();
    boolean hasModifier = type.getModifier() >= 0;
    boolean isNumeric = hasModifier && type.kind() == TypeKind.NUMERIC;
    return createRow(
        Catalog.DATABASE_NAME,
        SystemTables.getSchemaName(column.relation()),
        column.relation().getLocalName(),
        column.definition().name(),
        column.index() + 1,
        formatDefault(column.definition()),
        column.definition().isNotNull() ? "NO" : "YES",
        type.kind().isArray() ? "ARRAY" : type.kind().getSqlName(),
        PostgresTypes.getInternalName(type.kind()),
        hasModifier && (type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.CHAR)
            ? type.precision()
            : null,
        isNumeric ? type.precision() : null,
        isNumeric ? type.scale() : null,
        column.definition().generation() == null ? "NEVER" : "ALWAYS");
  }

  private static List<?> describeType(TypeKind kind, AccessCatalog access) {
    return createRow(
        kind.getOid(),
        PostgresTypes.getInternalName(kind),
        AccessTables.findSchemaOid(PG_CATALOG, access),
        PostgresTypes.getLength(DataType.of(kind)),
        "b",
        0,
        0,
        kind.isArray() ? kind.getElementKind().getOid() : 0,
        kind.isArray() || kind == TypeKind.UNKNOWN ? 0 : kind.getArrayKind().getOid(),
        String.valueOf(ArrayText.getDelimiter(kind)),
        PostgresTypes.getIoFunction(kind, "recv"),
        PostgresTypes.getIoFunction(kind, "in"),
        PostgresTypes.getCategory(kind));
  }

  static @Nullable String formatDefault(Relation.ColumnDefinition column) {
    Expression value = column.defaultValue();
    return value == null ? null : Expressions.formatExpression(value, String::valueOf);
  }

  static List<Integer> getPrimaryKey(Relation relation) {
    // The table of a source can have a key that no statement sees.
    return relation instanceof Relation.Table table
            && table.listVisiblePositions().containsAll(table.primaryKey())
        ? table.primaryKey()
        : List.of();
  }

  private static long getOid(Relation relation) {
    return SystemTables.getOid(relation.id());
  }

  private static String getOwner(Relation relation, SystemSnapshot snapshot) {
    return snapshot.getAccess().getOwner(relation.getAccess().acl());
  }

  static boolean isAccessible(Relation relation, SystemSnapshot snapshot) {
    return snapshot.getAuthority().getPrivileges(relation) != 0
        || snapshot.getAuthority().isOwner(relation.getAccess().acl());
  }

  private static List<?> describeDatabase(AccessCatalog access) {
    Acl acl = access.getDatabase().acl();
    return createRow(
        DATABASE_OID,
        Catalog.DATABASE_NAME,
        AccessTables.findOwnerOid(acl, access),
        "C.UTF-8",
        "C.UTF-8",
        true,
        false,
        AccessTables.formatAcl(acl, ObjectKind.DATABASE, access));
  }
}
