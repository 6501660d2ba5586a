package io.termflow.frontend.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.frontend.kafka.KeyChangeSequencer.ChangeId;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The old rows of the latest key changes. Debezium repeats changes after a crash, when both keys
 * can already belong to other rows. The rows have no memory reservation, so the references are
 * soft.
 */
final class KeyChangeCache {
  private static final long MAX_BYTES = 8 << 20;
  private static final long ENTRY_OVERHEAD_BYTES = 2048;

  private record Entry(SoftReference<List<Value>> oldRow, long byteCount) {}

  private final SequencedMap<ChangeId, Entry> entries = new LinkedHashMap<>();
  private long byteCount;

  /** Calls {@code lookup} unless {@code id} is cached. An id without a log offset is not unique. */
  @Nullable List<Value> findOldRow(ChangeId id, Supplier<@Nullable List<Value>> lookup) {
    Entry entry = entries.get(id);
    List<Value> oldRow = entry == null ? null : entry.oldRow().get();
    if (oldRow != null) {
      return oldRow;
    }
    oldRow = lookup.get();
    if (entry == null && oldRow != null && id.position().logOffset() != ChangePosition.NO_OFFSET) {
      addEntry(id, oldRow);
    }
    return oldRow;
  }

  private void addEntry(ChangeId id, List<Value> oldRow) {
    long entryBytes =
        ENTRY_OVERHEAD_BYTES
            + Stream.of(id.oldKey(), id.newKey(), oldRow)
                .flatMap(List::stream)
                .mapToLong(value -> value instanceof Value.BytesValue ? value.getBytes().length : 0)
                .sum();
    entries.put(id, new Entry(new SoftReference<>(oldRow), entryBytes));
    byteCount += entryBytes;
    while (byteCount > MAX_BYTES) {
      byteCount -= requireNonNull(entries.pollFirstEntry()).getValue().byteCount();
    }
  }
}
