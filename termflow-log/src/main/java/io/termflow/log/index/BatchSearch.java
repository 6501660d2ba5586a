package io.termflow.log.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Searches a tree for many keys at once. One search of a large tree waits for about ten cache
 * misses in sequence. This advances all searches one step at a time, so their misses overlap. It
 * loads no page, and only leaves a hint in each change, which the tree verifies.
 */
public final class BatchSearch {
  /** The paths of this many keys fit in the processor's cache. */
  public static final int MAX_KEY_COUNT = 64;

  private final KeyOrder order;
  private final RowChange[] changes;
  private final long[] prefixes;
  private final byte[][] pages;

  /** Each search continues among {@code lengths} entries from {@code indexes} on. */
  private final int[] indexes;

  private final int[] lengths;

  /** The searches whose prefix equals that of their entry, in this step. */
  private final int[] ties;

  /** Keeps the compiler from removing the loads that only fill the cache. */
  @SuppressWarnings("unused")
  private int loadedSum;

  private BatchSearch(KeyOrder order, RowChange[] changes, int count) {
    this.order = order;
    this.changes = changes;
    prefixes = new long[count];
    Arrays.setAll(prefixes, key -> changes[key].prefix);
    pages = new byte[count][];
    indexes = new int[count];
    lengths = new int[count];
    ties = new int[count];
  }

  static void locateRows(@Nullable Node root, KeyOrder order, RowChange[] changes, int count) {
    if (root != null && root.children != null && count > 1) {
      new BatchSearch(order, changes, count).searchTree(root);
    }
  }

  private void searchTree(Node root) {
    Node[] nodes = new Node[pages.length];
    Arrays.fill(nodes, root);
    for (boolean hasDescended = true; hasDescended; ) {
      for (int key = 0; key < nodes.length; key++) {
        pages[key] = nodes[key].page;
      }
      searchPages();
      hasDescended = false;
      for (int key = 0; key < nodes.length; key++) {
        @Nullable Node[] children = nodes[key].children;
        Node child = children == null ? null : children[indexes[key]];
        if (child != null) {
          nodes[key] = child;
          hasDescended = true;
        }
      }
    }
    int sum = 0;
    for (int key = 0; key < nodes.length; key++) {
      sum += touchEntry(pages[key], indexes[key]);
      changes[key].leaf = nodes[key];
      changes[key].entryIndex = indexes[key];
    }
    loadedSum = sum;
  }

  /** Probes the same entries as {@link Page#findEntry}, and ends at the last that is not above. */
  private void searchPages() {
    int maxLength = 0;
    for (int key = 0; key < pages.length; key++) {
      indexes[key] = 0;
      lengths[key] = Page.getCount(pages[key]);
      maxLength = Math.max(maxLength, lengths[key]);
    }
    for (; maxLength > 1; maxLength -= maxLength >>> 1) {
      int tieCount = 0;
      // This loop has no branch on the loaded data, which would serialize the misses.
      for (int key = 0; key < pages.length; key++) {
        int half = lengths[key] >>> 1;
        long difference = prefixes[key] - Page.getPrefix(pages[key], indexes[key] + half);
        indexes[key] += half & ~(int) (difference >> 63);
        lengths[key] -= half;
        ties[tieCount] = key | (half << Byte.SIZE);
        tieCount += (int) (((difference - 1) & ~difference & -(long) half) >>> 63);
      }
      resolveTies(tieCount);
    }
  }

  /** Takes back the step of each search whose key is below its entry despite the equal prefix. */
  private void resolveTies(int tieCount) {
    int sum = 0;
    for (int tie = 0; tie < tieCount; tie++) {
      int key = ties[tie] & 0xFF;
      sum += touchEntry(pages[key], indexes[key]);
    }
    loadedSum = sum;
    for (int tie = 0; tie < tieCount; tie++) {
      int key = ties[tie] & 0xFF;
      if (Page.compareEntry(pages[key], indexes[key], order, changes[key]) > 0) {
        indexes[key] -= ties[tie] >>> Byte.SIZE;
      }
    }
  }

  private static int touchEntry(byte[] page, int index) {
    int position = Page.getPosition(page, index);
    return page[position] + page[Math.min(position + 40, page.length - 1)];
  }
}
