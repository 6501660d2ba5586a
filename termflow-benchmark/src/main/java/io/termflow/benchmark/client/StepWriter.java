package io.termflow.benchmark.client;

import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.history.Write;
import io.termflow.benchmark.workload.CsvBuffer;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.benchmark.workload.Step;
import io.termflow.benchmark.workload.StepSource;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * One producer: sends steps in order, each at its scheduled time and with a write id, so that a
 * retry is safe.
 */
public final class StepWriter implements AutoCloseable {
  private static final int COPY_MESSAGE_BYTES = 64 << 10;

  private final SqlClient client;
  private final String producer;
  private final StepSource source;
  private final History history;
  private final CsvBuffer payload = new CsvBuffer();

  /** The connection on which the next step's write id is already set, which saves a round trip. */
  private @Nullable Connection preparedConnection;

  public StepWriter(SqlClient client, String producer, StepSource source, History history) {
    this.client = client;
    this.producer = producer;
    this.source = source;
    this.history = history;
  }

  /**
   * Sends {@code steps}. If the writer is still behind its schedule at {@code deadlineNanos}, the
   * rest stay unsent.
   */
  public void sendSteps(List<Step> steps, LoadClock clock, long deadlineNanos)
      throws IOException, SQLException {
    preparedConnection = null;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      Step nextStep = index + 1 < steps.size() ? steps.get(index + 1) : null;
      if (clock.getNanos() > deadlineNanos) {
        return;
      }
      source.writePayload(step, clock.start(), payload);
      history.addWrite(
          client.runWithRetry(connection -> sendStep(connection, step, nextStep, clock)));
    }
  }

  private Write sendStep(Connection connection, Step step, @Nullable Step nextStep, LoadClock clock)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (!connection.equals(preparedConnection)) {
        statement.execute(formatWriteId(step));
      }
      preparedConnection = null;
      clock.sleepUntil(step.scheduledNanos());
      if (step.isCopy()) {
        copyRows(connection, step.table(), payload.getBytes(), payload.getLength());
      } else {
        statement.execute(payload.getText());
      }
      long acknowledgedNanos = clock.getNanos();
      statement.execute(
          "SHOW termflow.last_write" + (nextStep == null ? "" : "; " + formatWriteId(nextStep)));
      preparedConnection = nextStep == null ? null : connection;
      ResultSet result = statement.getResultSet();
      result.next();
      String[] position = result.getString(1).split(":", 2);
      return new Write(
          step, Integer.parseInt(position[0]), Long.parseLong(position[1]), acknowledgedNanos);
    } catch (SQLException failure) {
      history.addClientError("write", failure);
      throw failure;
    }
  }

  private String formatWriteId(Step step) {
    return "SET termflow.write_id = '" + producer + ":" + (step.index() + 1) + "'";
  }

  /** Sends {@code length} bytes of CSV as one COPY, and returns its row count. */
  public static long copyRows(Connection connection, String table, byte[] csv, int length)
      throws SQLException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + SqlText.quoteIdentifier(table) + " FROM STDIN (FORMAT csv)");
    for (int offset = 0; offset < length; offset += COPY_MESSAGE_BYTES) {
      copy.writeToCopy(csv, offset, Math.min(COPY_MESSAGE_BYTES, length - offset));
    }
    return copy.endCopy();
  }

  @Override
  public void close() {
    client.close();
  }
}
