package io.termflow.dataflow.window;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Combines any range of values in logarithmic time. Null stands for no value. */
final class SegmentTree<T> {
  private final BinaryOperator<T> combiner;
  private final int leafCount;

  /** Node {@code i} combines nodes {@code 2i} and {@code 2i + 1}; the leaves come last. */
  private final List<@Nullable T> nodes;

  SegmentTree(int leafCount, IntFunction<@Nullable T> leaves, BinaryOperator<T> combiner) {
    this.combiner = combiner;
    this.leafCount = leafCount;
    nodes = new ArrayList<>(Collections.<@Nullable T>nCopies(2 * leafCount, null));
    for (int node = 2 * leafCount - 1; node > 0; node--) {
      nodes.set(
          node,
          node >= leafCount
              ? leaves.apply(node - leafCount)
              : combineValues(nodes.get(2 * node), nodes.get(2 * node + 1)));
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
          result = combineValues(result, nodes.get(low++));
        }
        if ((high & 1) != 0) {
          result = combineValues(result, nodes.get(--high));
        }
      }
    }
    return result;
  }

  private @Nullable T combineValues(@Nullable T first, @Nullable T second) {
    return first == null ? second : second == null ? first : combiner.apply(first, second);
  }
}
