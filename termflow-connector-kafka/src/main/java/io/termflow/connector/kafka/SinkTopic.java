package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.FeatureVersion;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * The topic of a sink, and the progress that is stored with it. The progress is the metadata of an
 * offset in a consumer group of the sink's own. Unlike a shared progress topic, that needs no scan,
 * and no other sink's open transaction hides it.
 */
final class SinkTopic implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int MAX_METADATA_ATTEMPTS = 100;
  private static final long METADATA_RETRY_NANOS = 50_000_000;

  /** A stored progress waits for the markers of the transaction that has written it. */
  private static final int PROGRESS_TIMEOUT_MILLIS = 30_000;

  private static final Pattern METADATA_FORMAT =
      Pattern.compile("topic=(\\S+) partitions=([1-9]\\d{0,8}) (keys=exact )?(.*)");

  private final SinkContext context;
  private final SinkOptions options;
  private final ClientSettings settings;
  private final Admin admin;
  private String topicId = "";

  /** The count at the sink's start, so that added partitions move no key. */
  private int partitionCount;

  private boolean hasExactKeys = FeatureVersion.isActive(2);

  /** Null until the topic exists. The producer's thread reads it too. */
  private volatile @Nullable DeliveredRecords records;

  SinkTopic(SinkContext context) {
    this.context = context;
    options = SinkOptions.parseOptions(context.sink().options());
    settings = options.loadSettings(context.node());
    admin =
        callBrokers(
            () ->
                Admin.create(
                    createProperties(
                        Map.of("request.timeout.ms", Integer.toString(TIMEOUT_MILLIS)))));
  }

  SinkOptions getOptions() {
    return options;
  }

  SchemaRegistry createSchemaRegistry() {
    return settings.createSchemaRegistry(options.schemaRegistryUrl(), options.topic());
  }

  int getPartitionCount() {
    return partitionCount;
  }

  /** Returns false if the topic can have keys of this sink whose coordinates are rounded. */
  boolean hasExactKeys() {
    return hasExactKeys;
  }

  /** The connection file overrides {@code defaults}. */
  Properties createProperties(Map<String, String> defaults) {
    Properties properties = new Properties();
    properties.putAll(
        Map.of("client.id", "termflow-sink-" + context.sinkId(), "enable.metrics.push", "false"));
    properties.putAll(defaults);
    properties.putAll(settings.getProperties());
    return properties;
  }

  /** A sink that is created again under its name thus fences the writers of the dropped one. */
  String getTransactionalId() {
    return "termflow-"
        + HexFormat.of().toHexDigits(context.clusterId())
        + "-"
        + context.sink().name();
  }

  String getGroupId() {
    return "termflow-"
        + HexFormat.of().toHexDigits(context.clusterId())
        + "-sink-"
        + context.sinkId();
  }

  /**
   * Kafka selects a group's coordinator by the id's {@link String#hashCode}, which is equal for
   * "sink" and "tJnk". One request therefore reads both groups, from one log.
   */
  private String getProbeGroupId() {
    return getGroupId().replace("sink", "tJnk");
  }

  /** Returns null if the topic does not exist. */
  @Nullable TopicDescription findTopic() {
    try {
      return await(
              admin
                  .describeTopics(
                      List.of(options.topic()),
                      new DescribeTopicsOptions().timeoutMs(TIMEOUT_MILLIS))
                  .allTopicNames())
          .get(options.topic());
    } catch (UnknownTopicOrPartitionException _) {
      return null;
    }
  }

  /** Follows the fencing. Stops the sink if the topic has lost some of its records. */
  @Nullable String readProgress() {
    Map<TopicPartition, OffsetAndMetadata> positions = readCurrentOffsets();
    OffsetAndMetadata stored = positions.get(getProgressPartition());
    if (stored == null) {
      return null;
    }
    Matcher fields = METADATA_FORMAT.matcher(stored.metadata());
    if (!fields.matches()) {
      return stored.metadata();
    }
    topicId = fields.group(1);
    partitionCount = Integer.parseInt(fields.group(2));
    hasExactKeys = fields.group(3) != null;
    records =
        new DeliveredRecords(
            this, admin, listPartitions(checkTopic().partitions().size()), positions);
    return fields.group(4);
  }

  /**
   * A former coordinator of the group answers from its old state. So this commits a random offset
   * in the probe group, and accepts only a response that has it.
   */
  private Map<TopicPartition, OffsetAndMetadata> readCurrentOffsets() {
    Map<TopicPartition, OffsetAndMetadata> probe =
        findTopic() == null
            ? Map.of()
            : Map.of(
                getProgressPartition(), new OffsetAndMetadata(0, UUID.randomUUID().toString()));
    if (!probe.isEmpty()) {
      await(
          admin
              .alterConsumerGroupOffsets(
                  getProbeGroupId(),
                  probe,
                  new AlterConsumerGroupOffsetsOptions().timeoutMs(TIMEOUT_MILLIS))
              .all());
    }
    ListConsumerGroupOffsetsResult offsets =
        admin.listConsumerGroupOffsets(
            Map.of(
                getGroupId(),
                new ListConsumerGroupOffsetsSpec(),
                getProbeGroupId(),
                new ListConsumerGroupOffsetsSpec()),
            new ListConsumerGroupOffsetsOptions()
                .requireStable(true)
                .timeoutMs(PROGRESS_TIMEOUT_MILLIS));
    if (!await(offsets.partitionsToOffsetAndMetadata(getProbeGroupId()))
        .entrySet()
        .containsAll(probe.entrySet())) {
      throw new KafkaException("a former coordinator of the sink's consumer group has answered");
    }
    return await(offsets.partitionsToOffsetAndMetadata(getGroupId()));
  }

  /** Creates the topic, unless it exists or the sink has a progress in it. */
  void prepareTopic() {
    if (records != null) {
      return;
    }
    TopicDescription topic = findTopic();
    if (topic != null) {
      topicId = topic.topicId().toString();
      partitionCount = topic.partitions().size();
      awaitLeaders();
      return;
    }
    var created =
        admin.createTopics(
            List.of(
                new NewTopic(
                        options.topic(),
                        Optional.ofNullable(options.partitionCount()),
                        Optional.empty())
                    .configs(
                        options.envelope() == SinkOptions.Envelope.UPSERT
                            ? Map.of("cleanup.policy", "compact")
                            : Map.of())));
    topicId = await(created.topicId(options.topic())).toString();
    partitionCount = await(created.numPartitions(options.topic()));
    awaitLeaders();
  }

  /**
   * A new partition can refuse a producer's first batch and accept its second. The first is then
   * out of sequence until it expires.
   */
  private void awaitLeaders() {
    for (int attempt = 1; ; attempt++) {
      try {
        records = new DeliveredRecords(this, admin, listPartitions(partitionCount), Map.of());
        return;
      } catch (UnknownTopicOrPartitionException failure) {
        if (attempt == MAX_METADATA_ATTEMPTS) {
          throw failure;
        }
        LockSupport.parkNanos(METADATA_RETRY_NANOS);
      }
    }
  }

  private List<TopicPartition> listPartitions(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new TopicPartition(options.topic(), index))
        .toList();
  }

  private TopicPartition getProgressPartition() {
    return new TopicPartition(options.topic(), 0);
  }

  /** Requires {@link #prepareTopic}. */
  DeliveredRecords getRecords() {
    return requireNonNull(records);
  }

  /** Follows a flush of the producer. */
  Map<TopicPartition, OffsetAndMetadata> createOffsets(String progress) {
    Map<TopicPartition, OffsetAndMetadata> offsets =
        getRecords().prepareCommit(getProgressPartition());
    offsets.computeIfPresent(
        getProgressPartition(),
        (_, position) ->
            new OffsetAndMetadata(
                position.offset(),
                position.leaderEpoch(),
                "topic="
                    + topicId
                    + " partitions="
                    + partitionCount
                    + (hasExactKeys ? " keys=exact " : " ")
                    + progress));
    return offsets;
  }

  /** A broker that has just started can lack a topic, so only another id stops the sink. */
  TopicDescription checkTopic() {
    TopicDescription topic = findTopic();
    if (topic == null) {
      throw new KafkaException("the topic does not exist");
    } else if (!topic.topicId().toString().equals(topicId)) {
      throw new SinkStoppedException(
          "topic \""
              + options.topic()
              + "\" was created again, and lacks the records that the sink had delivered; drop the sink and create it again");
    }
    return topic;
  }

  void releaseSink() {
    await(admin.fenceProducers(List.of(getTransactionalId())).all());
    for (String groupId : List.of(getProbeGroupId(), getGroupId())) {
      try {
        await(admin.deleteConsumerGroups(List.of(groupId)).all());
      } catch (GroupIdNotFoundException _) {
        // The sink has never committed, or another frontend has deleted its group.
      }
    }
  }

  void runOnBrokers(Runnable call) {
    callBrokers(
        () -> {
          call.run();
          return true;
        });
  }

  /** Converts the failure of {@code call} into one that names the topic and no secret. */
  <T extends @Nullable Object> T callBrokers(Supplier<T> call) {
    try {
      return call.get();
    } catch (SinkStoppedException stop) {
      throw stop;
    } catch (RuntimeException failure) {
      String prefix = "cannot write to Kafka topic \"" + options.topic() + "\": ";
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof RecordTooLargeException
            || cause instanceof RecordBatchTooLargeException) {
          throw new SinkStoppedException(
              prefix
                  + "a record is too large ("
                  + settings.describeFailure(cause)
                  + "); raise the topic's max.message.bytes, and run ALTER SINK ... RESUME");
        } else if (cause instanceof InvalidRecordException
            || cause instanceof InvalidTopicException) {
          throw new SinkStoppedException(
              prefix
                  + settings.describeFailure(cause)
                  + "; correct the topic, and run ALTER SINK ... RESUME");
        }
      }
      throw new TermflowException(
          SqlState.CONNECTION_FAILURE, prefix + settings.describeFailure(failure));
    }
  }

  static <T extends @Nullable Object> T await(KafkaFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof KafkaException cause
          ? cause
          : new KafkaException(failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new KafkaException(interruption);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
