package io.termflow.log.index;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree of packed rows. Empty nodes are removed, and others are not merged. Only the key of a
 * {@code probe} counts. Callers hold the table's lock, and every call can block.
 */
public final class RowTree {
  /** A branch keeps two children after a split, so that long keys do not make the tree a list. */
  private static final int MIN_CHILD_COUNT = 2;

  private final KeyOrder order;
  private final NodeStore nodes;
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

  /** Passes {@code probes} in order to {@code consumer}, whose operations on them are then fast. */
  public void visitRows(Collection<RowChange> probes, Consumer<RowChange> consumer) {
    BatchSearch.visitRows(this, probes, true, consumer);
  }

  public byte @Nullable [] findRow(RowChange probe) {
    return rowCount > 0 && seekRow(probe)
        ? Page.copyRowOrKey(requireNonNull(probe.leaf).page, probe.entryIndex)
        : null;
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
    Node leaf;
    int index = 0;
    if (key == null) {
      leaf = findFirstLeaf(nodes.loadRoot());
    } else {
      RowChange probe = order.createProbe(key);
      index = seekRow(probe) ? probe.entryIndex + 1 : probe.entryIndex;
      leaf = probe.leaf;
    }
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
  boolean putRow(RowChange probe, byte[] row) {
    boolean isAdded = !seekRow(probe);
    Node leaf = requireNonNull(probe.leaf);
    nodes.markChanged(leaf);
    if (isAdded) {
      nodes.setPage(leaf, Page.insertEntry(leaf.page, probe.entryIndex, probe.prefix, row));
      rowCount++;
    } else {
      nodes.setPage(leaf, Page.shrinkPage(Page.replaceEntry(leaf.page, probe.entryIndex, row)));
    }
    splitIfFull(leaf, isAdded && probe.entryIndex + 1 == Page.getCount(leaf.page));
    return isAdded;
  }

  /** Returns whether there was such a row. */
  boolean removeRow(RowChange probe) {
    if (!seekRow(probe)) {
      return false;
    }
    Node node = requireNonNull(probe.leaf);
    nodes.markChanged(node);
    Page.removeEntry(node.page, probe.entryIndex);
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

  /**
   * Returns whether the key has a row. It sets the position in {@code probe} to that row, or to
   * where it would be inserted.
   */
  private boolean seekRow(RowChange probe) {
    Node node = nodes.loadRoot();
    // A leaf that has the key is the right one, however the tree has changed.
    if (probe.leaf instanceof Node leaf
        && leaf.children == null
        && nodes.hasNode(leaf)
        && probe.entryIndex < Page.getCount(leaf.page)
        && Page.compareEntry(leaf.page, probe.entryIndex, order, probe) == 0) {
      leaf.isUsed = true;
      return true;
    }
    while (node.children != null) {
      node = nodes.loadChild(node, Page.findEntry(node.page, order, probe));
    }
    int index = Page.findEntry(node.page, order, probe);
    int result =
        Page.getCount(node.page) == 0 ? 1 : Page.compareEntry(node.page, index, order, probe);
    probe.leaf = node;
    probe.entryIndex = result < 0 ? index + 1 : index;
    return result == 0;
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
