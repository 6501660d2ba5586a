package io.termflow.dataflow.paging;

import java.util.Comparator;
import java.util.TreeSet;

/** Allocates ranges of a spill file's slots by best fit, and merges adjacent free ranges. */
final class SlotAllocator {
  private record Range(long start, long count) {}

  private final TreeSet<Range> freeByStart = new TreeSet<>(Comparator.comparingLong(Range::start));
  private final TreeSet<Range> freeByCount =
      new TreeSet<>(Comparator.comparingLong(Range::count).thenComparingLong(Range::start));
  private long slotLimit;

  /** Returns the end of the last allocated range. */
  long getSlotLimit() {
    return slotLimit;
  }

  /** Returns the first of {@code count} consecutive slots. */
  long allocateSlots(int count) {
    Range range = freeByCount.ceiling(new Range(0, count));
    if (range == null) {
      slotLimit += count;
      return slotLimit - count;
    }
    removeRange(range);
    if (range.count > count) {
      addRange(new Range(range.start + count, range.count - count));
    }
    return range.start;
  }

  void freeSlots(long start, int count) {
    Range range = new Range(start, count);
    Range previous = freeByStart.lower(range);
    Range next = freeByStart.higher(range);
    if (previous != null && previous.start + previous.count == start) {
      removeRange(previous);
      range = new Range(previous.start, previous.count + count);
    }
    if (next != null && next.start == start + count) {
      removeRange(next);
      range = new Range(range.start, range.count + next.count);
    }
    if (range.start + range.count == slotLimit) {
      slotLimit = range.start;
    } else {
      addRange(range);
    }
  }

  private void addRange(Range range) {
    freeByStart.add(range);
    freeByCount.add(range);
  }

  private void removeRange(Range range) {
    freeByStart.remove(range);
    freeByCount.remove(range);
  }
}
