package io.termflow.connector.kafka;

import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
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
 * consumer cannot tell those from transaction markers and aborted records.
 *
 * <p>A table with a primary key needs only each key's latest record. It can miss only a tombstone,
 * which Kafka keeps for {@code delete.retention.ms}, and so for that long after the reader was last
 * at the partition's end. A table without a key needs every record.
 */
final class CompactionCheck {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final long CONFIG_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long IDLE_CONFIG_MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * A session that was at a partition's end this recently misses no tombstone, whatever the topic's
   * settings: the segment must be closed, and the cleaner must pass it twice.
   */
  private static final long MIN_TOMBSTONE_MILLIS = 5000;

  private static final long MIN_STORE_INTERVAL_MILLIS = 1000;
  private static final long MAX_STORE_INTERVAL_MILLIS = 600_000;

  private final Admin admin;
  private final ConfigResource topic;
  private final boolean hasKey;
  private final boolean allowsCompaction;

  /**
   * When this session was last at the end of each partition, which its position stores less often.
   */
  private final Map<Integer, Long> caughtUpMillisByPartition = new HashMap<>();

  private @Nullable Config config;
  private long configNanos = System.nanoTime() - IDLE_CONFIG_MAX_AGE_NANOS;
  private long latestPollMillis = Long.MAX_VALUE;
  private long staleLagEndMillis;

  CompactionCheck(Admin admin, Relation.Table table) {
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
    boolean isFirstPoll = writer.position.caughtUpMillis == 0;
    if (isFirstPoll) {
      // Until now the table had no row that a tombstone could delete.
      writer.position.caughtUpMillis = nowMillis;
      caughtUpMillisByPartition.put(writer.partition, nowMillis);
    }
    if (allowsCompaction || endOffset - writer.polledOffset == records.size()) {
      return null;
    }
    long expectedOffset = writer.polledOffset;
    for (int index = 0; index <= records.size(); index++) {
      long offset = index < records.size() ? records.get(index).offset() : endOffset;
      if (offset > expectedOffset && offset > writer.position.acceptedGapEndOffset) {
        String cause = findCause(writer, nowMillis);
        if (cause == null) {
          return null;
        }
        var gap =
            new StopException(
                KafkaError.Kind.GAP,
                expectedOffset,
                offset,
                "offsets " + expectedOffset + " to " + (offset - 1) + " have no record; " + cause);
        return config == null ? gap.withRetry() : gap;
      }
      expectedOffset = offset + 1;
    }
    return null;
  }

  /**
   * Returns whether compaction can have removed an offset from the position of {@code writer} to
   * {@code endOffset}.
   */
  boolean canBeCompacted(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long endOffset,
      long nowMillis) {
    return endOffset - writer.position.offset > records.size()
        && !wasAtEndRecently(writer, nowMillis)
        && getConfig(CONFIG_MAX_AGE_NANOS) instanceof Config current
        && isCompacted(current);
  }

  /** Also returns true if the reader may not see the topic's settings. */
  boolean canCompactTopic() {
    return !(getConfig(IDLE_CONFIG_MAX_AGE_NANOS) instanceof Config current)
        || isCompacted(current);
  }

  /**
   * Follows each poll. {@code isAtEnd} is the consumer's knowledge, which is from its latest fetch.
   */
  void recordPoll(
      Collection<PartitionWriter> writers, Predicate<PartitionWriter> isAtEnd, long nowMillis) {
    if (nowMillis - latestPollMillis > MIN_TOMBSTONE_MILLIS) {
      // The process was paused or blocked, and the latest fetch can be from before that.
      staleLagEndMillis = nowMillis + MIN_TOMBSTONE_MILLIS;
    }
    latestPollMillis = nowMillis;
    if (!hasKey || nowMillis < staleLagEndMillis) {
      return;
    }
    for (PartitionWriter writer : writers) {
      ReadPosition position = writer.position;
      if (writer.getStop() == null && position.caughtUpMillis != 0 && isAtEnd.test(writer)) {
        caughtUpMillisByPartition.put(writer.partition, nowMillis);
        if (isStoreDue(nowMillis - position.caughtUpMillis)) {
          position.caughtUpMillis = nowMillis;
        }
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

  private boolean wasAtEndRecently(PartitionWriter writer, long nowMillis) {
    return nowMillis - caughtUpMillisByPartition.getOrDefault(writer.partition, 0L)
        <= MIN_TOMBSTONE_MILLIS;
  }

  /** Returns null if the table cannot have missed a record that it needs. */
  private @Nullable String findCause(PartitionWriter writer, long nowMillis) {
    if (hasKey && wasAtEndRecently(writer, nowMillis)) {
      return null;
    }
    Config current = getConfig(CONFIG_MAX_AGE_NANOS);
    if (current == null) {
      return "they are of transactions unless the topic is compacted, which the reader cannot tell without the permission DescribeConfigs; grant that, or set allow_compaction = true";
    } else if (!isCompacted(current)) {
      return null;
    } else if (!hasKey) {
      return "compaction removed them before the table read them, unless they are of transactions; set allow_compaction = true if the table needs only the records that compaction leaves";
    }
    long retentionMillis = getRetentionMillis(current);
    return nowMillis - writer.position.caughtUpMillis <= retentionMillis
        ? null
        : "the reader was behind for longer than delete.retention.ms = "
            + retentionMillis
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
