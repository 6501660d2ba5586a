package io.termflow.testkit;

import io.termflow.benchmark.client.SqlClient;
import java.util.List;
import java.util.StringJoiner;

/** Reads a result as text, for comparisons. */
public final class QueryLines {
  private QueryLines() {}

  /** Returns the rows as sorted lines. */
  public static List<String> queryLines(SqlClient client, String sql, String delimiter) {
    return client
        .queryRows(
            sql,
            row -> {
              var line = new StringJoiner(delimiter);
              for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                line.add(row.getString(column));
              }
              return line.toString();
            })
        .stream()
        .sorted()
        .toList();
  }
}
