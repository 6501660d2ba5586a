package io.termflow.coordinator.cut;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A value of now(), and a prefix of some table partitions.
 *
 * @param freshMicros the wall time up to which the prefix contains all writes
 */
record Cut(long timeMicros, long freshMicros, Map<Cut.Partition, PartitionRange> ranges) {
  record Partition(long tableId, int index) {}

  /** Keeps the range with the highest end of each partition. */
  static Cut create(long timeMicros, long freshMicros, Stream<PartitionRange> offsets) {
    Map<Partition, PartitionRange> ranges = new LinkedHashMap<>();
    offsets.forEach(
        range ->
            ranges.merge(
                new Partition(range.relationId(), range.partition()),
                range,
                (first, second) -> second.endOffset() > first.endOffset() ? second : first));
    return new Cut(timeMicros, freshMicros, ranges);
  }

  static Cut fromEpoch(ClusterState state, CommittedEpoch epoch, long freshMicros) {
    return create(
        epoch.timeMicros(),
        freshMicros,
        epoch.offsets().stream().filter(range -> state.findView(range.relationId()) == null));
  }

  /** Returns a cut that another one exceeds exactly if it exceeds one of {@code cuts}. */
  static Cut createLowerBound(List<Cut> cuts) {
    Map<Partition, PartitionRange> ranges = new LinkedHashMap<>();
    Map<Partition, Integer> cutCounts = new HashMap<>();
    for (Cut cut : cuts) {
      cut.ranges.forEach(
          (partition, range) -> {
            if (cut.hasTable(partition.tableId())) {
              ranges.merge(
                  partition,
                  range,
                  (first, second) -> second.endOffset() < first.endOffset() ? second : first);
              cutCounts.merge(partition, 1, Integer::sum);
            }
          });
    }
    cutCounts.forEach(
        (partition, cutCount) -> {
          if (!cutCount.equals(cutCounts.get(new Partition(partition.tableId(), 0)))) {
            ranges.remove(partition);
          }
        });
    return new Cut(
        cuts.stream().mapToLong(Cut::timeMicros).min().orElseThrow(), EpochPlan.UNCHANGED, ranges);
  }

  Cut addRanges(List<PartitionRange> added) {
    return added.isEmpty()
        ? this
        : create(timeMicros, freshMicros, Stream.concat(ranges.values().stream(), added.stream()));
  }

  List<PartitionRange> listOffsets() {
    return List.copyOf(ranges.values());
  }

  /** Returns whether the time, or an end in a table that both have, is after the other's. */
  boolean exceedsCut(Cut other) {
    if (timeMicros > other.timeMicros) {
      return true;
    }
    for (Map.Entry<Partition, PartitionRange> entry : ranges.entrySet()) {
      PartitionRange otherRange = other.ranges.get(entry.getKey());
      if (entry.getValue().endOffset() > (otherRange == null ? 0 : otherRange.endOffset())
          && other.hasTable(entry.getKey().tableId())) {
        return true;
      }
    }
    return false;
  }

  /** A partition that the cut lacks of such a table was added later, and counts as empty. */
  boolean hasTable(long tableId) {
    return ranges.containsKey(new Partition(tableId, 0));
  }

  boolean matchesCut(Cut other) {
    return !exceedsCut(other) && !other.exceedsCut(this);
  }
}
