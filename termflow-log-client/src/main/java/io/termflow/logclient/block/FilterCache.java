package io.termflow.logclient.block;

import static java.util.Objects.requireNonNull;

import io.termflow.core.budget.HeapSizes;
import java.util.LinkedHashMap;
import java.util.function.Function;

/** Keeps the most recently used values whose keys, which hold filters, fit a capacity in bytes. */
final class FilterCache<K, V> {
  private record Entry<V>(V value, long byteCount) {}

  private final long capacityBytes;
  private final int copyCount;
  private final LinkedHashMap<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;

  /** An entry counts as {@code copyCount} times the size of its key. */
  FilterCache(long capacityBytes, int copyCount) {
    this.capacityBytes = capacityBytes;
    this.copyCount = copyCount;
  }

  V getValue(K key, Function<K, V> factory) {
    Entry<V> entry = entries.get(key);
    if (entry == null) {
      entry = new Entry<>(factory.apply(key), copyCount * HeapSizes.estimateBytes(key));
      if (entry.byteCount() <= capacityBytes) {
        entries.put(key, entry);
        usedBytes += entry.byteCount();
      }
      while (usedBytes > capacityBytes) {
        usedBytes -= requireNonNull(entries.pollFirstEntry()).getValue().byteCount();
      }
    }
    return entry.value();
  }
}
