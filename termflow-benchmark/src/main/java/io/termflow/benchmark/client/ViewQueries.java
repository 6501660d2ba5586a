package io.termflow.benchmark.client;

import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.Sample;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.benchmark.workload.SqlText;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The statements that pin an epoch of a view and read it. */
public final class ViewQueries {
  private ViewQueries() {}

  /** Returns two statements that start a transaction and pin the view's committed epoch. */
  public static String formatPin(String view) {
    return "BEGIN; " + formatEpochQuery(view);
  }

  private static String formatEpochQuery(String view) {
    return "SELECT epoch, epoch_time, input_name, partition_id, end_offset FROM termflow.get_epoch("
        + SqlText.quoteLiteral(view)
        + ")";
  }

  /**
   * Executes a statement that starts with {@link #formatPin}, and records its epoch. Later results
   * stay unread.
   */
  public static Epoch executePin(PreparedStatement statement, ViewHistory view)
      throws SQLException {
    long minimumNumber = view.getHighestEpoch();
    statement.execute();
    statement.getMoreResults();
    return recordEpoch(statement.getResultSet(), view, minimumNumber);
  }

  /** Reads and records the epochs of {@code views} in one round trip. */
  public static List<Epoch> readEpochs(SqlClient client, List<ViewHistory> views)
      throws SQLException {
    List<Long> minimumNumbers = views.stream().map(ViewHistory::getHighestEpoch).toList();
    PreparedStatement statement =
        client.prepareStatement(
            views.stream()
                .map(view -> formatEpochQuery(view.getView()))
                .collect(Collectors.joining("; ")));
    statement.execute();
    List<Epoch> epochs = new ArrayList<>();
    for (int index = 0; index < views.size(); index++) {
      epochs.add(
          recordEpoch(statement.getResultSet(), views.get(index), minimumNumbers.get(index)));
      statement.getMoreResults();
    }
    return epochs;
  }

  private static Epoch recordEpoch(ResultSet rows, ViewHistory view, long minimumNumber)
      throws SQLException {
    List<Epoch.Position> positions = new ArrayList<>();
    long number = 0;
    Instant time = Instant.EPOCH;
    while (rows.next()) {
      if (positions.isEmpty()) {
        number = rows.getLong(1);
        time = rows.getObject(2, OffsetDateTime.class).toInstant();
      }
      positions.add(
          new Epoch.Position(rows.getString(3).intern(), rows.getInt(4), rows.getLong(5)));
    }
    return view.addEpoch(new Epoch(number, time, List.copyOf(positions)), minimumNumber);
  }

  /** Reads all rows of the view's current epoch. */
  public static Sample readSample(SqlClient client, ViewHistory view, Sample.Kind kind)
      throws SQLException {
    return client.runWithRetry(
        _ ->
            readPinnedSample(
                client,
                view,
                kind,
                executePin(client.prepareStatement(formatPin(view.getView())), view)));
  }

  /**
   * Reads all rows of {@code epoch}, which the client's transaction has pinned, and ends the
   * transaction.
   */
  public static Sample readPinnedSample(
      SqlClient client, ViewHistory view, Sample.Kind kind, Epoch epoch) throws SQLException {
    try (Statement statement = client.getConnection().createStatement()) {
      statement.execute("SELECT * FROM " + SqlText.quoteIdentifier(view.getView()) + "; COMMIT");
      return new Sample(view.getView(), kind, epoch, ResultRows.readAll(statement.getResultSet()));
    }
  }
}
