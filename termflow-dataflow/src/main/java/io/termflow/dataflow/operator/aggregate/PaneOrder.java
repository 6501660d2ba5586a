package io.termflow.dataflow.operator.aggregate;

import io.termflow.dataflow.state.Thresholds;
import java.util.Arrays;

/**
 * Assigns items that have a group and an expiry second to panes, which are numbered in the order of
 * their second and then of their group.
 *
 * @param paneIndexes the pane of each item
 */
record PaneOrder(int paneCount, int[] paneIndexes) {
  private static final int POSITION_BITS = 20;
  static final int MAX_ITEM_COUNT = 1 << POSITION_BITS;

  /**
   * A bitmap of all possible panes costs less than a sort while it has this many words per item.
   */
  private static final int MAX_BITMAP_WORDS_PER_ITEM = Thresholds.selectValue(4, 0);

  /** Orders {@code count} items; that is positive and at most {@link #MAX_ITEM_COUNT}. */
  static PaneOrder compute(int[] groups, long[] seconds, int count) {
    long minSecond = seconds[0];
    long maxSecond = minSecond;
    int maxGroup = 0;
    for (int item = 0; item < count; item++) {
      minSecond = Math.min(minSecond, seconds[item]);
      maxSecond = Math.max(maxSecond, seconds[item]);
      maxGroup = Math.max(maxGroup, groups[item]);
    }
    long groupLimit = maxGroup + 1L;
    long secondCount = maxSecond - minSecond + 1;
    if (secondCount > (Long.MAX_VALUE >> POSITION_BITS) / groupLimit) {
      return computeBySeconds(groups, seconds, count);
    }
    long[] keys = new long[count];
    for (int item = 0; item < count; item++) {
      keys[item] = (seconds[item] - minSecond) * groupLimit + groups[item];
    }
    long wordCount = Math.ceilDiv(secondCount * groupLimit, Long.SIZE);
    return wordCount <= 1 + (long) MAX_BITMAP_WORDS_PER_ITEM * count
        ? rankKeys(keys, (int) wordCount)
        : sortKeys(keys);
  }

  /** Returns an order in which the items of each pane that {@code isSplit} names have their own. */
  PaneOrder splitPanes(boolean[] isSplit) {
    int[] starts = new int[paneCount + 1];
    for (int pane : paneIndexes) {
      starts[pane + 1] = isSplit[pane] ? starts[pane + 1] + 1 : 1;
    }
    for (int pane = 0; pane < paneCount; pane++) {
      starts[pane + 1] += starts[pane];
    }
    int[] indexes = new int[paneIndexes.length];
    for (int item = 0; item < indexes.length; item++) {
      int pane = paneIndexes[item];
      indexes[item] = isSplit[pane] ? starts[pane]++ : starts[pane];
    }
    return new PaneOrder(starts[paneCount], indexes);
  }

  /** The index of a key is the number of bits before it in a bitmap of all keys. */
  private static PaneOrder rankKeys(long[] keys, int wordCount) {
    long[] bitmap = new long[wordCount];
    for (long key : keys) {
      bitmap[(int) (key >>> 6)] |= 1L << key;
    }
    int[] ranks = new int[wordCount];
    int paneCount = 0;
    for (int word = 0; word < wordCount; word++) {
      ranks[word] = paneCount;
      paneCount += Long.bitCount(bitmap[word]);
    }
    int[] indexes = new int[keys.length];
    for (int item = 0; item < keys.length; item++) {
      int word = (int) (keys[item] >>> 6);
      indexes[item] = ranks[word] + Long.bitCount(bitmap[word] & ~(-1L << keys[item]));
    }
    return new PaneOrder(paneCount, indexes);
  }

  private static PaneOrder sortKeys(long[] keys) {
    for (int item = 0; item < keys.length; item++) {
      keys[item] = keys[item] << POSITION_BITS | item;
    }
    Arrays.sort(keys);
    int[] indexes = new int[keys.length];
    int pane = -1;
    long previousKey = -1;
    for (long entry : keys) {
      pane += entry >>> POSITION_BITS == previousKey ? 0 : 1;
      previousKey = entry >>> POSITION_BITS;
      indexes[(int) entry & (MAX_ITEM_COUNT - 1)] = pane;
    }
    return new PaneOrder(pane + 1, indexes);
  }

  /** Replaces seconds that are too far apart for one key, and the groups, by their ranks. */
  private static PaneOrder computeBySeconds(int[] groups, long[] seconds, int count) {
    long[] sortedSeconds = Arrays.stream(seconds, 0, count).sorted().toArray();
    int[] sortedGroups = Arrays.stream(groups, 0, count).sorted().toArray();
    long[] secondRanks = new long[count];
    int[] groupRanks = new int[count];
    for (int item = 0; item < count; item++) {
      secondRanks[item] = Arrays.binarySearch(sortedSeconds, seconds[item]);
      groupRanks[item] = Arrays.binarySearch(sortedGroups, groups[item]);
    }
    return compute(groupRanks, secondRanks, count);
  }
}
