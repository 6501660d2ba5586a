package io.termflow.frontend.system;

import io.termflow.protocol.model.Relation;
import java.util.Map;

/**
 * The columns that system tables had in earlier releases. A plain view is bound again at each use,
 * so an appended column would change its {@code *} and NATURAL JOIN, or capture one of its names.
 */
public final class EarlierColumns {
  private static final Map<String, Integer> THIRD_RELEASE_COUNTS =
      Map.of(
          "pg_catalog.pg_class", 9,
          "pg_catalog.pg_database", 7,
          "pg_catalog.pg_namespace", 3,
          "termflow.kafka_partitions", 5,
          "termflow.nodes", 9,
          "termflow.views", 7);
  private static final Map<String, Integer> FIRST_RELEASE_COUNTS =
      Map.of("pg_catalog.pg_type", 10, "termflow.nodes", 8);

  private EarlierColumns() {}

  /** Returns how many leading columns {@code table} had in release 9ed61b1f, or in 1c89524. */
  public static int countColumns(Relation table, boolean isFirstRelease) {
    String name = SystemTables.getSchemaName(table) + "." + table.name();
    int count = THIRD_RELEASE_COUNTS.getOrDefault(name, table.columns().size());
    return isFirstRelease ? FIRST_RELEASE_COUNTS.getOrDefault(name, count) : count;
  }
}
