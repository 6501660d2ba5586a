package io.termflow.benchmark.history;

import io.termflow.benchmark.workload.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds, for any epoch, the oldest scheduled write that it does not contain. Built after the load
 * has ended.
 */
public final class WriteIndex {
  /**
   * The writes of a partition by offset. {@code oldestNanos[i]} is the earliest schedule time from
   * write i on.
   */
  private record Partition(int id, long[] endOffsets, long[] oldestNanos) {}

  private final History history;
  private final Map<String, List<Partition>> partitions = new HashMap<>();
  private final Map<String, Long> oldestUnsentNanos = new HashMap<>();

  public WriteIndex(History history, List<Step> steps) {
    this.history = history;
    var acknowledged = new BitSet();
    Map<String, Map<Integer, List<Write>>> groups = new HashMap<>();
    for (Write write : history.getWrites()) {
      acknowledged.set(write.step().index());
      groups
          .computeIfAbsent(write.step().table(), _ -> new HashMap<>())
          .computeIfAbsent(write.partition(), _ -> new ArrayList<>())
          .add(write);
    }
    groups.forEach(
        (table, byPartition) ->
            partitions.put(
                table, byPartition.values().stream().map(WriteIndex::indexPartition).toList()));
    steps.stream()
        .filter(step -> !acknowledged.get(step.index()))
        .forEach(step -> oldestUnsentNanos.merge(step.table(), step.scheduledNanos(), Math::min));
  }

  /** Returns the schedule time of that write, or {@code Long.MAX_VALUE} if the epoch lacks none. */
  public long findOldestMissingNanos(Epoch epoch) {
    long oldestNanos = Long.MAX_VALUE;
    for (String input : epoch.getInputs()) {
      if (history.hasView(input)) {
        // The nearest earlier epoch that a reader saw gives an upper bound of the staleness.
        oldestNanos =
            Math.min(
                oldestNanos,
                history
                    .getView(input)
                    .findEpoch(epoch.getEndOffset(input, 0))
                    .map(this::findOldestMissingNanos)
                    .orElse(0L));
      }
      oldestNanos = Math.min(oldestNanos, oldestUnsentNanos.getOrDefault(input, Long.MAX_VALUE));
      for (Partition partition : partitions.getOrDefault(input, List.of())) {
        oldestNanos =
            Math.min(
                oldestNanos,
                partition
                    .oldestNanos()[
                    countContained(partition, epoch.getEndOffset(input, partition.id()))]);
      }
    }
    return oldestNanos;
  }

  /** Records a wrong answer for every view that has an epoch which ends inside a statement. */
  public void checkStatementBoundaries() {
    for (ViewHistory view : history.getViews()) {
      view.getEpochs().stream()
          .filter(epoch -> !epoch.positions().stream().allMatch(this::isBoundary))
          .findFirst()
          .ifPresent(
              epoch ->
                  history.addWrongAnswer(
                      view.getView() + " does not end at an acknowledged statement in " + epoch));
    }
  }

  private boolean isBoundary(Epoch.Position position) {
    return position.endOffset() == 0
        || history.hasView(position.input())
        || partitions.getOrDefault(position.input(), List.of()).stream()
            .anyMatch(
                partition ->
                    partition.id() == position.partition()
                        && Arrays.binarySearch(partition.endOffsets(), position.endOffset()) >= 0);
  }

  private static int countContained(Partition partition, long endOffset) {
    int index = Arrays.binarySearch(partition.endOffsets(), endOffset);
    int count = index < 0 ? -index - 1 : index;
    // Statements that change no row share an offset.
    while (count < partition.endOffsets().length && partition.endOffsets()[count] <= endOffset) {
      count++;
    }
    return count;
  }

  private static Partition indexPartition(List<Write> writes) {
    writes.sort(Comparator.comparingLong(Write::endOffset));
    long[] oldestNanos = new long[writes.size() + 1];
    oldestNanos[writes.size()] = Long.MAX_VALUE;
    for (int index = writes.size() - 1; index >= 0; index--) {
      oldestNanos[index] =
          Math.min(oldestNanos[index + 1], writes.get(index).step().scheduledNanos());
    }
    return new Partition(
        writes.getFirst().partition(),
        writes.stream().mapToLong(Write::endOffset).toArray(),
        oldestNanos);
  }
}
