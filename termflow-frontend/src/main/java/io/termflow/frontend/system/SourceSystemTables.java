package io.termflow.frontend.system;

import static java.util.Objects.requireNonNull;

import java.util.List;

/** The tables of the schema termflow that describe the sources. */
final class SourceSystemTables {
  static final List<SystemTable> TABLES =
      List.of(
          SystemTable.define(
              ClusterTables.SCHEMA,
              "sources",
              "source_name, state, lag_bytes bigint, last_error, connector, slot_name, node_id, term bigint",
              snapshot ->
                  snapshot.getSources().stream()
                      .map(
                          status ->
                              SystemTable.createRow(
                                  status.task().source().name(),
                                  status.getState(),
                                  status.findLagBytes(),
                                  status.findError(),
                                  status.task().source().connector(),
                                  status.task().source().getSlotPrefix()
                                      + status.task().generation(),
                                  status.nodeId(),
                                  status.task().term()))),
          SystemTable.define(
              ClusterTables.SCHEMA,
              "source_tables",
              "table_name, source_name, external_name, state, last_error",
              snapshot ->
                  snapshot.getSources().stream()
                      .flatMap(
                          status ->
                              status.tables().stream()
                                  .map(
                                      table ->
                                          SystemTable.createRow(
                                              table.name(),
                                              status.task().source().name(),
                                              requireNonNull(table.source()).name(),
                                              status.getTableState(table),
                                              status.findStaleCause(table))))));

  private SourceSystemTables() {}
}
