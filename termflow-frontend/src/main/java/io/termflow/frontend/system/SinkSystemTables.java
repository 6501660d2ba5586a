package io.termflow.frontend.system;

import java.util.List;

/** The table of the schema termflow that describes the sinks. */
final class SinkSystemTables {
  static final List<SystemTable> TABLES =
      List.of(
          SystemTable.define(
              ClusterTables.SCHEMA,
              "sinks",
              "sink_name, view_name, state, delivered_epoch bigint, lag_ms bigint, last_error, connector, backlog_bytes bigint, node_id, term bigint",
              snapshot ->
                  snapshot.getSinks().stream()
                      .map(
                          sink ->
                              SystemTable.createRow(
                                  sink.sinkName(),
                                  sink.viewName(),
                                  sink.state(),
                                  sink.deliveredEpoch() == 0 ? null : sink.deliveredEpoch(),
                                  sink.lagMillis(),
                                  sink.lastError(),
                                  sink.connector(),
                                  sink.backlogBytes(),
                                  sink.nodeId(),
                                  sink.term()))));

  private SinkSystemTables() {}
}
