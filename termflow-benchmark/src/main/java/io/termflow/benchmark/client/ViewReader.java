package io.termflow.benchmark.client;

import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.benchmark.workload.SqlText;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.util.PGobject;

/** The two kinds of read of one view: a lookup by its leading key, and a scan. Thread-safe. */
final class ViewReader {
  private static final int MAX_WHOLE_ROW_COUNT = 2_000;
  private static final long KEY_SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final double LOOKUP_SHARE = 0.8;

  /** Types that pgJDBC binds by name without a catalog query. */
  private static final Map<Integer, String> KEY_TYPE_NAMES =
      Map.of(
          Oid.INT2,
          "int2",
          Oid.INT4,
          "int4",
          Oid.INT8,
          "int8",
          Oid.TEXT,
          "text",
          Oid.VARCHAR,
          "varchar",
          Oid.DATE,
          "date",
          Oid.TIMESTAMP,
          "timestamp",
          Oid.TIMESTAMPTZ,
          "timestamptz");

  /**
   * What a recent whole read showed: keys to look up, and the statements that suit the view's size.
   */
  private record KeySample(
      List<List<String>> keys, List<Optional<String>> keyTypes, String lookupSql, String scanSql) {}

  private final ViewHistory view;
  private final String wholeSql;
  private final AtomicLong nextKeySampleNanos = new AtomicLong();
  private volatile KeySample keySample;

  ViewReader(ViewHistory view) {
    this.view = view;
    wholeSql = formatRead("LIMIT " + (MAX_WHOLE_ROW_COUNT + 1));
    keySample = new KeySample(List.of(), List.of(), wholeSql, wholeSql);
  }

  ViewHistory getHistory() {
    return view;
  }

  /** Reads the view and its epoch in one round trip. */
  Epoch readView(SqlClient client, long nowNanos, RandomGenerator random) throws SQLException {
    KeySample current = keySample;
    long dueNanos = nextKeySampleNanos.get();
    boolean isSampling =
        current.keys().isEmpty()
            || (nowNanos >= dueNanos
                && nextKeySampleNanos.compareAndSet(
                    dueNanos,
                    nowNanos
                        + KEY_SAMPLE_INTERVAL_NANOS / 2
                        + random.nextLong(KEY_SAMPLE_INTERVAL_NANOS)));
    boolean isLookup = !isSampling && random.nextDouble() < LOOKUP_SHARE;
    PreparedStatement statement =
        client.prepareStatement(
            isSampling ? wholeSql : isLookup ? current.lookupSql() : current.scanSql());
    if (isLookup) {
      List<String> key = current.keys().get(random.nextInt(current.keys().size()));
      for (int index = 0; index < key.size(); index++) {
        bindKey(statement, index + 1, key.get(index), current.keyTypes().get(index));
      }
    }
    Epoch epoch = ViewQueries.executePin(statement, view);
    statement.getMoreResults();
    try (ResultSet rows = statement.getResultSet()) {
      if (isSampling) {
        keySample = createKeySample(rows);
      }
    }
    return epoch;
  }

  private KeySample createKeySample(ResultSet rows) throws SQLException {
    ResultSetMetaData columns = rows.getMetaData();
    int leadingCount = Math.min(2, columns.getColumnCount());
    List<List<String>> leadingValues = new ArrayList<>();
    int rowCount = 0;
    for (; rows.next(); rowCount++) {
      if (leadingValues.size() < 16 || rowCount % 16 == 0) {
        leadingValues.add(Arrays.asList(rows.getString(1), rows.getString(leadingCount)));
      }
    }
    boolean isLarge = rowCount > MAX_WHOLE_ROW_COUNT;
    // In a large view, a window's start alone would select thousands of rows.
    int keyLength =
        isLarge && ResultRows.getTypeName(rows, 1).startsWith("timestamp") ? leadingCount : 1;
    var condition = new StringJoiner(" AND ", "WHERE ", "");
    List<Optional<String>> keyTypes = new ArrayList<>();
    for (int column = 1; column <= keyLength; column++) {
      keyTypes.add(
          Optional.ofNullable(
              KEY_TYPE_NAMES.get(rows.unwrap(PgResultSet.class).getColumnOID(column))));
      condition.add(SqlText.quoteIdentifier(columns.getColumnLabel(column)) + " = ?");
    }
    List<List<String>> keys =
        leadingValues.stream()
            .map(values -> values.subList(0, keyLength))
            .filter(key -> !key.contains(null))
            .toList();
    return new KeySample(
        keys,
        keyTypes,
        formatRead(condition.toString()),
        isLarge
            ? formatRead("ORDER BY " + (leadingCount == 2 ? "1, 2" : "1") + " LIMIT 100")
            : wholeSql);
  }

  /**
   * pgJDBC describes a statement that has an untyped parameter. If its rows have no maximum size,
   * the driver then takes a round trip for it and another for each later statement of the string.
   */
  private static void bindKey(
      PreparedStatement statement, int index, String value, Optional<String> type)
      throws SQLException {
    if (type.isEmpty()) {
      statement.setObject(index, value, Types.OTHER);
      return;
    }
    PGobject parameter = new PGobject();
    parameter.setType(type.get());
    parameter.setValue(value);
    statement.setObject(index, parameter);
  }

  private String formatRead(String clauses) {
    return ViewQueries.formatPin(view.getView())
        + "; SELECT * FROM "
        + SqlText.quoteIdentifier(view.getView())
        + " "
        + clauses
        + "; COMMIT";
  }
}
