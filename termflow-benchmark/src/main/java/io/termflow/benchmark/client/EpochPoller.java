package io.termflow.benchmark.client;

import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.history.Sample;
import io.termflow.benchmark.history.ViewHistory;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Records the epochs of a view that other views read. A dependent reports only that view's epoch
 * number, so its staleness and its answers can be computed only for epochs that were recorded.
 */
public final class EpochPoller {
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private static final int MAX_ATTEMPT_COUNT = 20;

  private EpochPoller() {}

  public static void pollEpochs(
      String view, SqlClient client, History history, LoadClock clock, long endNanos) {
    try (client) {
      for (; clock.getNanos() < endNanos; clock.sleepUntil(clock.getNanos() + INTERVAL_NANOS)) {
        try {
          recordEpoch(history.getView(view), client);
        } catch (SQLException failure) {
          history.addClientError("get_epoch", failure);
          client.close();
        }
      }
    }
  }

  /** Reads the view until its epoch contains only recorded epochs of its input views. */
  public static Sample readFinalSample(ViewHistory view, SqlClient client, History history)
      throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      Sample sample = ViewQueries.readSample(client, view, Sample.Kind.FINAL);
      if (recordInputEpochs(sample.epoch(), client, history) || attemptCount == MAX_ATTEMPT_COUNT) {
        return sample;
      }
      LockSupport.parkNanos(INTERVAL_NANOS);
    }
  }

  /** Returns false if an input view has already passed the epoch that {@code epoch} contains. */
  private static boolean recordInputEpochs(Epoch epoch, SqlClient client, History history)
      throws SQLException {
    boolean isComplete = true;
    for (Epoch.Position position : epoch.positions()) {
      if (history.hasView(position.input())) {
        ViewHistory input = history.getView(position.input());
        recordEpoch(input, client);
        Epoch inputEpoch = input.findEpoch(position.endOffset()).orElse(null);
        isComplete &=
            inputEpoch != null
                && recordInputEpochs(inputEpoch, client, history)
                && inputEpoch.number() == position.endOffset();
      }
    }
    return isComplete;
  }

  private static void recordEpoch(ViewHistory view, SqlClient client) throws SQLException {
    ViewQueries.executePin(
        client.prepareStatement(ViewQueries.formatPin(view.getView()) + "; COMMIT"), view);
  }
}
