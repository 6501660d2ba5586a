package io.termflow.frontend.system;

import static io.termflow.frontend.system.SystemTable.createRow;
import static io.termflow.frontend.system.SystemTable.define;

import io.termflow.frontend.kafka.KafkaService;
import io.termflow.protocol.message.KafkaMessage.ReaderStatus;
import io.termflow.protocol.model.Relation;
import java.util.List;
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
              "table_name, kafka_partition integer, reader_id integer, next_offset bigint, end_offset bigint",
              snapshot ->
                  snapshot.getKafkaReaders().stream()
                      .map(KafkaService.PlacedReader::status)
                      .flatMap(KafkaSystemTables::listPartitions)),
          define(
              ClusterTables.SCHEMA,
              "kafka_errors",
              "table_name, kind, kafka_partition integer, first_offset bigint, end_offset bigint, message, record_value, detected_at timestamptz",
              snapshot ->
                  snapshot.getRelations().stream()
                      .flatMap(relation -> listErrors(snapshot, relation))));

  private KafkaSystemTables() {}

  private static Stream<List<?>> listPartitions(ReaderStatus reader) {
    return reader.partitions().stream()
        .map(
            partition ->
                createRow(
                    reader.tableName(),
                    partition.partition(),
                    reader.readerIndex(),
                    partition.nextOffset(),
                    partition.endOffset()));
  }

  private static Stream<List<?>> listErrors(SystemSnapshot snapshot, Relation relation) {
    return relation instanceof Relation.Table table && table.kafka() != null
        ? snapshot.getKafkaErrors(table).stream()
            .map(
                error ->
                    createRow(
                        table.name(),
                        error.kind(),
                        error.partition(),
                        error.firstOffset(),
                        error.endOffset(),
                        error.message(),
                        error.value(),
                        error.timeMicros()))
        : Stream.of();
  }
}
