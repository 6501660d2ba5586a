package io.termflow.frontend.metrics;

import io.termflow.protocol.message.KafkaMessage.PartitionStatus;
import io.termflow.protocol.message.KafkaMessage.ReaderState;
import io.termflow.protocol.message.KafkaMessage.ReaderStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The metrics of the Kafka readers of one frontend. */
public final class KafkaMetrics {
  private KafkaMetrics() {}

  public static void collectMetrics(List<ReaderStatus> statuses, MetricSet metrics) {
    // A dropped table's readers can briefly coexist with those of a new table of the same name.
    Map<String, Long> newestIds = new HashMap<>();
    statuses.forEach(reader -> newestIds.merge(reader.tableName(), reader.tableId(), Math::max));
    for (ReaderStatus reader : statuses) {
      if (!newestIds.containsValue(reader.tableId())) {
        continue;
      }
      String[] labels = {
        "table", reader.tableName(), "reader", Integer.toString(reader.readerIndex())
      };
      metrics.addGauge(
          "kafka_reader_up",
          "0 while the reader fails or its table is stopped",
          reader.state() == ReaderState.FAILING || reader.state() == ReaderState.STOPPED ? 0 : 1,
          labels);
      metrics.addCounter(
          "kafka_errors",
          "Rows that the reader added to termflow.kafka_errors",
          reader.errorCount(),
          labels);
      for (PartitionStatus partition : reader.partitions()) {
        if (partition.endOffset() != null) {
          metrics.addGauge(
              "kafka_lag_records",
              "Offsets of the partition that are not in the log yet",
              (double) (partition.endOffset() - partition.nextOffset()),
              "table",
              reader.tableName(),
              "partition",
              Integer.toString(partition.partition()));
        }
      }
    }
  }
}
