package io.termflow.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.termflow.cli.backup.BackupCommand;
import io.termflow.cli.backup.RestoreCommand;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.command.Commands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class KafkaInputTest {
  private static final List<String> FRONTENDS = List.of("frontend-0", "frontend-1");
  private static final int MALFORMED_INTERVAL = 97;

  @TempDir static Path directory;
  private static TestBroker broker;
  private static LocalCluster cluster;
  private static SqlRunner sql;

  @BeforeAll
  static void startServers() throws Exception {
    broker = new TestBroker(directory.resolve("broker"));
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterLayout.create(new ClusterSize(2, 3, 1, 3, 2), Ports.findFreeRange(2), false));
    sql = new SqlRunner(cluster.getLayout().sqlPort());
  }

  @AfterAll
  static void stopServers() throws InterruptedException {
    if (cluster != null) {
      cluster.killAll();
    }
    if (broker != null) {
      broker.close();
    }
  }

  @Test
  void everyRecordCountsOnceWhileReadersLogServersAndBrokerFail() throws Exception {
    broker.createTopic("events", 3);
    createTable("events", "id bigint NOT NULL", "json");
    sql.execute(
        "CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS row_count, count(DISTINCT id) AS id_count, sum(id) AS id_sum FROM events");
    var sentCount = new AtomicLong();
    var isFinished = new AtomicBoolean();
    var producer =
        CompletableFuture.runAsync(
            () -> produceEvents(sentCount, isFinished),
            task -> Thread.ofPlatform().daemon().start(task));
    Runnable waitForProgress =
        () -> sql.waitForResult("SELECT row_count > " + sentCount.get() + " FROM totals", "t");
    try {
      waitForProgress.run();
      cluster.signalNode("frontend-1", Signal.KILL);
      waitForProgress.run();
      cluster.startNode("frontend-1");
      sql.waitForResult(
          "SELECT count(DISTINCT node_id) FROM termflow.kafka_readers WHERE table_name = 'events' AND state = 'RUNNING'",
          "2");

      // The frozen reader resumes at a position that its successor has passed.
      cluster.signalNode("frontend-1", Signal.STOP);
      waitForProgress.run();
      cluster.signalNode("frontend-1", Signal.CONTINUE);

      broker.getAdmin().createPartitions(Map.of("events", NewPartitions.increaseTo(6))).all().get();
      for (String logServer : List.of("log-0", "log-1", "log-2")) {
        cluster.signalNode(logServer, Signal.KILL);
        waitForProgress.run();
        cluster.startNode(logServer);
      }

      broker.kill();
      sql.waitForResult(
          "SELECT count(*) FROM termflow.kafka_readers WHERE table_name = 'events' AND state = 'FAILING' AND last_error LIKE '%no broker%'",
          "2");
      broker.start();
      waitForProgress.run();
    } finally {
      isFinished.set(true);
    }
    producer.join();

    sql.waitForResult(
        "SELECT count(*), sum(next_offset), sum(end_offset) FROM termflow.kafka_partitions WHERE table_name = 'events' AND next_offset > 0",
        "6|" + sentCount + "|" + sentCount);
    sql.execute("FLUSH");
    var validIds =
        LongStream.range(0, sentCount.get())
            .filter(id -> id % MALFORMED_INTERVAL != 0)
            .summaryStatistics();
    assertEquals(
        validIds.getCount() + "|" + validIds.getCount() + "|" + validIds.getSum(),
        sql.execute("SELECT * FROM totals"));
    long malformedCount = sentCount.get() - validIds.getCount();
    assertEquals(
        malformedCount + "|" + malformedCount,
        sql.execute(
            "SELECT count(*), count(DISTINCT record_value) FROM termflow.kafka_errors WHERE table_name = 'events'"));
    try (var metrics =
        URI.create(cluster.getLayout().getDashboardUrl() + "metrics").toURL().openStream()) {
      String text = new String(metrics.readAllBytes(), StandardCharsets.UTF_8);
      assertTrue(
          text.contains("termflow_kafka_lag_records{")
              && text.contains("termflow_view_lag_rows{view=\"totals\"} 0.0"),
          text);
    }
    sql.execute("DROP TABLE events CASCADE");
  }

  @Test
  void upsertsAndTombstonesStayExactThroughFrontendKills() throws Exception {
    broker.createTopic("upserts", 3);
    createTable("upserts", "id integer PRIMARY KEY, speed integer NOT NULL", "json");
    sql.execute("CREATE MATERIALIZED VIEW speeds AS SELECT count(*), sum(speed) FROM upserts");
    Map<Integer, Integer> expected = new HashMap<>();
    var random = new Random(1);
    try (var producer = broker.createProducer(Map.of())) {
      for (String frontend : FRONTENDS) {
        for (int speed = 0; speed < 20_000; speed++) {
          int id = random.nextInt(500);
          Integer value = random.nextInt(4) == 0 ? null : speed;
          expected.compute(id, (_, _) -> value);
          producer.send(
              new ProducerRecord<>(
                  "upserts",
                  id % 2 == 0 ? String.valueOf(id) : "{\"id\":" + id + "}",
                  value == null ? null : "{\"id\":" + id + ",\"speed\":" + speed + ".0}"));
        }
        producer.flush();
        cluster.signalNode(frontend, Signal.KILL);
        cluster.startNode(frontend);
        sql.waitForResult(
            "TABLE speeds",
            expected.size() + "|" + expected.values().stream().mapToLong(speed -> speed).sum());
      }
    }
    sql.execute("ALTER TABLE upserts RENAME TO saved");
    restoreSavedTable("upserts");
    produceValues("upserts", "{\"id\":-1,\"speed\":0}");
    sql.waitForResult("SELECT count FROM speeds", String.valueOf(expected.size() + 1));
    sql.execute("DROP TABLE saved CASCADE");
  }

  @Test
  void debeziumEventsMaintainTableWithPrimaryKey() throws Exception {
    broker.createTopic("changes", 1);
    createTable(
        "changes",
        "id integer PRIMARY KEY, day date, seen timestamp NOT NULL",
        "json",
        ", envelope = 'debezium', timestamp_unit = 'microseconds'");
    produceValues(
        "changes",
        "{\"before\":null,\"after\":{\"id\":1,\"seen\":0},\"op\":\"r\"}",
        "{\"after\":{\"id\":2,\"seen\":0},\"op\":\"c\",\"source\":{}}",
        "{\"after\":{\"id\":3,\"seen\":0},\"op\":\"c\"}",
        "{\"op\":\"m\"}",
        "{\"before\":{\"id\":1,\"seen\":null},\"after\":null,\"op\":\"d\"}",
        "{\"schema\":{},\"payload\":{\"after\":{\"id\":2,\"day\":31,\"seen\":1500000},\"op\":\"u\"}}");
    try (var producer = broker.createProducer(Map.of())) {
      producer
          .send(new ProducerRecord<>("changes", "{\"schema\":{},\"payload\":{\"id\":3}}", null))
          .get();
    }
    sql.waitForResult("TABLE changes", "2|1970-02-01|1970-01-01 00:00:01.5");
    assertEquals(
        "3",
        sql.execute("SELECT first_offset FROM termflow.kafka_errors WHERE table_name = 'changes'"));
    sql.execute("DROP TABLE changes");
  }

  @Test
  void debeziumDefaultEncodingsAreConvertedAndUnchangedLargeValuesAreKept() throws Exception {
    broker.createTopic("encoded", 1);
    createTable(
        "encoded",
        "day date PRIMARY KEY, prices numeric[], amount numeric, seen timestamp, opens time, duration interval, details jsonb NOT NULL, photo bytea",
        "json",
        ", envelope = 'debezium'");
    String event =
        """
        {"schema":{"fields":[{"field":"after","fields":[{"field":"day","name":"io.debezium.time.Date"},
        {"field":"prices","items":{"name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"2"}}},
        {"field":"seen","name":"io.debezium.time.MicroTimestamp"},{"field":"opens","name":"io.debezium.time.Time"}]}]},
        "payload":{"op":"%s","after":{"day":%d,"prices":["BNI=",null],"amount":{"scale":3,"value":"+w=="},
        "seen":%d,"opens":30600500,"duration":93601000000,"details":"%s","photo":"AP8="}}}""";
    String unavailable = "__debezium_unavailable_value";
    produceValues(
        "encoded",
        event.formatted("c", 1, 0, unavailable),
        event.formatted("u", 2, 0, unavailable),
        event.formatted("c", 2146033979, 0, "[1]"),
        event.formatted("u", 2146033979, 1500000, unavailable));
    sql.waitForResult(
        "TABLE encoded",
        "infinity|{12.34,NULL}|-0.005|1970-01-01 00:00:01.5|08:30:00.5|26:00:01|[1]|\\x00ff");
    assertEquals(
        "0\n1",
        sql.execute(
            "SELECT first_offset FROM termflow.kafka_errors WHERE table_name = 'encoded' ORDER BY 1"));
    sql.execute("DROP TABLE encoded");
  }

  @Test
  void debeziumTruncateWithoutAPositionOrdersOnlyItsOwnPartition() throws Exception {
    for (int partitionCount = 1; partitionCount <= 2; partitionCount++) {
      String name = "truncated_" + partitionCount;
      broker.createTopic(name, partitionCount);
      createTable(name, "id integer PRIMARY KEY", "json", ", envelope = 'debezium'");
      String truncate = "{\"op\":\"t\"}";
      String insert = "{\"after\":{\"id\":%d},\"op\":\"c\"}";
      try (var producer = broker.createProducer(Map.of())) {
        for (String value : List.of(truncate, insert.formatted(1), truncate, insert.formatted(2))) {
          producer.send(new ProducerRecord<>(name, 0, null, value)).get();
        }
        sql.waitForResult("SELECT id FROM " + name, "2");
        producer.send(new ProducerRecord<>(name, partitionCount - 1, null, truncate)).get();
      }
      sql.waitForResult(
          "SELECT kind FROM termflow.kafka_errors WHERE table_name = '" + name + "'",
          partitionCount == 1 ? "" : "UNKNOWN_ORDER");
      sql.waitForResult("SELECT id FROM " + name, partitionCount == 1 ? "" : "2");
      sql.execute("DROP TABLE " + name);
    }
  }

  @Test
  void readingStartsAtOffsetOrTime() throws Exception {
    broker.createTopic("started", 1);
    Instant start = Instant.now().minusSeconds(600);
    try (var producer = broker.createProducer(Map.of())) {
      for (int index = 0; index < 4; index++) {
        producer
            .send(
                new ProducerRecord<>(
                    "started",
                    0,
                    start.plusSeconds(index).toEpochMilli(),
                    null,
                    "{\"seen\":" + index * 1000 + "}"))
            .get();
      }
    }
    String seconds = "SELECT extract(epoch FROM seen)::integer FROM started ORDER BY 1";
    for (String option :
        List.of("start_offset = 2", "start_time = '" + start.plusMillis(1500) + "'")) {
      createTable(
          "started", "seen timestamptz", "json", ", timestamp_unit = 'milliseconds', " + option);
      sql.waitForResult(seconds, "2\n3");
      sql.execute("DROP TABLE started");
    }
    createTable(
        "started",
        "seen timestamptz",
        "json",
        ", timestamp_unit = 'milliseconds', start_offset = 'latest'");
    produceValues("started", "{\"seen\":9000}");
    sql.waitForResult(seconds, "9");
    sql.execute("DROP TABLE started");
  }

  @Test
  void avroRecordsWaitForUnavailableSchemaRegistry() throws Exception {
    String schema =
        """
   {"type":"record","name":"Reading","fields":[{"name":"vehicleId","type":"int"},\
   {"name":"note","type":["null","string"]},{"name":"tags","type":{"type":"array","items":"int"}},\
   {"name":"price","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},\
   {"name":"seen","type":{"type":"long","logicalType":"timestamp-millis"}}]}""";
    var isAvailable = new AtomicBoolean();
    HttpServer registry =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        exchange -> {
          boolean isKnown = exchange.getRequestURI().getPath().equals("/schemas/ids/7");
          exchange.sendResponseHeaders(!isAvailable.get() ? 503 : isKnown ? 200 : 404, 0);
          try (var body = exchange.getResponseBody()) {
            body.write(
                (isKnown
                        ? "{\"schema\":\"" + schema.replace("\"", "\\\"") + "\"}"
                        : "{\"error_code\":40403}")
                    .getBytes(StandardCharsets.UTF_8));
          }
        });
    registry.start();
    try {
      broker.createTopic("readings", 1);
      createTable(
          "readings",
          "vehicleId integer, note text, tags jsonb, price numeric, seen timestamp",
          "avro",
          ", schema_registry_url = 'http://127.0.0.1:" + registry.getAddress().getPort() + "'");
      // Every byte is below 128, so a string carries it unchanged.
      produceValues(
          "readings",
          "\0\0\0\0\7\2\2\4ab\4\2\4\0\2\177\12",
          "\0\0\0\0\7\2\2\176",
          "\0\0\0\0\10\2",
          "{}",
          "\0\0\0\0\7\4\0\0\2\0\0");
      sql.waitForResult(
          "SELECT count(*) FROM termflow.kafka_readers WHERE last_error LIKE '%schema registry%503%'",
          "1");
      isAvailable.set(true);
      sql.waitForResult(
          "SELECT concat_ws('|', vehicleId, note, tags, price, seen) FROM readings ORDER BY 1",
          "1|ab|[1, 2]|1.27|1970-01-01 00:00:00.005\n2|[]|0.00|1970-01-01 00:00:00");
      assertEquals(
          "1\n2\n3",
          sql.execute(
              "SELECT first_offset FROM termflow.kafka_errors WHERE table_name = 'readings' ORDER BY 1"));
      sql.execute("DROP TABLE readings");
    } finally {
      registry.stop(0);
    }
  }

  @Test
  void recordsFollowAlteredColumnsAndTombstonesAreSkipped() throws Exception {
    broker.createTopic("altered", 1);
    createTable("altered", "id integer, note text NOT NULL", "json");
    produceValues("altered", null, "{\"id\":1,\"note\":\"a\"}");
    sql.waitForResult("TABLE altered", "1|a");
    sql.execute("ALTER TABLE altered ADD speed integer, DROP note");
    produceValues("altered", "{\"id\":2,\"speed\":80}");
    sql.waitForResult("SELECT id, coalesce(speed, 0) FROM altered ORDER BY id", "1|0\n2|80");
    assertEquals(
        "0",
        sql.execute("SELECT count(*) FROM termflow.kafka_errors WHERE table_name = 'altered'"));
    sql.execute("DROP TABLE altered");
  }

  @Test
  void restoredTableKeepsExpiredRecordsAndContinuesAtItsPosition() throws Exception {
    String errors =
        "SELECT kind, first_offset FROM termflow.kafka_errors WHERE table_name = 'saved' ORDER BY 2";
    broker.createTopic("saved", 1);
    createTable("saved", "id bigint", "csv");
    sql.execute("CREATE MATERIALIZED VIEW saved_total AS SELECT sum(id) FROM saved");
    produceValues("saved", "x", "1", "10");
    sql.waitForResult("TABLE saved_total", "11");
    broker
        .getAdmin()
        .deleteRecords(Map.of(new TopicPartition("saved", 0), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();

    // The second backup is that of a restored table.
    for (int round = 1; round <= 2; round++) {
      restoreSavedTable("backup-" + round);
      assertEquals("MALFORMED|0", sql.execute(errors));
      produceValues("saved", "100");
      sql.waitForResult("TABLE saved_total", round + "11");
    }
    restoreSavedTable("definitions", "--skip-kafka-rows");
    sql.waitForResult("TABLE saved_total", "210");
    assertEquals("GAP|0", sql.execute(errors));
    sql.execute("DROP TABLE saved CASCADE");
  }

  private static void restoreSavedTable(String backupName, String... backupOptions)
      throws SQLException {
    String backupDirectory = directory.resolve(backupName).toString();
    String frontend = "--frontend=" + cluster.getLayout().getSqlAddresses().getFirst();
    assertEquals(
        0,
        Commands.execute(
            new BackupCommand(),
            Stream.concat(Stream.of(backupDirectory, frontend), Stream.of(backupOptions))
                .toArray(String[]::new)));
    sql.execute("DROP TABLE saved CASCADE");
    assertEquals(0, Commands.execute(new RestoreCommand(), backupDirectory, frontend));
  }

  @Test
  void saslOverTlsReadsOnlyCommittedRecordsAndHidesSecrets() throws Exception {
    broker.createTopic("orders", 1);
    String create =
        "CREATE TABLE orders (id integer, note text) WITH (connector = 'kafka', topic = 'orders', format = 'csv', connection = 'secure')";
    for (String passwordOption :
        List.of("password=\"wrong-horse\"", "password=\"a\" 7stray9horse")) {
      writeConnectionFiles(broker.createSecureSettings(passwordOption));
      String message = assertThrows(SQLException.class, () -> sql.execute(create)).getMessage();
      assertTrue(
          message.matches("(?s).*(Authentication failed|sasl.jaas.config is missing or invalid).*")
              && !message.contains("horse"),
          message);
    }
    writeConnectionFiles(broker.createSecureSettings("password=\"" + TestBroker.PASSWORD + "\""));
    sql.execute(create);
    try (var producer =
        broker.createProducer(Map.of("transactional.id", "orders", "compression.type", "zstd"))) {
      producer.initTransactions();
      for (int id = 1; id <= 4; id++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("orders", id + ",\"a,\"\"b\"\"\"")).get();
        if (id % 2 == 1) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    // The position passes the aborted tail and the markers.
    sql.waitForResult(
        "SELECT next_offset FROM termflow.kafka_partitions WHERE table_name = 'orders'", "8");
    assertEquals("1|a,\"b\"\n3|a,\"b\"", sql.execute("SELECT * FROM orders ORDER BY id"));
    for (String frontend : FRONTENDS) {
      assertFalse(Files.readString(cluster.getLogFile(frontend)).contains("horse"));
    }
    sql.execute("DROP TABLE orders");
  }

  @Test
  void sinkRecoversFromAWrongPasswordWithoutRevealingIt() throws Exception {
    writeConnectionFiles(broker.createSecureSettings("password=\"wrong-horse\""));
    sql.execute(
        """
        CREATE TABLE parcels (id integer PRIMARY KEY);
        INSERT INTO parcels VALUES (7);
        CREATE MATERIALIZED VIEW open_parcels AS TABLE parcels;
        CREATE SINK parcels FROM open_parcels WITH (connector = 'kafka', connection = 'secure', topic = 'parcels', key = 'id')
        """);
    sql.waitForResult(
        "SELECT state, last_error LIKE '%Authentication failed%' FROM termflow.sinks", "FAILING|t");
    assertFalse(sql.execute("TABLE termflow.sinks").contains("horse"));
    writeConnectionFiles(broker.createSecureSettings("password=\"" + TestBroker.PASSWORD + "\""));
    sql.waitForResult("SELECT state, delivered_epoch > 0 FROM termflow.sinks", "RUNNING|t");
    sql.execute(
        "CREATE TABLE parcels_copy (id integer) WITH (connector = 'kafka', connection = 'secure', topic = 'parcels', format = 'json')");
    sql.waitForResult("TABLE parcels_copy", "7");
    for (String frontend : FRONTENDS) {
      assertFalse(Files.readString(cluster.getLogFile(frontend)).contains("horse"));
    }
    sql.execute("DROP TABLE parcels, parcels_copy CASCADE");
  }

  @Test
  void deletedLostAndReplacedRecordsAreReported() throws Exception {
    String errors =
        "SELECT kind, first_offset, end_offset FROM termflow.kafka_errors WHERE table_name = 'gaps' ORDER BY detected_at";
    String rows = "SELECT id FROM gaps ORDER BY id";
    broker.createTopic("gaps", 1);
    createTable("gaps", "id integer", "csv");
    produceValues("gaps", "0", "x");
    sql.waitForResult(rows, "0");
    sql.waitForResult(
        "SELECT next_offset FROM termflow.kafka_partitions WHERE table_name = 'gaps'", "2");

    FRONTENDS.forEach(frontend -> cluster.signalNode(frontend, Signal.KILL));
    produceValues("gaps", "2", "3", "4");
    broker
        .getAdmin()
        .deleteRecords(Map.of(new TopicPartition("gaps", 0), RecordsToDelete.beforeOffset(4)))
        .all()
        .get();
    for (String frontend : FRONTENDS) {
      cluster.startNode(frontend);
    }
    sql.waitForResult(rows, "0\n4");
    assertEquals("MALFORMED|1|2\nGAP|2|4", sql.execute(errors));

    broker.getAdmin().deleteTopics(List.of("gaps")).all().get();
    broker.createTopic("gaps", 1);
    produceValues("gaps", "5", "6");
    sql.waitForResult(rows, "0\n4\n5\n6");
    assertEquals("MALFORMED|1|2\nGAP|2|4\nTOPIC_REPLACED|null|null", sql.execute(errors));

    broker.kill();
    Files.write(
        broker.getPartitionDirectory("gaps", 0).resolve("0".repeat(20) + ".log"), new byte[0]);
    broker.start();
    sql.waitForResult(errors + " DESC LIMIT 1", "TRUNCATED|0|2");
    sql.execute("DROP TABLE gaps");
  }

  /** An empty partition's position is also valid in its successor, so no fetch fails. */
  @Test
  void recordsOfATopicThatReplacesAnEmptyOneCountOnce() throws Exception {
    broker.createTopic("replaced", 1);
    createTable("replaced", "id integer", "csv");
    sql.waitForResult(
        "SELECT end_offset FROM termflow.kafka_partitions WHERE table_name = 'replaced'", "0");
    broker.getAdmin().deleteTopics(List.of("replaced")).all().get();
    broker.createTopic("replaced", 1);
    produceValues("replaced", "1");
    sql.waitForResult("SELECT count(*) > 0 FROM replaced", "t");
    // Longer than the reader's metadata interval.
    Thread.sleep(3000);
    produceValues("replaced", "2");
    sql.waitForResult("SELECT max(id) FROM replaced", "2");
    assertEquals("1\n2", sql.execute("SELECT id FROM replaced ORDER BY id"));
    sql.execute("DROP TABLE replaced");
  }

  @Test
  void invalidDefinitionsAndWritesAreRefused() throws Exception {
    broker.createTopic("plain", 1);
    String servers = "bootstrap_servers = '" + broker.getAddress() + "'";
    Map.of(
            "topic = 'absent', format = 'json', " + servers,
            "55000",
            "topic = 'plain', format = 'avro', " + servers,
            "22023",
            "topic = 'plain', format = 'json'",
            "22023",
            "topic = 'plain', format = 'json', connection = '../secure'",
            "22023",
            "topic = 'plain', format = 'json', connection = 'absent'",
            "F0000",
            "topic = 'plain', format = 'json', password = 'x', " + servers,
            "22023")
        .forEach(
            (options, sqlState) ->
                assertEquals(
                    sqlState,
                    assertThrows(
                            SQLException.class,
                            () ->
                                sql.execute(
                                    "CREATE TABLE plain (id integer) WITH (connector = 'kafka', "
                                        + options
                                        + ")"))
                        .getSQLState(),
                    options));
    createTable("plain", "id integer", "json");
    assertEquals(
        "42809",
        assertThrows(SQLException.class, () -> sql.execute("INSERT INTO plain VALUES (1)"))
            .getSQLState());
    sql.execute("DROP TABLE plain");
  }

  @Test
  void workersLackKafkaAndPrometheusLibraries() throws IOException {
    String command =
        Files.readString(
            Path.of("/proc/" + cluster.findProcess("worker-0").orElseThrow().id() + "/cmdline"));
    assertTrue(command.contains("netty"));
    assertFalse(
        Pattern.compile("kafka-clients|prometheus|jackson-databind|snappy|lz4")
            .matcher(command)
            .find(),
        command);
  }

  @Test
  void readsRecordsThatAreLargeOnlyAfterDecompression() throws Exception {
    broker.createTopic("compressed", 2);
    try (var producer = broker.createProducer(Map.of("compression.type", "zstd"))) {
      for (int id = 0; id < 600; id++) {
        String padding = "x".repeat(900_000);
        producer.send(
            new ProducerRecord<>(
                "compressed",
                id % 3 == 0 ? padding + id : null,
                "{\"id\": %d, \"padding\": \"%s\"}".formatted(id, id % 3 == 0 ? "" : padding)));
      }
    }
    createTable("compressed", "id bigint NOT NULL", "json");
    sql.waitForResult("SELECT count(*), count(DISTINCT id) FROM compressed", "600|600");
  }

  private static void createTable(String name, String columns, String format) throws SQLException {
    createTable(name, columns, format, "");
  }

  /** The tests in tests/kafka cover the default, on_error = 'stop'. */
  private static void createTable(String name, String columns, String format, String options)
      throws SQLException {
    sql.execute(
        "CREATE TABLE %1$s (%2$s) WITH (connector = 'kafka', topic = '%1$s', format = '%3$s', bootstrap_servers = '%4$s', on_error = 'skip'%5$s)"
            .formatted(name, columns, format, broker.getAddress(), options));
  }

  private static void writeConnectionFiles(String content) throws IOException {
    for (String frontend : FRONTENDS) {
      Files.writeString(
          Files.createDirectories(cluster.getNodeDirectory(frontend).resolve("kafka"))
              .resolve("secure.properties"),
          content);
    }
  }

  private static void produceValues(String topic, String... values) throws Exception {
    try (var producer = broker.createProducer(Map.of())) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(topic, value)).get();
      }
    }
  }

  private static void produceEvents(AtomicLong sentCount, AtomicBoolean isFinished) {
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      while (!isFinished.get()) {
        for (int index = 0; index < 50; index++) {
          long id = sentCount.getAndIncrement();
          producer.send(
              new ProducerRecord<>(
                  "events",
                  "key-" + id,
                  id % MALFORMED_INTERVAL == 0
                      ? "{\"id\": \"x" + id + "\"}"
                      : "{\"id\": " + id + "}"));
        }
        producer.flush();
        LockSupport.parkNanos(10_000_000);
      }
    }
  }
}
