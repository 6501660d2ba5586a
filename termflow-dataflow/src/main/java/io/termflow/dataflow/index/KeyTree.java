package io.termflow.dataflow.index;

import io.termflow.core.Checks;
import io.termflow.dataflow.index.TreeNodes.Slot;
import io.termflow.dataflow.paging.PageSpace;
import java.util.ArrayList;
import java.util.List;

/**
 * A sorted multiset of entries, as a B+ tree. The payload of a leaf's slot is the multiplicity of
 * its entry. That of an inner node's slot is the child whose entries start at the slot's entry.
 */
public final class KeyTree {
  private static final IndexEntry FIRST_POSITION = new IndexEntry(new long[0], Integer.MIN_VALUE);

  /** A split leaves at least three children, so this suffices for any number of row ids. */
  private static final int MAX_HEIGHT = 32;

  private static final int MIN_UNMERGED_WORD_COUNT = TreeNodes.CAPACITY / 4;

  private final TreeNodes nodes;

  /** By level, with the leaves at 0, the nodes that the last search has visited. */
  private final int[] pathNodes = new int[MAX_HEIGHT];

  /** By level of an inner node, the slot that the last search has followed. */
  private final int[] pathSlots = new int[MAX_HEIGHT];

  private int rootLevel;

  public KeyTree(PageSpace space) {
    nodes = new TreeNodes(space);
    pathNodes[0] = nodes.allocateNode(List.of());
  }

  public long getByteCount() {
    return nodes.getByteCount();
  }

  /** The tree must not be used afterwards. */
  public void freePages() {
    nodes.freePages();
  }

  public void addEntry(IndexEntry entry) {
    int slot = findLeafSlot(entry, true);
    while (slot < 0 && !nodes.canInsert(entry)) {
      int slotCount = nodes.getSlotCount();
      // Entries that arrive in order leave full leaves behind.
      splitNode(0, ~slot == slotCount ? slotCount - 1 : ~slot <= 1 ? 1 : slotCount / 2);
      slot = findLeafSlot(entry, true);
    }
    if (slot >= 0) {
      nodes.addToPayload(slot, 1);
    } else {
      nodes.insertSlot(~slot, entry, 1);
    }
  }

  /** Reverts one {@link #addEntry} of {@code entry}. */
  public void removeEntry(IndexEntry entry) {
    int slot = findLeafSlot(entry, true);
    Checks.checkState(slot >= 0, "the removed entry is not in the index");
    if (nodes.getPayload(slot) > 1) {
      nodes.addToPayload(slot, -1);
    } else {
      nodes.removeSlot(slot);
      mergeSparseNodes();
    }
  }

  /**
   * Returns the first {@code maxCount} distinct entries from {@code start} to {@code end}, both
   * inclusive, in descending order if {@code isBackward}.
   */
  public List<IndexEntry> listEntries(
      IndexEntry start, IndexEntry end, boolean isBackward, int maxCount) {
    List<IndexEntry> entries = new ArrayList<>();
    int step = isBackward ? -1 : 1;
    int slot = toScanSlot(findLeafSlot(start, false), isBackward);
    while (true) {
      int lastSlot = toScanSlot(nodes.findSlot(end), !isBackward);
      for (; (lastSlot - slot) * step >= 0 && entries.size() < maxCount; slot += step) {
        entries.add(nodes.getEntry(slot));
      }
      boolean endsInLeaf = lastSlot != (isBackward ? 0 : nodes.getSlotCount() - 1);
      if (endsInLeaf || entries.size() == maxCount || !selectAdjacentLeaf(step)) {
        return entries;
      }
      slot = isBackward ? nodes.getSlotCount() - 1 : 0;
    }
  }

  /** Converts a result of {@link TreeNodes#findSlot} to the first slot of a scan from there. */
  private static int toScanSlot(int foundSlot, boolean isBackward) {
    return foundSlot >= 0 ? foundSlot : isBackward ? ~foundSlot - 1 : ~foundSlot;
  }

  /** Selects the leaf for {@code entry}, and returns the result of {@link TreeNodes#findSlot}. */
  private int findLeafSlot(IndexEntry entry, boolean isWrite) {
    for (int level = rootLevel; level > 0; level--) {
      nodes.selectNode(pathNodes[level], false);
      nodes.prefetchSlots();
      pathSlots[level] = toScanSlot(nodes.findSlot(entry), true);
      pathNodes[level - 1] = nodes.getPayload(pathSlots[level]);
    }
    nodes.selectNode(pathNodes[0], isWrite);
    nodes.prefetchSlots();
    return nodes.findSlot(entry);
  }

  /** Moves the path by {@code step}, which is 1 or -1; returns false at the end of the tree. */
  private boolean selectAdjacentLeaf(int step) {
    int level = 0;
    do {
      if (++level > rootLevel) {
        return false;
      }
      nodes.selectNode(pathNodes[level], false);
      pathSlots[level] += step;
    } while (pathSlots[level] < 0 || pathSlots[level] == nodes.getSlotCount());
    for (; level > 0; level--) {
      pathNodes[level - 1] = nodes.getPayload(pathSlots[level]);
      nodes.selectNode(pathNodes[level - 1], false);
      pathSlots[level - 1] = step > 0 ? 0 : nodes.getSlotCount() - 1;
    }
    return true;
  }

  /**
   * Splits the path's node at {@code level} before {@code firstMovedSlot}, or else an ancestor that
   * has no room for that. The caller searches again in both cases.
   */
  private void splitNode(int level, int firstMovedSlot) {
    if (level == rootLevel) {
      pathNodes[++rootLevel] =
          nodes.allocateNode(List.of(new Slot(FIRST_POSITION, pathNodes[level])));
      pathSlots[rootLevel] = 0;
    }
    List<Slot> slots = nodes.readSlots(pathNodes[level]);
    IndexEntry separator = slots.get(firstMovedSlot).entry();
    nodes.selectNode(pathNodes[level + 1], false);
    if (!nodes.canInsert(separator)) {
      splitNode(level + 1, nodes.getSlotCount() / 2);
      return;
    }
    nodes.writeSlots(pathNodes[level], slots.subList(0, firstMovedSlot));
    int sibling = nodes.allocateNode(slots.subList(firstMovedSlot, slots.size()));
    nodes.selectNode(pathNodes[level + 1], true);
    nodes.insertSlot(pathSlots[level + 1] + 1, separator, sibling);
  }

  /** Merges the selected leaf and then its ancestors with a sibling, while they are sparse. */
  private void mergeSparseNodes() {
    for (int level = 1;
        level <= rootLevel && nodes.getUsedWordCount() < MIN_UNMERGED_WORD_COUNT;
        level++) {
      if (!tryMergeChildren(pathNodes[level], pathSlots[level] - 1)
          && !tryMergeChildren(pathNodes[level], pathSlots[level])) {
        return;
      }
      if (level == rootLevel && nodes.getSlotCount() == 1) {
        pathNodes[--rootLevel] = nodes.getPayload(0);
        nodes.freeNode(pathNodes[level]);
      }
    }
  }

  /** Merges the children at {@code leftSlot} and after it, if they fit; selects {@code parent}. */
  private boolean tryMergeChildren(int parent, int leftSlot) {
    nodes.selectNode(parent, false);
    if (leftSlot < 0 || leftSlot + 1 == nodes.getSlotCount()) {
      return false;
    }
    int left = nodes.getPayload(leftSlot);
    int right = nodes.getPayload(leftSlot + 1);
    nodes.selectNode(left, false);
    int leftWordCount = nodes.getUsedWordCount();
    nodes.selectNode(right, false);
    if (leftWordCount + nodes.getUsedWordCount() > TreeNodes.CAPACITY) {
      return false;
    }
    List<Slot> slots = nodes.readSlots(left);
    slots.addAll(nodes.readSlots(right));
    if (!TreeNodes.fitsOneNode(slots)) {
      return false;
    }
    nodes.writeSlots(left, slots);
    nodes.freeNode(right);
    nodes.selectNode(parent, true);
    nodes.removeSlot(leftSlot + 1);
    return true;
  }
}
