package io.termflow.coordinator.view;

import io.termflow.coordinator.state.Member;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Divides the views into dormant and active ones. A dormant view is {@linkplain IdleViews idle},
 * has no load and needs no other parallelism. Its members cannot change before its idleness ends,
 * so periodic checks visit only the active views, and use the totals of the others.
 */
final class DormantViews {
  private final Map<Long, ViewSupervisor> activeViews = new TreeMap<>();
  private final Map<ViewSupervisor, List<Member>> membersByView = new HashMap<>();
  private final Map<String, Integer> taskCounts = new HashMap<>();

  /**
   * Returns the views that are not dormant, in the order of their ids. It follows later changes.
   */
  Collection<ViewSupervisor> getActiveViews() {
    return Collections.unmodifiableCollection(activeViews.values());
  }

  int getViewCount() {
    return membersByView.size();
  }

  /** Returns the number of dormant views without a task on any of {@code nodeIds}. */
  int countViewsOutside(Set<String> nodeIds) {
    return nodeIds.isEmpty()
        ? membersByView.size()
        : (int)
            membersByView.values().stream()
                .filter(
                    members ->
                        members.stream().noneMatch(member -> nodeIds.contains(member.nodeId())))
                .count();
  }

  int getTaskCount() {
    return taskCounts.values().stream().mapToInt(count -> count).sum();
  }

  int getTaskCount(String nodeId) {
    return taskCounts.getOrDefault(nodeId, 0);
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
      List<Member> members = view.getView().members();
      activeViews.remove(view.getViewId());
      membersByView.put(view, members);
      members.forEach(member -> taskCounts.merge(member.nodeId(), 1, Integer::sum));
    }
  }

  private List<Member> removeEntry(ViewSupervisor view) {
    List<Member> members = Objects.requireNonNullElse(membersByView.remove(view), List.of());
    members.forEach(member -> taskCounts.merge(member.nodeId(), -1, Integer::sum));
    return members;
  }
}
