package io.termflow.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.node.NodeJvm;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures how fast one frontend copies a backlog of GPS events; see docs/kafka.md. It is not part
 * of the test suite.
 */
final class KafkaBenchmark {
  private static final int EVENT_COUNT = Integer.getInteger("events", 8_000_000);
  private static final int READER_COUNT = Integer.getInteger("readers", 1);
  private static final int PARTITION_COUNT = 4;
  private static final int RUN_COUNT = 4;
  private static final List<String> COLUMNS =
      List.of(
          "ping_id bigint",
          "vehicle_id integer",
          "carrier_id integer",
          "region_id smallint",
          "latitude double precision",
          "longitude double precision",
          "speed_kph smallint",
          "fuel_pct smallint",
          "cargo_temp_c smallint",
          "event_time timestamptz");

  @TempDir Path directory;

  @Test
  void measureRates() throws Exception {
    System.clearProperty(NodeJvm.SHORT_RUN_PROPERTY);
    try (var broker = new TestBroker(directory.resolve("broker"))) {
      LocalCluster cluster =
          LocalCluster.start(
              directory.resolve("cluster"),
              ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), Ports.findFreeRange(1), false));
      try {
        for (String format : List.of("csv", "json")) {
          produceEvents(broker, format);
          for (int run = 0; run < RUN_COUNT; run++) {
            measureRun(cluster, broker, format);
          }
          broker.getAdmin().deleteTopics(List.of(format)).all().get();
        }
      } finally {
        cluster.killAll();
      }
    }
  }

  private static void measureRun(LocalCluster cluster, TestBroker broker, String format)
      throws Exception {
    var sql = new SqlRunner(cluster.getLayout().sqlPort());
    double frontendStart = getCpuSeconds(cluster, "frontend-0");
    double logStart = getCpuSeconds(cluster, "log-0");
    sql.execute(
        "CREATE TABLE events (%s) WITH (connector = 'kafka', topic = '%2$s', format = '%2$s', readers = %3$d, bootstrap_servers = '%4$s')"
            .formatted(String.join(", ", COLUMNS), format, READER_COUNT, broker.getAddress()));
    sql.waitForResult("SELECT count(*) > 0 FROM termflow.kafka_partitions", "t");
    long startNanos = System.nanoTime();
    sql.waitForResult(
        "SELECT sum(next_offset) FROM termflow.kafka_partitions", Integer.toString(EVENT_COUNT));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        Locale.ROOT,
        "%s: %.0f events/s, %.0f per second of frontend CPU, %.0f per second of log CPU%n",
        format,
        EVENT_COUNT / seconds,
        EVENT_COUNT / (getCpuSeconds(cluster, "frontend-0") - frontendStart),
        EVENT_COUNT / (getCpuSeconds(cluster, "log-0") - logStart));
    assertEquals(
        EVENT_COUNT + "|" + (long) EVENT_COUNT * (EVENT_COUNT - 1) / 2,
        sql.execute("SELECT count(*), sum(ping_id) FROM events"));
    sql.execute("DROP TABLE events");
  }

  static double getCpuSeconds(LocalCluster cluster, String nodeId) {
    return ProcessHandle.of(cluster.findProcess(nodeId).orElseThrow().id())
            .orElseThrow()
            .info()
            .totalCpuDuration()
            .orElseThrow()
            .toMillis()
        / 1e3;
  }

  private static void produceEvents(TestBroker broker, String format) throws Exception {
    broker.createTopic(format, PARTITION_COUNT);
    var random = new Random(1);
    List<String> prefixes =
        COLUMNS.stream()
            .map(
                column ->
                    format.equals("csv")
                        ? ""
                        : '"' + column.substring(0, column.indexOf(' ')) + "\":")
            .toList();
    try (var producer =
        broker.createProducer(
            Map.of("compression.type", "lz4", "batch.size", 128 << 10, "linger.ms", 100))) {
      for (int id = 0; id < EVENT_COUNT; id++) {
        List<Object> values =
            List.of(
                id,
                random.nextInt(500_000),
                random.nextInt(2000),
                random.nextInt(16),
                random.nextInt(40_000_000, 55_000_000) / 1e6,
                random.nextInt(1_000_000, 20_000_000) / 1e6,
                random.nextInt(130),
                random.nextInt(100),
                random.nextInt(-20, 20),
                "\"" + Instant.ofEpochSecond(1_800_000_000, id * 7000L) + "\"");
        String fields =
            IntStream.range(0, values.size())
                .mapToObj(column -> prefixes.get(column) + values.get(column))
                .collect(Collectors.joining(","));
        producer.send(
            new ProducerRecord<>(
                format,
                id % PARTITION_COUNT,
                null,
                format.equals("csv") ? fields : "{" + fields + "}"));
      }
    }
  }
}
