package io.termflow.coordinator.view;

import io.termflow.coordinator.cut.EpochPlan;
import io.termflow.protocol.model.PartitionRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * Remembers where the input ended at the barriers of epochs that left some of it unread. A later
 * epoch that reaches those offsets contains all input up to that barrier, so the staleness falls
 * while a view catches up.
 */
final class BacklogHistory {
  private static final int MAX_ENTRY_COUNT = 256;

  private record Entry(long freshMicros, List<PartitionRange> unreadRanges) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  /**
   * Returns the wall time up to which {@code offsets} contain all input, or {@link
   * EpochPlan#UNCHANGED} if they reach no further barrier.
   */
  long findReachedMicros(List<PartitionRange> offsets) {
    long reachedMicros = EpochPlan.UNCHANGED;
    for (Entry entry : entries) {
      if (!containsRanges(offsets, entry.unreadRanges)) {
        break;
      }
      reachedMicros = entry.freshMicros;
    }
    return reachedMicros;
  }

  /**
   * Records a committed epoch with a backlog.
   *
   * @param freshMicros see {@link EpochPlan#freshMicros}
   */
  void recordEpoch(
      long freshMicros, List<PartitionRange> offsets, List<PartitionRange> unreadRanges) {
    while (!entries.isEmpty() && containsRanges(offsets, entries.getFirst().unreadRanges)) {
      entries.removeFirst();
    }
    if (freshMicros != EpochPlan.UNCHANGED
        && !unreadRanges.isEmpty()
        && unreadRanges.stream().allMatch(range -> range.endOffset() >= 0)) {
      entries.add(new Entry(freshMicros, unreadRanges));
    }
    if (entries.size() > MAX_ENTRY_COUNT) {
      removeEverySecondEntry();
    }
  }

  void clear() {
    entries.clear();
  }

  private static boolean containsRanges(List<PartitionRange> offsets, List<PartitionRange> ranges) {
    return ranges.stream()
        .allMatch(
            range ->
                PartitionRange.findRange(offsets, range.relationId(), range.partition())
                        instanceof PartitionRange committed
                    && committed.endOffset() >= range.endOffset());
  }

  private void removeEverySecondEntry() {
    Iterator<Entry> iterator = entries.iterator();
    for (int index = 0; iterator.hasNext(); index++) {
      iterator.next();
      if (index % 2 == 1) {
        iterator.remove();
      }
    }
  }
}
