package io.termflow.dataflow.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the few distinct words of a key column that are no arithmetic progression, as the ids of
 * statuses and region names are. A word keeps its code, or its lack of one.
 */
final class WordCodes {
  private static final int MAX_SAMPLED_BIT_COUNT = 10;

  /** A sample has this many words per distinct one, so most later words have occurred in it. */
  private static final int MIN_REPETITION_FACTOR = Thresholds.selectValue(3, 1);

  /** Keeps collisions, whose branches are mispredicted, rare. */
  private static final int SLOT_PER_CODE_BITS = 2;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  final int bitCount;

  /** The NULL word, which has no code, marks an unused slot. */
  private final long[] slotWords;

  private final int[] slotCodes;
  private final int hashShift;
  private int codeCount;

  private WordCodes(int bitCount) {
    this.bitCount = bitCount;
    slotWords = new long[1 << (bitCount + SLOT_PER_CODE_BITS)];
    slotCodes = new int[slotWords.length];
    Arrays.fill(slotWords, RowStore.NULL_WORD);
    Arrays.fill(slotCodes, -1);
    hashShift = Long.SIZE - bitCount - SLOT_PER_CODE_BITS;
  }

  /** Returns room for more than the distinct {@code words[0..count)}; null if they are many. */
  static @Nullable WordCodes sampleWords(long[] words, int count) {
    WordCodes sample = new WordCodes(MAX_SAMPLED_BIT_COUNT);
    for (int index = 0; index < count; index++) {
      if (sample.findCode(words[index]) < 0 || sample.codeCount > count / MIN_REPETITION_FACTOR) {
        return null;
      }
    }
    return count == 0
        ? null
        : new WordCodes(Integer.SIZE - Integer.numberOfLeadingZeros(sample.codeCount * 5 / 4));
  }

  /** Appends the code of each word to its entry in {@code codes}, or makes that negative. */
  void appendCodes(long[] words, int count, long[] codes) {
    for (int index = 0; index < count; index++) {
      long word = words[index];
      int slot = (int) (word * MULTIPLIER >>> hashShift);
      long offset = slotWords[slot] == word ? slotCodes[slot] : findCode(word);
      codes[index] = (codes[index] << bitCount) | offset | (codes[index] >> 63);
    }
  }

  long getMemoryBytes() {
    return (long) (Long.BYTES + Integer.BYTES) * slotWords.length;
  }

  /** Returns -1 for the NULL word, and for a new one if all codes are in use. */
  private int findCode(long word) {
    int slot = (int) (word * MULTIPLIER >>> hashShift);
    while (slotWords[slot] != word && slotWords[slot] != RowStore.NULL_WORD) {
      slot = (slot + 1) & (slotWords.length - 1);
    }
    if (slotWords[slot] != word && codeCount < 1 << bitCount) {
      slotWords[slot] = word;
      slotCodes[slot] = codeCount++;
    }
    return slotCodes[slot];
  }
}
