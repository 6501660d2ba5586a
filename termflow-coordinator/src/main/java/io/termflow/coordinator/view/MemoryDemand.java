package io.termflow.coordinator.view;

import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.HashSet;
import java.util.Set;

/**
 * The memory that the tasks of one view need: their committed size, or more if a worker evicted one
 * as it grew. It is not replicated, so a new leader costs such a view one more attempt.
 */
final class MemoryDemand {
  /** This many failures, each within the window of the previous one, suspend the view. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** A task that was growing is worth moving only to where it can grow further. */
  private static final double GROWTH_FACTOR = 1.25;

  /** The size that task {@code failedTaskIndex} of {@code failedTaskCount} needs. */
  private long requiredBytes;

  private final Set<String> fullDiskWorkerIds = new HashSet<>();

  /** The state limit that the view exceeded in its last failure, or 0. */
  private long exceededLimitBytes;

  /** The failures at the state limit since the last commit. */
  private int limitFailureCount;

  private int failedTaskIndex;
  private int failedTaskCount;
  private int failureCount;
  private long failureMillis;

  void recordFailure(ViewRecord view, TaskFailed failure, long nowMillis) {
    if (!isFailureRecent(nowMillis)) {
      fullDiskWorkerIds.clear();
    }
    if (failure.sqlState() == SqlState.DISK_FULL) {
      fullDiskWorkerIds.add(view.members().get(failure.task().taskIndex()).nodeId());
    }
    countFailure(nowMillis);
    exceededLimitBytes = 0;
    failedTaskIndex = failure.task().taskIndex();
    failedTaskCount = view.members().size();
    requiredBytes =
        MemoryShares.getMaximumStateBytes((long) (GROWTH_FACTOR * failure.requiredBytes()));
  }

  /** Only a failure that suspends the view prolongs the backoff. */
  void recordExceededLimit(long limitBytes, boolean isSuspended, long nowMillis) {
    if (isSuspended) {
      countFailure(nowMillis);
    }
    exceededLimitBytes = limitBytes;
    limitFailureCount++;
    requiredBytes = 0;
  }

  /** Returns whether the view has recently exceeded the state limit that it still has. */
  boolean hasExceededLimit(long limitBytes, long nowMillis) {
    return limitBytes != 0 && limitBytes == exceededLimitBytes && isFailureRecent(nowMillis);
  }

  /** Returns {@code limitBytes} if the view has exceeded it since its last commit, or 0. */
  long getExceededLimitBytes(long limitBytes) {
    return limitFailureCount == 0 || limitBytes != exceededLimitBytes ? 0 : limitBytes;
  }

  int getLimitFailureCount() {
    return limitFailureCount;
  }

  void handleCommit() {
    limitFailureCount = 0;
  }

  private void countFailure(long nowMillis) {
    failureCount =
        nowMillis - failureMillis < CoordinatorTiming.MEMORY_FAILURE_WINDOW.getMillis()
            ? failureCount + 1
            : 1;
    failureMillis = nowMillis;
  }

  /** Returns whether placements keep failing, although the tasks seemed to fit. */
  boolean isBackingOff(long nowMillis) {
    return exceededLimitBytes == 0
        && failureCount >= MAX_FAILURE_COUNT
        && isFailureRecent(nowMillis);
  }

  Set<String> getExcludedIds(long nowMillis) {
    return isFailureRecent(nowMillis) ? fullDiskWorkerIds : Set.of();
  }

  /** Allows one more placement at once, also on the worker {@code nodeId}. */
  void handleNewCapacity(String nodeId) {
    fullDiskWorkerIds.remove(nodeId);
    failureCount = Math.min(failureCount, MAX_FAILURE_COUNT - 1);
  }

  long getTaskBytes(ViewRecord view, int taskIndex, int taskCount, long nowMillis) {
    long committedBytes =
        view.committed() == null ? 0 : view.committed().estimateTaskBytes(taskIndex, taskCount);
    // Before the first commit, the failed task is the only evidence for the size of the others.
    boolean isAffected =
        taskIndex == failedTaskIndex || taskCount != failedTaskCount || view.committed() == null;
    return isAffected && isFailureRecent(nowMillis)
        ? Math.max(committedBytes, requiredBytes * failedTaskCount / taskCount)
        : committedBytes;
  }

  boolean isFailureRecent(long nowMillis) {
    return failureCount > 0
        && nowMillis - failureMillis
            < Math.min(
                CoordinatorTiming.MAX_MEMORY_RETRY.getMillis(),
                CoordinatorTiming.FIRST_MEMORY_RETRY.getMillis() << Math.min(failureCount - 1, 8));
  }
}
