package io.termflow.connector.postgres.sink;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.termflow.connector.postgres.PostgresEndpoint;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * One connection to a sink's database, which never reconnects. A statement can take any time while
 * the server works on it. An interrupt, or a connection that the server does not serve, ends it.
 */
final class TargetSession implements AutoCloseable {
  interface Call<T> {
    T callServer(PGConnection connection) throws SQLException;
  }

  private static final long PROBE_INTERVAL_SECONDS = 4;
  private static final long NOTICE_INTERVAL_MILLIS = 20;
  private static final String TOO_MANY_CONNECTIONS = "53300";

  /**
   * The prefixes of the SQLSTATEs that are retried: those of connections, logins, concurrent
   * transactions, resources and standbys, and of missing objects and privileges.
   */
  private static final Set<String> TRANSIENT_STATES =
      Set.of(
          "08", "25", "28", "3D", "3F", "40", "42501", "42703", "42P01", "53", "55006", "55P03",
          "57", "58");

  /** The defaults of a role or database must not change values, end a snapshot or lose a commit. */
  private static final String SETTINGS =
      """
      SET TimeZone = 'UTC';
      SET IntervalStyle = postgres;
      SET array_nulls = on;
      SET row_security = off;
      SET jit = off;
      SET bytea_output = hex;
      SET extra_float_digits = 3;
      SET client_min_messages = error;
      SET temp_buffers = '32MB';
      SET default_transaction_isolation = 'read committed';
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN
        ('statement_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout');
      SELECT set_config('synchronous_commit', 'on', false)
        WHERE current_setting('synchronous_commit') = 'off'
      """;

  private final PostgresEndpoint endpoint;
  private final Connection connection;

  /** Null until the server has answered; a pooler reports another id at the login. */
  private @Nullable String backendId;

  /** The one that {@link #executeStatement} has run last. */
  private volatile @Nullable Statement latestStatement;

  TargetSession(PostgresEndpoint endpoint) {
    this.endpoint = endpoint;
    try {
      connection = endpoint.openConnection(Map.of());
    } catch (SQLException failure) {
      throw createFailure("PostgreSQL: " + describeFailure(failure));
    }
    try {
      executeStatement(SETTINGS);
      backendId = queryRows("SELECT pg_backend_pid()").getFirst().getFirst();
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  /** Opens another connection to the same database. It is thread-safe. */
  TargetSession openSibling() {
    return new TargetSession(endpoint);
  }

  /** Returns an error after which the sink retries. */
  static TermflowException createFailure(String message) {
    return new TermflowException(SqlState.CONNECTION_FAILURE, message);
  }

  /** Returns the row count of the first statement of {@code sql}. */
  long executeStatement(String sql) {
    return runCall(
        _ -> {
          try (Statement statement = connection.createStatement()) {
            latestStatement = statement;
            statement.setEscapeProcessing(false);
            statement.execute(sql);
            return statement.getLargeUpdateCount();
          }
        });
  }

  /** Returns the result, which must have no NULL, as text. */
  List<List<String>> queryRows(String sql, Object... parameters) {
    return runCall(_ -> queryRows(connection, sql, parameters));
  }

  <T> T runCall(Call<T> call) {
    FutureTask<T> task =
        new FutureTask<>(() -> call.callServer(connection.unwrap(PGConnection.class)));
    Thread.ofVirtual().start(task);
    boolean wasWorking = true;
    long probeNanos = System.nanoTime();
    while (true) {
      try {
        return task.get(NOTICE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        boolean hasNotices = discardNotices();
        if (!hasNotices
            && System.nanoTime() - probeNanos < TimeUnit.SECONDS.toNanos(PROBE_INTERVAL_SECONDS)) {
          continue;
        }
        boolean isWorking = hasNotices || isBackendWorking();
        if (!isWorking && !wasWorking && !task.isDone()) {
          throw createFailure("the connection to PostgreSQL does not answer");
        }
        wasWorking = isWorking;
        probeNanos = System.nanoTime();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw createFailure("the sink's task has ended");
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof SQLException cause
            ? convertFailure(cause)
            : TermflowException.from(requireNonNull(failure.getCause()));
      }
    }
  }

  /**
   * Returns whether the server has sent any. A trigger can send one for each row, at the level INFO
   * also despite client_min_messages, and the driver keeps them until the statement is closed.
   */
  private boolean discardNotices() {
    try {
      if (latestStatement instanceof Statement statement && statement.getWarnings() != null) {
        statement.clearWarnings();
        return true;
      }
    } catch (SQLException _) {
      // The statement has ended, and is closed.
    }
    return false;
  }

  /** Returns false if the backend is gone or waits for this client, or the server is silent. */
  private boolean isBackendWorking() {
    if (backendId == null) {
      return false;
    }
    try (Connection probe = endpoint.openConnection(Map.of("socketTimeout", "5"))) {
      return !queryRows(
              probe,
              "SELECT 1 FROM pg_stat_activity WHERE pid = ?::int"
                  + " AND wait_event_type IS DISTINCT FROM 'Client'",
              backendId)
          .isEmpty();
    } catch (SQLException failure) {
      return TOO_MANY_CONNECTIONS.equals(failure.getSQLState());
    }
  }

  private static List<List<String>> queryRows(
      Connection connection, String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      try (ResultSet result = statement.executeQuery()) {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
          List<String> row = new ArrayList<>();
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            row.add(result.getString(column));
          }
          rows.add(row);
        }
        return rows;
      }
    }
  }

  private static RuntimeException convertFailure(SQLException failure) {
    return TRANSIENT_STATES.stream().anyMatch(getState(failure)::startsWith)
        ? createFailure("PostgreSQL: " + describeFailure(failure))
        : new SinkStoppedException(
            "the target table refuses a change: "
                + describeFailure(failure)
                + "; change the table, and run ALTER SINK ... RESUME");
  }

  private static String describeFailure(SQLException failure) {
    return String.valueOf(failure.getMessage()).lines().map(String::strip).collect(joining(" "))
        + " ("
        + getState(failure)
        + ")";
  }

  private static String getState(SQLException failure) {
    return Objects.requireNonNullElse(failure.getSQLState(), "08006");
  }

  /** Closes the socket, also during a call. The server rolls the open transaction back. */
  @Override
  public void close() {
    try {
      connection.abort(Thread.ofVirtual()::start);
    } catch (SQLException failure) {
      throw convertFailure(failure);
    }
  }
}
