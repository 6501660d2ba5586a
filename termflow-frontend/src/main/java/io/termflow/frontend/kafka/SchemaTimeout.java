package io.termflow.frontend.kafka;

import io.termflow.core.TermflowException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Bounds a reader's wait for a schema that the registry does not find: it can be lagging, or the id
 * can be invalid. A producer registers a schema before it sends a record, so one timeout covers all
 * records that were in the topic at its start. Invalid records therefore do not add up to a longer
 * delay, and do not shorten the timeout of a later record.
 */
final class SchemaTimeout {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  private final Supplier<Map<TopicPartition, ListOffsetsResultInfo>> partitionEnds;

  /** The partitions' ends at the start of the latest timeout that has expired. */
  private Map<TopicPartition, ListOffsetsResultInfo> expiredEnds = Map.of();

  /** Whether every polled record was in the topic at the start of that timeout. */
  private boolean isExpired;

  SchemaTimeout(Supplier<Map<TopicPartition, ListOffsetsResultInfo>> partitionEnds) {
    this.partitionEnds = partitionEnds;
  }

  /** Precedes the decoding of a poll's records. */
  void recordPoll(Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
    if (isExpired) {
      nextOffsets.forEach(
          (partition, next) -> {
            ListOffsetsResultInfo end = expiredEnds.get(partition);
            isExpired &= end != null && next.offset() <= end.offset();
          });
    }
  }

  /** Follows a truncation, after which the broker assigns its offsets to new records. */
  void resetTimeout() {
    isExpired = false;
  }

  /** Repeats {@code lookup} while it throws a {@link TermflowException}, until the timeout. */
  <T> T waitForResult(Supplier<T> lookup) {
    try {
      return lookup.get();
    } catch (TermflowException notFound) {
      if (isExpired) {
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
          isExpired = true;
          throw notFound;
        }
      }
    }
  }
}
