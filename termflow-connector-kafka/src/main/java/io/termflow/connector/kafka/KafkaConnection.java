package io.termflow.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.core.budget.Budget;
import io.termflow.formats.JsonConverter;
import io.termflow.formats.MemberHistory;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** The clients of one table. */
final class KafkaConnection {
  private static final int METADATA_TIMEOUT_MILLIS = 5000;

  /**
   * The consumer's objects for this many records stay in the processor's cache until they are
   * parsed.
   */
  static final int POLL_RECORD_COUNT = 512;

  private static final int MIN_FETCH_BYTES = 16 << 10;
  private static final int MAX_FETCH_BYTES = 16 << 20;

  /** A consumer receives a broker's next response while the previous one is being parsed. */
  private static final int RESPONSES_PER_BROKER = 2;

  private final KafkaSource source;
  private final ClientSettings client;
  private final Properties settings = new Properties();
  private final PollLimiter pollLimiter;
  private final MetadataObserver metadataObserver;

  /** The memory for the fetch responses of all readers: an eighth of the frontend's heap. */
  private final long totalFetchBytes;

  /** How many brokers can lead partitions at a time, as of the latest {@link #describeTopic}. */
  private volatile long brokerCount = 1;

  private Map<String, JsonNode> prefetchedResponses = new HashMap<>();
  private @Nullable SchemaRegistry schemaRegistry;

  /** Reads the connection file, if {@code source} names one, from {@code directory}. */
  KafkaConnection(KafkaSource source, Path directory, Budget budget) {
    pollLimiter = new PollLimiter(budget.createReservation("kafka_records"));
    metadataObserver = new MetadataObserver(pollLimiter);
    this.source = source;
    totalFetchBytes = budget.getCapacityBytes() / 16 * 3;
    settings.putAll(
        Map.of(
            "client.id",
            "termflow",
            "enable.metrics.push",
            "false",
            "max.poll.records",
            Integer.toString(POLL_RECORD_COUNT),
            "receive.buffer.bytes",
            "-1",
            "fetch.max.bytes",
            Integer.toString(MAX_FETCH_BYTES)));
    client = new ClientSettings(source.bootstrapServers(), source.connection(), directory);
    settings.putAll(client.getProperties());
    // Exactly-once input depends on these, so a file cannot override them.
    settings.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "none",
            "enable.auto.commit",
            "false",
            "allow.auto.create.topics",
            "false"));
    settings.remove("group.id");
  }

  /** Returns null for a text format. */
  @Nullable JsonConverter createJsonConverter(Relation.Table table, MemberHistory memberHistory) {
    SchemaRegistry registry = getSchemaRegistry();
    return registry == null ? null : new AvroConverter(table, registry::getSchema, memberHistory);
  }

  /** See {@link SchemaRegistry#setPrefetchedResponses}. */
  void setPrefetchedResponses(Map<String, JsonNode> responses) {
    prefetchedResponses = responses;
  }

  /** Requests {@code path} for the next converter. Throws only if the registry times out. */
  void prefetchSchema(String path) {
    Objects.requireNonNull(getSchemaRegistry()).prefetchResponse(path);
  }

  /** Returns null for a text format. */
  @Nullable SchemaRegistry getSchemaRegistry() {
    if (schemaRegistry == null && source.format() == KafkaSource.Format.AVRO) {
      schemaRegistry = createSchemaRegistry();
    }
    return schemaRegistry;
  }

  private SchemaRegistry createSchemaRegistry() {
    SchemaRegistry registry =
        client.createSchemaRegistry(source.schemaRegistryUrl(), source.topic());
    registry.setPrefetchedResponses(prefetchedResponses);
    return registry;
  }

  /** {@code leaders} returns the leader of a partition, or null. */
  LeaderClient createLeaderClient(Function<Integer, @Nullable Node> leaders) {
    return new LeaderClient(new AdminClientConfig(settings), source.topic(), leaders);
  }

  Admin createAdmin() {
    return Admin.create(settings);
  }

  /**
   * Returns the {@code fetch.max.bytes} of one of the frontend's {@code readerCount} readers. Only
   * a new consumer can apply another value, so the count is rounded up to a power of two.
   */
  int computeMaxFetchBytes(int readerCount) {
    long shareCount = Long.highestOneBit(2L * Math.max(1, readerCount) - 1);
    long shareBytes = totalFetchBytes / (shareCount * brokerCount * RESPONSES_PER_BROKER);
    int configuredBytes =
        (Integer)
            ConfigDef.parseType(
                "fetch.max.bytes", settings.getProperty("fetch.max.bytes"), ConfigDef.Type.INT);
    return (int) Math.min(configuredBytes, Math.max(MIN_FETCH_BYTES, shareBytes));
  }

  /** {@code maxRecordCount} lowers the records per poll, unless it is null. */
  KafkaConsumer<ByteBuffer, ByteBuffer> createConsumer(
      @Nullable Integer maxRecordCount, int maxFetchBytes) {
    Properties consumerSettings = new Properties();
    consumerSettings.putAll(settings);
    consumerSettings.put("fetch.max.bytes", Integer.toString(maxFetchBytes));
    if (maxRecordCount != null) {
      consumerSettings.put("max.poll.records", maxRecordCount.toString());
    }
    return new KafkaConsumer<>(consumerSettings, metadataObserver, pollLimiter);
  }

  /** Returns a consumer whose polls have one record, and so need no memory reservation. */
  KafkaConsumer<ByteBuffer, ByteBuffer> createLookupConsumer() {
    Properties consumerSettings = new Properties();
    consumerSettings.putAll(settings);
    consumerSettings.putAll(Map.of("max.poll.records", "1", "max.partition.fetch.bytes", "16384"));
    return new KafkaConsumer<>(
        consumerSettings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
  }

  /** See {@link PollLimiter#beginPoll}. */
  void beginPoll(long unstoredBytes) {
    pollLimiter.beginPoll(unstoredBytes);
  }

  /** See {@link PollLimiter#tryReserveRows}. */
  boolean tryReserveRows(long decodedBytes) {
    return pollLimiter.tryReserveRows(decodedBytes);
  }

  /** Returns whether the consumer has updated its metadata since the previous call. */
  boolean pollMetadataUpdate() {
    return metadataObserver.pollUpdate();
  }

  CompletableFuture<TopicDescription> describeTopic(Admin admin) {
    return admin
        .describeTopics(
            List.of(source.topic()), new DescribeTopicsOptions().timeoutMs(METADATA_TIMEOUT_MILLIS))
        .allTopicNames()
        .toCompletionStage()
        .toCompletableFuture()
        .thenApply(
            topics -> {
              TopicDescription topic = Objects.requireNonNull(topics.get(source.topic()));
              brokerCount = countBrokers(topic);
              return topic;
            });
  }

  private static long countBrokers(TopicDescription topic) {
    long replicaBrokerCount =
        topic.partitions().stream()
            .flatMap(partition -> partition.replicas().stream())
            .map(Node::id)
            .distinct()
            .count();
    return Math.max(1, Math.min(replicaBrokerCount, topic.partitions().size()));
  }

  /** See {@link ClientSettings#describeFailure}. */
  String describeFailure(Throwable failure) {
    return client.describeFailure(failure);
  }
}
