package io.termflow.testkit.audit;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sends batches of INSERTs in autocommit mode. They have no write id, so it never retries one. */
final class PipelineClient {
  static final int ROWS_PER_STATEMENT = 2;

  private static final int MAX_STATEMENT_COUNT = 40;

  private final Client client;
  private final HistoryFile history;
  private final RandomGenerator random;
  private long sequence;

  PipelineClient(Client client, HistoryFile history, RandomGenerator random) {
    this.client = client;
    this.history = history;
    this.random = random;
  }

  /** In a fifth of the batches, the second row of one statement violates NOT NULL. */
  void sendNextPipeline() {
    sequence++;
    int statementCount = random.nextInt(2, MAX_STATEMENT_COUNT);
    int validCount = random.nextInt(5) == 0 ? random.nextInt(statementCount) : statementCount;
    String sqlState = "";
    try (PreparedStatement statement =
        client
            .getConnection()
            .prepareStatement("INSERT INTO " + Rows.PIPELINED + " VALUES (?, ?), (?, ?)")) {
      for (int index = 0; index < statementCount; index++) {
        statement.setLong(1, sequence);
        statement.setInt(2, index);
        statement.setLong(3, sequence);
        statement.setObject(4, index == validCount ? null : index, java.sql.Types.INTEGER);
        statement.addBatch();
      }
      statement.executeBatch();
    } catch (SQLException failure) {
      sqlState = String.valueOf(failure.getSQLState());
      client.closeConnection();
      client.switchFrontend();
    }
    history.addEvent(
        new Event.Pipeline(
            sequence, statementCount, validCount, HistoryFile.getMicros(), sqlState));
  }

  /** Records what the table contains of each batch. */
  static void recordStoredRows(Client client, HistoryFile history) throws SQLException {
    for (List<String> row :
        client.queryRows(
            "SELECT sequence_number, count(*), max(statement_index), min(row_count), max(row_count)"
                + " FROM (SELECT sequence_number, statement_index, count(*) AS row_count FROM "
                + Rows.PIPELINED
                + " GROUP BY 1, 2) AS statements GROUP BY 1")) {
      history.addEvent(
          new Event.StoredPipeline(
              Long.parseLong(row.get(0)),
              Integer.parseInt(row.get(1)),
              Integer.parseInt(row.get(2)),
              Integer.parseInt(row.get(3)),
              Integer.parseInt(row.get(4))));
    }
  }
}
