package io.termflow.dataflow.index;

import io.termflow.dataflow.paging.PageSet;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.WordPages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The nodes of a {@link KeyTree}, in pages that can spill. Methods without a node parameter use the
 * node of the last {@link #selectNode}.
 *
 * <p>A node is a header word and a sorted array of slots. A slot is a key, padded with zeros to the
 * longest key of its node, and a word with a row id and a payload.
 */
final class TreeNodes {
  /** A copy of one slot. */
  record Slot(IndexEntry entry, int payload) {}

  private static final int NODE_WORD_COUNT = 128;

  /** The words of a node that slots can use. */
  static final int CAPACITY = NODE_WORD_COUNT - 1;

  private static final int NODES_PER_PAGE = 32;
  private static final int WORDS_PER_CACHE_LINE = 8;
  private static final int NO_NODE = -1;

  private final WordPages pages;
  private int nodeLimit;

  /** The header of a free node is the next free node. */
  private int firstFreeNode = NO_NODE;

  /** Keeps the compiler from removing the loads of {@link #prefetchSlots}. */
  long prefetchSink;

  private long[] words = {};
  private int headerOffset;
  private int slotCount;
  private int keyWordCount;

  TreeNodes(PageSpace space) {
    pages = new WordPages(space, PageSet.Access.UNIFORM, NODE_WORD_COUNT);
  }

  long getByteCount() {
    return pages.getByteCount();
  }

  void freePages() {
    pages.freeAllPages();
  }

  int allocateNode(List<Slot> slots) {
    int node = firstFreeNode;
    if (node != NO_NODE) {
      selectNode(node, false);
      firstFreeNode = (int) words[headerOffset];
    } else {
      node = nodeLimit++;
      if (node % NODES_PER_PAGE == 0) {
        pages.allocatePage(node / NODES_PER_PAGE, NODES_PER_PAGE * NODE_WORD_COUNT);
      }
    }
    writeSlots(node, slots);
    return node;
  }

  void freeNode(int node) {
    selectNode(node, true);
    words[headerOffset] = firstFreeNode;
    firstFreeNode = node;
  }

  /** The selection is valid until any other page of the buffer pool is accessed. */
  void selectNode(int node, boolean isWrite) {
    int pageIndex = node / NODES_PER_PAGE;
    int offset = node % NODES_PER_PAGE * NODE_WORD_COUNT;
    long[] page = pages.getResidentPages()[pageIndex];
    if (page != null) {
      words = page;
      headerOffset = offset;
    } else {
      words = isWrite ? pages.pinBlock(pageIndex, offset) : pages.readBlock(pageIndex, offset);
      headerOffset = pages.getBlockOffset(offset);
    }
    slotCount = (int) words[headerOffset];
    keyWordCount = (int) (words[headerOffset] >>> Integer.SIZE);
  }

  /** Loads all cache lines of the node at once, which a binary search would load one by one. */
  void prefetchSlots() {
    long sum = 0;
    for (int offset = WORDS_PER_CACHE_LINE;
        offset < NODE_WORD_COUNT;
        offset += WORDS_PER_CACHE_LINE) {
      sum += words[headerOffset + offset];
    }
    prefetchSink = sum;
  }

  int getSlotCount() {
    return slotCount;
  }

  int getUsedWordCount() {
    return slotCount * (keyWordCount + 1);
  }

  int getPayload(int slot) {
    return (int) words[getOffset(slot) + keyWordCount];
  }

  void addToPayload(int slot, int addend) {
    words[getOffset(slot) + keyWordCount] += addend;
  }

  IndexEntry getEntry(int slot) {
    return new IndexEntry(KeyEncoder.copyKey(words, getOffset(slot), keyWordCount), getRow(slot));
  }

  /** Returns the slot of {@code entry}, or the complement of the first slot that follows it. */
  int findSlot(IndexEntry entry) {
    int low = 0;
    int high = slotCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison = entry.compareKey(words, getOffset(middle), keyWordCount);
      comparison = comparison != 0 ? comparison : Integer.compare(entry.row, getRow(middle));
      if (comparison == 0) {
        return middle;
      }
      low = comparison > 0 ? middle + 1 : low;
      high = comparison > 0 ? high : middle;
    }
    return ~low;
  }

  boolean canInsert(IndexEntry entry) {
    return (slotCount + 1) * (Math.max(keyWordCount, entry.key.length) + 1) <= CAPACITY;
  }

  /** Requires {@link #canInsert}. */
  void insertSlot(int slot, IndexEntry entry, int payload) {
    if (entry.key.length > keyWordCount) {
      replaceSlots(copySlots(), entry.key.length);
    }
    int offset = getOffset(slot);
    System.arraycopy(words, offset, words, getOffset(slot + 1), getOffset(slotCount) - offset);
    writeSlot(slot, entry, payload);
    setSlotCount(slotCount + 1);
  }

  void removeSlot(int slot) {
    int offset = getOffset(slot + 1);
    System.arraycopy(words, offset, words, getOffset(slot), getOffset(slotCount) - offset);
    setSlotCount(slotCount - 1);
  }

  List<Slot> readSlots(int node) {
    selectNode(node, false);
    return copySlots();
  }

  void writeSlots(int node, List<Slot> slots) {
    selectNode(node, true);
    replaceSlots(slots, getMaxKeyWordCount(slots));
  }

  static boolean fitsOneNode(List<Slot> slots) {
    return slots.size() * (getMaxKeyWordCount(slots) + 1) <= CAPACITY;
  }

  private static int getMaxKeyWordCount(List<Slot> slots) {
    int wordCount = 0;
    for (Slot slot : slots) {
      wordCount = Math.max(wordCount, slot.entry.key.length);
    }
    return wordCount;
  }

  private List<Slot> copySlots() {
    List<Slot> slots = new ArrayList<>(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      slots.add(new Slot(getEntry(slot), getPayload(slot)));
    }
    return slots;
  }

  private void replaceSlots(List<Slot> slots, int newKeyWordCount) {
    keyWordCount = newKeyWordCount;
    setSlotCount(slots.size());
    for (int slot = 0; slot < slotCount; slot++) {
      writeSlot(slot, slots.get(slot).entry, slots.get(slot).payload);
    }
  }

  private void writeSlot(int slot, IndexEntry entry, int payload) {
    int offset = getOffset(slot);
    System.arraycopy(entry.key, 0, words, offset, entry.key.length);
    Arrays.fill(words, offset + entry.key.length, offset + keyWordCount, 0);
    words[offset + keyWordCount] = (long) entry.row << Integer.SIZE | payload;
  }

  private void setSlotCount(int count) {
    slotCount = count;
    words[headerOffset] = (long) keyWordCount << Integer.SIZE | count;
  }

  private int getRow(int slot) {
    return (int) (words[getOffset(slot) + keyWordCount] >> Integer.SIZE);
  }

  private int getOffset(int slot) {
    return headerOffset + 1 + slot * (keyWordCount + 1);
  }
}
