package io.termflow.connector.postgres.sink;

import static io.termflow.connector.postgres.sink.TargetSession.createFailure;

import io.termflow.protocol.model.Sink;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The table of a sink. All names are quoted by its server.
 *
 * @param name with the schema
 * @param columnNames in the order of the sink's columns
 */
record TargetTable(String schemaName, String name, List<String> columnNames) {
  private static final String UNIQUE_KEYS =
      """
      SELECT i.indexrelid, quote_ident(coalesce(a.attname, '')) FROM pg_index i
      CROSS JOIN unnest((i.indkey::int2[])[0:i.indnkeyatts - 1]) AS k (number)
      LEFT JOIN pg_attribute a ON (a.attrelid, a.attnum) = (i.indrelid, k.number)
      WHERE i.indrelid = ?::regclass AND i.indisunique AND i.indisvalid AND i.indpred IS NULL
      """;

  /** Finds the table {@code optionName}, and checks that it can hold the rows of {@code sink}. */
  static TargetTable loadTable(TargetSession session, String optionName, Sink sink) {
    List<List<String>> found =
        session.queryRows(
            "SELECT quote_ident(nspname), format('%I.%I', nspname, relname),"
                + " relkind IN ('r', 'p') AND NOT EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p'"
                + " AND (oid = c.oid OR oid IN (SELECT relid FROM pg_partition_tree(c.oid))))"
                + " FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
                + " WHERE c.oid = to_regclass(?)",
            optionName);
    if (found.isEmpty()) {
      throw createFailure("the target table " + optionName + " does not exist");
    }
    String name = found.getFirst().get(1);
    if (!found.getFirst().get(2).equals("t")) {
      throw createFailure(
          "the target " + name + " must be a table, and not UNLOGGED, which a crash would empty");
    }
    Map<String, String> quotedNames = new HashMap<>();
    session
        .queryRows(
            "SELECT attname, quote_ident(attname) FROM pg_attribute"
                + " WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped",
            name)
        .forEach(row -> quotedNames.put(row.get(0), row.get(1)));
    List<String> columnNames =
        sink.columns().stream()
            .map(
                column -> {
                  if (quotedNames.get(column.name()) instanceof String quotedName) {
                    return quotedName;
                  }
                  throw createFailure(
                      "the target table " + name + " has no column \"" + column.name() + "\"");
                })
            .toList();
    checkUniqueKey(session, name, sink.keyIndexes().stream().map(columnNames::get).toList());
    return new TargetTable(found.getFirst().getFirst(), name, columnNames);
  }

  /** Returns the types of the sink's columns. */
  List<ColumnType> loadTypes(TargetSession session) {
    Map<String, ColumnType> types = new HashMap<>();
    for (List<String> row :
        session.queryRows(
            "SELECT quote_ident(attname), atttypid, atttypmod FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0",
            name)) {
      types.put(
          row.get(0), new ColumnType(Long.parseLong(row.get(1)), Integer.parseInt(row.get(2))));
    }
    return columnNames.stream()
        .map(
            columnName -> {
              if (types.get(columnName) instanceof ColumnType type) {
                return type;
              }
              throw createFailure("the target table " + name + " has no column " + columnName);
            })
        .toList();
  }

  /**
   * Returns false if no trigger, rule or partition takes part in a write. It needs a write lock.
   */
  boolean canAlterRows(TargetSession session) {
    return !session
        .queryRows(
            "SELECT 1 FROM pg_class WHERE oid = ?::regclass AND (relhastriggers OR relhasrules OR relhassubclass)",
            name)
        .isEmpty();
  }

  /** Returns the aggregates of a {@link RowChecksum} of this table, whose alias is t. */
  String formatChecksum(List<ColumnType> types) {
    return RowChecksum.formatAggregates(types, index -> "t." + columnNames.get(index));
  }

  private static void checkUniqueKey(TargetSession session, String name, List<String> keyNames) {
    Map<String, Set<String>> indexes = new HashMap<>();
    for (List<String> row : session.queryRows(UNIQUE_KEYS, name)) {
      indexes.computeIfAbsent(row.get(0), _ -> new HashSet<>()).add(row.get(1));
    }
    if (!indexes.containsValue(Set.copyOf(keyNames))) {
      throw createFailure(
          "the target table "
              + name
              + " needs a primary key or unique index on ("
              + String.join(", ", keyNames)
              + ")");
    }
  }
}
