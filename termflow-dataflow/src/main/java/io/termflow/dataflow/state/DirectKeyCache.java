package io.termflow.dataflow.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Caches the rows of keys in an array that the keys address directly, so a hit needs no hash and no
 * access to the row. It is active while most lookups find a row and each key column is a narrow
 * arithmetic progression, as integer identifiers and time windows are, or has few values. The
 * ranges are sampled from a batch, and sampled again when too many keys are outside them.
 *
 * <p>A key's code concatenates its offsets in the ranges. The widest columns that fit form the
 * index of a slot, and the others a tag in it, which works well if they depend on the former.
 */
final class DirectKeyCache {
  private static final int MIN_INDEX_BIT_LIMIT = 18;
  private static final int MAX_INDEX_BIT_LIMIT = 21;

  /** Beyond the minimum, the array has at most 2 to this power of slots per row. */
  private static final int SLOT_PER_ROW_BITS = 3;

  /** The least number of lookups after which their outcomes are evaluated. */
  private static final int SAMPLE_LOOKUP_COUNT = Thresholds.selectValue(1 << 12, 16);

  /** One in this many keys may be outside the ranges. */
  private static final int LOOKUPS_PER_OUTLIER = 16;

  /** After too many evictions, the cache is inactive for this many lookups per slot. */
  private static final int BACKOFF_FACTOR = 16;

  /** A wider range may be a few values that are far apart. */
  private static final int MAX_PREFERRED_RANGE_BITS = 12;

  private static final int[] NO_SLOTS = {};

  /**
   * The {@code 2^bitCount} values of one key column: those of {@code wordCodes} if it is present,
   * and otherwise {@code base + i * stride}.
   */
  private record Range(
      int column, long base, Stride stride, int bitCount, @Nullable WordCodes wordCodes) {}

  private final int columnCount;

  /** In the order of their bits in a code, from high to low. */
  private final List<Range> ranges = new ArrayList<>();

  /** A row id plus 1, followed by the tag; or 0. */
  private int[] slots = NO_SLOTS;

  private int indexBitCount;
  private int tagBitCount;
  private int sampleLookupCount = SAMPLE_LOOKUP_COUNT;
  private int lookupCount;
  private int absentCount;
  private int evictionCount;

  /** The keys that could not be cached, minus the number that is tolerated. */
  private int excessOutlierCount;

  DirectKeyCache(int columnCount) {
    this.columnCount = columnCount;
  }

  boolean isActive() {
    return slots.length > 0;
  }

  /** Stores the cached row of each key, or -1, and reduces {@code keys} to those that missed. */
  void findRows(KeyBatch keys, int[] rows) {
    long[] codes = computeCodes(keys);
    keys.selectPositions(
        tagBitCount == 0
            ? KeyKernels.findUntaggedRows(slots, codes, keys.count, rows, keys.positions)
            : KeyKernels.findTaggedRows(
                slots, tagBitCount, codes, keys.count, rows, keys.positions));
  }

  /** Caches the row, or -1, of each key that {@link #findRows} left in {@code keys}. */
  void storeRows(KeyBatch keys, int[] rows) {
    long[] codes = computeCodes(keys);
    for (int index = 0; index < keys.count; index++) {
      long code = codes[index];
      long entry = ((rows[index] + 1L) << tagBitCount) | (code >>> indexBitCount);
      if (code < 0 || entry >>> Integer.SIZE != 0) {
        excessOutlierCount++;
      } else if (rows[index] >= 0) {
        int slot = (int) code & (slots.length - 1);
        evictionCount += slots[slot] != 0 && slots[slot] != (int) entry ? 1 : 0;
        slots[slot] = (int) entry;
      }
    }
  }

  /** Evicts keys whose rows are deleted or replaced. */
  void removeKeys(KeyBatch keys) {
    if (isActive()) {
      long[] codes = computeCodes(keys);
      for (int index = 0; index < keys.count; index++) {
        slots[(int) codes[index] & (slots.length - 1)] = 0;
      }
    }
  }

  /** Records {@code count} lookups, of which {@code missingCount} found no row. */
  void countLookups(int count, int missingCount) {
    lookupCount += count;
    absentCount += missingCount;
    excessOutlierCount = Math.max(0, excessOutlierCount - Math.ceilDiv(count, LOOKUPS_PER_OUTLIER));
  }

  /** Activates, deactivates or moves the cache if that is due; {@code keys} are the next batch. */
  void adaptRanges(KeyBatch keys, int rowLimit) {
    // The thresholds grow with the array, which amortizes its allocation.
    boolean hasMoved = excessOutlierCount > SAMPLE_LOOKUP_COUNT / 8 + slots.length / 128;
    if (lookupCount < sampleLookupCount && !hasMoved) {
      return;
    }
    int backoffLookupCount = 0;
    if (evictionCount > lookupCount / 2) {
      backoffLookupCount = BACKOFF_FACTOR * slots.length;
      slots = NO_SLOTS;
    } else if (absentCount > lookupCount / 8 * (isActive() ? 7 : 3)) {
      slots = NO_SLOTS;
    } else if (!isActive() || hasMoved) {
      sampleRanges(keys, Integer.SIZE - Integer.numberOfLeadingZeros(rowLimit));
    }
    sampleLookupCount = Math.max(SAMPLE_LOOKUP_COUNT, slots.length + backoffLookupCount);
    lookupCount = absentCount = evictionCount = excessOutlierCount = 0;
  }

  long getMemoryBytes() {
    long byteCount = (long) Integer.BYTES * slots.length;
    for (Range range : ranges) {
      byteCount += range.wordCodes == null ? 0 : range.wordCodes.getMemoryBytes();
    }
    return byteCount;
  }

  private void sampleRanges(KeyBatch keys, int rowBitCount) {
    slots = NO_SLOTS;
    List<Range> sampled = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      Range range = sampleRange(column, keys.words[column], keys.count);
      if ((range == null || range.bitCount > MAX_PREFERRED_RANGE_BITS)
          && WordCodes.sampleWords(keys.words[column], keys.count) instanceof WordCodes codes
          && (range == null || codes.bitCount + SLOT_PER_ROW_BITS < range.bitCount)) {
        range = new Range(column, 0, Stride.ONE, codes.bitCount, codes);
      }
      if (range == null) {
        return;
      }
      sampled.add(range);
    }
    sampled.sort(Comparator.comparingInt(range -> -range.bitCount));
    int bitLimit =
        Math.clamp(
            (long) rowBitCount + SLOT_PER_ROW_BITS, MIN_INDEX_BIT_LIMIT, MAX_INDEX_BIT_LIMIT);
    if (!sampled.isEmpty() && sampled.getFirst().bitCount > bitLimit) {
      return;
    }
    ranges.clear();
    indexBitCount = tagBitCount = 0;
    int tagCount = 0;
    for (Range range : sampled) {
      if (indexBitCount + range.bitCount <= bitLimit) {
        indexBitCount += range.bitCount;
        ranges.add(tagCount, range);
      } else {
        tagBitCount += range.bitCount;
        ranges.add(tagCount++, range);
      }
    }
    if (tagBitCount + rowBitCount <= Integer.SIZE) {
      slots = new int[1 << indexBitCount];
    }
  }

  /**
   * Returns a range that covers the words with some margin, mostly above; null if none is narrow.
   */
  private static @Nullable Range sampleRange(int column, long[] words, int count) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, words[index]);
      maximum = Math.max(maximum, words[index]);
    }
    Stride stride = Objects.requireNonNullElse(Stride.findStride(words, count), Stride.ONE);
    long span = stride.divideExactly(maximum - minimum);
    if (count == 0 || span >>> MAX_INDEX_BIT_LIMIT != 0) {
      return null;
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(span + span / 64 + 1);
    long base = minimum - ((1L << bitCount) - 1 - span) / 4 * stride.divisor();
    // One word stands for both NULL and a value, so it must not have a code.
    return stride.divideExactly(RowStore.NULL_WORD - base) >>> bitCount == 0
        ? null
        : new Range(column, base, stride, bitCount, null);
  }

  /** Returns the code of each key, or -1 if it is outside a range. */
  private long[] computeCodes(KeyBatch keys) {
    long[] codes = keys.wideScratch;
    if (ranges.isEmpty() || ranges.getFirst().wordCodes != null) {
      Arrays.fill(codes, 0, keys.count, 0);
    }
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      long[] words = keys.words[range.column];
      if (range.wordCodes != null) {
        range.wordCodes.appendCodes(words, keys.count, codes);
      } else if (index == 0) {
        KeyKernels.storeOffsets(words, keys.count, range.base, range.stride, range.bitCount, codes);
      } else if (range.stride.divisor() == 1) {
        KeyKernels.appendUnitOffsets(words, keys.count, range.base, range.bitCount, codes);
      } else {
        KeyKernels.appendOffsets(
            words, keys.count, range.base, range.stride, range.bitCount, codes);
      }
    }
    return codes;
  }
}
