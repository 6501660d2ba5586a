package io.termflow.connector.postgres.source;

import io.termflow.connector.postgres.PostgresEndpoint;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.runtime.NodeConfig;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.postgresql.util.PSQLException;

/** The options of a source, and its open connections, which any thread can abort. */
final class SourceDatabase implements AutoCloseable {
  /**
   * The settings that determine the text of values, and those that could hide rows or end a copy.
   */
  private static final String SESSION_SETTINGS =
      "SET search_path = pg_catalog; SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; SET IntervalStyle = 'postgres';"
          + " SET extra_float_digits = 3; SET bytea_output = 'hex'; SET lc_monetary = 'C'; SET row_security = off; SET jit = off;"
          + " SET plan_cache_mode = force_generic_plan;"
          + " SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0";

  private static final int QUERY_TIMEOUT_SECONDS = 10;

  /** The prefixes of the SQLSTATEs with which the server refuses what a later attempt can read. */
  private static final List<String> TRANSIENT_STATES =
      List.of("08", "40", "53", "55006", "55P03", "57", "72");

  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private final PostgresEndpoint endpoint;
  private final String publication;
  private final List<Connection> connections = new ArrayList<>();
  private boolean isClosed;

  /** Reads the connection file, if the options name one. */
  SourceDatabase(Source source, NodeConfig node) {
    Map<String, String> options = new TreeMap<>(source.options());
    endpoint = PostgresEndpoint.load(options::remove, node);
    String name = options.remove("publication");
    if (!options.isEmpty()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "unrecognized option \""
              + options.keySet().iterator().next()
              + "\" for a source with connector postgres");
    }
    if (name == null) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "connector postgres needs the option \"publication\"");
    }
    publication = name;
  }

  String getPublication() {
    return publication;
  }

  /** Opens a connection for short queries, which fail if PostgreSQL is silent. */
  Connection openQueryConnection() throws SQLException {
    return openConnection(Map.of("socketTimeout", Integer.toString(QUERY_TIMEOUT_SECONDS)));
  }

  /** Opens a connection that also accepts replication commands, and has no timeout. */
  Connection openReplicationConnection() throws SQLException {
    Connection connection =
        openConnection(
            Map.of(
                "replication", "database",
                "preferQueryMode", "simple",
                "assumeMinServerVersion", "15",
                "socketTimeout", Integer.toString(QUERY_TIMEOUT_SECONDS)));
    connection.setNetworkTimeout(Runnable::run, 0);
    return connection;
  }

  private Connection openConnection(Map<String, String> settings) throws SQLException {
    Connection connection = endpoint.openConnection(settings);
    synchronized (this) {
      connections.add(connection);
      if (isClosed) {
        close();
      }
    }
    executeCommand(connection, SESSION_SETTINGS);
    return connection;
  }

  /** Also ends the calls that are blocked, and those on connections that are opened later. */
  @Override
  public synchronized void close() {
    isClosed = true;
    for (Connection connection : connections) {
      try {
        connection.abort(Runnable::run);
      } catch (SQLException failure) {
        throw convertFailure(failure);
      }
    }
    connections.clear();
  }

  static void executeCommand(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  static <T> List<T> queryRows(
      Connection connection, String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<T> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          rows.add(mapper.mapRow(result));
        }
      }
      return rows;
    }
  }

  static String formatArray(Collection<Long> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }

  static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** The driver's own errors result from a connection that has ended. */
  static boolean isTransient(SQLException failure) {
    return !(failure instanceof PSQLException refusal && refusal.getServerErrorMessage() != null)
        || TRANSIENT_STATES.stream().anyMatch(String.valueOf(failure.getSQLState())::startsWith);
  }

  static TermflowException convertFailure(SQLException failure) {
    return new TermflowException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "PostgreSQL: " + String.valueOf(failure.getMessage()).replaceAll("\\s+", " "),
        failure);
  }
}
