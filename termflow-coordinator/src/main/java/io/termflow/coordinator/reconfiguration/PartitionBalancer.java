package io.termflow.coordinator.reconfiguration;

import io.termflow.coordinator.state.LogLayout;
import io.termflow.coordinator.state.PartitionMove;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the next partition to move. Draining groups are emptied first. Then the groups' partition
 * counts are evened out, within each table and over all tables.
 */
final class PartitionBalancer {
  private final LogLayout layout;
  private final List<Integer> activeGroups;
  private final Map<Integer, Integer> totalCounts = new HashMap<>();

  private PartitionBalancer(LogLayout layout) {
    this.layout = layout;
    activeGroups = layout.listActiveGroups();
    for (int group : activeGroups) {
      totalCounts.put(
          group,
          layout.getTables().values().stream()
              .mapToInt(table -> listPartitions(table, group).size())
              .sum());
    }
  }

  /** Returns null if no move is needed. The result may have to wait for a move in progress. */
  static @Nullable PartitionMove planMove(LogLayout layout) {
    var balancer = new PartitionBalancer(layout);
    PartitionMove move = balancer.planDrain();
    return move != null || !layout.isBalancing() ? move : balancer.planBalancing();
  }

  private @Nullable PartitionMove planDrain() {
    for (Map.Entry<Long, LogLayout.TableLayout> table : layout.getTables().entrySet()) {
      List<LogLayout.Assignment> partitions = table.getValue().partitions();
      for (int partition = 0; partition < partitions.size(); partition++) {
        if (layout.isDraining(partitions.get(partition).group())) {
          return createMove(
              table.getKey(),
              partition,
              Collections.min(activeGroups, compareCounts(table.getValue())));
        }
      }
    }
    return null;
  }

  private @Nullable PartitionMove planBalancing() {
    for (Map.Entry<Long, LogLayout.TableLayout> entry : layout.getTables().entrySet()) {
      LogLayout.TableLayout table = entry.getValue();
      int source = Collections.max(activeGroups, compareCounts(table));
      int target = Collections.min(activeGroups, compareCounts(table));
      List<Integer> partitions = listPartitions(table, source);
      int difference = partitions.size() - listPartitions(table, target).size();
      if (difference > 1
          || (difference == 1 && getTotalCount(source) - getTotalCount(target) > 1)) {
        return createMove(entry.getKey(), partitions.getLast(), target);
      }
    }
    return null;
  }

  private Comparator<Integer> compareCounts(LogLayout.TableLayout table) {
    return Comparator.<Integer>comparingInt(group -> listPartitions(table, group).size())
        .thenComparingInt(this::getTotalCount);
  }

  private int getTotalCount(int group) {
    return totalCounts.getOrDefault(group, 0);
  }

  private static List<Integer> listPartitions(LogLayout.TableLayout table, int group) {
    return IntStream.range(0, table.getRowPartitionCount())
        .filter(partition -> table.partitions().get(partition).group() == group)
        .boxed()
        .toList();
  }

  private PartitionMove createMove(long tableId, int partition, int target) {
    LogLayout.Assignment current =
        Objects.requireNonNull(layout.getTables().get(tableId)).partitions().get(partition);
    return new PartitionMove(tableId, partition, current.generation(), current.group(), target);
  }
}
