package io.termflow.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.cli.cluster.Ports;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka broker in its own process, with a plaintext listener and one for SASL over TLS. */
final class TestBroker implements AutoCloseable {
  static final String PASSWORD = "correct-horse-7";
  private static final String KEYSTORE_PASSWORD = "keystore-password";

  private final Path directory;
  private final int port = Ports.findFreeRange(3);
  private final Admin admin;
  private Process process;

  TestBroker(Path directory) throws Exception {
    this.directory = Files.createDirectories(directory);
    assertEquals(
        0,
        startTool(
                "keytool",
                "-genkeypair",
                "-alias",
                "broker",
                "-keyalg",
                "EC",
                "-dname",
                "CN=broker",
                "-ext",
                "SAN=ip:127.0.0.1",
                "-keystore",
                "broker.p12",
                "-storepass",
                KEYSTORE_PASSWORD)
            .waitFor());
    Files.writeString(
        directory.resolve("server.properties"),
        """
        process.roles=broker,controller
        node.id=1
        controller.quorum.voters=1@127.0.0.1:%3$d
        controller.listener.names=CONTROLLER
        listeners=PLAINTEXT://127.0.0.1:%1$d,SASL_SSL://127.0.0.1:%2$d,CONTROLLER://127.0.0.1:%3$d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_reader="%4$s";
        ssl.keystore.location=broker.p12
        ssl.keystore.password=%5$s
        log.dirs=data
        log.segment.delete.delay.ms=0
        log.cleaner.dedupe.buffer.size=2097152
        log.cleaner.backoff.ms=200
        auto.create.topics.enable=false
        broker.heartbeat.interval.ms=500
        broker.session.timeout.ms=4000
        offsets.topic.replication.factor=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        """
            .formatted(port, port + 1, port + 2, PASSWORD, KEYSTORE_PASSWORD));
    assertEquals(
        0,
        startJava(
                "kafka.tools.StorageTool",
                "format",
                "-t",
                "A" + Uuid.randomUuid().toString().substring(1),
                "-c",
                "server.properties")
            .waitFor());
    start();
    admin = Admin.create(Map.of("bootstrap.servers", getAddress()));
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  Admin getAdmin() {
    return admin;
  }

  Path getPartitionDirectory(String topic, int partition) {
    return directory.resolve("data/" + topic + "-" + partition);
  }

  /**
   * Returns a connection file for the listener with SASL over TLS; {@code passwordOption} is JAAS
   * text.
   */
  String createSecureSettings(String passwordOption) throws Exception {
    KeyStore keys =
        KeyStore.getInstance(
            directory.resolve("broker.p12").toFile(), KEYSTORE_PASSWORD.toCharArray());
    return """
        bootstrap.servers=127.0.0.1:%d
        security.protocol=SASL_SSL
        sasl.mechanism=PLAIN
        sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="reader" %s;
        ssl.truststore.type=PEM
        ssl.truststore.certificates=-----BEGIN CERTIFICATE----- %s -----END CERTIFICATE-----
        isolation.level=read_uncommitted
        """
        .formatted(
            port + 1,
            passwordOption,
            Base64.getEncoder().encodeToString(keys.getCertificate("broker").getEncoded()));
  }

  void createTopic(String name, int partitionCount) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1))).all().get();
  }

  KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    Map<String, Object> settings =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                getAddress(),
                "metadata.max.age.ms",
                500,
                "delivery.timeout.ms",
                300_000,
                // A new partition can refuse the first of several batches in flight, which is then
                // out of sequence on every retry.
                "max.in.flight.requests.per.connection",
                1,
                "max.block.ms",
                300_000));
    settings.putAll(overrides);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  void start() throws IOException {
    process = startJava("kafka.Kafka", "server.properties");
  }

  void kill() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Override
  public void close() throws InterruptedException {
    admin.close(Duration.ZERO);
    kill();
  }

  private Process startJava(String... arguments) throws IOException {
    return startTool(
        "java",
        Stream.concat(
                Stream.of(
                    "-Xmx512m",
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    "-cp",
                    System.getProperty("java.class.path")),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  private Process startTool(String name, String... arguments) throws IOException {
    return new ProcessBuilder(
            Stream.concat(
                    Stream.of(Path.of(System.getProperty("java.home"), "bin", name).toString()),
                    Stream.of(arguments))
                .toList())
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(directory.resolve("broker.log").toFile()))
        .start();
  }
}
