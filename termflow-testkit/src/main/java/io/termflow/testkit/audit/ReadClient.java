package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.FailedRead;
import io.termflow.testkit.audit.Event.Read;
import io.termflow.testkit.audit.Event.ReadKind;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/** Reads views through one client, and records every result and error. It never retries. */
final class ReadClient {
  static final String SAME_ROWS = "=";

  private final Client client;
  private final HistoryFile history;
  private long idleSinceMicros = HistoryFile.getMicros();

  ReadClient(Client client, HistoryFile history) {
    this.client = client;
    this.history = history;
  }

  /** A positive {@code holdMillis} keeps the transaction open that long, and then reads again. */
  void readView(String view, ReadKind kind, long holdMillis) {
    long startMicros = HistoryFile.getMicros();
    try {
      if (kind == ReadKind.PLAIN) {
        String rows = client.queryText("SELECT * FROM " + view);
        history.addEvent(
            new Read(
                view,
                kind,
                client.getFrontend(),
                startMicros,
                HistoryFile.getMicros(),
                -1,
                0,
                "",
                rows,
                SAME_ROWS));
      } else {
        readPinned(view, kind, startMicros, holdMillis);
      }
    } catch (SQLException failure) {
      history.addEvent(
          new FailedRead(
              view,
              kind,
              client.getFrontend(),
              idleSinceMicros,
              startMicros,
              HistoryFile.getMicros(),
              String.valueOf(failure.getSQLState()),
              String.valueOf(failure.getMessage())));
      client.closeConnection();
    }
    idleSinceMicros = HistoryFile.getMicros();
  }

  /** The recorded interval ends with the first result, because that fixes the epoch. */
  void readPinned(String view, ReadKind kind, long startMicros, long holdMillis)
      throws SQLException {
    client.executeStatement("BEGIN");
    String rows = client.queryText("SELECT * FROM " + view);
    long endMicros = HistoryFile.getMicros();
    Client.sleepMillis(holdMillis);
    List<List<String>> inputs =
        client.queryRows(
            "SELECT epoch, extract(epoch FROM epoch_time)::bigint, input_name, partition_id, end_offset"
                + " FROM termflow.get_epoch('"
                + view
                + "') ORDER BY 3, 4");
    String repeatedRows = holdMillis > 0 ? client.queryText("SELECT * FROM " + view) : rows;
    history.addEvent(
        new Read(
            view,
            kind,
            client.getFrontend(),
            startMicros,
            endMicros,
            Long.parseLong(inputs.getFirst().get(0)),
            Long.parseLong(inputs.getFirst().get(1)),
            inputs.stream()
                .map(input -> String.join(":", input.subList(2, 5)))
                .collect(Collectors.joining(",")),
            rows,
            repeatedRows.equals(rows) ? SAME_ROWS : repeatedRows));
    client.executeStatement("COMMIT");
  }
}
