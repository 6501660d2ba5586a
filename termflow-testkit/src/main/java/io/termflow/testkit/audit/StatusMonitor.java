package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.Status;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records the changes of the audited views' states, terms and members. */
final class StatusMonitor {
  private final Client client;
  private final HistoryFile history;
  private final List<String> views;
  private final Map<String, List<String>> latestRows = new HashMap<>();

  StatusMonitor(Client client, HistoryFile history, List<String> views) {
    this.client = client;
    this.history = history;
    this.views = views;
  }

  /** Returns whether every view is RUNNING. */
  boolean recordChanges() throws SQLException {
    long startMicros = HistoryFile.getMicros();
    List<List<String>> rows =
        client.queryRows(
            "SELECT view_name, state, term, coalesce(string_agg(node_id, ',' ORDER BY task_id), ''), last_error"
                + " FROM termflow.views LEFT JOIN termflow.tasks USING (view_name, term) GROUP BY 1, 2, 3, 5");
    long endMicros = HistoryFile.getMicros();
    int runningCount = 0;
    for (List<String> row : rows) {
      if (views.contains(row.getFirst())) {
        runningCount += row.get(1).equals("RUNNING") ? 1 : 0;
        if (!row.equals(latestRows.put(row.getFirst(), row))) {
          history.addEvent(
              new Status(
                  row.get(0),
                  startMicros,
                  endMicros,
                  row.get(1),
                  Long.parseLong(row.get(2)),
                  row.get(3),
                  row.get(4)));
        }
      }
    }
    return runningCount == views.size();
  }
}
