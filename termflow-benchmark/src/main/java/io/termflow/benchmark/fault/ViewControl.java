package io.termflow.benchmark.fault;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.protocol.model.Address;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Resets views, and holds and releases their channels. */
final class ViewControl {
  private static final int ALTER_CONNECTION_COUNT = 16;

  private final List<Address> frontends;
  private final SystemTables tables;

  ViewControl(List<Address> frontends, SystemTables tables) {
    this.frontends = frontends;
    this.tables = tables;
  }

  void resetViews(List<String> views) {
    try (var tasks = new TaskGroup("alter", ALTER_CONNECTION_COUNT)) {
      Queue<String> remaining = new ConcurrentLinkedQueue<>(views);
      for (int index = 0; index < ALTER_CONNECTION_COUNT; index++) {
        tasks.submit(
            () -> {
              try (var client = new SqlClient(frontends, 0)) {
                for (String view = remaining.poll(); view != null; view = remaining.poll()) {
                  client.execute(
                      "ALTER MATERIALIZED VIEW " + SqlText.quoteIdentifier(view) + " RESET");
                }
              }
            });
      }
      tasks.awaitAll();
    }
  }

  void holdChannels(String view, long lastTerm) {
    tables.execute(
        "CALL termflow.hold_channels(" + SqlText.quoteLiteral(view) + ", " + lastTerm + ")");
  }

  void releaseChannels(String view) {
    tables.execute("CALL termflow.release_channels(" + SqlText.quoteLiteral(view) + ")");
  }
}
