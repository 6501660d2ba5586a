package io.termflow.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.node.NodeJvm;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/**
 * Measures how far a read_committed consumer is behind a view in which every event updates a row;
 * see docs/sinks.md. It is not part of the test suite.
 */
final class SinkBenchmark {
  private static final int RATE = Integer.getInteger("rate", 500_000);
  private static final int SECONDS = Integer.getInteger("seconds", 40);
  private static final int WARM_UP_SECONDS = Integer.getInteger("warmup", 60);
  private static final int WORKER_COUNT = Integer.getInteger("workers", 4);
  private static final String ENVELOPE = System.getProperty("envelope", "upsert");
  private static final int KEY_COUNT = 1_000_000;
  private static final int STEP_MILLIS = 50;
  private static final String TOPIC = "positions";

  @TempDir Path directory;

  /** By epoch, the time at which a client first saw it committed. */
  private final NavigableMap<Long, Long> commitMillis = new ConcurrentSkipListMap<>();

  /** By epoch, the time at which the consumer received its last record. */
  private final NavigableMap<Long, Long> receiptMillis = new TreeMap<>();

  private final Map<Long, Long> recordCounts = new HashMap<>();
  private long eventCount;
  private volatile boolean isFinished;

  @Test
  void measureDelay() throws Exception {
    System.clearProperty(NodeJvm.SHORT_RUN_PROPERTY);
    try (var broker = new TestBroker(directory.resolve("broker"));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      LocalCluster cluster =
          LocalCluster.start(
              directory.resolve("cluster"),
              ClusterLayout.create(
                  new ClusterSize(WORKER_COUNT, WORKER_COUNT, 1, 1, 1),
                  Ports.findFreeRange(1),
                  false));
      try {
        int port = cluster.getLayout().sqlPort();
        var sql = new SqlRunner(port);
        broker.createTopic(TOPIC, 4);
        sql.execute(
            """
            CREATE TABLE pings (ping_id bigint, vehicle_id int, speed_kph int) WITH (retention = '10 seconds');
            CREATE MATERIALIZED VIEW positions AS
            SELECT vehicle_id, count(*) AS ping_count, sum(speed_kph) AS speed_sum, max(ping_id) AS last_ping FROM pings GROUP BY 1;
            CREATE SINK positions FROM positions
            WITH (connector = 'kafka', bootstrap_servers = '%s', topic = '%s', envelope = '%s', key = 'vehicle_id')
            """
                .formatted(broker.getAddress(), TOPIC, ENVELOPE));
        sql.waitForResult("SELECT state FROM termflow.sinks", "RUNNING");
        Future<?> poller = threads.submit(() -> pollEpochs(port));
        Future<Long> consumer = threads.submit(() -> consumeRecords(broker));
        for (int second = 1; second <= WARM_UP_SECONDS; second++) {
          writeEvents(port, (int) Math.min(RATE, 3L * RATE * second / 2 / WARM_UP_SECONDS), 1);
        }
        long startMillis = System.currentTimeMillis();
        Map<String, Double> startSeconds = measureCpuSeconds(cluster);
        writeEvents(port, RATE, SECONDS);
        long endMillis = System.currentTimeMillis();
        measureCpuSeconds(cluster)
            .forEach(
                (nodeId, seconds) ->
                    System.out.printf(
                        Locale.ROOT,
                        "%s: %.2f cores%n",
                        nodeId,
                        (seconds - startSeconds.get(nodeId)) * 1000 / (endMillis - startMillis)));
        sql.execute("FLUSH");
        sql.waitForResult(
            "SELECT delivered_epoch >= "
                + sql.execute("SELECT committed_epoch FROM termflow.views")
                + " FROM termflow.sinks",
            "t");
        isFinished = true;
        poller.get();
        assertEquals(eventCount, consumer.get());
        printDelays(startMillis, endMillis);
      } finally {
        isFinished = true;
        cluster.killAll();
      }
    }
  }

  private void printDelays(long startMillis, long endMillis) {
    List<Long> delays = new ArrayList<>();
    long recordCount = 0;
    for (Map.Entry<Long, Long> receipt : receiptMillis.entrySet()) {
      long committedMillis = commitMillis.ceilingEntry(receipt.getKey()).getValue();
      if (committedMillis >= startMillis && committedMillis < endMillis) {
        delays.add(receipt.getValue() - committedMillis);
        recordCount += recordCounts.get(receipt.getKey());
      }
    }
    Collections.sort(delays);
    System.out.printf(
        Locale.ROOT,
        "%d records/s in %d epochs; from commit to last record: p50 %d ms, p99 %d ms%n",
        recordCount * 1000 / (endMillis - startMillis),
        delays.size(),
        delays.get(delays.size() / 2),
        delays.get(delays.size() * 99 / 100));
  }

  /** The keys are a permutation, so no two events of an epoch cancel. */
  private void writeEvents(int port, int rate, int seconds) throws Exception {
    int stepCount = rate / (1000 / STEP_MILLIS);
    long startMillis = System.currentTimeMillis();
    try (Connection connection = openConnection(port)) {
      for (int step = 0; step < seconds * 1000 / STEP_MILLIS; step++) {
        StringBuilder text = new StringBuilder();
        long firstId = eventCount;
        eventCount += stepCount;
        for (long id = firstId; id < firstId + stepCount; id++) {
          text.append(id)
              .append('\t')
              .append(id * 7919 % KEY_COUNT)
              .append('\t')
              .append(id % 130)
              .append('\n');
        }
        Thread.sleep(
            Math.max(0, startMillis + (long) step * STEP_MILLIS - System.currentTimeMillis()));
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY pings FROM STDIN",
                new ByteArrayInputStream(text.toString().getBytes(StandardCharsets.UTF_8)));
      }
    }
  }

  private boolean pollEpochs(int port) throws Exception {
    try (Connection connection = openConnection(port);
        Statement statement = connection.createStatement()) {
      while (!isFinished) {
        long requestMillis = System.currentTimeMillis();
        try (ResultSet epoch =
            statement.executeQuery("SELECT committed_epoch FROM termflow.views")) {
          epoch.next();
          commitMillis.putIfAbsent(epoch.getLong(1), requestMillis);
        }
        Thread.sleep(20);
      }
    }
    return true;
  }

  /** Returns the sum of the latest ping_count of every key. */
  private long consumeRecords(TestBroker broker) {
    byte[][] latestValues = new byte[KEY_COUNT][];
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.getAddress(),
            "isolation.level",
            "read_committed",
            "max.poll.records",
            10_000,
            "receive.buffer.bytes",
            -1);
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          IntStream.range(0, 4)
              .mapToObj(partition -> new TopicPartition(TOPIC, partition))
              .toList());
      consumer.seekToBeginning(consumer.assignment());
      while (true) {
        var records = consumer.poll(Duration.ofSeconds(2));
        if (records.isEmpty() && isFinished) {
          break;
        }
        for (TopicPartition partition : records.partitions()) {
          countRecords(records.records(partition), latestValues);
        }
      }
    }
    Pattern count = Pattern.compile(".*\"ping_count\":(\\d+).*");
    return Arrays.stream(latestValues)
        .filter(Objects::nonNull)
        .mapToLong(
            value ->
                Long.parseLong(
                    count.matcher(new String(value, StandardCharsets.UTF_8)).replaceFirst("$1")))
        .sum();
  }

  private void countRecords(List<ConsumerRecord<byte[], byte[]>> records, byte[][] latestValues) {
    int runStart = 0;
    for (int index = 0; index < records.size(); index++) {
      byte[] key = records.get(index).key();
      int vehicleId = 0;
      for (int position = "{\"vehicle_id\":".length(); position < key.length - 1; position++) {
        vehicleId = 10 * vehicleId + key[position] - '0';
      }
      latestValues[vehicleId] = records.get(index).value();
      if (index + 1 == records.size()
          || records.get(index + 1).timestamp() != records.get(index).timestamp()) {
        long epoch =
            Long.parseLong(
                new String(
                    records.get(index).headers().lastHeader("termflow-epoch").value(),
                    StandardCharsets.UTF_8));
        receiptMillis.put(epoch, System.currentTimeMillis());
        recordCounts.merge(epoch, index + 1L - runStart, Long::sum);
        runStart = index + 1;
      }
    }
  }

  private static Map<String, Double> measureCpuSeconds(LocalCluster cluster) {
    Map<String, Double> seconds = new TreeMap<>();
    Stream.concat(
            Stream.of("frontend-0", "log-0", "coordinator-0"),
            IntStream.range(0, WORKER_COUNT).mapToObj(index -> "worker-" + index))
        .forEach(nodeId -> seconds.put(nodeId, KafkaBenchmark.getCpuSeconds(cluster, nodeId)));
    return seconds;
  }

  private static Connection openConnection(int port) throws Exception {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/termflow?user=termflow");
  }
}
