package io.termflow.connector.postgres.source;

import static io.termflow.connector.postgres.source.SourceDatabase.queryRows;

import io.termflow.connector.source.SourceContext;
import io.termflow.core.TermflowException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts a replication connection whose packets are lost. No timeout can show that, because the
 * server may wait for transactions and locks for any time, so this asks it what its process does.
 */
final class ConnectionMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionMonitor.class);
  private static final long CHECK_INTERVAL_SECONDS = 5;

  /** After this many checks at which each side waits for the other, the connection is lost. */
  private static final int MAX_STALLED_CHECK_COUNT = 6;

  private static final String PROCESS_CLAUSE =
      " FROM pg_stat_activity WHERE pid = ? AND usename = session_user AND backend_type = 'walsender'";

  private final SourceContext context;
  private final Connection connection;
  private final int pid;
  private final CountDownLatch end = new CountDownLatch(1);
  private volatile boolean hasProgress;
  private volatile boolean isPaused;

  ConnectionMonitor(SourceContext context, Connection connection) throws SQLException {
    this.context = context;
    this.connection = connection;
    pid = connection.unwrap(PGConnection.class).getBackendPID();
    Thread.ofPlatform().daemon().name("source-monitor").start(this::checkConnection);
  }

  /** Runs {@code action}, during which the server may wait for its client. */
  void runPaused(Runnable action) {
    isPaused = true;
    action.run();
    recordProgress();
    isPaused = false;
  }

  void recordProgress() {
    hasProgress = true;
  }

  @Override
  public void close() {
    end.countDown();
  }

  private void checkConnection() {
    try {
      int stalledCount = 0;
      while (!end.await(CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
        stalledCount = isPaused || hasProgress ? 0 : countStalledChecks(stalledCount);
        hasProgress = false;
        if (stalledCount >= MAX_STALLED_CHECK_COUNT && end.getCount() > 0) {
          LOGGER.warn(
              "source {} has lost its connection to process {} of PostgreSQL",
              context.getTask().source().name(),
              pid);
          connection.abort(Runnable::run);
          // The process would keep its slot and locks until its own side times out.
          queryProcess("SELECT pg_terminate_backend(pid)");
          return;
        }
      }
    } catch (InterruptedException | SQLException | TermflowException failure) {
      LOGGER.debug("process {} of PostgreSQL was not ended: {}", pid, failure.getMessage());
    }
  }

  private int countStalledChecks(int previousCount) {
    try {
      List<Boolean> waits = queryProcess("SELECT wait_event IN ('ClientRead', 'ClientWrite')");
      if (waits.isEmpty()) {
        return MAX_STALLED_CHECK_COUNT;
      }
      return waits.getFirst() ? previousCount + 1 : 0;
    } catch (SQLException | TermflowException _) {
      return previousCount + 1;
    }
  }

  private List<Boolean> queryProcess(String selectClause) throws SQLException {
    try (var database =
        new SourceDatabase(context.getTask().source(), context.getCluster().getConfig())) {
      return queryRows(
          database.openQueryConnection(),
          selectClause + PROCESS_CLAUSE,
          row -> row.getBoolean(1),
          pid);
    }
  }
}
