package io.termflow.dataflow.state;

import io.termflow.core.batch.Hashing;

/**
 * Priority queues of a table's rows, linked through two derived words of each row. A queue is
 * identified by its root, which is its first row in the order, or -1 if it is empty. Insertion
 * takes constant time, and so does the removal of most rows that are far from the front.
 */
public final class PairingHeap {
  public static final int WORD_COUNT = 2;

  /** In a smaller table, removing a root is fast however many children it has. */
  private static final int MIN_PAIRED_ROW = Thresholds.selectValue(1 << 19, 16);

  private final RowStore store;
  private final RowComparator comparator;

  /** Holds the first child in its high half and the next sibling in its low half. */
  private final int linkWord;

  /** Holds the previous sibling, or the parent of a first child. */
  private final int previousWord;

  private long insertionCount;

  public PairingHeap(RowStore store, int firstWord, RowComparator comparator) {
    this.store = store;
    this.comparator = comparator;
    linkWord = firstWord;
    previousWord = firstWord + 1;
  }

  /** Returns the new root. */
  public int insertRow(int root, int row) {
    setLinks(row, -1, -1);
    int newRoot = root < 0 ? row : mergeTrees(root, row);
    if (row >= MIN_PAIRED_ROW) {
      pairChildren(newRoot);
    }
    return newRoot;
  }

  /** Returns the new root. */
  public int removeRow(int root, int row) {
    int replacement = mergeSiblings(getChild(row));
    if (row == root) {
      return replacement;
    }
    // The merged children follow the parent in the order, so they can take the row's position.
    int previous = (int) store.getWord(row, previousWord);
    int next = getSibling(row);
    if (replacement >= 0) {
      setLinks(replacement, getChild(replacement), next);
      setPrevious(next, replacement);
      next = replacement;
    }
    setPrevious(next, previous);
    if (getChild(previous) == row) {
      setLinks(previous, next, getSibling(previous));
    } else {
      setLinks(previous, getChild(previous), next);
    }
    return root;
  }

  /** Appends all other rows of their queues to {@code roots}. */
  public void expandRoots(IntList roots) {
    int rootLimit = roots.size();
    for (int position = 0; position < roots.size(); position++) {
      int row = roots.get(position);
      if (getChild(row) >= 0) {
        roots.add(getChild(row));
      }
      if (position >= rootLimit && getSibling(row) >= 0) {
        roots.add(getSibling(row));
      }
    }
  }

  /**
   * Merges the first two children of a root a random number of times, once on average. After n
   * insertions it then has about the square root of n children, and not n, which bounds its
   * removal.
   */
  private void pairChildren(int root) {
    for (int count = Long.numberOfTrailingZeros(Hashing.combineHash(1, ++insertionCount));
        count > 0;
        count--) {
      int first = getChild(root);
      int second = first < 0 ? -1 : getSibling(first);
      if (second < 0) {
        return;
      }
      int next = getSibling(second);
      int pair = mergeTrees(first, second);
      setLinks(pair, getChild(pair), next);
      setPrevious(next, pair);
      setPrevious(pair, root);
      setLinks(root, pair, -1);
    }
  }

  /** Merges a list of siblings in two passes: adjacent pairs, and then the pairs in reverse. */
  private int mergeSiblings(int first) {
    int stack = -1;
    for (int left = first; left >= 0; ) {
      int right = getSibling(left);
      int next = right < 0 ? -1 : getSibling(right);
      int pair = right < 0 ? left : mergeTrees(left, right);
      setLinks(pair, getChild(pair), stack);
      stack = pair;
      left = next;
    }
    int root = -1;
    while (stack >= 0) {
      int next = getSibling(stack);
      root = root < 0 ? stack : mergeTrees(root, stack);
      stack = next;
    }
    return root;
  }

  /**
   * Returns the root of the merged tree; the sibling and previous links of a root are unspecified.
   */
  private int mergeTrees(int left, int right) {
    int parent = comparator.compareRows(store, left, right) <= 0 ? left : right;
    int child = parent == left ? right : left;
    int sibling = getChild(parent);
    setLinks(child, getChild(child), sibling);
    setPrevious(sibling, child);
    setPrevious(child, parent);
    setLinks(parent, child, -1);
    return parent;
  }

  private int getChild(int row) {
    return (int) (store.getWord(row, linkWord) >> Integer.SIZE);
  }

  private int getSibling(int row) {
    return (int) store.getWord(row, linkWord);
  }

  private void setLinks(int row, int child, int sibling) {
    store.setWord(row, linkWord, (long) child << Integer.SIZE | Integer.toUnsignedLong(sibling));
  }

  private void setPrevious(int row, int previous) {
    if (row >= 0) {
      store.setWord(row, previousWord, previous);
    }
  }
}
