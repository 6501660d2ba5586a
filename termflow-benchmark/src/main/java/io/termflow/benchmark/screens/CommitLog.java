package io.termflow.benchmark.screens;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.cluster.Waiting;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;

/** What polling termflow.get_epoch has shown of the view's epochs. Thread-safe. */
final class CommitLog {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(4);

  /** {@code lastSeenNanos} is the start of the last poll that returned the epoch. */
  record Commit(long endOffset, long lastSeenNanos) {}

  final NavigableMap<Long, Commit> commitsByEpoch = new ConcurrentSkipListMap<>();

  void pollEpochs(SqlClient client, BooleanSupplier isRunning) throws SQLException {
    PreparedStatement query =
        client.prepareStatement("SELECT epoch, end_offset FROM termflow.get_epoch('vehicles')");
    while (isRunning.getAsBoolean()) {
      long startNanos = System.nanoTime();
      try (ResultSet row = query.executeQuery()) {
        row.next();
        commitsByEpoch.put(row.getLong(1), new Commit(row.getLong(2), startNanos));
      }
      Waiting.sleepFor(POLL_INTERVAL);
    }
  }

  /** Returns a time at which {@code epoch} was not committed yet, so no lag is understated. */
  OptionalLong findEarliestCommitNanos(long epoch) {
    Map.Entry<Long, Commit> previous = commitsByEpoch.lowerEntry(epoch);
    return previous == null
        ? OptionalLong.empty()
        : OptionalLong.of(previous.getValue().lastSeenNanos());
  }
}
