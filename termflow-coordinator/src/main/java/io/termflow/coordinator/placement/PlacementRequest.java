package io.termflow.coordinator.placement;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a view needs from the {@link Placer}.
 *
 * @param tasks by task index; their count is the parallelism
 * @param avoidedIds workers to use only if there is no other
 * @param excludedIds workers whose disk has no space for this view
 * @param isRecovery whether the view has committed state and is stopped, so that its readers wait
 */
public record PlacementRequest(
    long viewId,
    List<Task> tasks,
    Set<String> avoidedIds,
    Set<String> excludedIds,
    boolean isRecovery) {
  /**
   * One task to place.
   *
   * @param previousIds workers that keep the task if they can, preferred first
   * @param holderIds workers that have its whole checkpoint
   * @param standbyId the worker that has its state in memory
   */
  public record Task(
      List<String> previousIds,
      List<String> holderIds,
      @Nullable String standbyId,
      TaskLoad load) {}
}
