package io.termflow.log.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Brings the path and the row of many keys into the processor's cache. One search of a large tree
 * waits for about ten cache misses in sequence. This advances all searches one step at a time,
 * without a branch on their data, so their misses overlap. It compares only prefixes and loads no
 * page, and no result depends on it.
 */
public final class Prefetcher {
  /** The paths of this many keys fit in the cache. */
  public static final int MAX_KEY_COUNT = 64;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("unused")
  private int checksum;

  Prefetcher() {}

  void prefetchRows(@Nullable Node root, long[] prefixes, int count) {
    if (root == null || root.children == null || count < 2) {
      return;
    }
    Node[] nodes = new Node[count];
    byte[][] pages = new byte[count][];
    int[] indexes = new int[count];
    int[] lengths = new int[count];
    Arrays.fill(nodes, root);
    for (boolean hasDescended = true; hasDescended; ) {
      for (int key = 0; key < count; key++) {
        pages[key] = nodes[key].page;
      }
      searchPages(pages, prefixes, indexes, lengths);
      hasDescended = false;
      for (int key = 0; key < count; key++) {
        @Nullable Node[] children = nodes[key].children;
        Node child = children == null ? null : children[indexes[key]];
        if (child != null) {
          nodes[key] = child;
          hasDescended = true;
        }
      }
    }
    int sum = 0;
    for (int key = 0; key < count; key++) {
      byte[] page = pages[key];
      int position = Page.getPosition(page, indexes[key]);
      sum += page[position] + page[Math.min(position + 48, page.length - 1)];
    }
    checksum = sum;
  }

  /** Sets {@code indexes} to the last entry of each page whose prefix is not above its key's. */
  private static void searchPages(byte[][] pages, long[] prefixes, int[] indexes, int[] lengths) {
    int maxLength = 0;
    for (int key = 0; key < pages.length; key++) {
      indexes[key] = 0;
      lengths[key] = Page.getCount(pages[key]);
      maxLength |= lengths[key];
    }
    for (; maxLength > 0; maxLength >>>= 1) {
      for (int key = 0; key < pages.length; key++) {
        int half = lengths[key] >>> 1;
        long difference = prefixes[key] - Page.getPrefix(pages[key], indexes[key] + half);
        indexes[key] += half & ~(int) (difference >> 63);
        lengths[key] -= half;
      }
    }
  }
}
