package io.termflow.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.protocol.model.Role;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class KafkaErrorsMemoryTest {
  private static final int RECORD_COUNT = 10_100;

  /** Each NUL becomes 3 bytes of {@code record_value}, so the listed errors have 120 MB. */
  private static final String PADDING = "\0".repeat(4096);

  @Test
  void errorsLargerThanTheStatementMemoryAreReadable(@TempDir Path directory) throws Exception {
    TestBroker broker = new TestBroker(directory.resolve("broker"));
    try {
      broker.createTopic("events", 1);
      try (var producer = broker.createProducer(Map.of())) {
        for (int index = 0; index < RECORD_COUNT; index++) {
          producer.send(new ProducerRecord<>("events", "record " + index + PADDING));
        }
      }
      LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), createLayout());
      try {
        SqlRunner sql = new SqlRunner(cluster.getLayout().sqlPort());
        sql.execute(
            "CREATE TABLE events (id integer) WITH (connector = 'kafka', topic = 'events', format = 'json', on_error = 'skip', bootstrap_servers = '%s')"
                .formatted(broker.getAddress()));
        sql.waitForResult(
            "SELECT sum(next_offset) FROM termflow.kafka_partitions", String.valueOf(RECORD_COUNT));
        assertEquals(
            "events|10000|100|10099|4096",
            sql.execute(
                "SELECT table_name, count(*), min(first_offset), max(first_offset), max(length(record_value)) FROM termflow.kafka_errors GROUP BY 1"));
        assertEquals(
            "MALFORMED|0|5001|record 5000",
            sql.execute(
                "SELECT kind, kafka_partition, end_offset, left(record_value, 11) FROM termflow.kafka_errors WHERE first_offset = 5000"));
      } finally {
        cluster.killAll();
      }
    } finally {
      broker.close();
    }
  }

  private static ClusterLayout createLayout() {
    return ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), Ports.findFreeRange(1), false)
        .withResources(Map.of(Role.FRONTEND, "256MB"), Map.of());
  }
}
