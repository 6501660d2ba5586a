package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.KafkaPosition.HistoryEntry;
import io.termflow.protocol.model.KafkaPosition.StoredHistory;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's latest deletions or creations of Debezium key changes. The history is bounded, and
 * knows up to which position it is incomplete.
 */
final class KeyChangeHistory {
  /** Every write of the partition contains the stored entries. */
  private static final int MAX_STORED_COUNT = 256;

  private static final long MAX_STORED_AGE_MILLIS = 3_600_000;

  private final SequencedMap<Long, HistoryEntry> entries = new LinkedHashMap<>();
  private @Nullable ChangePosition evictedBound;
  private @Nullable ChangePosition addedBound;
  private @Nullable StoredHistory snapshot;

  KeyChangeHistory(@Nullable StoredHistory stored) {
    if (stored != null) {
      evictedBound = stored.evictedBound();
      stored.entries().forEach(entry -> addEntry(entry, MAX_STORED_COUNT));
    }
  }

  /** The result is stored, so the algorithm must not change. */
  static long hashValues(List<Value> values) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (Value value : values) {
        byte[] bytes =
            switch (value) {
              case Value.NullValue _ -> new byte[0];
              case Value.LongValue(long number) -> ByteBuffer.allocate(8).putLong(number).array();
              case Value.BytesValue(byte[] content) -> content;
            };
        digest.update(ByteBuffer.allocate(4).putInt(value.isNull() ? -1 : bytes.length).array());
        digest.update(bytes);
      }
      return ByteBuffer.wrap(digest.digest()).getLong();
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }

  @Nullable HistoryEntry findEntry(long hash) {
    return entries.get(hash);
  }

  /** Returns whether an event at {@code position} has an entry if one was ever added. */
  boolean isCompleteAt(ChangePosition position) {
    return evictedBound == null || !position.isAtOrBefore(evictedBound);
  }

  /** Returns whether every entry precedes {@code position}. */
  boolean isEntirelyBefore(ChangePosition position) {
    return addedBound == null || addedBound.isStrictlyBefore(position);
  }

  /** Ignores an {@code entry} without a log offset, which does not identify an event. */
  void addEntry(HistoryEntry entry, int maxEntryCount) {
    if (entry.position().logOffset() == ChangePosition.NO_OFFSET) {
      return;
    }
    entries.putLast(entry.hash(), entry);
    addedBound = extendBound(addedBound, entry);
    snapshot = null;
    while (entries.size() > Math.max(maxEntryCount, MAX_STORED_COUNT)) {
      evictEntry(requireNonNull(entries.firstEntry()).getValue());
    }
  }

  void evictEntry(HistoryEntry entry) {
    entries.remove(entry.hash());
    evictedBound = extendBound(evictedBound, entry);
    snapshot = null;
  }

  void evictAllEntries() {
    List.copyOf(entries.values()).forEach(this::evictEntry);
  }

  /**
   * {@code sourceMillis} is the time of the partition's latest event. Null if nothing was added.
   */
  @Nullable StoredHistory createSnapshot(long sourceMillis) {
    if (entries.isEmpty() && evictedBound == null) {
      return null;
    }
    long oldestMillis = sourceMillis - MAX_STORED_AGE_MILLIS;
    if (snapshot == null
        || (!snapshot.entries().isEmpty()
            && snapshot.entries().getFirst().position().timeMillis() < oldestMillis)) {
      List<HistoryEntry> stored = new ArrayList<>();
      ChangePosition bound = evictedBound;
      for (HistoryEntry entry : entries.sequencedValues().reversed()) {
        if (stored.size() < MAX_STORED_COUNT && entry.position().timeMillis() >= oldestMillis) {
          stored.add(entry);
        } else if (bound == null || !entry.position().isAtOrBefore(bound)) {
          bound = extendBound(bound, entry);
        }
      }
      snapshot = new StoredHistory(List.copyOf(stored.reversed()), bound);
    }
    return snapshot;
  }

  private static ChangePosition extendBound(@Nullable ChangePosition bound, HistoryEntry entry) {
    return bound == null ? entry.position() : bound.getUpperBound(entry.position());
  }
}
