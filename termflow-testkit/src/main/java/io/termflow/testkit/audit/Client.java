package io.termflow.testkit.audit;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** One thread's connections to the frontends, each opened on demand. */
final class Client implements AutoCloseable {
  /** The frontends as {@code HOST:PORT}, and pgJDBC's connection properties. */
  record Target(List<String> addresses, Map<String, String> properties) {}

  interface Operation {
    void run() throws SQLException;
  }

  /** Longer than the 30 s for which a frontend retries by itself. */
  private static final String SOCKET_TIMEOUT_SECONDS = "45";

  private final Target target;
  private final Map<Integer, Connection> connections = new HashMap<>();
  private int frontend;

  Client(Target target, int frontend) {
    this.target = target;
    this.frontend = frontend % target.addresses().size();
  }

  int getFrontend() {
    return frontend;
  }

  void switchFrontend() {
    frontend = (frontend + 1) % target.addresses().size();
  }

  Connection getConnection() throws SQLException {
    Connection connection = connections.get(frontend);
    if (connection == null) {
      var properties = new Properties();
      properties.putAll(
          Map.of(
              "user", "termflow", "connectTimeout", "5", "socketTimeout", SOCKET_TIMEOUT_SECONDS));
      properties.putAll(target.properties());
      connection =
          DriverManager.getConnection(
              "jdbc:postgresql://" + target.addresses().get(frontend) + "/termflow", properties);
      connections.put(frontend, connection);
    }
    return connection;
  }

  void executeStatement(String sql) throws SQLException {
    try (Statement statement = getConnection().createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the values as text, with "" for NULL. */
  List<List<String>> queryRows(String sql) throws SQLException {
    try (Statement statement = getConnection().createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(Objects.toString(result.getString(column), ""));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  String queryText(String sql) throws SQLException {
    return Model.joinRows(queryRows(sql).stream().map(row -> String.join(",", row)));
  }

  /**
   * Retries {@code operation} on alternating frontends, and throws its last error after {@code
   * timeout}.
   */
  void retryOperation(Duration timeout, Operation operation) throws SQLException {
    long deadlineMicros = HistoryFile.getMicros() + timeout.toNanos() / 1000;
    while (true) {
      try {
        operation.run();
        return;
      } catch (SQLException failure) {
        closeConnection();
        if (!isRetryable(failure.getSQLState()) || HistoryFile.getMicros() > deadlineMicros) {
          throw failure;
        }
        switchFrontend();
        sleepMillis(200);
      }
    }
  }

  /** Drops the current connection without a protocol message, as a crashed client does. */
  void closeConnection() {
    abortConnection(connections.remove(frontend));
  }

  @Override
  public void close() {
    connections.values().forEach(Client::abortConnection);
    connections.clear();
  }

  private static void abortConnection(@Nullable Connection connection) {
    try {
      if (connection != null) {
        connection.abort(Runnable::run);
      }
    } catch (SQLException failure) {
      throw new IllegalStateException("cannot abort a connection", failure);
    }
  }

  static boolean isRetryable(@Nullable String sqlState) {
    return sqlState != null
        && (sqlState.startsWith("08") || sqlState.startsWith("40") || sqlState.startsWith("57P"));
  }

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException failure) {
      throw new IllegalStateException("the audit was interrupted", failure);
    }
  }
}
