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
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The statements that pin an epoch of a view and read it. */
public final class ViewQueries {
  private ViewQueries() {}

  /** Returns two statements that start a transaction and pin the view's committed epoch. */
  public static String formatPin(String view) {
    return "BEGIN; " + formatEpochQuery(view, 0);
  }

  private static String formatEpochQuery(String view, int viewIndex) {
    return "SELECT epoch, epoch_time, input_name, partition_id, end_offset, "
        + viewIndex
        + " FROM termflow.get_epoch("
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
    return view.addEpoch(parseEpochs(statement.getResultSet(), 1).getFirst(), minimumNumber);
  }

  /** Reads and records the epochs of {@code views} with one statement. */
  public static List<Epoch> readEpochs(SqlClient client, List<ViewHistory> views)
      throws SQLException {
    List<Long> minimumNumbers = views.stream().map(ViewHistory::getHighestEpoch).toList();
    String query =
        IntStream.range(0, views.size())
            .mapToObj(index -> formatEpochQuery(views.get(index).getView(), index))
            .collect(Collectors.joining(" UNION ALL "));
    List<Epoch> epochs = parseEpochs(client.prepareStatement(query).executeQuery(), views.size());
    return IntStream.range(0, views.size())
        .mapToObj(index -> views.get(index).addEpoch(epochs.get(index), minimumNumbers.get(index)))
        .toList();
  }

  private static List<Epoch> parseEpochs(ResultSet rows, int viewCount) throws SQLException {
    List<Epoch> epochs =
        new ArrayList<>(Collections.nCopies(viewCount, new Epoch(0, Instant.EPOCH, List.of())));
    while (rows.next()) {
      int viewIndex = rows.getInt(6);
      if (epochs.get(viewIndex).positions().isEmpty()) {
        epochs.set(
            viewIndex,
            new Epoch(
                rows.getLong(1),
                rows.getObject(2, OffsetDateTime.class).toInstant(),
                new ArrayList<>()));
      }
      epochs
          .get(viewIndex)
          .positions()
          .add(new Epoch.Position(rows.getString(3).intern(), rows.getInt(4), rows.getLong(5)));
    }
    return epochs.stream()
        .map(epoch -> new Epoch(epoch.number(), epoch.time(), List.copyOf(epoch.positions())))
        .toList();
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
