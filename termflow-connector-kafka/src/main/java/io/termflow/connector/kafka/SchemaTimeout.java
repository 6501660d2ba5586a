package io.termflow.connector.kafka;

import io.termflow.core.TermflowException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a reader's wait for a schema that the registry does not find: it can be lagging, or the id
 * can be invalid. A producer registers a schema before it sends a record, so one timeout covers all
 * records that were in the topic at its start. Invalid records therefore do not add up to a longer
 * delay, and do not shorten the timeout of a later record.
 */
final class SchemaTimeout {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration MISSING_PATH_RETENTION = Duration.ofMinutes(2);

  private final Supplier<Map<TopicPartition, ListOffsetsResultInfo>> partitionEnds;

  /** The partitions' ends at the start of the latest timeout that has expired. */
  private Map<TopicPartition, ListOffsetsResultInfo> expiredEnds = Map.of();

  /** The partitions whose polled records were all in the topic at the start of that timeout. */
  private final Set<TopicPartition> expiredPartitions = new HashSet<>();

  /**
   * When each schema's timeout expired. Without this, a producer with an invalid id in one
   * partition would leave the others one fetch per timeout.
   */
  private final Map<String, Long> expiryNanosByPath = new HashMap<>();

  /** The partitions whose timeouts have delayed the others. See {@link #listPausedPartitions}. */
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();

  private long latestExpiryNanos;
  private @Nullable TopicPartition currentPartition;

  SchemaTimeout(Supplier<Map<TopicPartition, ListOffsetsResultInfo>> partitionEnds) {
    this.partitionEnds = partitionEnds;
  }

  /**
   * Returns the partitions that the next poll must omit. After a timeout its partition is paused
   * until the others have reached {@code expiredEnds}, and at most for {@code TIMEOUT}.
   */
  Set<TopicPartition> listPausedPartitions(ToLongFunction<TopicPartition> readOffsets) {
    if (!pausedPartitions.isEmpty()
        && (System.nanoTime() - latestExpiryNanos > TIMEOUT.toNanos()
            || expiredEnds.entrySet().stream()
                .allMatch(
                    end ->
                        pausedPartitions.contains(end.getKey())
                            || readOffsets.applyAsLong(end.getKey()) >= end.getValue().offset()))) {
      pausedPartitions.clear();
    }
    return Set.copyOf(pausedPartitions);
  }

  /** Precedes the decoding of a poll's records. */
  void recordPoll(Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
    nextOffsets.forEach(
        (partition, next) -> {
          ListOffsetsResultInfo end = expiredEnds.get(partition);
          if (end == null || next.offset() > end.offset()) {
            expiredPartitions.remove(partition);
          }
        });
  }

  /** Precedes the parsing of a record of {@code partition}. */
  void selectPartition(TopicPartition partition) {
    currentPartition = partition;
  }

  /** Follows a truncation, after which the broker assigns its offsets to new records. */
  void resetTimeout() {
    expiredPartitions.clear();
  }

  /**
   * Repeats the {@code lookup} of {@code path} while it throws a {@link TermflowException}, until
   * the timeout.
   */
  <T> T waitForResult(String path, Supplier<T> lookup) {
    try {
      return lookup.get();
    } catch (TermflowException notFound) {
      expiryNanosByPath
          .values()
          .removeIf(nanos -> System.nanoTime() - nanos > MISSING_PATH_RETENTION.toNanos());
      if (expiredPartitions.contains(currentPartition) || expiryNanosByPath.containsKey(path)) {
        throw notFound;
      }
    }
    Map<TopicPartition, ListOffsetsResultInfo> ends = partitionEnds.get();
    long startNanos = System.nanoTime();
    while (true) {
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      try {
        return lookup.get();
      } catch (TermflowException notFound) {
        if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          expiredEnds = ends;
          expiredPartitions.clear();
          expiredPartitions.addAll(ends.keySet());
          latestExpiryNanos = System.nanoTime();
          expiryNanosByPath.put(path, latestExpiryNanos);
          if (currentPartition != null) {
            pausedPartitions.add(currentPartition);
          }
          throw notFound;
        }
      }
    }
  }
}
