package io.termflow.frontend.system;

import static io.termflow.frontend.system.SystemTable.createRow;
import static io.termflow.frontend.system.SystemTable.define;

import io.termflow.connector.kafka.KafkaService;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.model.InputStop;
import io.termflow.protocol.model.Relation;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The tables of the schema termflow that describe the input from Kafka. */
final class KafkaSystemTables {
  static final List<SystemTable> TABLES =
      List.of(
          define(
              ClusterTables.SCHEMA,
              "kafka_readers",
              "table_name, reader_id integer, node_id, state, last_error",
              snapshot ->
                  snapshot.getKafkaReaders().stream()
                      .map(
                          reader ->
                              createRow(
                                  reader.status().tableName(),
                                  reader.status().readerIndex(),
                                  reader.nodeId(),
                                  reader.status().state(),
                                  reader.status().lastError()))),
          define(
              ClusterTables.SCHEMA,
              "kafka_partitions",
              "table_name, kafka_partition integer, reader_id integer, next_offset bigint, end_offset bigint, stop_error, resume_offset bigint",
              snapshot ->
                  snapshot.getKafkaReaders().stream().flatMap(KafkaSystemTables::listPartitions)),
          new SystemTable(
              ClusterTables.SCHEMA,
              "kafka_errors",
              SystemTable.parseColumns(
                  "table_name, kind, kafka_partition integer, first_offset bigint, end_offset bigint, message, record_value, detected_at timestamptz"),
              snapshot ->
                  BatchSource.concatenateAll(
                      snapshot.getRelations().stream()
                          .flatMap(
                              relation ->
                                  relation instanceof Relation.Table table
                                          && table.kafka() != null
                                          && snapshot.getAuthority().canRead(table)
                                      ? Stream.of(
                                          prependTableName(table, snapshot.openKafkaErrors(table)))
                                      : Stream.of())
                          .toList())));

  private KafkaSystemTables() {}

  private static Stream<List<?>> listPartitions(KafkaService.PlacedReader reader) {
    Relation.Table table = reader.table();
    return reader.status().partitions().stream()
        .map(
            partition -> {
              InputStop stop =
                  Objects.requireNonNull(table.kafka()).findStop(partition.partition());
              return createRow(
                  reader.status().tableName(),
                  partition.partition(),
                  reader.status().readerIndex(),
                  partition.nextOffset(),
                  partition.endOffset(),
                  stop == null ? null : stop.describeStop(table.name()),
                  stop == null ? null : stop.resumeOffset());
            });
  }

  private static BatchSource prependTableName(Relation.Table table, BatchSource errors) {
    List<Value> name = List.of(Value.of(table.name()));
    return () -> {
      Batch batch = errors.readBatch();
      if (batch == null) {
        return null;
      }
      Batch names =
          Batch.fromRows(List.of(DataType.TEXT), Collections.nCopies(batch.rowCount(), name));
      return new Batch(
          batch.rowCount(),
          Stream.concat(names.columns().stream(), batch.columns().stream()).toList(),
          batch.weights());
    };
  }
}
