package io.termflow.dataflow.index;

import java.util.Arrays;

/**
 * A position in an index. Positions are ordered by the unsigned words of their keys, which zeros
 * extend to equal length, and then by row id.
 */
public final class IndexEntry implements Comparable<IndexEntry> {
  final long[] key;
  final int row;

  /** {@code key} is a result of {@link KeyEncoder#getKey}. */
  public IndexEntry(long[] key, int row) {
    this.key = key;
    this.row = row;
  }

  public int getRow() {
    return row;
  }

  public boolean hasKey(long[] otherKey) {
    return Arrays.equals(key, otherKey);
  }

  /** Returns the nearest position before this one if {@code isBackward}, and else after it. */
  public IndexEntry getNeighbor(boolean isBackward) {
    return new IndexEntry(key, isBackward ? row - 1 : row + 1);
  }

  @Override
  public int compareTo(IndexEntry other) {
    int comparison = compareKey(other.key, 0, other.key.length);
    return comparison != 0 ? comparison : Integer.compare(row, other.row);
  }

  /** Compares this entry's key with the {@code wordCount} words from {@code start} on. */
  int compareKey(long[] words, int start, int wordCount) {
    for (int index = 0; index < Math.max(wordCount, key.length); index++) {
      long ownWord = index < key.length ? key[index] : 0;
      long otherWord = index < wordCount ? words[start + index] : 0;
      if (ownWord != otherWord) {
        return Long.compareUnsigned(ownWord, otherWord);
      }
    }
    return 0;
  }
}
