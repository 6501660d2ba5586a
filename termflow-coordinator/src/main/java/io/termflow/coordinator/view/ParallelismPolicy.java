package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.runtime.SchedulingSettings;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a view needs more tasks, or fewer. A change copies the view's state, so the need
 * must persist, and more tasks must be able to help.
 */
final class ParallelismPolicy {
  /** A standby makes a large task recover quickly, so size matters only for the worker's memory. */
  private static final long MAX_TASK_BYTES = 512L << 20;

  /** Well below 1, because a task shares its worker, and waits for its input and its peers. */
  private static final double SATURATED_BUSY_FRACTION = 0.3;

  /**
   * A task below this load has short epochs, and catches up several times faster than its input.
   */
  private static final double MAX_BUSY_FRACTION = 0.15;

  /**
   * Splitting a task is worth its cost only if it is this many times busier than the average
   * worker.
   */
  private static final double MIN_BUSY_RATIO = 5;

  /**
   * Exchanges cost the square of the task count, so a view that keeps up gets no more for its load.
   */
  private static final int MAX_PARALLELISM_FOR_LOAD = 8;

  /** Tasks are merged only into ones this far below the limits, so that no raise follows. */
  private static final int MERGE_MARGIN_FACTOR = 4;

  static final int MAX_AUTOMATIC_PARALLELISM = 64;

  /**
   * A view with fewer tasks than the default is divided when it cannot catch up at 5 times its
   * input.
   */
  private static final double MAX_SINGLE_TASK_BUSY_FRACTION = 0.2;

  /** If the largest task exceeds the mean by more, a hot key dominates and cannot be divided. */
  private static final double MAX_SKEW = 1.75;

  /**
   * The measurements of a running view. {@code minWorkerBytes} is the memory for state of its
   * smallest worker.
   */
  record Sample(
      long viewId,
      int taskCount,
      boolean isAdjustable,
      long minWorkerBytes,
      long termAgeMillis,
      long lagMillis,
      double maxBusyFraction,
      double totalBusyFraction,
      long maxTaskBytes,
      long totalBytes) {
    static Sample create(
        ViewRecord view, NodeTable nodes, LoadMeter meter, long nowMillis, long wallMicros) {
      long maxTaskBytes =
          requireNonNull(view.committed()).checkpoints().stream()
              .mapToLong(Checkpoint::stateBytes)
              .max()
              .orElse(0);
      return new Sample(
          view.viewId(),
          view.members().size(),
          !view.isParallelismFixed(),
          view.getMemberIds().stream()
              .mapToLong(
                  nodeId ->
                      MemoryShares.getAdmissionLimitBytes(
                          nodes.getNode(nodeId).info().memoryBytes()))
              .min()
              .orElse(0),
          meter.getAgeMillis(nowMillis),
          (wallMicros - meter.getFreshMicros()) / 1000,
          meter.getSustainedBusyFraction(),
          meter.getTotalBusyFraction(),
          maxTaskBytes,
          view.getStateBytes());
    }
  }

  record Decision(long viewId, int parallelism, String cause) {}

  private final int minTaskCount;
  private Map<Long, Long> needStartMillis = new HashMap<>();
  private Map<Long, Long> surplusStartMillis = new HashMap<>();

  ParallelismPolicy(int minTaskCount) {
    this.minTaskCount = minTaskCount;
  }

  /** Returns the task count of a new view, whose load is not known yet. */
  static int chooseInitialTaskCount(SchedulingSettings settings, double meanTasksPerWorker) {
    int defaultCount = settings.defaultParallelism();
    return meanTasksPerWorker >= settings.denseTaskCount()
        ? Math.ceilDiv(defaultCount, 2)
        : defaultCount;
  }

  /** Returns at most one view whose tasks should be halved. */
  @Nullable Decision decideReduction(List<Sample> samples, long nowMillis) {
    Map<Long, Long> previousStartMillis = surplusStartMillis;
    surplusStartMillis = new HashMap<>();
    Decision decision = null;
    for (Sample sample : samples) {
      int parallelism = Math.max(minTaskCount, Math.ceilDiv(sample.taskCount(), 2));
      if (parallelism >= sample.taskCount() || !canMergeTasks(sample, parallelism)) {
        continue;
      }
      long startMillis = previousStartMillis.getOrDefault(sample.viewId(), nowMillis);
      if (decision == null
          && nowMillis - startMillis >= CoordinatorTiming.SURPLUS_PERSISTENCE.getMillis()) {
        decision =
            new Decision(
                sample.viewId(),
                parallelism,
                "parallelism lowered from "
                    + sample.taskCount()
                    + " to "
                    + parallelism
                    + ": the load has fallen");
      } else {
        surplusStartMillis.put(sample.viewId(), startMillis);
      }
    }
    return decision;
  }

  private static boolean canMergeTasks(Sample sample, int taskCount) {
    return sample.isAdjustable()
        && sample.lagMillis() <= CoordinatorTiming.LAGGING_STALENESS.getMillis()
        && MERGE_MARGIN_FACTOR * sample.totalBusyFraction() / taskCount <= MAX_BUSY_FRACTION
        && MERGE_MARGIN_FACTOR * sample.totalBytes() / taskCount
            <= Math.min(MAX_TASK_BYTES, sample.minWorkerBytes());
  }

  /**
   * Returns at most one raise per call.
   *
   * @param areSamplesDistorted whether a recovery or a general overload inflates the busy times
   * @param workerCount the workers that accept tasks
   */
  @Nullable Decision decideIncrease(
      List<Sample> samples, boolean areSamplesDistorted, int workerCount, long nowMillis) {
    long laggingCount =
        samples.stream()
            .filter(sample -> sample.lagMillis() > CoordinatorTiming.LAGGING_STALENESS.getMillis())
            .count();
    // If many views lag, the machines or the log are saturated, and more tasks only add overhead.
    boolean isClusterSaturated = laggingCount > Math.max(3, samples.size() / 10);
    Map<Long, Long> previousStartMillis = needStartMillis;
    needStartMillis = new HashMap<>();
    if (areSamplesDistorted || isClusterSaturated) {
      return null;
    }
    double meanWorkerLoad =
        samples.stream().mapToDouble(Sample::totalBusyFraction).sum() / Math.max(1, workerCount);
    double busyLimit = Math.max(MAX_BUSY_FRACTION, MIN_BUSY_RATIO * meanWorkerLoad);
    List<Sample> dueViews = new ArrayList<>();
    for (Sample sample : samples) {
      if (sample.isAdjustable() && (isTooBusy(sample, busyLimit) || isTooLarge(sample))) {
        long startMillis = previousStartMillis.getOrDefault(sample.viewId(), nowMillis);
        needStartMillis.put(sample.viewId(), startMillis);
        if (nowMillis - startMillis >= CoordinatorTiming.OVERLOAD_PERSISTENCE.getMillis()
            && sample.termAgeMillis() >= CoordinatorTiming.MIN_TERM_AGE.getMillis()) {
          dueViews.add(sample);
        }
      }
    }
    return dueViews.isEmpty() ? null : chooseIncrease(dueViews, samples, workerCount, busyLimit);
  }

  private @Nullable Decision chooseIncrease(
      List<Sample> dueViews, List<Sample> samples, int workerCount, double busyLimit) {
    // The budget keeps the number of views that one worker's death resets small.
    int spareTaskCount =
        Math.max(4 * workerCount, 3 * samples.size())
            - samples.stream().mapToInt(Sample::taskCount).sum();
    for (Sample sample : dueViews) {
      int availableCount =
          Math.min(
              Math.min(workerCount, MAX_AUTOMATIC_PARALLELISM),
              sample.taskCount() + spareTaskCount);
      int parallelism = Math.min(availableCount, computeRequiredCount(sample, busyLimit));
      if (2 * parallelism >= 3 * sample.taskCount()) {
        String reason =
            isTooBusy(sample, busyLimit)
                ? "a task is busy " + Math.round(100 * sample.maxBusyFraction()) + "% of the time"
                : "a task has " + (sample.maxTaskBytes() >> 20) + " MiB of state";
        return new Decision(
            sample.viewId(),
            parallelism,
            "parallelism raised from " + sample.taskCount() + " to " + parallelism + ": " + reason);
      }
    }
    return null;
  }

  /** Sizes tasks at half of the limits. Doubling keeps the partitions evenly divided. */
  private static int computeRequiredCount(Sample sample, double busyLimit) {
    int count = 2 * sample.taskCount();
    while (sample.totalBytes() / count > MAX_TASK_BYTES / 2
        || (sample.totalBusyFraction() / count > busyLimit / 2
            && 2 * count <= MAX_PARALLELISM_FOR_LOAD)) {
      count *= 2;
    }
    return count;
  }

  private boolean isTooBusy(Sample sample, double busyLimit) {
    boolean isLagging = sample.lagMillis() > CoordinatorTiming.LAGGING_STALENESS.getMillis();
    boolean isSaturated = isLagging && sample.maxBusyFraction() > SATURATED_BUSY_FRACTION;
    boolean isOutlier =
        sample.maxBusyFraction() > busyLimit && 2 * sample.taskCount() <= MAX_PARALLELISM_FOR_LOAD;
    boolean needsDefaultCount =
        sample.taskCount() < minTaskCount
            && sample.maxBusyFraction() > MAX_SINGLE_TASK_BUSY_FRACTION;
    return (isSaturated || isOutlier || needsDefaultCount)
        && sample.maxBusyFraction() * sample.taskCount() <= MAX_SKEW * sample.totalBusyFraction();
  }

  private static boolean isTooLarge(Sample sample) {
    return sample.maxTaskBytes() > MAX_TASK_BYTES
        && (double) sample.maxTaskBytes() * sample.taskCount()
            <= MAX_SKEW * (double) sample.totalBytes();
  }
}
