package io.termflow.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.formats.JsonConverter;
import io.termflow.formats.MemberHistory;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * The client settings of one table. Secrets exist only here, read from a file of the frontend. That
 * file also names the brokers, so no SQL statement can direct its secrets to another server.
 */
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

  private static final Pattern SECRET_KEY =
      Pattern.compile(".*(password|secret|jaas|user\\.info|keystore\\.key).*");

  private final KafkaSource source;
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
    if (source.bootstrapServers() != null) {
      settings.put("bootstrap.servers", source.bootstrapServers());
    } else {
      Path file = directory.resolve(source.connection() + ".properties");
      try (Reader reader = Files.newBufferedReader(file)) {
        settings.load(reader);
      } catch (IOException | IllegalArgumentException failure) {
        throw new TermflowException(
            SqlState.CONFIG_FILE_ERROR,
            "cannot read Kafka connection \""
                + source.connection()
                + "\" from "
                + file
                + ": "
                + failure.getClass().getSimpleName());
      }
    }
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
    String url = settings.getProperty("schema.registry.url", source.schemaRegistryUrl());
    if (url == null) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "Kafka connection \"" + source.connection() + "\" has no schema.registry.url");
    }
    SchemaRegistry registry =
        new SchemaRegistry(url, settings.getProperty("basic.auth.user.info"), source.topic());
    registry.setPrefetchedResponses(prefetchedResponses);
    return registry;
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

  /** Returns the messages of {@code failure} and its causes, without any secret of the settings. */
  String describeFailure(Throwable failure) {
    Set<String> messages = new LinkedHashSet<>();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof org.apache.kafka.common.errors.TimeoutException) {
        messages.add(
            "no broker of " + settings.getProperty("bootstrap.servers") + " answers in time");
      } else if (cause.getCause() == null
          || cause instanceof KafkaException
          || cause instanceof TermflowException) {
        messages.add(
            Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName()));
      }
    }
    String message = String.join(": ", messages);
    if (message.contains("JAAS")) {
      // The parser's errors quote the token at which it stopped, which can be a part of a password.
      return "sasl.jaas.config is missing or invalid in connection \"" + source.connection() + "\"";
    }
    for (String key : settings.stringPropertyNames()) {
      if (SECRET_KEY.matcher(key).matches()) {
        for (String token : settings.getProperty(key).split("[\\s\"';=]+", -1)) {
          message =
              token.length() < 3 || token.matches("username|password|required")
                  ? message
                  : message.replace(token, "***");
        }
      }
    }
    return message;
  }
}
