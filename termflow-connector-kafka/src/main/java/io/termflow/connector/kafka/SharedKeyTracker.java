package io.termflow.connector.kafka;

import static io.termflow.connector.kafka.KeyChangeHistory.hashValues;
import static io.termflow.connector.kafka.SharedKeyHistory.estimateValueBytes;
import static io.termflow.protocol.model.SharedKeys.UNKNOWN;

import io.termflow.core.batch.Value;
import io.termflow.core.budget.Budget;
import io.termflow.formats.RowChangeParser;
import io.termflow.formats.RowChangeParser.RowChange;
import io.termflow.formats.RowChangeParser.RowImage;
import io.termflow.protocol.model.SharedKeys.SharedKey;
import io.termflow.protocol.model.SharedKeys.SourceRow;
import io.termflow.protocol.model.SharedKeys.SourceTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * If a Debezium table's key is not the source's, several source rows can share it within a source
 * transaction. The table has the one that was written last. This keeps the rows that it has
 * replaced, and restores the remaining row after an event has deleted the key.
 */
final class SharedKeyTracker {
  private static final long MAX_BATCH_BYTES = 4 << 20;
  private static final String UNVERIFIED_MESSAGE =
      "several source rows may have shared this event's key, and the events do not show which of them remain, so the table can lack that key's row or have a deleted one; use the source's primary key as the table's";
  private static final String EVICTION_MESSAGE =
      "the frontend lacks the memory for the rows that earlier transactions have replaced, so the table can lose those that still share a key in the source; raise the frontend's --memory, or use the source's primary key as the table's";
  private static final String TOMBSTONE_MESSAGE =
      "the tombstone does not follow its deletion event, and its record key is not the table's primary key, so ";

  private final RowChangeParser parser;
  private final StoredRows storedRows;
  private final Collection<PartitionWriter> writers;
  private final SharedKeyHistory history;

  /** The events of the current batch by offset; empty if its rows cannot share a key. */
  private final Map<Long, RowChange> changes = new HashMap<>();

  /** The table's rows by key, as far as the current batch needs them. */
  private final Map<List<Value>, List<Value>> currentRows = new HashMap<>();

  private boolean areEarlierBatchesStored;

  /** Whether the result of the current event depends on an assumption. */
  private boolean isUnverified;

  SharedKeyTracker(
      RowChangeParser parser,
      StoredRows storedRows,
      Collection<PartitionWriter> writers,
      Budget budget) {
    this.parser = parser;
    this.storedRows = storedRows;
    this.writers = writers;
    history = new SharedKeyHistory(budget);
  }

  void releaseMemory() {
    history.releaseMemory();
  }

  /**
   * Precedes the decoding of {@code records}, and reads the rows that they can replace. Returns how
   * many of them the batch has: if it {@code canSplit}, it ends after {@code MAX_BATCH_BYTES} of
   * rows.
   */
  int beginBatch(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      boolean canSplit) {
    changes.clear();
    currentRows.clear();
    areEarlierBatchesStored = false;
    if (records.stream().allMatch(record -> parser.isTableKey(record.key()))) {
      return records.size();
    }
    int recordCount = 0;
    long byteCount = 0;
    while (recordCount < records.size() && !(canSplit && byteCount >= MAX_BATCH_BYTES)) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(recordCount++);
      if (record.value() != null
          && parser.parseChange(record.key(), record.value()) instanceof RowChange change) {
        changes.put(record.offset(), change);
        byteCount += estimateBytes(change.before()) + estimateBytes(change.after());
        writer.position.hasOtherScalarKeys |= change.hasOtherScalarKey();
      }
    }
    if (!hasOtherScalarKeys() && changes.values().stream().noneMatch(RowChange::canShareKey)) {
      changes.clear();
      return recordCount;
    }
    history.updateLimits();
    writers.forEach(other -> history.loadSnapshot(other.position.sharedKeys));
    Set<List<Value>> keys = new LinkedHashSet<>();
    for (RowChange change : changes.values()) {
      if (change.after() != null && !change.keepsKey() && !change.isSnapshot()) {
        keys.add(change.after().key());
      }
      if (change.before() != null && history.findEntry(change.before().key()) != null) {
        keys.add(change.before().key());
      }
    }
    if (!keys.isEmpty()) {
      writers.forEach(PartitionWriter::storeRecords);
      areEarlierBatchesStored = true;
      writers.forEach(other -> history.clearSupersededSnapshot(other.position));
      currentRows.putAll(storedRows.findCurrentRows(List.copyOf(keys)));
    }
    return recordCount;
  }

  private static long estimateBytes(@Nullable RowImage row) {
    return row == null
        ? 0
        : estimateValueBytes(List.of(row.identity()))
            + estimateValueBytes(Objects.requireNonNullElse(row.values(), row.key()));
  }

  /** Precedes a write of the current batch. A snapshot must not cover unstored events. */
  void updatePosition(ReadPosition position) {
    history.updateReservation();
    if (areEarlierBatchesStored) {
      history.saveSnapshot(position);
    }
  }

  /** For a {@code tombstone} without its deletion event: returns whether to skip it. */
  boolean checkTombstone(PartitionWriter writer, ConsumerRecord<ByteBuffer, ByteBuffer> tombstone) {
    if (hasOtherScalarKeys() && parser.isScalarKey(tombstone.key())) {
      writer.addError(
          writer.createError(
              KafkaError.Kind.MALFORMED,
              tombstone,
              TOMBSTONE_MESSAGE + "the table keeps the deleted row if it has read it"));
      return true;
    }
    List<Value> key = parser.findTableKey(tombstone.key());
    if (key != null) {
      resetKey(key, null);
      if (!parser.isTableKey(tombstone.key())) {
        writer.addError(
            writer.createError(
                KafkaError.Kind.UNVERIFIED,
                tombstone,
                TOMBSTONE_MESSAGE + "it can have deleted another source row"));
      }
    }
    return false;
  }

  private boolean hasOtherScalarKeys() {
    return writers.stream().anyMatch(writer -> writer.position.hasOtherScalarKeys);
  }

  /**
   * Follows the changes that {@code record} has added, which lack its new row if it {@code
   * isMalformed}. Returns the row to store again at the key that it has deleted, or null.
   */
  @Nullable List<Value> applyEvent(
      PartitionWriter writer, ConsumerRecord<ByteBuffer, ByteBuffer> record, boolean isMalformed) {
    RowChange change = changes.get(record.offset());
    if (change == null) {
      return null;
    }
    var transaction =
        new SourceTransaction(
            writer.partition,
            change.transaction() == null ? UNKNOWN : hashValue(Value.of(change.transaction())));
    history.recordTransaction(transaction);
    boolean canBeRepeat = writer.position.canBeRepeat(change.position());
    isUnverified = false;
    boolean isEvictionReported = history.hasEvictedEarly();
    List<Value> remainingRow = null;
    if (change.before() != null) {
      removeRow(change.before(), change.keepsKey(), transaction, canBeRepeat);
      remainingRow = change.keepsKey() ? null : currentRows.get(change.before().key());
    }
    if (change.after() != null && !isMalformed) {
      if (change.isSnapshot()) {
        resetKey(change.after().key(), change.after().values());
      } else {
        addRow(change.after(), change.keepsKey(), transaction, canBeRepeat);
      }
    }
    if (isUnverified) {
      writer.addError(writer.createError(KafkaError.Kind.UNVERIFIED, record, UNVERIFIED_MESSAGE));
    }
    if (history.hasEvictedEarly() && !isEvictionReported) {
      writer.addError(writer.createError(KafkaError.Kind.UNVERIFIED, record, EVICTION_MESSAGE));
    }
    return remainingRow;
  }

  private void addRow(
      RowImage row, boolean keepsKey, SourceTransaction transaction, boolean canBeRepeat) {
    SharedKey entry = keepsKey ? history.findEntry(row.key()) : findEntry(row.key(), transaction);
    List<SourceRow> rows = listRows(row.key(), entry);
    if ((rows.isEmpty() && entry == null) || row.values() == null) {
      // The omitted values can be those of the replaced row.
      isUnverified |= !rows.isEmpty();
      resetKey(row.key(), row.values());
      return;
    }
    long identity = hashValue(row.identity());
    if (canBeRepeat) {
      rows.removeIf(other -> other.identity() == identity);
    }
    currentRows.put(row.key(), row.values());
    history.putEntry(
        new SharedKey(
            hashValues(row.key()),
            // A later transaction must not restore the rows that an earlier one has replaced.
            entry == null ? transaction : entry.transaction(),
            List.copyOf(rows),
            identity,
            entry == null ? UNKNOWN : entry.removedIdentity(),
            canBeRepeat || (entry != null && entry.canBeRepeat())));
  }

  private void removeRow(
      RowImage row, boolean keepsKey, SourceTransaction transaction, boolean canBeRepeat) {
    SharedKey entry = findEntry(row.key(), transaction);
    if (entry == null) {
      isUnverified |=
          history.pollIncomplete(transaction)
              || (canBeRepeat
                  && history.findEntry(row.key()) != null
                  && !Objects.equals(row.values(), currentRows.get(row.key())));
      resetKey(row.key(), null);
      return;
    }
    List<SourceRow> rows = listRows(row.key(), entry);
    SourceRow first = rows.getFirst();
    SourceRow visible = rows.getLast();
    boolean isSameTransaction =
        transaction.hash() != UNKNOWN && transaction.hash() == entry.transaction().hash();
    // A repeated event replaces its own row, which then looks like a second one.
    boolean canBeDuplicate =
        entry.canBeRepeat()
            && first.identity() == UNKNOWN
            && rows.stream().skip(1).anyMatch(other -> other.values().equals(first.values()));
    long identity = hashValue(row.identity());
    boolean isRepeat = canBeRepeat && identity == entry.removedIdentity();
    int index = rows.stream().map(SourceRow::identity).toList().lastIndexOf(identity);
    if (index >= 0) {
      if (rows.remove(index).values().equals(first.values()) && canBeDuplicate) {
        rows.removeFirst();
        isUnverified |= isSameTransaction;
      }
    } else if (first.identity() == UNKNOWN
        && (first.values().equals(row.values())
            || (isSameTransaction && !isRepeat && (canBeRepeat || !canBeDuplicate)))) {
      rows.removeFirst();
      isUnverified |=
          canBeDuplicate || isRepeat || (canBeRepeat && !first.values().equals(row.values()));
    } else if (!isRepeat) {
      // ALTER TABLE changes a row's identity, and cannot run while rows share a unique key.
      isUnverified |= rows.size() > (canBeDuplicate ? 2 : 1) || (isSameTransaction && canBeRepeat);
      rows.clear();
    }
    if (!keepsKey && !rows.isEmpty() && !rows.getLast().equals(visible)) {
      // After its transaction, a replaced row is more likely one whose deletion was not sent.
      isUnverified |= !isSameTransaction || entry.canBeRepeat();
      if (!isSameTransaction) {
        rows.clear();
      }
    }
    SourceRow last = rows.isEmpty() ? null : rows.removeLast();
    resetKey(row.key(), last == null ? null : last.values());
    if (last == null && !keepsKey) {
      return;
    }
    history.putEntry(
        new SharedKey(
            entry.keyHash(),
            entry.transaction(),
            List.copyOf(rows),
            last == null ? UNKNOWN : last.identity(),
            keepsKey ? entry.removedIdentity() : identity,
            entry.canBeRepeat()));
  }

  /** An entry without replaced rows only identifies the repeats of its own transaction. */
  private @Nullable SharedKey findEntry(List<Value> key, SourceTransaction transaction) {
    SharedKey entry = currentRows.containsKey(key) ? history.findEntry(key) : null;
    return entry == null
            || (entry.replacedRows().isEmpty() && entry.transaction().hash() != transaction.hash())
        ? null
        : entry;
  }

  /** Returns the source rows that have {@code key}. The table has the last one. */
  private List<SourceRow> listRows(List<Value> key, @Nullable SharedKey entry) {
    List<SourceRow> rows = new ArrayList<>();
    for (SourceRow row : entry == null ? List.<SourceRow>of() : entry.replacedRows()) {
      rows.add(new SourceRow(row.identity(), storedRows.extendRow(row.values())));
    }
    List<Value> current = currentRows.get(key);
    if (current != null) {
      rows.add(new SourceRow(entry == null ? UNKNOWN : entry.identity(), current));
    }
    return rows;
  }

  private void resetKey(List<Value> key, @Nullable List<Value> row) {
    history.removeEntry(key);
    if (row == null) {
      currentRows.remove(key);
    } else {
      currentRows.put(key, row);
    }
  }

  private static long hashValue(Value value) {
    return hashValues(List.of(value));
  }
}
