package io.termflow.testkit.differential;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/** A PostgreSQL session with a schema of its own, and a clock that the caller sets. */
final class ReferenceDatabase implements AutoCloseable {
  private static final Pattern CLOCK_FUNCTION =
      Pattern.compile("now\\(\\)|current_date|localtimestamp");
  private static final AtomicInteger SCHEMA_COUNT = new AtomicInteger();

  private final Connection connection;
  private final String schemaName = "schema" + SCHEMA_COUNT.incrementAndGet();

  ReferenceDatabase(PostgresServer server, ZoneId zone) throws SQLException {
    connection = server.openConnection();
    executeStatement(
        "CREATE SCHEMA %1$s; SET search_path = %1$s; SET timezone = '%2$s'"
            .formatted(schemaName, zone));
  }

  static boolean usesClock(String sql) {
    return CLOCK_FUNCTION.matcher(sql).find();
  }

  void executeStatement(String sql) throws SQLException {
    Answer.executeStatement(connection, sql);
  }

  Answer runQuery(String sql, Instant time) {
    String timeLiteral = "'" + time + "'::timestamptz";
    return Answer.runQuery(
        connection,
        "SET LOCAL statement_timeout = '1s'; "
            + CLOCK_FUNCTION
                .matcher(sql)
                .replaceAll(
                    call ->
                        switch (call.group()) {
                          case "current_date" -> "(" + timeLiteral + "::date)";
                          case "localtimestamp" -> "(" + timeLiteral + "::timestamp)";
                          default -> "(" + timeLiteral + ")";
                        }));
  }

  List<List<String>> readTable(String name) {
    return ((Answer.Table) Answer.runQuery(connection, "TABLE " + name)).rows();
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      executeStatement("DROP SCHEMA " + schemaName + " CASCADE");
    }
  }
}
