package io.termflow.benchmark.client;

import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Records the epochs of a view that other views read. A dependent reports only that view's epoch
 * number, so its staleness and its answers can be computed only for epochs that were recorded.
 */
public final class EpochPoller {
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private EpochPoller() {}

  public static void pollEpochs(
      String view, SqlClient client, History history, LoadClock clock, long endNanos) {
    try (client) {
      for (; clock.getNanos() < endNanos; clock.sleepUntil(clock.getNanos() + INTERVAL_NANOS)) {
        try {
          ViewQueries.executePin(
              client.prepareStatement(ViewQueries.formatPin(view) + "; COMMIT"),
              history.getView(view));
        } catch (SQLException failure) {
          history.addClientError("get_epoch", failure);
          client.close();
        }
      }
    }
  }
}
