package io.termflow.testkit.differential;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.jdbc.PgResultSet;

/** What one system returned for a query. */
sealed interface Answer {
  int MAX_ROW_COUNT = 20_000;

  /** Values are in the text format, and null stands for NULL. */
  record Table(List<Integer> typeOids, List<List<String>> rows) implements Answer {}

  record Failure(String sqlState, String message) implements Answer {
    static Failure fromException(Throwable exception) {
      if (exception instanceof SQLException failure) {
        return new Failure(failure.getSQLState(), failure.getMessage());
      }
      TermflowException failure = TermflowException.from(exception);
      String stackTrace =
          failure.getSqlState() != SqlState.INTERNAL_ERROR
              ? ""
              : Arrays.stream(exception.getStackTrace())
                  .limit(8)
                  .map(frame -> "\n    at " + frame)
                  .collect(Collectors.joining());
      return new Failure(failure.getSqlState().getCode(), failure.getMessage() + stackTrace);
    }

    /** Returns whether a value caused the failure, so that the order of evaluation matters. */
    boolean isDataError() {
      return sqlState.startsWith("21") || sqlState.startsWith("22");
    }

    boolean isRefusal() {
      return sqlState.equals("0A000")
          || (sqlState.equals("53200") && Boolean.getBoolean("allowMemoryErrors"))
          || sqlState.startsWith("54");
    }
  }

  static Answer runQuery(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setMaxRows(MAX_ROW_COUNT + 1);
      statement.setEscapeProcessing(false);
      for (boolean hasRows = statement.execute(sql);
          !hasRows;
          hasRows = statement.getMoreResults()) {
        Checks.checkState(statement.getUpdateCount() >= 0, "the query returned no result set");
      }
      ResultSet result = statement.getResultSet();
      List<Integer> typeOids =
          IntStream.rangeClosed(1, result.getMetaData().getColumnCount())
              .mapToObj(((PgResultSet) result)::getColumnOID)
              .toList();
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        String[] row = new String[typeOids.size()];
        for (int column = 0; column < row.length; column++) {
          row[column] = result.getString(column + 1);
        }
        rows.add(Arrays.asList(row));
      }
      return rows.size() > MAX_ROW_COUNT
          ? new Failure("54000", "the result has more than " + MAX_ROW_COUNT + " rows")
          : new Table(typeOids, rows);
    } catch (SQLException failure) {
      return Failure.fromException(failure);
    }
  }

  static void executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }
}
