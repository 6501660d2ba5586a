package io.termflow.frontend.system;

import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Map;

/**
 * The columns that system tables had in earlier releases. A plain view is bound again at each use,
 * so an added column would change its {@code *} and NATURAL JOIN, or capture one of its names.
 * Columns may only be appended, and a release that appends some must add a version here.
 */
public final class EarlierColumns {
  /** For each version from 1 on, the column counts of the tables that the next version widened. */
  private static final List<Map<String, Integer>> COLUMN_COUNTS =
      List.of(
          Map.ofEntries(
              Map.entry("pg_catalog.pg_class", 9),
              Map.entry("pg_catalog.pg_database", 7),
              Map.entry("pg_catalog.pg_namespace", 3),
              Map.entry("termflow.kafka_partitions", 5),
              Map.entry("termflow.nodes", 9),
              Map.entry("termflow.views", 7)),
          Map.ofEntries(
              Map.entry("information_schema.columns", 12),
              Map.entry("information_schema.schemata", 3),
              Map.entry("information_schema.tables", 4),
              Map.entry("pg_catalog.pg_am", 2),
              Map.entry("pg_catalog.pg_attribute", 11),
              Map.entry("pg_catalog.pg_auth_members", 3),
              Map.entry("pg_catalog.pg_class", 10),
              Map.entry("pg_catalog.pg_constraint", 6),
              Map.entry("pg_catalog.pg_database", 8),
              Map.entry("pg_catalog.pg_default_acl", 4),
              Map.entry("pg_catalog.pg_extension", 3),
              Map.entry("pg_catalog.pg_indexes", 4),
              Map.entry("pg_catalog.pg_matviews", 4),
              Map.entry("pg_catalog.pg_range", 3),
              Map.entry("pg_catalog.pg_settings", 2),
              Map.entry("pg_catalog.pg_tables", 3),
              Map.entry("pg_catalog.pg_type", 11)));

  public static final int CURRENT_VERSION = COLUMN_COUNTS.size() + 1;

  private EarlierColumns() {}

  /** Returns how many leading columns the system table {@code table} had in {@code version}. */
  public static int countColumns(Relation table, int version) {
    String name = SystemTables.getSchemaName(table) + "." + table.name();
    for (int index = version - 1; index < COLUMN_COUNTS.size(); index++) {
      if (COLUMN_COUNTS.get(index).get(name) instanceof Integer columnCount) {
        return columnCount;
      }
    }
    return table.columns().size();
  }
}
