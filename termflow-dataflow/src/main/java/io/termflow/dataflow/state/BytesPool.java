package io.termflow.dataflow.state;

import io.termflow.core.Checks;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Digits;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.ShortBytes;
import io.termflow.dataflow.paging.PageSpace;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps the BYTES values of one task to 64-bit ids. Equal values have equal ids, so tables hash and
 * compare them as integers. An unreferenced id stays valid until {@link #collectGarbage}.
 *
 * <ul>
 *   <li>A short value is its own id; see {@link PackedBytes}.
 *   <li>The id of a value of up to 20 bytes that ends in at least 4 digits has the number of up to
 *       8 of them, and the {@link InternTable} entry of the other bytes. Keys that count upwards
 *       thus have consecutive ids, which a {@link DirectKeyCache} can address.
 *   <li>The id of any other value of up to 20 bytes has the last 4 bytes in its low half, and the
 *       {@link InternTable} entry of the others in its high half. Keys with common prefixes thus
 *       share a few entries, which stay in the processor's cache.
 *   <li>The id of a longer value has the entry of the whole value in its high half.
 * </ul>
 */
public final class BytesPool {

  private static final int SUFFIX_LENGTH = Integer.BYTES;
  private static final int MAX_SPLIT_LENGTH = InternTable.MAX_INLINE_LENGTH + SUFFIX_LENGTH;
  private static final int MIN_DIGIT_COUNT = SUFFIX_LENGTH;

  /** A numbered id has these flags, the digit count minus 1, the entry and the number. */
  private static final long NUMBERED_FLAGS = PackedBytes.FLAG | PackedBytes.UNUSED_FLAG;

  private static final int NUMBER_BITS = 27;
  private static final long NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final int DIGIT_COUNT_SHIFT = 58;
  private static final long ENTRY_MASK = (1 << 30) - 1;
  private static final int CODE_CACHE_BITS = 10;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A collision in the cache of codes copies a value again, unless it is longer than this. */
  static final int MAX_REPEATED_VALUE_BYTES = 256;

  private static final int SAMPLE_ROW_COUNT = Thresholds.selectValue(64, 2);
  private static final int MAX_RECENT_DICTIONARY_COUNT = 16;
  private static final int MAX_RECENT_DICTIONARY_BYTES = 256 << 10;

  /** The space of the pool's pages, and of those of the tables that use it. */
  final PageSpace space;

  private final InternTable table;
  private final int[] cachedCodes = new int[1 << CODE_CACHE_BITS];
  private final int[] windowIndexes = new int[InternTable.WINDOW_SIZE];
  private final int[] windowStarts = new int[InternTable.WINDOW_SIZE];
  private final int[] windowLengths = new int[InternTable.WINDOW_SIZE];
  private final int[] windowDigitCounts = new int[InternTable.WINDOW_SIZE];
  private final int[] windowEntries = new int[InternTable.WINDOW_SIZE];
  private int maxLength;
  private int maxBlobLength;

  /**
   * The ids of the entries of some recently created dictionaries, which the next operator then need
   * not hash. They are valid until {@link #collectGarbage}.
   */
  private final IdentityHashMap<BytesDictionary, long[]> recentIds = new IdentityHashMap<>();

  BytesPool(PageSpace space) {
    this.space = space;
    table = new InternTable(space);
  }

  /** Returns an array that has the value at {@link #getStart}; that index is valid for one step. */
  public byte[] getData(long id) {
    int length = getLength(id);
    if (length > MAX_SPLIT_LENGTH) {
      return table.getExternalData(getEntry(id));
    }
    byte[] data = new byte[MAX_SPLIT_LENGTH + Long.BYTES];
    copyValue(id, length, data, 0);
    return data;
  }

  public int getStart(long id) {
    return !hasEntry(id) || table.isInline(getEntry(id)) ? 0 : table.getExternalStart(getEntry(id));
  }

  public int getEnd(long id) {
    return getStart(id) + getLength(id);
  }

  /** Returns the length of the longest value of at least 8 bytes, other than a blob, so far. */
  public int getMaxLength() {
    return maxLength;
  }

  int getMaxBlobLength() {
    return maxBlobLength;
  }

  /** Interns a value of type {@link TableSpec#BLOB}. */
  long internBlob(byte[] data, int start, int end) {
    int otherMaxLength = maxLength;
    long id = findId(data, start, end, true);
    maxLength = otherMaxLength;
    maxBlobLength = Math.max(maxBlobLength, end - start);
    return id;
  }

  /** Returns the id of a dictionary entry; -1 if it has none and {@code shouldIntern} is false. */
  long findId(BytesDictionary dictionary, int code, boolean shouldIntern) {
    return findId(
        dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code), shouldIntern);
  }

  long findId(byte[] data, int start, int end, boolean shouldIntern) {
    long packed = PackedBytes.packValue(data, start, end - start);
    if (packed != PackedBytes.NONE) {
      return packed;
    }
    maxLength = Math.max(maxLength, shouldIntern ? end - start : 0);
    int digitCount = countDigits(data, start, end);
    int length = getInternedLength(end - start, digitCount);
    return createId(
        table.findEntry(data, start, length, shouldIntern),
        data,
        start + length,
        length,
        digitCount);
  }

  boolean hasValue(long id, byte[] data, int start, int end) {
    long packed = PackedBytes.packValue(data, start, end - start);
    if (packed != PackedBytes.NONE || !hasEntry(id)) {
      return id == packed;
    }
    int digitCount = countDigits(data, start, end);
    int length = getInternedLength(end - start, digitCount);
    return id == createId(getEntry(id), data, start + length, length, digitCount)
        && table.hasString(getEntry(id), data, start, length);
  }

  /** Stores the id of each of the first {@code count} values, or the NULL word, in {@code ids}. */
  void findIds(BytesVector vector, int count, boolean shouldIntern, long[] ids) {
    BytesDictionary dictionary = vector.dictionary();
    int[] codes = vector.codes();
    long[] knownIds = recentIds.isEmpty() ? null : recentIds.get(dictionary);
    long baseId = findBaseId(dictionary.getFormat(), shouldIntern);
    if (isNumbered(baseId)) {
      int[] numbers = dictionary.getNumbers();
      for (int row = 0; row < count; row++) {
        ids[row] = baseId | numbers[codes[row]];
      }
    } else if (knownIds != null) {
      for (int row = 0; row < count; row++) {
        ids[row] = knownIds[codes[row]];
      }
    } else if (dictionary.entryCount() > count / 2 && isLookupPerRowCheaper(dictionary, count)) {
      findCodeIds(dictionary, codes, count, shouldIntern, ids);
    } else {
      findDistinctIds(dictionary, codes, count, shouldIntern, ids);
    }
    boolean[] nulls = vector.nulls();
    for (int row = 0; nulls != null && row < count; row++) {
      ids[row] = nulls[row] ? RowStore.NULL_WORD : ids[row];
    }
  }

  /** Copies the values of {@code ids} to a vector; the ids of NULL rows are ignored. */
  BytesVector createVector(long[] ids, boolean @Nullable [] nulls, int count) {
    int[] codes = new int[count];
    long[] codeIds = new long[count];
    // Finding the distinct ids pays only if the first rows repeat.
    if (count > SAMPLE_ROW_COUNT
        && nulls == null
        && isNumbered(ids[0])
        && assignCodes(ids, null, SAMPLE_ROW_COUNT, codes, codeIds) > SAMPLE_ROW_COUNT / 2
        && differOnlyInNumbers(ids, count)) {
      return getFormat(ids[0]).createVector(getNumbers(ids, count, codes), count, null);
    }
    int codeCount = assignCodes(ids, nulls, count, codes, codeIds);
    BytesDictionary dictionary = createDictionary(codeIds, codeCount);
    if (recentIds.size() == MAX_RECENT_DICTIONARY_COUNT) {
      recentIds.clear();
    }
    if (codeCount > 0 && dictionary.getStart(codeCount) <= MAX_RECENT_DICTIONARY_BYTES) {
      recentIds.put(dictionary, codeIds);
    }
    return new BytesVector(codes, dictionary, nulls);
  }

  void retainId(long id) {
    if (hasEntry(id)) {
      table.retainEntry(getEntry(id));
    }
  }

  void releaseId(long id) {
    if (hasEntry(id)) {
      table.releaseEntry(getEntry(id));
    }
  }

  /** See {@link InternTable#adjustReferenceCount}. */
  int adjustReferenceCount(long id, int change) {
    return hasEntry(id) ? table.adjustReferenceCount(getEntry(id), change) : 0;
  }

  long getUnusedBytes() {
    return table.getUnusedBytes();
  }

  /** Frees or moves a bounded number of values; returns true if no such work is left. */
  boolean collectGarbage() {
    if (!recentIds.isEmpty()) {
      recentIds.clear();
    }
    return table.collectGarbage();
  }

  void freePages() {
    table.freePages();
  }

  /** Returns false for a packed id and for the NULL word. */
  private static boolean hasEntry(long id) {
    return (id & -PackedBytes.FLAG) == 0 || isNumbered(id);
  }

  private static boolean isNumbered(long id) {
    return (id & (-PackedBytes.NUMERIC_FLAG | PackedBytes.UNUSED_FLAG)) == NUMBERED_FLAGS;
  }

  private static int getDigitCount(long numberedId) {
    return 1 + ((int) (numberedId >>> DIGIT_COUNT_SHIFT) & (NumberedText.MAX_DIGIT_COUNT - 1));
  }

  private static int getEntry(long id) {
    return (int) (id >>> (id < PackedBytes.FLAG ? Integer.SIZE : NUMBER_BITS) & ENTRY_MASK);
  }

  /** Returns the number of digits that the id of a value has; 0 unless it is numbered. */
  private static int countDigits(byte[] data, int start, int end) {
    int digitCount =
        end - start > MAX_SPLIT_LENGTH ? 0 : NumberedText.countDigits(data, start, end);
    return digitCount < MIN_DIGIT_COUNT ? 0 : digitCount;
  }

  private static int getInternedLength(int length, int digitCount) {
    return length > MAX_SPLIT_LENGTH ? length : length - Math.max(SUFFIX_LENGTH, digitCount);
  }

  private static long createId(
      int entry, byte[] data, int suffixStart, int internedLength, int digitCount) {
    if (entry < 0) {
      return -1;
    }
    Checks.checkState(entry <= ENTRY_MASK, "a task stores more than 2^30 distinct values");
    if (digitCount > 0) {
      long lastWord = ShortBytes.getLong(data, suffixStart + digitCount - Long.BYTES);
      return NUMBERED_FLAGS
          | (digitCount - 1L) << DIGIT_COUNT_SHIFT
          | (long) entry << NUMBER_BITS
          | Digits.parseLastDigits(lastWord, digitCount);
    }
    long id = (long) entry << Integer.SIZE;
    return internedLength > MAX_SPLIT_LENGTH
        ? id
        : id | Integer.toUnsignedLong(ShortBytes.getInt(data, suffixStart));
  }

  /** Returns whether a lookup per row is cheaper than finding the distinct codes first. */
  private static boolean isLookupPerRowCheaper(BytesDictionary dictionary, int rowCount) {
    int entryCount = dictionary.entryCount();
    return entryCount > 2 * rowCount
        || dictionary.getStart(entryCount) <= (long) MAX_SPLIT_LENGTH * entryCount;
  }

  public int getLength(long id) {
    if (!hasEntry(id)) {
      return PackedBytes.getLength(id);
    }
    int length = table.getLength(getEntry(id));
    return length > MAX_SPLIT_LENGTH
        ? length
        : length + (isNumbered(id) ? getDigitCount(id) : SUFFIX_LENGTH);
  }

  /** Overwrites up to 8 bytes after a short value. */
  private void copyValue(long id, int length, byte[] target, int start) {
    if (!hasEntry(id)) {
      PackedBytes.unpackValue(id, target, start);
      return;
    }
    int digitCount = isNumbered(id) ? getDigitCount(id) : 0;
    table.copyString(getEntry(id), getInternedLength(length, digitCount), target, start);
    if (digitCount > 0) {
      ShortBytes.setLong(
          target, start + length - digitCount, Digits.formatDigits(id & NUMBER_MASK, digitCount));
    } else if (length <= MAX_SPLIT_LENGTH) {
      ShortBytes.setInt(target, start + length - SUFFIX_LENGTH, (int) id);
    }
  }

  private void findDistinctIds(
      BytesDictionary dictionary, int[] codes, int count, boolean shouldIntern, long[] ids) {
    int[] ranks = new int[dictionary.entryCount()];
    for (int row = 0; row < count; row++) {
      ranks[codes[row]] = 1;
    }
    int[] usedCodes = new int[ranks.length];
    int usedCount = 0;
    for (int code = 0; code < ranks.length; code++) {
      int useCount = ranks[code];
      usedCodes[usedCount] = code;
      ranks[code] = usedCount;
      usedCount += useCount;
    }
    long[] usedIds = new long[usedCount];
    findCodeIds(dictionary, usedCodes, usedCount, shouldIntern, usedIds);
    for (int row = 0; row < count; row++) {
      ids[row] = usedIds[ranks[codes[row]]];
    }
  }

  private void findCodeIds(
      BytesDictionary dictionary, int[] codes, int count, boolean shouldIntern, long[] ids) {
    byte[] data = dictionary.data();
    int[] offsets = dictionary.offsets();
    int longestLength = 0;
    for (int index = findNumberedIds(dictionary, codes, count, shouldIntern, ids);
        index < count; ) {
      int size = 0;
      for (int end = Math.min(count, index + InternTable.WINDOW_SIZE); index < end; index++) {
        int start = offsets[codes[index]];
        int length = offsets[codes[index] + 1] - start;
        ids[index] = PackedBytes.packValue(data, start, length);
        if (ids[index] == PackedBytes.NONE) {
          longestLength = Math.max(longestLength, length);
          windowIndexes[size] = index;
          windowStarts[size] = start;
          windowDigitCounts[size] = countDigits(data, start, start + length);
          windowLengths[size] = getInternedLength(length, windowDigitCounts[size]);
          size++;
        }
      }
      table.findEntries(data, windowStarts, windowLengths, size, shouldIntern, windowEntries);
      for (int position = 0; position < size; position++) {
        ids[windowIndexes[position]] =
            createId(
                windowEntries[position],
                data,
                windowStarts[position] + windowLengths[position],
                windowLengths[position],
                windowDigitCounts[position]);
      }
    }
    maxLength = Math.max(maxLength, shouldIntern ? longestLength : 0);
  }

  /**
   * Stores the ids of the first values while they differ only in their number; returns their count.
   */
  private int findNumberedIds(
      BytesDictionary dictionary, int[] codes, int count, boolean shouldIntern, long[] ids) {
    byte[] data = dictionary.data();
    int[] offsets = dictionary.offsets();
    NumberedText format =
        count == 0 ? null : NumberedText.findFormat(data, offsets[codes[0]], offsets[codes[0] + 1]);
    long firstId = format == null ? -1 : findId(dictionary, codes[0], shouldIntern);
    if (format == null || !isNumbered(firstId)) {
      return 0;
    }
    long baseId = firstId & ~NUMBER_MASK;
    for (int index = 0; index < count; index++) {
      long number = format.parseValue(data, offsets[codes[index]], offsets[codes[index] + 1]);
      if (number == NumberedText.NO_NUMBER) {
        return index;
      }
      ids[index] = baseId | number;
    }
    return count;
  }

  /**
   * Stores a code for each id that is not NULL, and the id of each code; returns the code count.
   */
  private int assignCodes(
      long[] ids, boolean @Nullable [] nulls, int count, int[] codes, long[] codeIds) {
    Map<Long, Integer> longValueCodes =
        maxLength > MAX_REPEATED_VALUE_BYTES ? new HashMap<>() : null;
    int[] cache = cachedCodes;
    int codeCount = 0;
    for (int row = 0; row < count; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      long id = ids[row];
      int slot = (int) (id * HASH_MULTIPLIER >>> (Long.SIZE - CODE_CACHE_BITS));
      int code = cache[slot];
      // A slot may be stale. Comparing the ids first keeps the branches predictable.
      if (codeIds[Math.min(code, count - 1)] != id || code >= codeCount) {
        code = codeCount;
        // Only a value without a suffix can be long.
        if (longValueCodes != null && (int) id == 0) {
          code = Objects.requireNonNullElse(longValueCodes.putIfAbsent(id, code), code);
        }
        codeIds[code] = id;
        codeCount = Math.max(codeCount, code + 1);
        cache[slot] = code;
      }
      codes[row] = code;
    }
    return codeCount;
  }

  /** Returns the id of the number 0 in {@code format}, or -1 if that is null or has no id. */
  private long findBaseId(@Nullable NumberedText format, boolean shouldIntern) {
    return format == null
            || format.getDigitCount() < MIN_DIGIT_COUNT
            || format.getLength() > MAX_SPLIT_LENGTH
        ? -1
        : findId(format.formatValues(new int[1], 1), 0, format.getLength(), shouldIntern);
  }

  private NumberedText getFormat(long numberedId) {
    int digitCount = getDigitCount(numberedId);
    return new NumberedText(getData(numberedId), 0, getLength(numberedId) - digitCount, digitCount);
  }

  private static int[] getNumbers(long[] numberedIds, int count, int[] numbers) {
    for (int index = 0; index < count; index++) {
      numbers[index] = (int) (numberedIds[index] & NUMBER_MASK);
    }
    return numbers;
  }

  private static boolean differOnlyInNumbers(long[] ids, int count) {
    long differences = 0;
    for (int index = 1; index < count; index++) {
      differences |= ids[index] ^ ids[0];
    }
    return (differences & ~NUMBER_MASK) == 0;
  }

  private BytesDictionary createDictionary(long[] ids, int count) {
    if (count > 0 && isNumbered(ids[0]) && differOnlyInNumbers(ids, count)) {
      return new BytesDictionary(getFormat(ids[0]), getNumbers(ids, count, new int[count]), count);
    }
    if (maxLength > MAX_SPLIT_LENGTH || space.getSpilledBytes() > 0) {
      int[] entries = new int[count];
      for (int code = 0; code < count; code++) {
        entries[code] = hasEntry(ids[code]) ? getEntry(ids[code]) : -1;
      }
      table.prefetchEntries(entries, count);
    }
    int[] offsets = new int[count + 2];
    for (int code = 0; code < count; code++) {
      offsets[code + 1] = Math.addExact(offsets[code], getLength(ids[code]));
    }
    byte[] data = new byte[Math.addExact(offsets[count], 2 * Long.BYTES)];
    for (int code = 0; code < count; code++) {
      copyValue(ids[code], offsets[code + 1] - offsets[code], data, offsets[code]);
    }
    return new BytesDictionary(data, offsets, Math.max(1, count));
  }
}
