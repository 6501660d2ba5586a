package io.termflow.connector.kafka;

import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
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
 * Reports the offsets without a record that compaction may have removed, if the table needs them. A
 * consumer cannot tell them from transaction markers and aborted records.
 */
final class CompactionCheck {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final long CONFIG_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A transaction's marker follows its records at once; compaction waits for a closed segment. */
  private static final long MARKER_DELAY_MILLIS = 5000;

  private final Admin admin;
  private final ConfigResource topic;
  private final boolean hasKey;
  private @Nullable Config config;
  private long configNanos = System.nanoTime() - CONFIG_MAX_AGE_NANOS;
  private boolean isPermissionReported;

  CompactionCheck(Admin admin, Relation.Table table) {
    this.admin = admin;
    topic =
        new ConfigResource(
            ConfigResource.Type.TOPIC, Objects.requireNonNull(table.kafka()).topic());
    hasKey = !table.primaryKey().isEmpty();
  }

  /**
   * Adds at most one report for {@code records}, which span the offsets up to {@code endOffset}.
   * Returns whether compaction can have removed one of those offsets.
   */
  boolean checkRecords(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long endOffset,
      long nowMicros) {
    long nowMillis = nowMicros / 1000;
    long firstMissingOffset = -1;
    long endMissingOffset = -1;
    long missingCount = 0;
    long expectedOffset = writer.position.offset;
    for (int index = 0; index <= records.size(); index++) {
      long offset = index < records.size() ? records.get(index).offset() : endOffset;
      if (offset > expectedOffset
          && (offset > expectedOffset + 1
              || Math.abs(nowMillis - writer.latestRecordMillis) > MARKER_DELAY_MILLIS)) {
        firstMissingOffset = missingCount == 0 ? expectedOffset : firstMissingOffset;
        endMissingOffset = offset;
        missingCount += offset - expectedOffset;
      }
      if (index < records.size()) {
        writer.latestRecordMillis = records.get(index).timestamp();
      }
      expectedOffset = offset + 1;
    }
    String cause = missingCount == 0 ? null : findCause(writer.position, nowMillis);
    if (cause != null) {
      writer.addError(
          new KafkaError(
              KafkaError.Kind.GAP,
              writer.partition,
              firstMissingOffset,
              endMissingOffset,
              missingCount + " offsets have no record; " + cause,
              null,
              nowMicros));
    }
    return missingCount > 0 && getConfig() instanceof Config current && isCompacted(current);
  }

  private static boolean isCompacted(Config config) {
    return config
        .get(TopicConfig.CLEANUP_POLICY_CONFIG)
        .value()
        .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
  }

  /** Returns null if the table cannot have missed a record that it needs. */
  private @Nullable String findCause(ReadPosition position, long nowMillis) {
    if (hasKey && position.caughtUpMillis == 0) {
      return null;
    }
    Config current = getConfig();
    if (current == null) {
      boolean isFirst = !isPermissionReported;
      isPermissionReported = true;
      return isFirst
          ? "they are of transactions unless the topic is compacted, which the reader cannot tell without the permission DescribeConfigs"
          : null;
    }
    if (!isCompacted(current)) {
      return null;
    }
    if (!hasKey) {
      return "compaction removed them before the table read them, unless they are of transactions";
    }
    long retentionMillis =
        Long.parseLong(current.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value());
    if (nowMillis - position.caughtUpMillis <= retentionMillis) {
      return null;
    }
    position.caughtUpMillis = nowMillis;
    return "the reader was behind for longer than delete.retention.ms = "
        + retentionMillis
        + ", so compaction may have removed tombstones from here on, whose rows the table keeps";
  }

  /** Returns null without the permission. */
  private @Nullable Config getConfig() {
    if (System.nanoTime() - configNanos >= CONFIG_MAX_AGE_NANOS && !isPermissionReported) {
      try {
        config =
            admin
                .describeConfigs(
                    List.of(topic), new DescribeConfigsOptions().timeoutMs(TIMEOUT_MILLIS))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .get(topic);
      } catch (CompletionException failure) {
        if (!(failure.getCause() instanceof AuthorizationException)) {
          throw failure;
        }
        config = null;
      }
      configNanos = System.nanoTime();
    }
    return config;
  }
}
