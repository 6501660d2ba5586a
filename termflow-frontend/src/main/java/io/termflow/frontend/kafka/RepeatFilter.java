package io.termflow.frontend.kafka;

import io.termflow.frontend.copy.KeyChangeParser;
import io.termflow.frontend.copy.KeyChangeParser.KeyEvent;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.KafkaPosition.HistoryEntry;
import java.nio.ByteBuffer;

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
    position.isLatestEventRepeated = false;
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
      position.isLatestEventRepeated = event.isDeletion();
      return true;
    }
    if (!creation.position().isStrictlyBefore(change)) {
      // The order is unknown. This event can remove the row, so a later repeat must be reported.
      position.creations.evictEntry(creation);
    }
    return false;
  }

  /** Returns whether to skip a tombstone. If it {@code followsGap}, its deletion is unknown. */
  boolean checkTombstone(ReadPosition position, boolean followsGap) {
    if (followsGap) {
      position.creations.evictAllEntries();
    }
    boolean isRepeated = position.isLatestEventRepeated && !followsGap;
    position.isLatestEventRepeated = false;
    return isRepeated;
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
