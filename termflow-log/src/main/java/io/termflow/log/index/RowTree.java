package io.termflow.log.index;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree of packed rows. Empty nodes are removed, and others are not merged. A {@code key} can
 * be a whole row, and its {@code prefix} is that of {@link KeyOrder#computePrefix}. Callers hold
 * the table's lock, and every call can block.
 */
public final class RowTree {
  /** A branch keeps two children after a split, so that long keys do not make the tree a list. */
  private static final int MIN_CHILD_COUNT = 2;

  private final KeyOrder order;
  private final NodeStore nodes;
  private final Prefetcher prefetcher = new Prefetcher();
  private long rowCount;

  RowTree(KeyOrder order, NodeStore nodes, long rowCount) {
    this.order = order;
    this.nodes = nodes;
    this.rowCount = rowCount;
  }

  public KeyOrder getOrder() {
    return order;
  }

  public long getRowCount() {
    return rowCount;
  }

  NodeStore getNodes() {
    return nodes;
  }

  /** Makes the next operations on the keys with {@code prefixes[0..count)} faster. */
  public void prefetchRows(long[] prefixes, int count) {
    prefetcher.prefetchRows(nodes.findResidentRoot(), prefixes, count);
  }

  public byte @Nullable [] findRow(long prefix, byte[] key) {
    if (rowCount == 0) {
      return null;
    }
    byte[] page = findLeaf(prefix, key).page;
    int index = Page.findEntry(page, 0, order, prefix, key);
    return index < 0 ? null : Page.copyRowOrKey(page, index);
  }

  /**
   * Returns the rows above {@code key}, or from the first one if that is null. Their {@link
   * RowCodec#estimateBytes} are less than {@code minBytes} only if no row follows.
   */
  public List<byte[]> listRowsAfter(byte @Nullable [] key, long minBytes) {
    List<byte[]> rows = new ArrayList<>();
    if (rowCount == 0) {
      return rows;
    }
    long prefix = key == null ? 0 : order.computePrefix(key);
    Node leaf = key == null ? findFirstLeaf(nodes.loadRoot()) : findLeaf(prefix, key);
    int index = key == null ? 0 : Math.abs(Page.findEntry(leaf.page, 0, order, prefix, key) + 1);
    for (long byteCount = 0; leaf != null && byteCount < minBytes; ) {
      if (index < Page.getCount(leaf.page)) {
        rows.add(Page.copyRowOrKey(leaf.page, index++));
        byteCount += RowCodec.estimateBytes(rows.getLast());
      } else {
        leaf = findNextLeaf(leaf);
        index = 0;
      }
    }
    return rows;
  }

  /** Adds {@code row} or replaces the row with its key, and returns whether it was added. */
  boolean putRow(long prefix, byte[] row) {
    Node leaf = findLeaf(prefix, row);
    int index = Page.findEntry(leaf.page, 0, order, prefix, row);
    nodes.markChanged(leaf);
    if (index >= 0) {
      nodes.setPage(leaf, Page.shrinkPage(Page.replaceEntry(leaf.page, index, row)));
    } else {
      nodes.setPage(leaf, Page.insertEntry(leaf.page, -1 - index, prefix, row));
      rowCount++;
    }
    splitIfFull(leaf, -index == Page.getCount(leaf.page));
    return index < 0;
  }

  /** Returns whether there was such a row. */
  boolean removeRow(long prefix, byte[] key) {
    Node node = findLeaf(prefix, key);
    int index = Page.findEntry(node.page, 0, order, prefix, key);
    if (index < 0) {
      return false;
    }
    nodes.markChanged(node);
    Page.removeEntry(node.page, index);
    rowCount--;
    while (Page.getCount(node.page) == 0 && node.parent != null) {
      Node parent = node.parent;
      removeChild(parent, parent.findChildIndex(node));
      nodes.deleteNode(node);
      node = parent;
    }
    if (rowCount == 0) {
      node.children = null;
    }
    nodes.setPage(node, rowCount == 0 ? Page.createPage(true, 0) : Page.shrinkPage(node.page));
    return true;
  }

  private Node findLeaf(long prefix, byte[] key) {
    Node node = nodes.loadRoot();
    while (node.children != null) {
      int index = Page.findEntry(node.page, 1, order, prefix, key);
      node = nodes.loadChild(node, index >= 0 ? index : -2 - index);
    }
    return node;
  }

  private Node findFirstLeaf(Node subtree) {
    Node node = subtree;
    while (node.children != null) {
      node = nodes.loadChild(node, 0);
    }
    return node;
  }

  private @Nullable Node findNextLeaf(Node leaf) {
    for (Node node = leaf; node.parent != null; node = node.parent) {
      int index = node.parent.findChildIndex(node) + 1;
      if (index < Page.getCount(node.parent.page)) {
        return findFirstLeaf(nodes.loadChild(node.parent, index));
      }
    }
    return null;
  }

  /** With {@code isAppend}, the lower node stays nearly full, because ascending keys pass it. */
  private void splitIfFull(Node node, boolean isAppend) {
    byte[] page = node.page;
    int usedBytes = Page.getUsedBytes(page);
    int count = Page.getCount(page);
    int minCount = node.children == null ? 1 : MIN_CHILD_COUNT;
    if (usedBytes <= Page.MAX_BYTES || count < 2 * minCount) {
      return;
    }
    int lowerBytes = isAppend ? usedBytes / 8 * 7 : usedBytes / 2;
    int lowerCount =
        Math.clamp(Page.countLeadingEntries(page, lowerBytes), minCount, count - minCount);
    Node upper = nodes.createNode(Page.copyEntries(page, lowerCount, count, 0));
    nodes.setPage(node, Page.copyEntries(page, 0, lowerCount, 0));
    byte[] separator = Page.copyRowOrKey(page, lowerCount);
    if (node.children == null) {
      separator = order.computeSeparator(Page.copyRowOrKey(page, lowerCount - 1), separator);
    } else {
      moveChildren(node, upper, lowerCount, count);
    }
    if (node.parent == null) {
      Node root = nodes.createNode(Page.createPage(false, 0));
      nodes.setRoot(root);
      insertChild(root, 0, new byte[0], node);
    }
    Node parent = requireNonNull(node.parent);
    insertChild(parent, parent.findChildIndex(node) + 1, separator, upper);
    splitIfFull(parent, false);
    splitIfFull(node, false);
    splitIfFull(upper, false);
  }

  private static void moveChildren(Node source, Node target, int startIndex, int endIndex) {
    target.children = Arrays.copyOfRange(source.getChildren(), startIndex, endIndex);
    source.children = Arrays.copyOf(source.getChildren(), startIndex);
    for (Node child : target.getChildren()) {
      if (child != null) {
        child.parent = target;
        source.residentChildCount--;
        target.residentChildCount++;
      }
    }
  }

  /** The entry gets the child's address when that is evicted or captured. */
  private void insertChild(Node branch, int index, byte[] lowestKey, Node child) {
    int count = Page.getCount(branch.page);
    byte[] entry = new byte[PageAddress.BYTES + lowestKey.length];
    System.arraycopy(lowestKey, 0, entry, PageAddress.BYTES, lowestKey.length);
    nodes.setPage(
        branch, Page.insertEntry(branch.page, index, order.computePrefix(lowestKey), entry));
    @Nullable Node[] children = Arrays.copyOf(branch.getChildren(), count + 1);
    System.arraycopy(children, index, children, index + 1, count - index);
    children[index] = child;
    branch.children = children;
    branch.residentChildCount++;
    child.parent = branch;
  }

  private static void removeChild(Node branch, int index) {
    Page.removeEntry(branch.page, index);
    @Nullable Node[] children = branch.getChildren();
    System.arraycopy(children, index + 1, children, index, children.length - index - 1);
    children[children.length - 1] = null;
    branch.residentChildCount--;
  }
}
