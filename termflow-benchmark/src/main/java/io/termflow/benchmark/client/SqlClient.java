package io.termflow.benchmark.client;

import io.termflow.cli.cluster.SqlConnections;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Address;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.slf4j.LoggerFactory;

/**
 * One JDBC connection that is opened on demand, and moves to the next frontend after a failure. Not
 * thread-safe.
 */
public final class SqlClient implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  /** Work on a connection. */
  public interface Operation<T> {
    T run(Connection connection) throws SQLException;
  }

  /** Converts the current row of a result. */
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private final List<Address> frontends;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private int frontendIndex;
  private @Nullable Connection connection;

  public SqlClient(List<Address> frontends, int frontendIndex) {
    this.frontends = frontends;
    this.frontendIndex = frontendIndex;
  }

  public Connection getConnection() throws SQLException {
    if (connection == null) {
      connection =
          SqlConnections.connect(frontends.get(frontendIndex % frontends.size()), SOCKET_TIMEOUT);
      connection.unwrap(PGConnection.class).setPrepareThreshold(1);
    }
    return connection;
  }

  /** Returns the statement for {@code sql}, which is prepared once per connection. */
  public PreparedStatement prepareStatement(String sql) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = getConnection().prepareStatement(sql);
      statements.put(sql, statement);
    }
    return statement;
  }

  /**
   * Repeats {@code operation}, on a new connection, after each error of SQLSTATE class 08, 40 or
   * 57P.
   */
  public <T> T runWithRetry(Operation<T> operation) throws SQLException {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      try {
        return operation.run(getConnection());
      } catch (SQLException failure) {
        close();
        if (!Objects.toString(failure.getSQLState(), "").matches("(08|40|57P).*")
            || System.nanoTime() - deadlineNanos > 0) {
          throw failure;
        }
        Waiting.sleepFor(RETRY_INTERVAL);
      }
    }
  }

  /** Executes {@code sql} with retries; a failure names the statement. */
  public void execute(String sql) {
    queryRows(sql, _ -> true);
  }

  public <T> List<T> queryRows(String sql, RowMapper<T> mapper) {
    try {
      return runWithRetry(
          open -> {
            try (Statement statement = open.createStatement()) {
              statement.setEscapeProcessing(false);
              List<T> rows = new ArrayList<>();
              if (statement.execute(sql)) {
                for (ResultSet result = statement.getResultSet(); result.next(); ) {
                  rows.add(mapper.mapRow(result));
                }
              }
              return rows;
            }
          });
    } catch (SQLException failure) {
      throw new CommandException(
          "\""
              + sql.substring(0, Math.min(sql.length(), 80))
              + "\" failed: "
              + failure.getMessage(),
          failure);
    }
  }

  /** Closes the connection. The next use opens a new one. */
  @Override
  public void close() {
    Connection closing = connection;
    connection = null;
    statements.clear();
    frontendIndex++;
    try {
      if (closing != null) {
        closing.close();
      }
    } catch (SQLException failure) {
      LoggerFactory.getLogger(SqlClient.class).debug("Closing a broken connection failed", failure);
    }
  }
}
