package io.termflow.connector.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partition's leader for what Kafka's consumer hides: the id of the topic that it serves,
 * and the batches of transaction markers and aborted records. It connects at its first request.
 */
final class LeaderClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int IDLE_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_FETCH_BYTES = 256 << 10;

  /** Fetch requests of later versions name a topic by its id. */
  private static final short LAST_VERSION_WITHOUT_TOPIC_ID = 12;

  private record OffsetRange(long startOffset, long endOffset) {}

  private final AdminClientConfig config;
  private final String topic;
  private final Function<Integer, @Nullable Node> leaders;
  private final Metrics metrics = new Metrics();

  /** By partition, the offsets of the latest response that compaction has not removed. */
  private final Map<Integer, OffsetRange> intactRanges = new HashMap<>();

  private @Nullable NetworkClient client;
  private Uuid topicId = Uuid.ZERO_UUID;

  /** {@code leaders} returns the consumer's leader of a partition, or null if it knows none. */
  LeaderClient(AdminClientConfig config, String topic, Function<Integer, @Nullable Node> leaders) {
    this.config = config;
    this.topic = topic;
    this.leaders = leaders;
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
    metrics.close();
  }

  /** Must precede {@link #isIntact}. */
  void setTopicId(Uuid newTopicId) {
    topicId = newTopicId;
  }

  /** Follows a reconnection of the consumer, after which an offset can have another record. */
  void clearRanges() {
    intactRanges.clear();
  }

  /** Returns the id that the leader of {@code partition} has for the topic's name. */
  Uuid fetchTopicId(int partition) {
    return getTopic(fetchMetadata(getLeader(partition))).topicId();
  }

  /**
   * Throws unless the leader of {@code partition} is the current one. A broker that is cut off from
   * the controller still answers as the leader, with a shorter log. Its successor is one of the
   * replicas that it lists as alive.
   *
   * @param answeredEpoch the leader epoch in another client's response, which must be current too
   */
  void checkLeaderIsCurrent(int partition, Optional<Integer> answeredEpoch) {
    MetadataResponse response = fetchMetadata(getLeader(partition));
    PartitionMetadata metadata = getPartition(response, partition);
    int leaderEpoch =
        Math.min(
            metadata.leaderEpoch.orElse(Integer.MAX_VALUE),
            answeredEpoch.orElse(Integer.MAX_VALUE));
    for (Node broker : response.brokers()) {
      if (metadata.replicaIds.contains(broker.id())
          && getPartition(fetchMetadata(broker), partition).leaderEpoch.orElse(-1) > leaderEpoch) {
        throw new KafkaException("a former leader of partition " + partition + " has answered");
      }
    }
  }

  private MetadataResponse fetchMetadata(Node broker) {
    return (MetadataResponse)
        sendRequest(broker, new MetadataRequest.Builder(List.of(topic), false));
  }

  private static MetadataResponse.TopicMetadata getTopic(MetadataResponse response) {
    MetadataResponse.TopicMetadata metadata = response.topicMetadata().iterator().next();
    metadata.error().maybeThrow();
    return metadata;
  }

  private static PartitionMetadata getPartition(MetadataResponse response, int partition) {
    return getTopic(response).partitionMetadata().stream()
        .filter(metadata -> metadata.partition() == partition)
        .findFirst()
        .orElseThrow(() -> new KafkaException("a broker does not know partition " + partition));
  }

  /**
   * Returns whether the log still has a record, marker or aborted record at every offset from
   * {@code startOffset} to {@code endOffset}, which is exclusive.
   */
  boolean isIntact(int partition, long startOffset, long endOffset) {
    long offset = startOffset;
    if (intactRanges.get(partition) instanceof OffsetRange range && range.startOffset <= offset) {
      offset = Math.max(offset, range.endOffset);
    }
    while (offset < endOffset) {
      long intactEndOffset = fetchIntactEnd(partition, offset);
      if (intactEndOffset == offset) {
        return false;
      }
      intactRanges.put(partition, new OffsetRange(startOffset, intactEndOffset));
      offset = intactEndOffset;
    }
    return true;
  }

  /** Returns the end of the batch at {@code offset} if its checksum is wrong, and otherwise -1. */
  long findCorruptBatchEnd(int partition, long offset) {
    var batches =
        Objects.requireNonNullElse(fetchBatches(partition, offset), MemoryRecords.EMPTY)
            .batches()
            .iterator();
    return batches.hasNext() && batches.next() instanceof RecordBatch batch && !batch.isValid()
        ? batch.nextOffset()
        : -1;
  }

  /** Returns the end of the consecutive complete batches that one fetch at {@code offset} has. */
  private long fetchIntactEnd(int partition, long offset) {
    Records batches = fetchBatches(partition, offset);
    if (batches == null) {
      return offset;
    } else if (batches.sizeInBytes() == 0) {
      throw new KafkaException(
          "the leader of partition " + partition + " has not committed offset " + offset + " yet");
    }
    long endOffset = offset;
    // The cleaner keeps the offset range of a batch from which it removes records.
    for (RecordBatch batch : batches.batches()) {
      if (batch.baseOffset() > endOffset
          || !(batch.countOrNull() instanceof Integer count)
          || count != batch.nextOffset() - batch.baseOffset()) {
        break;
      }
      endOffset = Math.max(endOffset, batch.nextOffset());
    }
    return endOffset;
  }

  /** Returns null if {@code offset} is outside of the log. */
  private @Nullable Records fetchBatches(int partition, long offset) {
    var request =
        new FetchRequest.PartitionData(
            topicId,
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            MAX_FETCH_BYTES,
            Optional.empty());
    short maxVersion =
        topicId.equals(Uuid.ZERO_UUID)
            ? LAST_VERSION_WITHOUT_TOPIC_ID
            : ApiKeys.FETCH.latestVersion();
    var response =
        (FetchResponse)
            sendRequest(
                getLeader(partition),
                FetchRequest.Builder.forConsumer(
                    maxVersion, 0, 0, Map.of(new TopicPartition(topic, partition), request)));
    response.error().maybeThrow();
    if (response.data().responses().isEmpty()) {
      throw new KafkaException("the broker's quota delays a fetch of partition " + partition);
    }
    FetchResponseData.PartitionData data =
        response.data().responses().getFirst().partitions().getFirst();
    if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return null;
    }
    Errors.forCode(data.errorCode()).maybeThrow();
    return FetchResponse.recordsOrFail(data);
  }

  private Node getLeader(int partition) {
    Node leader = leaders.apply(partition);
    if (leader == null || leader.isEmpty()) {
      throw new KafkaException("partition " + partition + " has no leader");
    }
    return leader;
  }

  private AbstractResponse sendRequest(Node broker, AbstractRequest.Builder<?> request) {
    if (client == null) {
      client = createClient();
    }
    try {
      // This notices a connection that the broker has closed since the previous request.
      client.poll(0, Time.SYSTEM.milliseconds());
      if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, TIMEOUT_MILLIS)) {
        throw new IOException("the connection timed out");
      }
      ClientResponse response =
          NetworkClientUtils.sendAndReceive(
              client,
              client.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true),
              Time.SYSTEM);
      return response.responseBody();
    } catch (IOException failure) {
      throw new KafkaException("broker " + broker.id() + " does not answer", failure);
    }
  }

  private NetworkClient createClient() {
    var logContext = new LogContext();
    return new NetworkClient(
        new Selector(
            IDLE_TIMEOUT_MILLIS,
            metrics,
            Time.SYSTEM,
            "leader",
            ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext),
            logContext),
        new ManualMetadataUpdater(),
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        /* maxInFlightRequestsPerConnection= */ 1,
        /* reconnectBackoffMs= */ 0,
        /* reconnectBackoffMax= */ 0,
        Selectable.USE_DEFAULT_BUFFER_SIZE,
        Selectable.USE_DEFAULT_BUFFER_SIZE,
        TIMEOUT_MILLIS,
        TIMEOUT_MILLIS,
        TIMEOUT_MILLIS,
        Time.SYSTEM,
        /* discoverBrokerVersions= */ true,
        new ApiVersions(),
        logContext,
        MetadataRecoveryStrategy.NONE,
        BootstrapConfiguration.DISABLED,
        false);
  }
}
