package io.termflow.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.cli.cluster.Waiting;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs each statement on a new connection to one frontend. */
record SqlRunner(int port) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Returns one line per row, with "|" between the values. */
  String execute(String sql) throws SQLException {
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/termflow?user=termflow");
        Statement statement = connection.createStatement()) {
      List<String> lines = new ArrayList<>();
      if (statement.execute(sql)) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          List<String> values = new ArrayList<>();
          for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            values.add(rows.getString(column));
          }
          lines.add(String.join("|", values));
        }
      }
      return String.join("\n", lines);
    }
  }

  void waitForResult(String sql, String expected) {
    if (!Waiting.waitUntil(
        TIMEOUT, Duration.ofMillis(50), () -> describeOutcome(sql).equals(expected))) {
      assertEquals(
          expected,
          describeOutcome(sql),
          sql + "; readers: " + describeOutcome("SELECT * FROM termflow.kafka_readers"));
    }
  }

  private String describeOutcome(String sql) {
    try {
      return execute(sql);
    } catch (SQLException failure) {
      return failure.toString();
    }
  }
}
