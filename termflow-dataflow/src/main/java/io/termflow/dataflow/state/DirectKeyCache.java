package io.termflow.dataflow.state;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Caches the rows of keys in an array that the keys address directly, so a hit needs no hash and no
 * comparison. It is active while most lookups find a row and each key column is a narrow arithmetic
 * progression, as identifiers, time windows and interned strings are. The ranges are sampled from a
 * batch, and sampled again when too many keys are outside them.
 */
final class DirectKeyCache {
  private static final int MIN_SLOT_LIMIT = 1 << 17;
  private static final int MAX_SLOT_LIMIT = 1 << 21;
  private static final int SLOTS_PER_ROW_LIMIT = 32;

  /** The number of lookups after which the share that found a row is evaluated. */
  private static final int SAMPLE_LOOKUP_COUNT = 1 << 12;

  /** The share of keys that may be outside the ranges is the reciprocal of this. */
  private static final int LOOKUPS_PER_OUTLIER = 16;

  private static final int[] NO_SLOTS = {};

  /** The {@code 2^bitCount} values {@code base + i * stride} of one key column. */
  private record Range(long base, Stride stride, int bitCount) {}

  private final Range[] ranges;

  /** A row id plus 1, or 0. Slot 0 is always 0, and belongs to all keys outside the ranges. */
  private int[] slots = NO_SLOTS;

  private int lookupCount;
  private int absentCount;

  /** The keys outside the ranges, minus the number that is tolerated. */
  private long excessOutlierCount;

  DirectKeyCache(int columnCount) {
    ranges = new Range[columnCount];
  }

  boolean isActive() {
    return slots.length > 0;
  }

  /** Stores the cached row of each key, or -1, and reduces {@code keys} to those that missed. */
  void findRows(KeyBatch keys, int[] rows) {
    int count = keys.count;
    long[] codes = computeCodes(keys);
    int[] cachedRows = slots;
    for (int index = 0; index < count; index++) {
      rows[index] = cachedRows[(int) codes[index] + 1] - 1;
    }
    int[] positions = keys.positions;
    int missCount = 0;
    for (int index = 0; index < count; index++) {
      positions[missCount] = index;
      missCount += rows[index] >>> 31;
    }
    keys.selectPositions(missCount);
  }

  /** Caches the row, or -1, of each key that {@link #findRows} left in {@code keys}. */
  void storeRows(KeyBatch keys, int[] rows) {
    long[] codes = computeCodes(keys);
    for (int index = 0; index < keys.count; index++) {
      slots[(int) codes[index] + 1] = rows[index] + 1;
      excessOutlierCount += codes[index] >>> 63;
    }
    slots[0] = 0;
  }

  /** Forgets keys whose rows are deleted. */
  void removeKeys(KeyBatch keys) {
    long[] codes = computeCodes(keys);
    for (int index = 0; index < keys.count; index++) {
      slots[(int) codes[index] + 1] = 0;
    }
  }

  /** Records {@code count} lookups, of which {@code insertedCount} found no row. */
  void countLookups(int count, int insertedCount) {
    lookupCount += count;
    absentCount += insertedCount;
    excessOutlierCount = Math.max(0, excessOutlierCount - Math.ceilDiv(count, LOOKUPS_PER_OUTLIER));
  }

  /** Activates, deactivates or moves the cache if that is due; {@code keys} are the next batch. */
  void adaptRanges(KeyBatch keys, int tableRowCount) {
    // Both thresholds grow with the array, which amortizes its allocation.
    if (lookupCount < Math.max(SAMPLE_LOOKUP_COUNT, slots.length / 8)
        && excessOutlierCount < SAMPLE_LOOKUP_COUNT / 8 + slots.length / 128) {
      return;
    }
    if (absentCount > lookupCount / 8 * (isActive() ? 7 : 3)) {
      slots = NO_SLOTS;
    } else if (!isActive() || excessOutlierCount > slots.length / 128) {
      sampleRanges(
          keys,
          Math.clamp((long) SLOTS_PER_ROW_LIMIT * tableRowCount, MIN_SLOT_LIMIT, MAX_SLOT_LIMIT));
    }
    lookupCount = absentCount = 0;
    excessOutlierCount = 0;
  }

  long getMemoryBytes() {
    return (long) Integer.BYTES * slots.length;
  }

  private void sampleRanges(KeyBatch keys, int slotLimit) {
    slots = NO_SLOTS;
    int bitCount = 0;
    for (int column = 0; column < ranges.length; column++) {
      Range range = sampleRange(keys.words[column], keys.count);
      if (range == null) {
        return;
      }
      ranges[column] = range;
      bitCount += range.bitCount;
    }
    if (bitCount < Integer.SIZE && 1L << bitCount <= slotLimit) {
      slots = new int[(1 << bitCount) + 1];
    }
  }

  /**
   * Returns a range that covers the words with some margin, mostly above; null if none is narrow.
   */
  private static @Nullable Range sampleRange(long[] words, int count) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, words[index]);
      maximum = Math.max(maximum, words[index]);
    }
    Stride stride = Objects.requireNonNullElse(Stride.findStride(words, count), Stride.ONE);
    long span = stride.divideExactly(maximum - minimum);
    if (count == 0 || Long.compareUnsigned(span, MAX_SLOT_LIMIT) > 0) {
      return null;
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(span + span / 64 + 1);
    long base = minimum - ((1L << bitCount) - 1 - span) / 4 * stride.divisor();
    // One word stands for both NULL and a value, so it must not have a slot.
    return stride.divideExactly(RowStore.NULL_WORD - base) >>> bitCount == 0
        ? null
        : new Range(base, stride, bitCount);
  }

  /** Returns the concatenated offsets of each key in the ranges, or -1 if it is outside one. */
  private long[] computeCodes(KeyBatch keys) {
    int count = keys.count;
    long[] codes = keys.wideScratch;
    Arrays.fill(codes, 0, count, 0);
    for (int column = 0; column < ranges.length; column++) {
      addOffsets(ranges[column], keys.words[column], count, codes);
    }
    return codes;
  }

  private static void addOffsets(Range range, long[] words, int count, long[] codes) {
    long base = range.base;
    long inverse = range.stride.inverse();
    int shift = range.stride.shift();
    int bitCount = range.bitCount;
    for (int index = 0; index < count; index++) {
      long offset = Long.rotateRight((words[index] - base) * inverse, shift);
      long code = codes[index];
      codes[index] = code << bitCount | offset | ((code | -(offset >>> bitCount)) >> 63);
    }
  }
}
