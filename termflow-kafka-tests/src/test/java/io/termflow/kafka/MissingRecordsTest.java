package io.termflow.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Ports;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that a broker loses or compacts, and rows that a truncate event deletes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class MissingRecordsTest {
  private static final String FRONTEND = "frontend-0";
  private static final String UNAVAILABLE = "__debezium_unavailable_value";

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
            ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), Ports.findFreeRange(1), false));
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
  void recordsAndErrorsAtReusedOffsetsCountAfterEachTruncation() throws Exception {
    broker.createTopic("reused", 1);
    createTable("reused", "id integer", ", on_error = 'skip'");
    sendRecord("reused", 0, null, "{\"id\":1}");
    Path segment = broker.getPartitionDirectory("reused", 0).resolve("0".repeat(20) + ".log");
    long syncedBytes = Files.size(segment);
    for (int id = 2; id <= 4; id++) {
      sendRecord("reused", 0, null, "malformed " + id);
      sendRecord("reused", 0, null, "{\"id\":" + id + "}");
      if (id > 2) {
        cluster.startNode(FRONTEND);
      }
      sql.waitForResult("SELECT count(*), max(id) FROM reused", id + "|" + id);
      if (id < 4) {
        cluster.signalNode(FRONTEND, Signal.KILL);
        broker.kill();
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
          file.truncate(syncedBytes);
        }
        broker.start();
      }
    }
    assertEquals(
        "MALFORMED|1|2\nTRUNCATED|1|3\nMALFORMED|1|2\nTRUNCATED|1|3\nMALFORMED|1|2",
        sql.execute(selectErrors("reused")));
  }

  @Test
  void compactedRecordsAndTombstonesAreReported() throws Exception {
    Map<String, String> settings =
        Map.of(
            "cleanup.policy", "compact",
            "segment.ms", "1",
            "min.cleanable.dirty.ratio", "0",
            "delete.retention.ms", "1");
    broker
        .getAdmin()
        .createTopics(List.of(new NewTopic("compacted", 1, (short) 1).configs(settings)))
        .all()
        .get();
    createTable("compacted", "id integer PRIMARY KEY", ", on_error = 'skip'");
    sql.execute("ALTER TABLE compacted RENAME TO keyed");
    createTable("compacted", "id integer", ", on_error = 'skip'");
    sendRecord("compacted", 0, "1", "{\"id\":1}");
    sql.waitForResult("TABLE keyed UNION ALL TABLE compacted", "1\n1");

    cluster.signalNode(FRONTEND, Signal.KILL);
    sendRecord("compacted", 0, "1", "{\"id\":1}");
    sendRecord("compacted", 0, "1", null);
    int nextId = 2;
    do {
      sendRecord("compacted", 0, String.valueOf(nextId), "{\"id\":" + nextId++ + "}");
      Thread.sleep(300);
    } while (readFirstOffset("compacted") < 3);
    cluster.startNode(FRONTEND);
    sql.waitForResult(selectErrors("compacted"), "GAP|1|3");
    sql.waitForResult(selectErrors("keyed"), "GAP|1|3");
    sql.execute("DROP TABLE compacted, keyed");
  }

  @Test
  void truncateDeletesExactlyTheEarlierChangesOfAllPartitions() throws Exception {
    broker.createTopic("changes", 3);
    createTable("changes", "id integer PRIMARY KEY", ", envelope = 'debezium'");
    String ids = "SELECT string_agg(id::text, ',' ORDER BY id) FROM changes";
    // Each id is its event's position in the source. Partition 1 is ahead, and 2 is behind.
    sendInsert(0, 1);
    sendInsert(1, 2);
    sendInsert(1, 11);
    sql.waitForResult(ids, "1,2,11");
    sendRecord("changes", 0, null, "{\"op\":\"t\",\"source\":{\"lsn\":10}}");
    sendInsert(0, 12);
    sql.waitForResult(ids, "11,12");

    cluster.signalNode(FRONTEND, Signal.KILL);
    cluster.startNode(FRONTEND);
    sendInsert(2, 3);
    sendRecord("changes", 2, null, "{\"op\":\"t\",\"source\":{\"lsn\":10}}");
    sendInsert(2, 13);
    sql.waitForResult(ids, "11,12,13");

    sendInsert(0, 21);
    sql.waitForResult(ids, "11,12,13,21");
    sendRecord("changes", 1, null, "{\"op\":\"t\",\"source\":{\"lsn\":20}}");
    sendInsert(1, 22);
    sql.waitForResult(ids, "21,22");
    assertEquals("", sql.execute(selectErrors("changes")));
  }

  @Test
  void truncateKeepsLaterChangesThatKafkaHasDeleted() throws Exception {
    broker.createTopic("expired", 3);
    createTable("expired", "id integer PRIMARY KEY", ", envelope = 'debezium'");
    String insert = "{\"op\":\"c\",\"after\":{\"id\":%1$d},\"source\":{\"lsn\":%1$d}}";
    sendRecord("expired", 1, null, insert.formatted(1));
    sql.waitForResult("TABLE expired", "1");
    sendRecord("expired", 1, null, insert.formatted(11));
    sendRecord("expired", 2, null, insert.formatted(12));
    sql.waitForResult("SELECT count(*) FROM expired", "3");
    for (int partition = 1; partition <= 2; partition++) {
      broker
          .getAdmin()
          .deleteRecords(
              Map.of(new TopicPartition("expired", partition), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
    }
    sendRecord("expired", 0, null, "{\"op\":\"t\",\"source\":{\"lsn\":10}}");
    sql.waitForResult("TABLE expired ORDER BY id", "11\n12");
    assertEquals("", sql.execute(selectErrors("expired")));
    sql.execute("DROP TABLE expired");
  }

  @Test
  void mysqlStatementsThatWaitedForALockKeepTheirBinlogOrder() throws Exception {
    broker.createTopic("locked", 2);
    createTable("locked", "id integer PRIMARY KEY", ", envelope = 'debezium'");
    String event =
        """
        {"op":"%s","after":{"id":%2$d},"ts_ms":900000,
        "source":{"file":"binlog.000001","pos":%2$d,"ts_ms":%3$d}}""";
    sendRecord("locked", 0, null, event.formatted("t", 2, 500_000));
    sendRecord("locked", 0, null, event.formatted("c", 3, 900_000));
    sql.waitForResult("TABLE locked", "3");
    sendRecord("locked", 1, null, event.formatted("c", 1, 800_000));
    sendRecord("locked", 1, null, event.formatted("c", 4, 100_000));
    sendRecord("locked", 1, null, event.formatted("c", 5, 900_000));
    sql.waitForResult("SELECT max(id) FROM locked", "5");
    assertEquals("3\n4\n5", sql.execute("SELECT id FROM locked ORDER BY 1"));
    sql.execute("DROP TABLE locked");
  }

  @Test
  void keyChangesKeepOmittedValuesThroughReusedKeysAndAFailure() throws Exception {
    broker.createTopic("moved", 3);
    // Each change moves a row to the only free key.
    List<String> notes =
        new ArrayList<>(IntStream.range(0, 10).mapToObj(id -> "note" + id).toList());
    int freeId = 0;
    try (var producer = broker.createProducer(Map.of())) {
      for (int id = 1; id < notes.size(); id++) {
        var _ = producer.send(createEvent("moved", "c", id, notes.get(id), 0));
      }
      var random = new Random(1);
      for (int lsn = 1; lsn <= 150; lsn++) {
        int id = (freeId + 1 + random.nextInt(notes.size() - 1)) % notes.size();
        for (var record :
            createKeyChange("moved", id, freeId, lsn % 4 == 0 ? notes.get(id) : UNAVAILABLE, lsn)) {
          var _ = producer.send(record);
        }
        Collections.swap(notes, id, freeId);
        freeId = id;
      }
      var _ = producer.send(createEvent("moved", "c", freeId, notes.get(freeId), 151));
    }
    createTable(
        "moved",
        "id integer PRIMARY KEY, note text NOT NULL, lsn integer",
        ", envelope = 'debezium'");
    sql.waitForResult("SELECT 1 FROM moved WHERE lsn > 10 LIMIT 1", "1");
    cluster.signalNode(FRONTEND, Signal.KILL);
    cluster.startNode(FRONTEND);
    sql.waitForResult("SELECT note FROM moved ORDER BY id", String.join("\n", notes));
    assertEquals("", sql.execute(selectErrors("moved")));
    sql.execute("DROP TABLE moved");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyChangeKeepsOmittedValueIfOneEventIsLate(boolean isDeletionLate) throws Exception {
    String name = "late_" + isDeletionLate;
    broker.createTopic(name, 3);
    createTable(name, "id integer PRIMARY KEY, note text", ", envelope = 'debezium'");
    try (var producer = broker.createProducer(Map.of())) {
      var _ = producer.send(createEvent(name, "c", 1, "moved", 1));
      var change = createKeyChange(name, 1, 2, UNAVAILABLE, 2);
      var oldPartition =
          List.of(change.get(0), change.get(1), createEvent(name, "c", 1, "reused", 3));
      var newPartition = List.of(change.get(2));
      for (var record : isDeletionLate ? newPartition : oldPartition) {
        producer.send(record).get();
      }
      sql.waitForResult(
          "SELECT sum(next_offset) FROM termflow.kafka_partitions WHERE table_name = '"
              + name
              + "'",
          isDeletionLate ? "2" : "4");
      assertEquals(isDeletionLate ? "1|moved" : "1|reused", sql.execute("TABLE " + name));
      for (var record : isDeletionLate ? oldPartition : newPartition) {
        producer.send(record).get();
      }
    }
    sql.waitForResult("SELECT * FROM " + name + " ORDER BY id", "1|reused\n2|moved");
    assertEquals("", sql.execute(selectErrors(name)));
    sql.execute("DROP TABLE " + name);
  }

  @Test
  void keyChangeKeepsOmittedValueIfColumnsChangeBeforeItsCreation() throws Exception {
    broker.createTopic("widened", 3);
    createTable(
        "widened", "id integer PRIMARY KEY, note text, lsn integer", ", envelope = 'debezium'");
    sql.execute("ALTER TABLE widened ADD height integer");
    try (var producer = broker.createProducer(Map.of())) {
      var change = createKeyChange("widened", 1, 2, UNAVAILABLE, 2);
      for (var record :
          List.of(
              createEvent("widened", "c", 1, "moved", 1),
              change.get(0),
              change.get(1),
              createEvent("widened", "c", 1, "reused", 3))) {
        producer.send(record).get();
      }
      sql.waitForResult("SELECT id, note FROM widened", "1|reused");
      sql.execute("ALTER TABLE widened ADD weight integer, ADD label text, DROP lsn");
      producer.send(change.get(2)).get();
    }
    sql.waitForResult(
        "SELECT sum(next_offset) FROM termflow.kafka_partitions WHERE table_name = 'widened'", "5");
    assertEquals("", sql.execute(selectErrors("widened")));
    sql.waitForResult("SELECT id, note FROM widened ORDER BY id", "1|reused\n2|moved");
    sql.execute("DROP TABLE widened");
  }

  @Test
  void keyChangeWithoutHeadersSpansTwoPolls() throws Exception {
    broker.createTopic("split", 1);
    try (var producer = broker.createProducer(Map.of())) {
      producer.send(createEvent("split", "c", 3, "moved", 1)).get();
      producer.send(createEvent("split", "d", 3, "", 2)).get();
      createTable("split", "id integer PRIMARY KEY, note text", ", envelope = 'debezium'");
      sql.waitForResult(
          "SELECT next_offset FROM termflow.kafka_partitions WHERE table_name = 'split'", "2");
      producer.send(createEvent("split", "c", 6, UNAVAILABLE, 2)).get();
    }
    sql.waitForResult("TABLE split", "6|moved");
    sql.execute("DROP TABLE split");
  }

  private static List<ProducerRecord<String, String>> createKeyChange(
      String topic, int oldId, int newId, String note, int lsn) {
    var deletion = createEvent(topic, "d", oldId, "", lsn);
    var creation = createEvent(topic, "c", newId, note, lsn);
    deletion.headers().add("__debezium.newkey", creation.key().getBytes(StandardCharsets.UTF_8));
    creation.headers().add("__debezium.oldkey", deletion.key().getBytes(StandardCharsets.UTF_8));
    return List.of(
        deletion,
        new ProducerRecord<String, String>(
            topic, deletion.partition(), deletion.key(), null, deletion.headers()),
        creation);
  }

  private static ProducerRecord<String, String> createEvent(
      String topic, String operation, int id, String note, int lsn) {
    return new ProducerRecord<>(
        topic,
        id % 3,
        "{\"id\":" + id + "}",
        """
        {"op":"%s","%s":{"id":%d,"note":"%s","lsn":%d},"source":{"lsn":%d}}"""
            .formatted(
                operation,
                operation.equals("d") ? "before" : "after",
                id,
                note,
                operation.equals("d") ? 0 : lsn,
                lsn));
  }

  private static void sendInsert(int partition, int id) throws Exception {
    sendRecord(
        "changes",
        partition,
        null,
        "{\"op\":\"c\",\"after\":{\"id\":%1$d},\"source\":{\"lsn\":%1$d}}".formatted(id));
  }

  private static long readFirstOffset(String topic) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", broker.getAddress()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      consumer.seekToBeginning(consumer.assignment());
      var records = consumer.poll(Duration.ofSeconds(10));
      return records.isEmpty() ? -1 : records.iterator().next().offset();
    }
  }

  private static String selectErrors(String table) {
    return "SELECT kind, first_offset, end_offset FROM termflow.kafka_errors WHERE table_name = '"
        + table
        + "' ORDER BY detected_at";
  }

  private static void createTable(String name, String columns, String options) throws SQLException {
    sql.execute(
        "CREATE TABLE %1$s (%2$s) WITH (connector = 'kafka', topic = '%1$s', format = 'json', bootstrap_servers = '%3$s'%4$s)"
            .formatted(name, columns, broker.getAddress(), options));
  }

  private static void sendRecord(String topic, int partition, String key, String value)
      throws Exception {
    try (var producer = broker.createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, partition, key, value)).get();
    }
  }
}
