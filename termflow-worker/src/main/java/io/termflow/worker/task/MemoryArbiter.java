package io.termflow.worker.task;

import io.termflow.worker.runtime.WorkerMemory;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tasks and standbys a worker keeps. Standbys yield to tasks, a new view yields to
 * the others, and among those the one that has grown most is evicted.
 */
final class MemoryArbiter {
  private static final Comparator<Task> EVICTION_PRIORITY =
      Comparator.comparing(Task::isStopped)
          .thenComparingDouble(task -> task.getMemory().getGrowthBytes())
          .thenComparingLong(task -> task.getDeployment().task().viewId());

  private final WorkerServices services;
  private final Supplier<Stream<Task>> tasks;
  private final Standbys standbys;

  MemoryArbiter(WorkerServices services, Supplier<Stream<Task>> tasks, Standbys standbys) {
    this.services = services;
    this.tasks = tasks;
    this.standbys = standbys;
  }

  /** Standbys and all other consumers yield to a task, so only the tasks count. */
  boolean canAdmitTask(long byteCount) {
    return countTaskBytes() + byteCount <= services.memory().getStateLimitBytes();
  }

  long getBytesForNewStandby() {
    return services.memory().getAdmissionLimitBytes() - countTaskBytes() - standbys.countBytes();
  }

  /** Frees optional memory as needed, and returns the task to evict if that is not enough. */
  @Nullable Task enforceLimits() {
    services.memory().adaptPoolToHeap();
    standbys.preventSpilling();
    WorkerMemory memory = services.memory();
    if (memory.getBudget().getUsedBytes() <= memory.getAdmissionLimitBytes()) {
      return null;
    }
    long taskBytes = countTaskBytes();
    standbys.limitBytes(memory.getStateLimitBytes() - taskBytes);
    memory.getBudget().ensureAvailableBytes(0);
    if (taskBytes <= memory.getAdmissionLimitBytes()) {
      return null;
    }
    boolean isFull = taskBytes > memory.getStateLimitBytes();
    return tasks
        .get()
        .filter(
            task ->
                isFull
                    || (task.getMemory().isNewView()
                        && task.getMemory().getReservedBytes() < taskBytes))
        .max(EVICTION_PRIORITY)
        .orElse(null);
  }

  /** {@code otherBytes} is the state of the other tasks. */
  String describeShortage(long requiredBytes, long otherBytes) {
    return "a task needs %d MiB of memory, but worker %s has %d MiB for state, of which other views use %d MiB"
        .formatted(
            Math.ceilDiv(requiredBytes, 1 << 20),
            services.peers().getOwnNodeId(),
            services.memory().getAdmissionLimitBytes() >> 20,
            otherBytes >> 20);
  }

  long countTaskBytes() {
    return tasks.get().mapToLong(task -> task.getMemory().getReservedBytes()).sum();
  }
}
