package io.termflow.frontend.copy;

import io.termflow.dataflow.value.Utf8;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds the Debezium updates that change the table's key. If one statement swaps or shifts keys,
 * another row can have moved to an update's old key already, and must not be deleted.
 */
final class KeyUpdateTracker {
  private static final int MAX_KEY_COUNT = 30_000;

  /** For the digest of each key to which a row has recently moved, that of the row's identity. */
  private final SequencedMap<UUID, UUID> rowsByKey = new LinkedHashMap<>();

  /** Returns whether {@code event} is an update whose old key must be deleted. */
  boolean recordEvent(
      DebeziumDecoder decoder, DebeziumDecoder.Event event, @Nullable ByteBuffer recordKey) {
    String oldKey = decoder.findKey(event, "before");
    if (oldKey == null && rowsByKey.isEmpty()) {
      return false;
    }
    String newKey = decoder.findKey(event, "after");
    if (newKey == null) {
      return false;
    }
    // Values identify a row only within a transaction, because ALTER TABLE changes them.
    String scope = recordKey == null ? Long.toString(event.getPosition().timeMillis()) : "";
    if (oldKey == null || oldKey.equals(newKey) || !event.operation().equals("u")) {
      if (!rowsByKey.isEmpty()) {
        rowsByKey.computeIfPresent(
            digestText(scope + newKey), (_, _) -> identifyRow(event, "after", recordKey));
      }
      return false;
    }
    UUID currentRow = rowsByKey.get(digestText(scope + oldKey));
    rowsByKey.putLast(digestText(scope + newKey), identifyRow(event, "after", recordKey));
    if (rowsByKey.size() > MAX_KEY_COUNT) {
      rowsByKey.pollFirstEntry();
    }
    return currentRow == null || currentRow.equals(identifyRow(event, "before", recordKey));
  }

  /** The events of a source table without a key have all of its old values. */
  private static UUID identifyRow(
      DebeziumDecoder.Event event, String member, @Nullable ByteBuffer recordKey) {
    return recordKey == null
        ? digestText(event.payload().path(member).toString())
        : UUID.nameUUIDFromBytes(ChangeDecoder.readText(recordKey, null));
  }

  private static UUID digestText(String text) {
    return UUID.nameUUIDFromBytes(Utf8.encode(text));
  }
}
