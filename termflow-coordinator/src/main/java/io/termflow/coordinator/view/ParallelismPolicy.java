package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.Checkpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a view needs more tasks. A raise costs the view a reset, so the need must persist,
 * and more tasks must be able to help. Parallelism is never lowered automatically.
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

  /**
   * About three minutes. A raise can make a view seconds stale, so after that time, when readers
   * rely on it, a view that keeps up is left alone.
   */
  private static final long NEW_VIEW_EPOCH_COUNT = 600;

  /** Every new task loads the whole checkpoint, so a larger view that keeps up is left alone. */
  private static final long MAX_BYTES_FOR_LOAD = 64L << 20;

  private static final long LAGGING_MILLIS = 2000;
  private static final long PERSISTENCE_MILLIS = 15_000;
  private static final long MIN_TERM_AGE_MILLIS = 30_000;
  static final int MAX_AUTOMATIC_PARALLELISM = 64;

  /** If the largest task exceeds the mean by more, a hot key dominates and cannot be divided. */
  private static final double MAX_SKEW = 1.75;

  /** The measurements of a running view. */
  record Sample(
      long viewId,
      int taskCount,
      boolean isAdjustable,
      long epoch,
      long termAgeMillis,
      long lagMillis,
      double maxBusyFraction,
      double totalBusyFraction,
      long maxTaskBytes,
      long totalBytes) {
    static Sample create(ViewRecord view, LoadMeter meter, long nowMillis, long wallMicros) {
      long maxTaskBytes =
          requireNonNull(view.committed()).checkpoints().stream()
              .mapToLong(Checkpoint::stateBytes)
              .max()
              .orElse(0);
      return new Sample(
          view.viewId(),
          view.members().size(),
          !view.isParallelismFixed(),
          requireNonNull(view.committed()).epoch(),
          meter.getAgeMillis(nowMillis),
          (wallMicros - meter.getFreshMicros()) / 1000,
          meter.getSustainedBusyFraction(),
          meter.getTotalBusyFraction(),
          maxTaskBytes,
          view.getStateBytes());
    }
  }

  record Decision(long viewId, int parallelism, String cause) {}

  private Map<Long, Long> needStartMillis = new HashMap<>();

  /**
   * Returns at most one raise per call.
   *
   * @param isRecovering whether some view is recovering from a fault, which distorts measurements
   * @param workerCount the workers that accept tasks
   */
  @Nullable Decision decideRaise(
      List<Sample> samples, boolean isRecovering, int workerCount, long nowMillis) {
    long laggingCount =
        samples.stream().filter(sample -> sample.lagMillis() > LAGGING_MILLIS).count();
    // If many views lag, the machines or the log are saturated, and more tasks only add overhead.
    boolean isClusterSaturated = laggingCount > Math.max(3, samples.size() / 10);
    Map<Long, Long> previousStartMillis = needStartMillis;
    needStartMillis = new HashMap<>();
    if (isRecovering || isClusterSaturated) {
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
        if (nowMillis - startMillis >= PERSISTENCE_MILLIS
            && sample.termAgeMillis() >= MIN_TERM_AGE_MILLIS) {
          dueViews.add(sample);
        }
      }
    }
    return dueViews.isEmpty() ? null : chooseRaise(dueViews, samples, workerCount, busyLimit);
  }

  private static @Nullable Decision chooseRaise(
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

  private static boolean isTooBusy(Sample sample, double busyLimit) {
    boolean isLagging = sample.lagMillis() > LAGGING_MILLIS;
    boolean isSaturated = isLagging && sample.maxBusyFraction() > SATURATED_BUSY_FRACTION;
    boolean isOutlier =
        sample.epoch() < NEW_VIEW_EPOCH_COUNT
            && sample.totalBytes() <= MAX_BYTES_FOR_LOAD
            && sample.maxBusyFraction() > busyLimit
            && 2 * sample.taskCount() <= MAX_PARALLELISM_FOR_LOAD;
    return (isSaturated || isOutlier)
        && sample.maxBusyFraction() * sample.taskCount() <= MAX_SKEW * sample.totalBusyFraction();
  }

  private static boolean isTooLarge(Sample sample) {
    return sample.maxTaskBytes() > MAX_TASK_BYTES
        && (double) sample.maxTaskBytes() * sample.taskCount()
            <= MAX_SKEW * (double) sample.totalBytes();
  }
}
