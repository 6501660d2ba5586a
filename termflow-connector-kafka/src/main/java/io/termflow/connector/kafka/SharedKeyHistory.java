package io.termflow.connector.kafka;

import static io.termflow.connector.kafka.KeyChangeHistory.hashValues;
import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.model.SharedKeys;
import io.termflow.protocol.model.SharedKeys.SharedKey;
import io.termflow.protocol.model.SharedKeys.SourceRow;
import io.termflow.protocol.model.SharedKeys.SourceTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link SharedKeyTracker}. They are bounded, in memory and in a snapshot, so this
 * also knows the transactions whose replaced rows it has evicted.
 */
final class SharedKeyHistory {
  private static final long MAX_BYTES = 16 << 20;

  /** Holds any snapshot, whatever the frontend's other histories use. */
  private static final long MIN_BYTES = 256 << 10;

  private static final String BUDGET_CONSUMER = "kafka_shared_keys";

  /** Every write of one partition contains the snapshot. */
  private static final long MAX_STORED_BYTES = 128 << 10;

  /** Of the entries without replaced rows. */
  private static final int MAX_STORED_COUNT = 256;

  private static final long ENTRY_BYTES = 128;
  private static final long VALUE_BYTES = 32;

  private final SequencedMap<Long, SharedKey> entries = new LinkedHashMap<>();
  private final Set<SourceTransaction> incompleteTransactions = new LinkedHashSet<>();
  private final Map<Integer, SourceTransaction> latestTransactions = new HashMap<>();
  private SharedKeys snapshot = new SharedKeys(0, List.of(), List.of());
  private long byteCount;
  private final Budget budget;
  private final Reservation memory;
  private long maxBytes = MAX_BYTES;

  /** Above this {@code byteCount}, the oldest entry is evicted if its transaction has ended. */
  private long maxBytesAfterTransaction = MAX_BYTES;

  private boolean hasEvictedEarly;

  SharedKeyHistory(Budget budget) {
    this.budget = budget;
    memory = budget.createReservation(BUDGET_CONSUMER);
  }

  /** All histories share a quarter of the budget, of which ended transactions can occupy half. */
  void updateLimits() {
    updateReservation();
    long otherBytes = budget.getUsedBytesByConsumer().getOrDefault(BUDGET_CONSUMER, 0L) - byteCount;
    maxBytes = Math.clamp(budget.getCapacityBytes() / 4 - otherBytes, MIN_BYTES, MAX_BYTES);
    maxBytesAfterTransaction =
        Math.clamp(budget.getCapacityBytes() / 8 - otherBytes, MIN_BYTES, MAX_BYTES);
    hasEvictedEarly = false;
  }

  void updateReservation() {
    memory.setReservedBytes(byteCount);
  }

  void releaseMemory() {
    memory.close();
  }

  /**
   * Returns whether the budget has evicted an ended transaction's rows since {@link #updateLimits}.
   */
  boolean hasEvictedEarly() {
    return hasEvictedEarly;
  }

  @Nullable SharedKey findEntry(List<Value> key) {
    return entries.isEmpty() ? null : entries.get(hashValues(key));
  }

  void putEntry(SharedKey entry) {
    byteCount += estimateBytes(entry) - estimateBytes(entries.putLast(entry.keyHash(), entry));
    while (entries.size() > 1) {
      SharedKey oldest = requireNonNull(entries.firstEntry()).getValue();
      boolean isOpen = isOpen(oldest.transaction());
      if (byteCount <= (isOpen ? maxBytes : maxBytesAfterTransaction)) {
        return;
      }
      if (!oldest.replacedRows().isEmpty()) {
        if (isOpen) {
          incompleteTransactions.add(oldest.transaction());
        } else {
          hasEvictedEarly |= byteCount <= MAX_BYTES;
        }
      }
      byteCount -= estimateBytes(entries.remove(oldest.keyHash()));
    }
  }

  void removeEntry(List<Value> key) {
    if (!entries.isEmpty()) {
      byteCount -= estimateBytes(entries.remove(hashValues(key)));
    }
  }

  void recordTransaction(SourceTransaction transaction) {
    latestTransactions.put(transaction.partition(), transaction);
    incompleteTransactions.removeIf(incomplete -> !isOpen(incomplete));
  }

  /** Returns whether rows of {@code transaction} were evicted since the previous call. */
  boolean pollIncomplete(SourceTransaction transaction) {
    return incompleteTransactions.removeIf(other -> other.hash() == transaction.hash());
  }

  private boolean isOpen(SourceTransaction transaction) {
    return latestTransactions
        .getOrDefault(transaction.partition(), transaction)
        .equals(transaction);
  }

  /** Ignores {@code stored} unless it is the latest snapshot so far. */
  void loadSnapshot(@Nullable SharedKeys stored) {
    if (stored != null && stored.version() > snapshot.version()) {
      snapshot = stored;
      entries.clear();
      byteCount = 0;
      stored.entries().forEach(this::putEntry);
      incompleteTransactions.clear();
      incompleteTransactions.addAll(stored.incompleteTransactions());
    }
  }

  /** Gives {@code position} a new snapshot, if the content has changed. */
  void saveSnapshot(ReadPosition position) {
    List<SharedKey> stored = new ArrayList<>();
    Set<SourceTransaction> incomplete = new LinkedHashSet<>(incompleteTransactions);
    long freeBytes = MAX_STORED_BYTES;
    int freeCount = MAX_STORED_COUNT;
    for (SharedKey entry : entries.sequencedValues().reversed()) {
      if (entry.replacedRows().isEmpty()) {
        if (freeCount-- > 0) {
          stored.add(entry);
        }
      } else if (isOpen(entry.transaction())) {
        long entryBytes = estimateBytes(entry);
        if (entryBytes <= freeBytes) {
          freeBytes -= entryBytes;
          stored.add(entry);
        } else {
          incomplete.add(entry.transaction());
        }
      }
    }
    var next =
        new SharedKeys(
            snapshot.version() + 1, List.copyOf(stored.reversed()), List.copyOf(incomplete));
    if (!next.entries().equals(snapshot.entries())
        || !next.incompleteTransactions().equals(snapshot.incompleteTransactions())) {
      snapshot = next;
      position.sharedKeys = next;
    }
  }

  /** The latest snapshot must be stored. */
  void clearSupersededSnapshot(ReadPosition position) {
    if (position.sharedKeys != null && position.sharedKeys.version() < snapshot.version()) {
      position.sharedKeys = null;
    }
  }

  private static long estimateBytes(@Nullable SharedKey entry) {
    if (entry == null) {
      return 0;
    }
    long bytes = ENTRY_BYTES;
    for (SourceRow row : entry.replacedRows()) {
      bytes += estimateValueBytes(row.values());
    }
    return bytes;
  }

  static long estimateValueBytes(List<Value> values) {
    long bytes = 0;
    for (Value value : values) {
      bytes +=
          VALUE_BYTES + (value instanceof Value.BytesValue(byte[] content) ? content.length : 0);
    }
    return bytes;
  }
}
