package io.termflow.log.index;

import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Searches a tree for many keys at once. One search of a large tree waits for about ten cache
 * misses in sequence. This advances all searches one step at a time, so their misses overlap. It
 * loads no page, and only leaves a hint in each change, which the tree verifies.
 */
final class BatchSearch {
  /** The paths of this many keys fit in the processor's cache. */
  private static final int GROUP_SIZE = 64;

  /** The groups of this many keys are searched before the first is used. */
  private static final int PART_SIZE = 16 * GROUP_SIZE;

  /** A smaller tree has too few misses to pay for waking other threads. */
  private static final long MIN_PARALLEL_ROW_COUNT = 1 << 20;

  private static final int MIN_PARALLEL_GROUP_COUNT = 4;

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
  private static int loadedSum;

  private BatchSearch(KeyOrder order, RowChange[] changes) {
    int count = changes.length;
    this.order = order;
    this.changes = changes;
    prefixes = new long[count];
    Arrays.setAll(prefixes, key -> changes[key].prefix);
    pages = new byte[count][];
    indexes = new int[count];
    lengths = new int[count];
    ties = new int[count];
  }

  /**
   * Passes {@code probes} in order to {@code consumer}, each with its row in the processor's cache.
   * Without {@code needsSearch}, it relies on their earlier hints.
   */
  static void visitRows(
      RowTree tree,
      Collection<RowChange> probes,
      boolean needsSearch,
      Consumer<RowChange> consumer) {
    Iterator<RowChange> remaining = probes.iterator();
    for (int start = 0; start < probes.size(); start += PART_SIZE) {
      int count = Math.min(PART_SIZE, probes.size() - start);
      var groups = new RowChange[Math.ceilDiv(count, GROUP_SIZE)][];
      for (int index = 0; index < groups.length; index++) {
        groups[index] = new RowChange[Math.min(GROUP_SIZE, count - GROUP_SIZE * index)];
        Arrays.setAll(groups[index], _ -> remaining.next());
      }
      Node root = tree.getNodes().findResidentRoot();
      if (needsSearch && count > 1 && root != null && root.children != null) {
        // The searches only read the tree, while the caller holds its lock.
        boolean isParallel =
            tree.getRowCount() >= MIN_PARALLEL_ROW_COUNT
                && groups.length >= MIN_PARALLEL_GROUP_COUNT;
        StreamSupport.stream(Arrays.spliterator(groups), isParallel)
            .forEach(group -> new BatchSearch(tree.getOrder(), group).searchTree(root));
      }
      for (RowChange[] group : groups) {
        touchRows(group);
        for (RowChange probe : group) {
          consumer.accept(probe);
        }
      }
    }
  }

  /** Each loop has one miss per key, and few instructions, so that many misses overlap. */
  private static void touchRows(RowChange[] group) {
    byte[][] leafPages = new byte[group.length][];
    int[] positions = new int[group.length];
    int count = 0;
    for (RowChange probe : group) {
      if (probe.leaf instanceof Node leaf) {
        leafPages[count] = leaf.page;
        positions[count++] = probe.entryIndex;
      }
    }
    int validCount = 0;
    for (int key = 0; key < count; key++) {
      if (leafPages[key].length > 0 && positions[key] < Page.getCount(leafPages[key])) {
        leafPages[validCount] = leafPages[key];
        positions[validCount++] = positions[key];
      }
    }
    for (int key = 0; key < validCount; key++) {
      positions[key] = Page.getPosition(leafPages[key], positions[key]);
    }
    int sum = 0;
    for (int key = 0; key < validCount; key++) {
      sum += touchBytes(leafPages[key], positions[key]);
    }
    keepLoads(sum);
  }

  /** Rarely writes, because the threads would contend for the field. */
  private static void keepLoads(int sum) {
    if (sum == Short.MAX_VALUE) {
      loadedSum = sum;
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
    for (int key = 0; key < nodes.length; key++) {
      changes[key].leaf = nodes[key];
      changes[key].entryIndex = indexes[key];
    }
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
      sum += touchBytes(pages[key], Page.getPosition(pages[key], indexes[key]));
    }
    keepLoads(sum);
    for (int tie = 0; tie < tieCount; tie++) {
      int key = ties[tie] & 0xFF;
      if (Page.compareEntry(pages[key], indexes[key], order, changes[key]) > 0) {
        indexes[key] -= ties[tie] >>> Byte.SIZE;
      }
    }
  }

  private static int touchBytes(byte[] page, int position) {
    return page[position] + page[Math.min(position + 40, page.length - 1)];
  }
}
