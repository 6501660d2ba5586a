package io.termflow.connector.kafka;

import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offsets without a record that compaction may have removed before the table read them. A
 * consumer cannot tell those from transaction markers and aborted records, so this asks the leader.
 *
 * <p>A table with a primary key needs only each key's latest record. It can miss only a tombstone,
 * which Kafka keeps for {@code delete.retention.ms}, and so for that long after the reader was last
 * at the partition's end. A table without a key needs every record.
 */
final class CompactionCheck {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final long CONFIG_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long IDLE_CONFIG_MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long MIN_STORE_INTERVAL_MILLIS = 1000;
  private static final long MAX_STORE_INTERVAL_MILLIS = 600_000;

  /** {@code endOffset} is exclusive. */
  private record Gap(long startOffset, long endOffset) {}

  private final Admin admin;
  private final ConfigResource topic;
  private final boolean hasKey;
  private final boolean allowsCompaction;

  private final LeaderClient leaders;
  private final EndOffsetMonitor ends;

  private @Nullable Config config;
  private long configNanos = System.nanoTime() - IDLE_CONFIG_MAX_AGE_NANOS;

  CompactionCheck(Admin admin, Relation.Table table, LeaderClient leaders, EndOffsetMonitor ends) {
    this.leaders = leaders;
    this.ends = ends;
    this.admin = admin;
    KafkaSource source = Objects.requireNonNull(table.kafka());
    topic = new ConfigResource(ConfigResource.Type.TOPIC, source.topic());
    hasKey = !table.primaryKey().isEmpty();
    allowsCompaction = source.isEnabled(KafkaSource.ALLOW_COMPACTION);
  }

  /**
   * Returns the first gap from {@code writer.polledOffset} to {@code endOffset} in which the table
   * can miss a record, or null.
   */
  @Nullable StopException findGap(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long endOffset,
      long nowMillis) {
    if (writer.position.caughtUpMillis == 0) {
      // Until now the table had no row that a tombstone could delete.
      writer.position.caughtUpMillis = nowMillis;
    }
    if (allowsCompaction
        || endOffset - writer.polledOffset == records.size()
        || (hasKey && hasAllTombstones(writer, nowMillis))) {
      return null;
    }
    // A table without a key reports each gap, because each is a lost record.
    long minOffset = hasKey ? writer.position.acceptedGapEndOffset : 0;
    Gap gap =
        findRemovedOffsets(writer.partition, records, writer.polledOffset, endOffset, minOffset);
    if (gap == null) {
      return null;
    }
    var stop =
        new StopException(
            KafkaError.Kind.GAP,
            gap.startOffset,
            gap.endOffset,
            "offsets "
                + gap.startOffset
                + " to "
                + (gap.endOffset - 1)
                + " have no record; "
                + describeCause());
    return hasKey && config == null ? stop.withRetry() : stop;
  }

  /**
   * Returns whether compaction has removed an offset from the position of {@code writer} to {@code
   * endOffset}.
   */
  boolean hasRemovedOffsets(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long endOffset) {
    long startOffset = writer.getReadOffset();
    return endOffset - startOffset > records.size()
        && findRemovedOffsets(writer.partition, records, startOffset, endOffset, 0) != null;
  }

  /**
   * Returns the first gap around {@code records} that ends after {@code minOffset}, and is not only
   * of transactions.
   */
  private @Nullable Gap findRemovedOffsets(
      int partition,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long startOffset,
      long endOffset,
      long minOffset) {
    long expectedOffset = startOffset;
    for (int index = 0; index <= records.size(); index++) {
      long offset = index < records.size() ? records.get(index).offset() : endOffset;
      if (offset > Math.max(expectedOffset, minOffset)
          && !leaders.isIntact(partition, Math.max(expectedOffset, minOffset), offset)) {
        return new Gap(expectedOffset, offset);
      }
      expectedOffset = offset + 1;
    }
    return null;
  }

  /** Also returns true if the reader may not see the topic's settings. */
  boolean canCompactTopic() {
    return !(getConfig(IDLE_CONFIG_MAX_AGE_NANOS) instanceof Config current)
        || isCompacted(current);
  }

  /** Follows each poll. */
  void recordPoll(Collection<PartitionWriter> writers) {
    for (PartitionWriter writer : writers) {
      ReadPosition position = writer.position;
      long caughtUpMillis = ends.getCaughtUpMillis(writer.partition);
      if (hasKey
          && writer.getStop() == null
          && position.caughtUpMillis != 0
          && isStoreDue(caughtUpMillis - position.caughtUpMillis)) {
        position.caughtUpMillis = caughtUpMillis;
      }
    }
  }

  /**
   * An idle partition's position is stored again, so that a later session knows that it was idle.
   */
  private boolean isStoreDue(long ageMillis) {
    return ageMillis >= MAX_STORE_INTERVAL_MILLIS
        || (ageMillis >= MIN_STORE_INTERVAL_MILLIS
            && getConfig(IDLE_CONFIG_MAX_AGE_NANOS) instanceof Config current
            && isCompacted(current)
            && ageMillis >= getRetentionMillis(current) / 10);
  }

  /** Returns whether Kafka still keeps every tombstone that {@code writer} has not read. */
  private boolean hasAllTombstones(PartitionWriter writer, long nowMillis) {
    long caughtUpMillis =
        Math.max(writer.position.caughtUpMillis, ends.getCaughtUpMillis(writer.partition));
    return getConfig(CONFIG_MAX_AGE_NANOS) instanceof Config current
        && nowMillis - caughtUpMillis < getRetentionMillis(current);
  }

  private String describeCause() {
    if (!hasKey) {
      return "compaction removed them before the table read them; set allow_compaction = true if the table needs only the records that compaction leaves";
    } else if (config == null) {
      return "compaction removed them, and the reader needs the permission DescribeConfigs to tell whether tombstones were among them; grant that, or set allow_compaction = true";
    }
    return "the reader was behind for longer than delete.retention.ms = "
        + getRetentionMillis(config)
        + ", so compaction may have removed tombstones from here on, whose rows the table keeps; create the table again to remove those rows";
  }

  private static boolean isCompacted(Config config) {
    return config
        .get(TopicConfig.CLEANUP_POLICY_CONFIG)
        .value()
        .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
  }

  private static long getRetentionMillis(Config config) {
    return Long.parseLong(config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value());
  }

  /** Returns null without the permission. */
  private @Nullable Config getConfig(long maxAgeNanos) {
    if (System.nanoTime() - configNanos >= maxAgeNanos) {
      config = fetchConfig(admin, topic);
      configNanos = System.nanoTime();
    }
    return config;
  }

  /**
   * Returns whether only compaction removes records, so that the topic's start follows no lost key.
   */
  static boolean keepsEveryKey(Admin admin, KafkaSource source) {
    return fetchConfig(admin, new ConfigResource(ConfigResource.Type.TOPIC, source.topic()))
            instanceof Config current
        && current
            .get(TopicConfig.CLEANUP_POLICY_CONFIG)
            .value()
            .equals(TopicConfig.CLEANUP_POLICY_COMPACT);
  }

  private static @Nullable Config fetchConfig(Admin admin, ConfigResource topic) {
    try {
      return admin
          .describeConfigs(List.of(topic), new DescribeConfigsOptions().timeoutMs(TIMEOUT_MILLIS))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join()
          .get(topic);
    } catch (CompletionException failure) {
      if (!(failure.getCause() instanceof AuthorizationException)) {
        throw failure;
      }
      return null;
    }
  }
}
