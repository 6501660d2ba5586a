package io.termflow.dataflow.join;

import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.PagedLongArray;
import io.termflow.dataflow.state.Thresholds;
import java.util.Arrays;

/**
 * A packed k-d tree of rows with several sort keys. It is a complete binary tree, in which node n
 * has the children 2n and 2n + 1, and the least and greatest value of each key below it.
 */
final class RangeTree {
  /** Results of {@link #findNextRow}. */
  static final int END = -1;

  static final int PAUSED = -2;

  private static final int LEAF_SIZE = Thresholds.selectValue(4, 2);

  /** The inclusive ranges of one probe, and how far it has come. */
  static final class Search {
    private final long[] lows;
    private final long[] highs;

    /** The next node, or 0 after the last. */
    private int node;

    private int entry;
    private int endEntry;
    int remainingNodeCount;

    Search(int keyCount) {
      lows = new long[keyCount];
      highs = new long[keyCount];
    }

    void reset() {
      Arrays.fill(lows, Long.MIN_VALUE);
      Arrays.fill(highs, Long.MAX_VALUE);
      node = 1;
      entry = 0;
      endEntry = 0;
    }

    void narrowRange(int key, long low, long high) {
      lows[key] = Math.max(lows[key], low);
      highs[key] = Math.min(highs[key], high);
    }
  }

  private final int keyCount;

  /** The words of an entry: its keys, and then its row. */
  private final int width;

  private final PagedLongArray entries;
  private final PagedLongArray nodes;
  private int entryCount;
  private int leafCount;

  RangeTree(PageSpace space, int keyCount) {
    this.keyCount = keyCount;
    width = keyCount + 1;
    entries = new PagedLongArray(space);
    nodes = new PagedLongArray(space);
  }

  /** Without {@code needsSort} it is faster, but a search visits most entries. */
  void buildTree(long[] words, int count, boolean needsSort) {
    entryCount = count;
    leafCount = Integer.highestOneBit(2 * Math.max(1, Math.ceilDiv(count, LEAF_SIZE)) - 1);
    if (needsSort) {
      sortEntries(words, 0, leafCount * LEAF_SIZE, 0);
    }
    entries.ensureCapacity((long) count * width);
    for (int index = 0; index < count * width; index++) {
      entries.setWord(index, words[index]);
    }
    nodes.ensureCapacity(4L * leafCount * keyCount);
    for (int node = 2 * leafCount - 1; node > 0; node--) {
      for (int key = 0; key < keyCount; key++) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        if (node < leafCount) {
          for (int child = 2 * node; child <= 2 * node + 1; child++) {
            min = Math.min(min, nodes.getWord(getOffset(child, key)));
            max = Math.max(max, nodes.getWord(getOffset(child, key) + 1));
          }
        } else {
          int start = (node - leafCount) * LEAF_SIZE;
          for (int entry = start; entry < Math.min(count, start + LEAF_SIZE); entry++) {
            min = Math.min(min, words[entry * width + key]);
            max = Math.max(max, words[entry * width + key]);
          }
        }
        nodes.setWord(getOffset(node, key), min);
        nodes.setWord(getOffset(node, key) + 1, max);
      }
    }
  }

  /** Returns the next row in the ranges, {@link #END}, or {@link #PAUSED} at the limit of nodes. */
  int findNextRow(Search search) {
    while (true) {
      while (search.entry < search.endEntry) {
        int offset = search.entry++ * width;
        if (isInRanges(offset, search)) {
          return (int) entries.getWord(offset + keyCount);
        }
      }
      int node = search.node;
      if (node == 0) {
        return END;
      } else if (search.remainingNodeCount-- <= 0) {
        return PAUSED;
      }
      boolean overlaps = overlapsRanges(node, search);
      if (overlaps && node < leafCount) {
        search.node = 2 * node;
        continue;
      } else if (overlaps) {
        search.entry = (node - leafCount) * LEAF_SIZE;
        search.endEntry = Math.min(entryCount, search.entry + LEAF_SIZE);
      }
      // The right sibling of the nearest ancestor that is a left child.
      int ancestor = node >>> Integer.numberOfTrailingZeros(~node);
      search.node = ancestor == 0 ? 0 : ancestor + 1;
    }
  }

  void freePages() {
    entries.freePages();
    nodes.freePages();
  }

  private int getOffset(int node, int key) {
    return 2 * (node * keyCount + key);
  }

  private boolean overlapsRanges(int node, Search search) {
    for (int key = 0, offset = getOffset(node, 0); key < keyCount; key++, offset += 2) {
      if (nodes.getWord(offset) > search.highs[key]
          || nodes.getWord(offset + 1) < search.lows[key]) {
        return false;
      }
    }
    return true;
  }

  private boolean isInRanges(int offset, Search search) {
    for (int key = 0; key < keyCount; key++) {
      long value = entries.getWord(offset + key);
      if (value < search.lows[key] || value > search.highs[key]) {
        return false;
      }
    }
    return true;
  }

  /** Divides the entries of a node that has room for {@code capacity}, by one key per level. */
  private void sortEntries(long[] words, int start, int capacity, int key) {
    int end = Math.min(entryCount, start + capacity);
    if (end - start > LEAF_SIZE) {
      int middle = start + capacity / 2;
      if (middle < end) {
        selectEntry(words, start, end - 1, middle, key);
      }
      sortEntries(words, start, capacity / 2, (key + 1) % keyCount);
      sortEntries(words, middle, capacity / 2, (key + 1) % keyCount);
    }
  }

  /** Moves the entry of rank {@code target} there, with no greater one before it. */
  private void selectEntry(long[] words, int first, int last, int target, int key) {
    int low = first;
    int high = last;
    for (int seed = first; low < high; ) {
      // A pseudorandom pivot keeps ordered input from taking quadratic time.
      seed = seed * 1_664_525 + 1_013_904_223;
      long pivot = words[(low + (seed >>> 8) % (high - low + 1)) * width + key];
      int left = low;
      int right = high;
      while (left <= right) {
        while (words[left * width + key] < pivot) {
          left++;
        }
        while (words[right * width + key] > pivot) {
          right--;
        }
        if (left <= right) {
          swapEntries(words, left++, right--);
        }
      }
      high = target < left ? right : high;
      low = target > right ? left : low;
    }
  }

  private void swapEntries(long[] words, int first, int second) {
    for (int index = 0; index < width; index++) {
      long word = words[first * width + index];
      words[first * width + index] = words[second * width + index];
      words[second * width + index] = word;
    }
  }
}
