package io.termflow.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A short load that takes a worker through the common operators, reads and resets. */
final class TrainingWorkload {
  private static final Duration DURATION = Duration.ofSeconds(12);
  private static final int MAX_ROWS_PER_WRITE = 40_000;

  private TrainingWorkload() {}

  static void runWorkload(Address frontend) throws IOException, SQLException {
    try (Connection connection = SqlConnections.connect(frontend, Duration.ofMinutes(1));
        Connection pinningConnection = SqlConnections.connect(frontend, Duration.ofMinutes(1));
        Statement statement = connection.createStatement();
        Statement pinned = pinningConnection.createStatement();
        InputStream schema =
            requireNonNull(TrainingWorkload.class.getResourceAsStream("training-schema.sql"))) {
      statement.execute(
          new String(schema.readAllBytes(), StandardCharsets.UTF_8).replace('\n', ';'));
      Map<String, String> keyColumns = new TreeMap<>();
      for (String view : readFirstColumn(statement, "SELECT view_name FROM termflow.views")) {
        keyColumns.put(
            view,
            statement
                .executeQuery("SELECT * FROM " + view + " LIMIT 0")
                .getMetaData()
                .getColumnName(1));
      }
      List<String> views = List.copyOf(keyColumns.keySet());
      pinned.execute("BEGIN");
      long endNanos = System.nanoTime() + DURATION.toNanos();
      for (int round = 0; System.nanoTime() < endNanos; round++) {
        long firstId = (long) round * MAX_ROWS_PER_WRITE;
        statement.execute(
            formatInsert(firstId, firstId + (MAX_ROWS_PER_WRITE >> (round % 3 * 2)) - 1));
        statement.execute(
            "UPDATE accounts SET kind = 'kind" + round % 3 + "' WHERE account = " + round);
        String view = views.get(round % views.size());
        for (String key :
            readFirstColumn(statement, "SELECT * FROM " + view + " ORDER BY 1, 2 LIMIT 100")
                .stream()
                .limit(8)
                .toList()) {
          statement.execute(
              "SELECT * FROM " + view + " WHERE " + keyColumns.get(view) + " = '" + key + "'");
        }
        if (round % 5 == 0) {
          // The owner no longer has a long-pinned epoch in memory, so it loads a checkpoint.
          pinned.execute("SELECT * FROM " + view + " LIMIT 2000");
          statement.execute("ALTER MATERIALIZED VIEW " + view + " RESET");
        }
      }
    }
  }

  private static List<String> readFirstColumn(Statement statement, String query)
      throws SQLException {
    List<String> values = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  private static String formatInsert(long firstId, long lastId) {
    return """
      INSERT INTO orders SELECT n, n * 7919 %% 50021 * (n %% 97) / 96, n * 31 %% 1009 %% (1 + n %% 500),
        n * 104729 %% 101, nullif(n * 13 %% 11 %% 6, 0), n * 17 %% 10007 / 1000.0::float8,
        nullif(n * 37 %% 9973, 0), 'state' || n * 11 %% 53 %% 8,
        now() - n * 7 %% 1013 * INTERVAL '1 millisecond'
      FROM generate_series(%d::bigint, %d) n"""
        .formatted(firstId, lastId);
  }
}
