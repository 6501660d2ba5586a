package io.termflow.testkit.differential;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.protocol.model.Address;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A running cluster, reached through pgJDBC. Its clock is the real one. */
final class ClusterDatabase implements TestedDatabase {
  private final SqlClient client;
  private final Connection connection;
  private final List<String> tableNames = new ArrayList<>();
  private final List<String> viewNames = new ArrayList<>();

  ClusterDatabase(List<Address> frontends, ZoneId zone) {
    client = new SqlClient(frontends, 0);
    try {
      connection = client.getConnection();
      executeStatement("SET TIME ZONE '" + zone + "'");
      executeStatement("SET statement_timeout = '120s'");
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  @Override
  public void createTable(String definition) throws SQLException {
    executeStatement(definition);
    tableNames.add(definition.split(" ", -1)[2]);
  }

  @Override
  public Instant advanceTime(Random random) {
    return Instant.now().truncatedTo(ChronoUnit.SECONDS);
  }

  @Override
  public void applyChanges(List<String> statements, ReferenceDatabase reference)
      throws SQLException {
    for (String statement : statements) {
      executeStatement(statement);
    }
    try {
      executeStatement("FLUSH");
    } catch (SQLException failure) {
      throw new SQLException(
          "FLUSH failed with the views " + Answer.runQuery(connection, "TABLE termflow.views"),
          failure);
    }
  }

  @Override
  public Subject createView(String sql, int taskCount, Random random) {
    String name = "view" + viewNames.size();
    viewNames.add(name);
    // A query can repeat a column name, but a view cannot.
    String columns =
        Answer.runQuery(connection, "SELECT * FROM (" + sql + ") q LIMIT 0")
                instanceof Answer.Table table
            ? IntStream.range(0, table.typeOids().size())
                .mapToObj(index -> "o" + index)
                .collect(Collectors.joining(", ", " (", ")"))
            : "";
    try {
      executeStatement(
          "CREATE MATERIALIZED VIEW "
              + name
              + columns
              + " WITH (parallelism = "
              + taskCount
              + ") AS "
              + sql);
    } catch (SQLException failure) {
      return new FailedView(Answer.Failure.fromException(failure));
    }
    return new Subject() {
      @Override
      public @Nullable Instant beginRead() throws SQLException {
        return beginTransaction("SELECT epoch_time FROM termflow.get_epoch('" + name + "')");
      }

      @Override
      public Answer readAnswer() throws SQLException {
        Answer answer = finishTransaction("TABLE " + name);
        List<String> errors =
            client.queryRows(
                "SELECT last_error FROM termflow.views WHERE state = 'SUSPENDED' AND view_name = '"
                    + name
                    + "'",
                row -> row.getString(1));
        return errors.isEmpty()
            ? answer
            : new Answer.Failure(findSqlState(errors.getFirst()), errors.getFirst());
      }

      @Override
      public void resetView(int newTaskCount) throws SQLException {
        executeStatement(
            "ALTER MATERIALIZED VIEW "
                + name
                + (random.nextBoolean() ? " RESET" : " SET (parallelism = " + newTaskCount + ")"));
      }
    };
  }

  @Override
  public Subject createQuery(String sql) {
    return new Subject() {
      @Override
      public @Nullable Instant beginRead() throws SQLException {
        return beginTransaction("SELECT now()");
      }

      @Override
      public Answer readAnswer() throws SQLException {
        return finishTransaction(sql);
      }
    };
  }

  @Override
  public void close() throws SQLException {
    try (client) {
      connection.setAutoCommit(true);
      executeStatement("DROP MATERIALIZED VIEW IF EXISTS " + String.join(", ", viewNames));
      executeStatement("DROP TABLE " + String.join(", ", tableNames));
    }
  }

  private record FailedView(Answer answer) implements Subject {
    @Override
    public Instant beginRead() {
      return Instant.now();
    }

    @Override
    public Answer readAnswer() {
      return answer;
    }
  }

  /** termflow.views has only the message of an error. */
  private static String findSqlState(String message) {
    return message.matches(
            "(?s).*(division by zero|out of range|more than one row|cannot subtract infinite).*")
        ? "22000"
        : "XX000";
  }

  private @Nullable Instant beginTransaction(String timeQuery) throws SQLException {
    connection.setAutoCommit(false);
    return client
        .queryRows(timeQuery, row -> row.getObject(1, OffsetDateTime.class).toInstant())
        .stream()
        .findFirst()
        .orElse(null);
  }

  private Answer finishTransaction(String query) throws SQLException {
    Answer answer = Answer.runQuery(connection, query);
    connection.rollback();
    connection.setAutoCommit(true);
    return answer;
  }

  /** Ends the transaction of a read that was abandoned. */
  private void executeStatement(String sql) throws SQLException {
    connection.setAutoCommit(true);
    Answer.executeStatement(connection, sql);
  }
}
