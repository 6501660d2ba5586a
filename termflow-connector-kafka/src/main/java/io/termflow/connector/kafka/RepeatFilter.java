package io.termflow.connector.kafka;

import io.termflow.core.batch.Value;
import io.termflow.formats.KeyChangeParser;
import io.termflow.formats.KeyChangeParser.KeyEvent;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.KafkaPosition.HistoryEntry;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * After a crash, Debezium repeats its latest events. Most can be applied again, but not a creation
 * that copies omitted values, because its old key can have another row by then. So such a creation
 * is applied once, and the repeats of it and of its key's earlier events are skipped. Positions are
 * compared only within a key, because those of concurrent transactions are not in commit order.
 */
final class RepeatFilter {
  private final KeyChangeParser parser;

  RepeatFilter(KeyChangeParser parser) {
    this.parser = parser;
  }

  /** Returns whether to skip the row event {@code value} at {@code change}. */
  boolean checkEvent(ReadPosition position, ByteBuffer value, ChangePosition change) {
    KeyEvent event = position.creations.isEntirelyBefore(change) ? null : parser.parseEvent(value);
    HistoryEntry creation =
        event == null
            ? null
            : position.creations.findEntry(KeyChangeHistory.hashValues(event.key()));
    if (event == null || creation == null) {
      return false;
    }
    if (change.isStrictlyBefore(creation.position())
        || (event.isPartialCreation() && change.equals(creation.position()))) {
      return true;
    }
    if (!creation.position().isStrictlyBefore(change)) {
      // The order is unknown. This event can remove the row, so a later repeat must be reported.
      position.creations.evictEntry(creation);
    }
    return false;
  }

  /**
   * Precedes each record. Returns whether it is a tombstone that only repeats the deletion before
   * it, also across a transaction marker. If another tombstone {@code followsGap}, its deletion is
   * unknown.
   */
  boolean checkTombstone(
      ReadPosition position, ConsumerRecord<ByteBuffer, ByteBuffer> record, boolean followsGap) {
    long deletionKeyHash = position.deletionKeyHash;
    position.deletionKeyHash = 0;
    if (record.value() != null) {
      return false;
    } else if (deletionKeyHash != 0 && deletionKeyHash == hashKey(record.key())) {
      return true;
    } else if (followsGap) {
      position.creations.evictAllEntries();
    }
    return false;
  }

  static long hashKey(@Nullable ByteBuffer key) {
    byte[] bytes = new byte[key == null ? 0 : key.remaining()];
    if (key != null) {
      key.get(key.position(), bytes);
    }
    return KeyChangeHistory.hashValues(List.of(Value.of(bytes)));
  }

  /** Returns false if the partial creation {@code value} can be a repeat, and so must not copy. */
  boolean recordCreation(ReadPosition position, ByteBuffer value, int maxEntryCount) {
    KeyEvent event = parser.parseEvent(value);
    if (event == null || !position.creations.isCompleteAt(event.position())) {
      return false;
    }
    position.creations.addEntry(
        new HistoryEntry(KeyChangeHistory.hashValues(event.key()), event.position(), null),
        maxEntryCount);
    return true;
  }
}
