package io.termflow.core.codec;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Maps the tags of subtypes or enum constants to their targets, without boxing. */
final class TagTable<T> {
  private final List<T> targets = new ArrayList<>();
  private int[] sortedTags = {};

  /** Returns false if {@code tag} has a target already. */
  boolean tryAdd(int tag, T target) {
    int index = -Arrays.binarySearch(sortedTags, tag) - 1;
    if (index < 0) {
      return false;
    }
    sortedTags = Arrays.copyOf(sortedTags, sortedTags.length + 1);
    System.arraycopy(sortedTags, index, sortedTags, index + 1, targets.size() - index);
    sortedTags[index] = tag;
    targets.add(index, target);
    return true;
  }

  T getTarget(int tag) {
    int index = Arrays.binarySearch(sortedTags, tag);
    if (index < 0) {
      throw new TermflowException(SqlState.DATA_CORRUPTED, "encoded data has unknown tag " + tag);
    }
    return targets.get(index);
  }
}
