package io.termflow.frontend.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.frontend.copy.KeyChangeParser;
import io.termflow.frontend.copy.KeyChangeParser.KeyEvent;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Orders the two events of a Debezium key change, which can be in different partitions. The
 * creation omits the unchanged large values, so it needs the old row as it was just before the
 * deletion. Each event has the other's key in a header, and its partition waits for the other
 * event. The deletion is not stored before the creation, so a new session still finds the old row.
 */
final class KeyChangeSequencer {
  /** The other event can be late, filtered, or before the stored position. */
  private static final long TIMEOUT_MILLIS = 5000;

  private static final int MAX_UNMATCHED_COUNT = 10_000;

  /** Many records share a millisecond, and the source's log orders the changes of one row. */
  private static final Comparator<RecordQueue> WAITING_EVENT_ORDER =
      Comparator.<RecordQueue>comparingLong(queue -> queue.records.getFirst().timestamp())
          .thenComparingLong(queue -> requireNonNull(queue.waiting).id().position().logOffset());

  /** Decodes consecutive records of a partition. */
  interface RecordHandler {
    /**
     * Returns false if the session must end. {@code previousRow} is null unless {@code records} end
     * with the creation of a key change.
     */
    boolean decodeRecords(
        TopicPartition partition,
        List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
        OffsetAndMetadata next,
        @Nullable Supplier<@Nullable List<Value>> previousRow);
  }

  /** Equal for the two events of a key change. */
  record ChangeId(List<Value> oldKey, List<Value> newKey, ChangePosition position) {}

  private record KeyChange(ChangeId id, KeyEvent event) {
    boolean isPartialCreation() {
      return !event.omittedColumns().isEmpty();
    }
  }

  /** The polled records of a partition that are not decoded yet. */
  private static final class RecordQueue {
    final TopicPartition partition;
    final Deque<ConsumerRecord<ByteBuffer, ByteBuffer>> records = new ArrayDeque<>();
    OffsetAndMetadata next;
    long pollNanos;
    long byteCount;

    /** The first record, once it has to wait. */
    @Nullable KeyChange waiting;

    RecordQueue(TopicPartition partition, OffsetAndMetadata next) {
      this.partition = partition;
      this.next = next;
    }
  }

  private final Consumer<ByteBuffer, ByteBuffer> consumer;
  private final Map<TopicPartition, PartitionWriter> writers;
  private final KeyChangeParser parser;
  private final StoredRows storedRows;
  private final RecordHandler handler;
  private final KeyChangeCache cache = new KeyChangeCache();
  private final Map<TopicPartition, RecordQueue> queues = new LinkedHashMap<>();
  private final SequencedMap<ChangeId, Integer> unmatchedCreationCounts = new LinkedHashMap<>();

  /** For each deletion that has stopped waiting, an offset at which the table had the old row. */
  private final SequencedMap<ChangeId, Long> unmatchedDeletions = new LinkedHashMap<>();

  /** Counts decoded records, and events that begin to wait; either can unblock another queue. */
  private long progressCount;

  private boolean isStopped;

  KeyChangeSequencer(
      Consumer<ByteBuffer, ByteBuffer> consumer,
      Map<TopicPartition, PartitionWriter> writers,
      KeyChangeParser parser,
      StoredRows storedRows,
      RecordHandler handler) {
    this.consumer = consumer;
    this.writers = writers;
    this.parser = parser;
    this.storedRows = storedRows;
    this.handler = handler;
  }

  /** Passes {@code polled} and the waiting records to the handler, as far as they need not wait. */
  void addRecords(ConsumerRecords<ByteBuffer, ByteBuffer> polled) {
    polled
        .nextOffsets()
        .forEach(
            (partition, next) -> {
              RecordQueue queue =
                  queues.computeIfAbsent(partition, _ -> new RecordQueue(partition, next));
              queue.next = next;
              if (!polled.records(partition).isEmpty()) {
                queue.pollNanos = System.nanoTime();
              }
              for (ConsumerRecord<ByteBuffer, ByteBuffer> record : polled.records(partition)) {
                queue.records.add(record);
                queue.byteCount += countBytes(record);
              }
            });
    long previousCount;
    do {
      previousCount = progressCount;
      List.copyOf(queues.values()).forEach(this::advanceQueue);
      if (progressCount == previousCount) {
        releaseExpiredEvent();
      }
    } while (progressCount != previousCount);
    // A deletion's partition stays active until its next event is known.
    List<TopicPartition> paused =
        queues.values().stream()
            .filter(queue -> queue.records.size() > 2)
            .map(queue -> queue.partition)
            .toList();
    consumer.resume(
        consumer.paused().stream().filter(partition -> !paused.contains(partition)).toList());
    consumer.pause(paused);
  }

  long getQueuedBytes() {
    return queues.values().stream().mapToLong(queue -> queue.byteCount).sum();
  }

  int getQueuedCount(TopicPartition partition) {
    RecordQueue queue = queues.get(partition);
    return queue == null ? 0 : queue.records.size();
  }

  /** Returns whether {@code partition} had waiting records, which must be polled again. */
  boolean discardRecords(TopicPartition partition) {
    return queues.remove(partition) != null;
  }

  /**
   * For a {@code creation} without a header: returns the row that {@code previous}, the preceding
   * event of its partition, has deleted in the same change. {@code lookup} finds it by its key.
   */
  @Nullable List<Value> findDeletedRow(
      ByteBuffer previous,
      ByteBuffer creation,
      Function<List<Value>, @Nullable List<Value>> lookup) {
    KeyEvent deletion = parser.parseEvent(previous);
    KeyEvent created = parser.parseEvent(creation);
    return deletion != null
            && created != null
            && deletion.isDeletion()
            && deletion.position().equals(created.position())
            && (writers.size() == 1 || created.position().logOffset() != ChangePosition.NO_OFFSET)
        ? cache.findOldRow(
            new ChangeId(deletion.key(), created.key(), created.position()),
            () -> lookup.apply(deletion.key()))
        : null;
  }

  private static long countBytes(ConsumerRecord<?, ?> record) {
    return (long) record.serializedKeySize() + record.serializedValueSize();
  }

  /** Decodes up to the next key change, and that too unless it has to wait. */
  private void advanceQueue(RecordQueue queue) {
    if (isStopped) {
      return;
    }
    if (queue.waiting == null) {
      int recordCount = 0;
      KeyChange change = null;
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : queue.records) {
        change = parseChange(queue, record);
        if (change != null) {
          break;
        }
        recordCount++;
      }
      if (recordCount > 0 || change == null) {
        decodeRecords(queue, recordCount, null);
      }
      queue.waiting = change;
      progressCount += change == null ? 0 : 1;
    }
    KeyChange waiting = queue.waiting;
    if (waiting == null || isStopped) {
      queues.remove(queue.partition);
    } else if (waiting.event().isDeletion()) {
      tryDeletion(queue, waiting);
    } else {
      tryCreation(queue, waiting);
    }
  }

  private void tryDeletion(RecordQueue queue, KeyChange deletion) {
    if (unmatchedCreationCounts.containsKey(deletion.id())) {
      unmatchedCreationCounts.computeIfPresent(
          deletion.id(), (_, count) -> count == 1 ? null : count - 1);
      decodeRecords(queue, 1, null);
      return;
    }
    // In one partition, only a tombstone separates the two events, and one write stores both.
    var records = queue.records.stream().limit(3).toList();
    int index = records.size() > 1 && records.get(1).value() == null ? 2 : 1;
    KeyChange next = index < records.size() ? parseChange(queue, records.get(index)) : null;
    if (next != null && !next.event().isDeletion() && next.id().equals(deletion.id())) {
      List<Value> oldRow =
          next.isPartialCreation() ? cache.findOldRow(next.id(), () -> findCurrentRow(next)) : null;
      decodeRecords(queue, index + 1, () -> oldRow);
    }
  }

  private void tryCreation(RecordQueue queue, KeyChange creation) {
    Long tableOffset = unmatchedDeletions.remove(creation.id());
    if (tableOffset != null) {
      List<Value> oldRow =
          creation.isPartialCreation()
              ? cache.findOldRow(creation.id(), () -> findRemovedRow(creation, tableOffset))
              : null;
      decodeRecords(queue, 1, () -> oldRow);
    } else if (!creation.isPartialCreation()) {
      decodeCreation(queue, creation, null);
    } else if (queues.values().stream()
        .map(other -> other.waiting)
        .anyMatch(
            other ->
                other != null && other.event().isDeletion() && other.id().equals(creation.id()))) {
      List<Value> oldRow = findCurrentRow(creation);
      // After a restart, Debezium can repeat a deletion whose creation it had not sent.
      decodeCreation(
          queue,
          creation,
          oldRow != null ? oldRow : storedRows.findLatestRemovedRow(creation.id().oldKey()));
    }
  }

  /** Decodes the oldest waiting event, if no partition can be expected to have its counterpart. */
  private void releaseExpiredEvent() {
    RecordQueue queue =
        queues.values().stream()
            .filter(candidate -> candidate.waiting != null)
            .min(WAITING_EVENT_ORDER)
            .orElse(null);
    if (queue == null || isStopped || !isExpired(queue)) {
      return;
    }
    KeyChange change = requireNonNull(queue.waiting);
    if (change.event().isDeletion()) {
      storeRecords();
      unmatchedDeletions.putIfAbsent(change.id(), storedRows.getRange().endOffset());
      evictOldestEntry(unmatchedDeletions);
      decodeRecords(queue, 1, null);
      return;
    }
    // Either the deletion is late, or an earlier session has stored it and the key can be reused.
    List<Value> currentRow = findCurrentRow(change);
    List<Value> removedRow = storedRows.findLatestRemovedRow(change.id().oldKey());
    boolean isAmbiguous =
        currentRow != null
            && removedRow != null
            && change.event().omittedColumns().stream()
                .anyMatch(column -> !currentRow.get(column).equals(removedRow.get(column)));
    decodeCreation(
        queue, change, isAmbiguous ? null : currentRow != null ? currentRow : removedRow);
  }

  private boolean isExpired(RecordQueue queue) {
    long deadlineMillis = queue.records.getFirst().timestamp() + TIMEOUT_MILLIS;
    return System.nanoTime() - queue.pollNanos > TIMEOUT_MILLIS * 1_000_000
        && writers.entrySet().stream()
            .allMatch(
                entry ->
                    queues.containsKey(entry.getKey())
                        || entry.getValue().latestRecordMillis > deadlineMillis
                        || consumer.currentLag(entry.getKey()).orElse(1) <= 0);
  }

  /** Decodes a creation before its deletion. */
  private void decodeCreation(
      RecordQueue queue, KeyChange creation, @Nullable List<Value> storedRow) {
    List<Value> oldRow = cache.findOldRow(creation.id(), () -> storedRow);
    decodeRecords(queue, 1, () -> oldRow);
    if (oldRow != null) {
      storeRecords();
    }
    unmatchedCreationCounts.merge(creation.id(), 1, Integer::sum);
    evictOldestEntry(unmatchedCreationCounts);
  }

  private static void evictOldestEntry(SequencedMap<ChangeId, ?> unmatched) {
    if (unmatched.size() > MAX_UNMATCHED_COUNT) {
      unmatched.pollFirstEntry();
    }
  }

  private void decodeRecords(
      RecordQueue queue, int recordCount, @Nullable Supplier<@Nullable List<Value>> previousRow) {
    List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = new ArrayList<>(recordCount);
    while (records.size() < recordCount) {
      records.add(queue.records.removeFirst());
      queue.byteCount -= countBytes(records.getLast());
    }
    queue.waiting = null;
    progressCount += recordCount;
    OffsetAndMetadata next =
        queue.records.isEmpty()
            ? queue.next
            : new OffsetAndMetadata(
                records.getLast().offset() + 1, records.getLast().leaderEpoch(), "");
    isStopped = !handler.decodeRecords(queue.partition, records, next, previousRow);
  }

  /**
   * The new key has a row only if Debezium repeats the change, after which the old key can be
   * reused.
   */
  private @Nullable List<Value> findCurrentRow(KeyChange creation) {
    storeRecords();
    List<Value> movedRow = storedRows.findCurrentRow(creation.id().newKey());
    return movedRow != null ? movedRow : storedRows.findCurrentRow(creation.id().oldKey());
  }

  private @Nullable List<Value> findRemovedRow(KeyChange creation, long tableOffset) {
    storeRecords();
    return storedRows.findRemovedRow(creation.id().oldKey(), tableOffset);
  }

  private void storeRecords() {
    writers.values().forEach(PartitionWriter::storeRecords);
  }

  /** Returns null unless {@code record} is an event of a key change that no truncate supersedes. */
  private @Nullable KeyChange parseChange(
      RecordQueue queue, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    Header newKey = record.headers().lastHeader("__debezium.newkey");
    Header header = newKey != null ? newKey : record.headers().lastHeader("__debezium.oldkey");
    if (header == null || header.value() == null || record.value() == null) {
      return null;
    }
    KeyEvent event = parser.parseEvent(record.value());
    List<Value> otherKey = parser.parseKey(header.value());
    if (event == null
        || otherKey == null
        || requireNonNull(writers.get(queue.partition)).position.isTruncated(event.position())) {
      return null;
    }
    return new KeyChange(
        event.isDeletion()
            ? new ChangeId(event.key(), otherKey, event.position())
            : new ChangeId(otherKey, event.key(), event.position()),
        event);
  }
}
