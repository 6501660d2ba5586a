package io.termflow.connector.kafka;

import static io.termflow.connector.kafka.KeyChangeHistory.hashValues;
import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.formats.KeyChangeParser;
import io.termflow.formats.KeyChangeParser.KeyEvent;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.KafkaPosition.DeletedRow;
import io.termflow.protocol.model.KafkaPosition.HistoryEntry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
 * An event whose counterpart does not arrive continues: a deletion records where the table's log
 * has its row, and a creation is reported as unverified.
 */
final class KeyChangeSequencer {
  /** The other event can be late, filtered, or before the stored position. */
  private static final long TIMEOUT_MILLIS = 5000;

  private static final String NEW_KEY_HEADER = "__debezium.newkey";
  private static final int MAX_UNMATCHED_COUNT = 10_000;

  /** Of all partitions together, for each kind of {@link KeyChangeHistory}. */
  private static final int MAX_HISTORY_COUNT = 30_000;

  private static final String UNVERIFIED_MESSAGE =
      "the deletion of this key change did not arrive within "
          + TIMEOUT_MILLIS
          + " ms, so the row has the omitted values that its old key had then, which can be of another version; set REPLICA IDENTITY FULL on the source table";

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
  private record ChangeId(List<Value> oldKey, List<Value> newKey, ChangePosition position) {
    ChangeId {
      // The connector gives each of the two events its own latestTimeMillis.
      position =
          new ChangePosition(
              position.logOffset(),
              position.timeMillis(),
              position.timeMillis(),
              position.serverId());
    }

    long hashDeletion() {
      return hashValues(
          List.of(
              Value.of(hashValues(oldKey)),
              Value.of(hashValues(newKey)),
              Value.of(position.logOffset()),
              Value.of(position.timeMillis())));
    }
  }

  private record KeyChange(ChangeId id, KeyEvent event) {}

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

  private final Supplier<Consumer<ByteBuffer, ByteBuffer>> consumer;
  private final Map<TopicPartition, PartitionWriter> writers;
  private final KeyChangeParser parser;
  private final StoredRows storedRows;
  private final RecordHandler handler;
  private final Map<TopicPartition, RecordQueue> queues = new LinkedHashMap<>();
  private final SequencedMap<ChangeId, Integer> unmatchedCreationCounts = new LinkedHashMap<>();

  /** For each unverified creation, the hashes of the values that it has copied, by column. */
  private final SequencedMap<ChangeId, Map<Integer, Long>> unverifiedValues = new LinkedHashMap<>();

  /** Counts decoded records, and events that begin to wait; either can unblock another queue. */
  private long progressCount;

  private boolean isStopped;

  KeyChangeSequencer(
      Supplier<Consumer<ByteBuffer, ByteBuffer>> consumer,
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
    consumer
        .get()
        .resume(
            consumer.get().paused().stream()
                .filter(partition -> !paused.contains(partition))
                .toList());
    consumer.get().pause(paused);
  }

  long getQueuedBytes() {
    return queues.values().stream().mapToLong(queue -> queue.byteCount).sum();
  }

  int getQueuedCount(TopicPartition partition) {
    RecordQueue queue = queues.get(partition);
    return queue == null ? 0 : queue.records.size();
  }

  int getHistoryLimit() {
    return MAX_HISTORY_COUNT / writers.size();
  }

  boolean isDeletionWithoutHeader(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    return record.value() != null
        && record.headers().lastHeader(NEW_KEY_HEADER) == null
        && parser.parseEvent(record.value()) instanceof KeyEvent event
        && event.isDeletion();
  }

  boolean isSameEvent(ByteBuffer first, ByteBuffer second) {
    return Objects.equals(parser.parseEvent(first), parser.parseEvent(second));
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
        ? lookup.apply(deletion.key())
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
    ChangeId id = deletion.id();
    ConsumerRecord<ByteBuffer, ByteBuffer> record = queue.records.getFirst();
    if (unmatchedCreationCounts.containsKey(id) || isCreationDecoded(id)) {
      unmatchedCreationCounts.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
      boolean isCorrected = correctUnverifiedRow(queue, id);
      decodeRecords(queue, 1, null);
      if (isCreationDecoded(id)) {
        getWriter(queue.partition).reportCompactedValues(record);
      }
      if (isCorrected) {
        storeRecords();
      }
      return;
    }
    // In one partition, only a tombstone separates the two events, and one write stores both.
    var records = queue.records.stream().limit(3).toList();
    int index = records.size() > 1 && records.get(1).value() == null ? 2 : 1;
    KeyChange next = index < records.size() ? parseChange(queue, records.get(index)) : null;
    if (next != null && !next.event().isDeletion() && next.id().equals(id)) {
      List<Value> oldRow =
          next.event().isPartialCreation() ? findOldRow(queue.partition, id) : null;
      decodeRecords(queue, index + 1, () -> oldRow);
      if (oldRow != null) {
        getWriter(queue.partition).reportCompactedValues(record);
      }
    } else if (findDeletion(queue.partition, id) != null) {
      decodeRecords(queue, 1, null);
    }
  }

  private void tryCreation(RecordQueue queue, KeyChange creation) {
    ChangeId id = creation.id();
    if (isCreationDecoded(id)) {
      decodeRecords(queue, 1, () -> null);
    } else if (!creation.event().isPartialCreation()
        || !getWriter(queue.partition).position.creations.isCompleteAt(id.position())) {
      decodeCreation(queue, creation, null);
    } else {
      writers.keySet().stream()
          .filter(partition -> hasReachedDeletion(partition, id))
          .findFirst()
          .ifPresent(partition -> decodeCreation(queue, creation, findOldRow(partition, id)));
    }
  }

  private boolean hasReachedDeletion(TopicPartition partition, ChangeId id) {
    RecordQueue queue = queues.get(partition);
    KeyChange waiting = queue == null ? null : queue.waiting;
    return (waiting != null && waiting.event().isDeletion() && waiting.id().equals(id))
        || findDeletion(partition, id) != null;
  }

  private @Nullable HistoryEntry findDeletion(TopicPartition partition, ChangeId id) {
    return getWriter(partition).position.deletions.findEntry(id.hashDeletion());
  }

  /** Returns the position of the latest partial creation of {@code key}, if that is known. */
  private Optional<ChangePosition> findCreation(List<Value> key) {
    long hash = hashValues(key);
    return writers.values().stream()
        .flatMap(writer -> Stream.ofNullable(writer.position.creations.findEntry(hash)))
        .map(HistoryEntry::position)
        .findFirst();
  }

  private boolean isCreationDecoded(ChangeId id) {
    return findCreation(id.newKey()).filter(id.position()::isAtOrBefore).isPresent();
  }

  /** Returns the row before the deletion, which {@code partition} has reached; null if unknown. */
  private @Nullable List<Value> findOldRow(TopicPartition partition, ChangeId id) {
    storeRecords();
    HistoryEntry deletion = findDeletion(partition, id);
    if (deletion != null) {
      DeletedRow deleted = deletion.deletedRow();
      return deleted == null ? null : storedRows.findDeletedRow(id.oldKey(), deleted);
    }
    return getWriter(partition).position.deletions.isCompleteAt(id.position())
        ? storedRows.findCurrentRow(id.oldKey())
        : null;
  }

  /**
   * At the late deletion of an unverified creation, copies the values again that the new row still
   * has. Returns whether it has added a change.
   */
  private boolean correctUnverifiedRow(RecordQueue queue, ChangeId id) {
    Map<Integer, Long> copiedHashes = unverifiedValues.remove(id);
    if (copiedHashes == null || !findCreation(id.newKey()).equals(Optional.of(id.position()))) {
      return false;
    }
    List<Value> oldRow = findOldRow(queue.partition, id);
    List<Value> newRow = storedRows.findCurrentRow(id.newKey());
    if (oldRow == null || newRow == null) {
      return false;
    }
    List<Value> corrected = new ArrayList<>(newRow);
    copiedHashes.forEach(
        (column, hash) -> {
          if (hash == hashValues(List.of(newRow.get(column)))) {
            corrected.set(column, oldRow.get(column));
          }
        });
    getWriter(queue.partition).addUpsert(corrected);
    return true;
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
    ChangeId id = change.id();
    PartitionWriter writer = getWriter(queue.partition);
    storeRecords();
    List<Value> oldRow = storedRows.findCurrentRow(id.oldKey());
    if (change.event().isDeletion()) {
      if (writer.position.deletions.isCompleteAt(id.position())) {
        DeletedRow deleted =
            oldRow == null
                ? null
                : new DeletedRow(storedRows.getRange().endOffset(), hashValues(oldRow));
        writer.position.deletions.addEntry(
            new HistoryEntry(id.hashDeletion(), id.position(), deleted), getHistoryLimit());
      }
      ConsumerRecord<ByteBuffer, ByteBuffer> record = queue.records.getFirst();
      decodeRecords(queue, 1, null);
      if (oldRow != null) {
        writer.reportCompactedValues(record);
      }
      return;
    }
    if (oldRow != null) {
      writer.addError(
          writer.createError(
              KafkaError.Kind.UNVERIFIED, queue.records.getFirst(), UNVERIFIED_MESSAGE));
      Map<Integer, Long> copiedHashes = new HashMap<>();
      for (int column : change.event().omittedColumns()) {
        copiedHashes.put(column, hashValues(List.of(oldRow.get(column))));
      }
      unverifiedValues.put(id, copiedHashes);
      evictOldestEntry(unverifiedValues);
    }
    decodeCreation(queue, change, oldRow);
  }

  private boolean isExpired(RecordQueue queue) {
    long deadlineMillis = queue.records.getFirst().timestamp() + TIMEOUT_MILLIS;
    return System.nanoTime() - queue.pollNanos > TIMEOUT_MILLIS * 1_000_000
        && writers.entrySet().stream()
            .allMatch(
                entry ->
                    queues.containsKey(entry.getKey())
                        || entry.getValue().latestRecordMillis > deadlineMillis
                        || consumer.get().currentLag(entry.getKey()).orElse(1) <= 0);
  }

  /** Decodes a creation before its deletion. */
  private void decodeCreation(RecordQueue queue, KeyChange creation, @Nullable List<Value> oldRow) {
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

  private PartitionWriter getWriter(TopicPartition partition) {
    return requireNonNull(writers.get(partition));
  }

  private void storeRecords() {
    writers.values().forEach(PartitionWriter::storeRecords);
  }

  /** Returns null unless {@code record} is an event of a key change that no truncate supersedes. */
  private @Nullable KeyChange parseChange(
      RecordQueue queue, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    Header newKey = record.headers().lastHeader(NEW_KEY_HEADER);
    Header header = newKey != null ? newKey : record.headers().lastHeader("__debezium.oldkey");
    if (header == null || header.value() == null || record.value() == null) {
      return null;
    }
    KeyEvent event = parser.parseEvent(record.value());
    List<Value> otherKey = parser.parseHeaderKey(header.value(), record.value());
    if (event == null
        || !(event.isDeletion() || event.isCreation())
        || otherKey == null
        || getWriter(queue.partition).position.isTruncated(event.position())) {
      return null;
    }
    return new KeyChange(
        event.isDeletion()
            ? new ChangeId(event.key(), otherKey, event.position())
            : new ChangeId(otherKey, event.key(), event.position()),
        event);
  }
}
