package io.termflow.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.protocol.model.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test's records fit in one poll, and their rows exceed the frontend's heap. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class DecodedRecordMemoryTest {
  private static final int RECORD_COUNT = 500;
  private static final int VALUE_BYTES = 400_000;
  private static final String PADDED_COLUMN = "padded char(" + VALUE_BYTES + ")";

  @TempDir static Path brokerDirectory;
  private static TestBroker broker;
  @TempDir Path clusterDirectory;
  private LocalCluster cluster;
  private SqlRunner sql;

  @BeforeAll
  static void startBroker() throws Exception {
    broker = new TestBroker(brokerDirectory);
  }

  @AfterAll
  static void stopBroker() throws InterruptedException {
    if (broker != null) {
      broker.close();
    }
  }

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            clusterDirectory,
            ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), Ports.findFreeRange(1), false)
                .withResources(Map.of(Role.FRONTEND, "256MB"), Map.of()));
    sql = new SqlRunner(cluster.getLayout().sqlPort());
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.killAll();
    }
  }

  @Test
  void avroArraysWithLongFieldNamesAreStored() throws Exception {
    int pointCount = 50;
    String schema =
        """
        {"type":"record","name":"track","fields":[{"name":"id","type":"string"},\
        {"name":"points","type":{"type":"array","items":\
        {"type":"record","name":"point","fields":[{"name":"%s","type":"string"}]}}}]}"""
            .formatted("x".repeat(VALUE_BYTES / pointCount));
    HttpServer registry =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          try (var body = exchange.getResponseBody()) {
            body.write(
                ("{\"schema\":\"" + schema.replace("\"", "\\\"") + "\"}")
                    .getBytes(StandardCharsets.UTF_8));
          }
        });
    registry.start();
    try {
      // Every byte is below 128, so a string carries it unchanged.
      produceValues(
          "tracks",
          1,
          index -> {
            String id = "\6%03d".formatted(index);
            return "\0\0\0\0\1" + id + (char) (2 * pointCount) + id.repeat(pointCount) + "\0";
          });
      copyTopic(
          "tracks",
          "id integer, points jsonb",
          "format = 'avro', schema_registry_url = 'http://127.0.0.1:%d'"
              .formatted(registry.getAddress().getPort()));
      assertEquals(
          "500|124750",
          sql.execute(
              "SELECT count(*), sum(id) FROM tracks WHERE jsonb_array_length(points) = "
                  + pointCount));
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void paddedValuesOfManyPartitionsAreStored() throws Exception {
    // Every other record is rejected after its large value is decoded.
    produceValues("lines", 50, index -> index + "," + (index % 2 == 0 ? index : "invalid"));
    copyTopic(
        "lines", PADDED_COLUMN + ", id integer", "format = 'csv', readers = 1, on_error = 'skip'");
    assertEquals("250|62250", sql.execute("SELECT count(*), sum(id) FROM lines"));
    assertEquals("250", sql.execute("SELECT count(*) FROM termflow.kafka_errors"));
  }

  @Test
  void debeziumKeyChangesKeepOmittedValuesAcrossSplitBatches() throws Exception {
    String event =
        """
        {"op":"%s","%s":{"id":%d,"padded":"%s","note":"%s"},"source":{"lsn":%d,"txId":%6$d,"ts_ms":%6$d}}""";
    // Each group of 4 events creates a row, changes its key without headers, and creates another.
    produceValues(
        "changes",
        1,
        index -> {
          int firstIndex = index - index % 4;
          return switch (index % 4) {
            case 1 -> event.formatted("d", "before", firstIndex, "", "", index);
            case 2 ->
                event.formatted(
                    "c", "after", index, index, "__debezium_unavailable_value", index - 1);
            default -> event.formatted("c", "after", index, index, index, index);
          };
        });
    copyTopic(
        "changes",
        "id integer PRIMARY KEY, note text, " + PADDED_COLUMN,
        "format = 'json', envelope = 'debezium'");
    assertEquals(
        "2|2|125\n3|0|125",
        sql.execute(
            "SELECT id % 4, id - note::integer, count(*) FROM changes GROUP BY 1, 2 ORDER BY 1"));
    assertEquals("0", sql.execute("SELECT count(*) FROM termflow.kafka_errors"));
  }

  private static void produceValues(String topic, int partitionCount, IntFunction<String> values)
      throws Exception {
    broker.createTopic(topic, partitionCount);
    try (var producer = broker.createProducer(Map.of())) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        producer.send(
            new ProducerRecord<>(
                topic, index * partitionCount / RECORD_COUNT, null, values.apply(index)));
      }
    }
  }

  private void copyTopic(String topic, String columns, String options) throws Exception {
    sql.execute(
        "CREATE TABLE %s (%s) WITH (connector = 'kafka', topic = '%1$s', bootstrap_servers = '%s', %s)"
            .formatted(topic, columns, broker.getAddress(), options));
    sql.waitForResult(
        "SELECT sum(next_offset) FROM termflow.kafka_partitions", String.valueOf(RECORD_COUNT));
    // A reader can recover from an OutOfMemoryError with smaller polls.
    assertEquals(
        List.of(),
        Files.readAllLines(clusterDirectory.resolve("logs/frontend-0.log")).stream()
            .filter(line -> line.matches("(?i).*(out ?of ?memory|heap space).*"))
            .toList());
  }
}
