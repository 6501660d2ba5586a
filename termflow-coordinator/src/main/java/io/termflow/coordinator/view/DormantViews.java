package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.PartitionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Divides the views into dormant and active ones. A dormant view is {@linkplain IdleViews idle},
 * has no load and needs no other parallelism. Its members and offsets cannot change before its
 * idleness ends, so periodic checks visit only the active views, and use the totals of the others.
 */
final class DormantViews {
  /** Views with the same key hold back the same rows of the log. */
  private record RetentionKey(
      List<Long> inputIds, List<PartitionRange> offsets, Freshness freshness) {}

  private record Entry(List<Member> members, RetentionKey key) {}

  private final Map<Long, ViewSupervisor> activeViews = new TreeMap<>();
  private final Map<ViewSupervisor, Entry> entries = new HashMap<>();
  private final Map<RetentionKey, SequencedSet<ViewSupervisor>> viewsByKey = new LinkedHashMap<>();
  private final Map<String, Integer> taskCounts = new HashMap<>();

  /**
   * Returns the views that are not dormant, in the order of their ids. It follows later changes.
   */
  Collection<ViewSupervisor> getActiveViews() {
    return Collections.unmodifiableCollection(activeViews.values());
  }

  int getViewCount() {
    return entries.size();
  }

  /** Returns the number of dormant views without a task on any of {@code nodeIds}. */
  int countViewsOutside(Set<String> nodeIds) {
    return nodeIds.isEmpty()
        ? entries.size()
        : (int)
            entries.values().stream()
                .filter(
                    entry ->
                        entry.members().stream()
                            .noneMatch(member -> nodeIds.contains(member.nodeId())))
                .count();
  }

  int getTaskCount() {
    return taskCounts.values().stream().mapToInt(count -> count).sum();
  }

  int getTaskCount(String nodeId) {
    return taskCounts.getOrDefault(nodeId, 0);
  }

  /** Returns the active views, and one dormant view for each {@link RetentionKey}. */
  List<ViewSupervisor> listRepresentativeViews() {
    List<ViewSupervisor> views = new ArrayList<>(activeViews.values());
    viewsByKey.values().forEach(group -> views.add(group.getFirst()));
    return views;
  }

  /** Adds a new or dormant view to the active ones. Returns the members of a dormant one. */
  List<Member> activateView(ViewSupervisor view) {
    activeViews.put(view.getViewId(), view);
    return removeEntry(view);
  }

  void removeView(ViewSupervisor view) {
    activeViews.remove(view.getViewId());
    removeEntry(view);
  }

  /** {@code canBeDormant} must hold only for idle views. */
  void deactivateViews(Predicate<ViewSupervisor> canBeDormant) {
    for (ViewSupervisor view : activeViews.values().stream().filter(canBeDormant).toList()) {
      ViewRecord record = view.getView();
      RetentionKey key =
          new RetentionKey(
              view.listInputIds(),
              requireNonNull(record.committed()).offsets(),
              view.getFreshness());
      activeViews.remove(view.getViewId());
      entries.put(view, new Entry(record.members(), key));
      viewsByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(view);
      record.members().forEach(member -> taskCounts.merge(member.nodeId(), 1, Integer::sum));
    }
  }

  private List<Member> removeEntry(ViewSupervisor view) {
    Entry entry = entries.remove(view);
    if (entry == null) {
      return List.of();
    }
    viewsByKey.computeIfPresent(
        entry.key(), (_, group) -> group.remove(view) && group.isEmpty() ? null : group);
    entry.members().forEach(member -> taskCounts.merge(member.nodeId(), -1, Integer::sum));
    return entry.members();
  }
}
