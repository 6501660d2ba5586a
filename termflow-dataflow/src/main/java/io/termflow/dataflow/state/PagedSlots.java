package io.termflow.dataflow.state;

import io.termflow.dataflow.paging.WordPages;

/**
 * A linear-probing table of {@link HashIndex} entries in a page that may be spilled.
 *
 * @param shift the low bits of a hash that its home slot ignores
 */
record PagedSlots(WordPages pages, int pageIndex, int length, int shift) {
  /** Slots wrap around. */
  long getEntry(int slot) {
    return pages.getWord(pageIndex, slot & (length - 1));
  }

  void setEntry(int slot, long entry) {
    pages.setWord(pageIndex, slot & (length - 1), entry);
  }

  /** Returns the slot of the first entry with {@code hash}, or an empty one. */
  int findFirstSlot(int hash) {
    return findSlot(hash, hash >>> shift);
  }

  /** Returns the first slot from {@code startSlot} on that has {@code hash} or is empty. */
  int findSlot(int hash, int startSlot) {
    for (int slot = startSlot; ; slot++) {
      long entry = getEntry(slot);
      if (entry == 0 || HashIndex.getHash(entry) == hash) {
        return slot;
      }
    }
  }

  void addEntry(long entry) {
    int slot = HashIndex.getHash(entry) >>> shift;
    while (getEntry(slot) != 0) {
      slot++;
    }
    setEntry(slot, entry);
  }

  void removeEntry(int removedSlot) {
    int gap = removedSlot;
    long entry;
    for (int slot = gap + 1; (entry = getEntry(slot)) != 0; slot++) {
      if (((slot - (HashIndex.getHash(entry) >>> shift)) & (length - 1)) >= slot - gap) {
        setEntry(gap, entry);
        gap = slot;
      }
    }
    setEntry(gap, 0);
  }

  void removeHash(int hash) {
    for (int slot = findFirstSlot(hash); getEntry(slot) != 0; slot = findSlot(hash, slot)) {
      removeEntry(slot);
    }
  }
}
