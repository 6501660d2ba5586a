package io.termflow.dataflow.window;

import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Combines any range of values. Null stands for no value. Node {@code i} combines nodes {@code 2i}
 * and {@code 2i + 1}, and the leaves come last.
 *
 * <p>A large tree stores only its upper nodes. It recomputes the others in the same order, so no
 * result depends on the limit, and caches them, because consecutive frames share most nodes.
 */
final class SegmentTree<T> {
  private static final int MAX_STORED_NODE_COUNT = Thresholds.selectValue(1 << 15, 4);
  private static final int MIN_STORED_NODE_COUNT = Thresholds.selectValue(1 << 9, 4);
  private static final int MAX_CACHED_NODE_COUNT = 1 << 12;

  /** No budget counts the nodes, and the tasks of a worker retain their trees at the same time. */
  private static final int LEAVES_PER_STORED_NODE = 32;

  private final IntFunction<@Nullable T> leaves;
  private final BinaryOperator<T> combiner;
  private final int leafCount;
  private final int storedCount;

  /** The stored nodes, followed by the cache. */
  private final List<@Nullable T> nodes;

  /** The node in each slot of the cache, or 0. */
  private final int[] cachedNodes;

  SegmentTree(int leafCount, IntFunction<@Nullable T> leaves, BinaryOperator<T> combiner) {
    this.leaves = leaves;
    this.combiner = combiner;
    this.leafCount = leafCount;
    int maxCount =
        Math.clamp(
            leafCount / LEAVES_PER_STORED_NODE, MIN_STORED_NODE_COUNT, MAX_STORED_NODE_COUNT);
    storedCount = Math.min(2 * leafCount, maxCount);
    cachedNodes =
        new int[storedCount < 2 * leafCount ? Math.min(maxCount / 2, MAX_CACHED_NODE_COUNT) : 0];
    nodes =
        new ArrayList<>(Collections.<@Nullable T>nCopies(storedCount + cachedNodes.length, null));
    for (int node = storedCount - 1; node > 0; node--) {
      nodes.set(node, computeNode(node));
    }
  }

  /** Combines the values in the pairs of start and exclusive end that {@code ranges} holds. */
  @Nullable T combineRanges(int[] ranges) {
    T result = null;
    for (int range = 0; range < ranges.length; range += 2) {
      for (int low = ranges[range] + leafCount, high = ranges[range + 1] + leafCount;
          low < high;
          low >>= 1, high >>= 1) {
        if ((low & 1) != 0) {
          result = combineValues(result, getNode(low++));
        }
        if ((high & 1) != 0) {
          result = combineValues(result, getNode(--high));
        }
      }
    }
    return result;
  }

  private @Nullable T getNode(int node) {
    if (node < storedCount) {
      return nodes.get(node);
    }
    int slot = node % cachedNodes.length;
    if (cachedNodes[slot] != node) {
      nodes.set(storedCount + slot, computeNode(node));
      cachedNodes[slot] = node;
    }
    return nodes.get(storedCount + slot);
  }

  private @Nullable T computeNode(int node) {
    return node >= leafCount
        ? leaves.apply(node - leafCount)
        : combineValues(getNode(2 * node), getNode(2 * node + 1));
  }

  private @Nullable T combineValues(@Nullable T first, @Nullable T second) {
    return first == null ? second : second == null ? first : combiner.apply(first, second);
  }
}
