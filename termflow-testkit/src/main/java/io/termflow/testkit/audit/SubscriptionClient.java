package io.termflow.testkit.audit;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Applies the changes of one view to its own copy of the rows, and records that at each epoch. */
final class SubscriptionClient {
  private final Client client;
  private final HistoryFile history;
  private final String view;
  private final Map<String, Long> weightsByRow = new HashMap<>();
  private long epoch = -1;

  SubscriptionClient(Client client, HistoryFile history, String view) {
    this.client = client;
    this.history = history;
    this.view = view;
  }

  /**
   * Resumes after the last complete epoch, and disconnects at the first row after {@code
   * durationMillis}.
   */
  void receiveChanges(long durationMillis) throws SQLException {
    long deadlineMicros = HistoryFile.getMicros() + durationMillis * 1000;
    CopyOut copy =
        client
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY (SUBSCRIBE "
                    + view
                    + (epoch < 0 ? "" : " FROM EPOCH " + epoch)
                    + ") TO STDOUT (FORMAT csv)");
    Map<String, Long> changes = new HashMap<>();
    while (HistoryFile.getMicros() < deadlineMicros) {
      byte[] data = copy.readFromCopy();
      if (data == null) {
        throw new SQLException("the subscription to " + view + " ended without an error");
      }
      for (String line : new String(data, StandardCharsets.UTF_8).lines().toList()) {
        String[] fields = line.split(",", 3);
        long weight = Long.parseLong(fields[1]);
        if (weight == 0) {
          finishEpoch(Long.parseLong(fields[0]), changes);
          changes.clear();
        } else {
          changes.merge(fields[2], weight, Long::sum);
        }
      }
    }
    client.closeConnection();
    client.switchFrontend();
  }

  /**
   * The view's rows must be distinct. Any weight but 1 is recorded with its row, and so matches no
   * read.
   */
  private void finishEpoch(long newEpoch, Map<String, Long> changes) {
    epoch = newEpoch;
    changes.forEach((row, weight) -> weightsByRow.merge(row, weight, Long::sum));
    weightsByRow.values().removeIf(weight -> weight == 0);
    history.addEvent(
        new Event.SubscribedEpoch(
            view,
            HistoryFile.getMicros(),
            epoch,
            Model.joinRows(
                weightsByRow.entrySet().stream()
                    .map(
                        row ->
                            row.getKey()
                                + (row.getValue() == 1 ? "" : " with weight " + row.getValue())))));
  }
}
