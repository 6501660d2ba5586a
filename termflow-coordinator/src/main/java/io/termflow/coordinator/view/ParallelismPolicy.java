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
  /** A task of this size restores within the recovery target. */
  private static final long MAX_TASK_BYTES = 64L << 20;

  /** A view at modest load catches up quickly after a restore, so its tasks may be larger. */
  private static final long MAX_IDLE_TASK_BYTES = 4 * MAX_TASK_BYTES;

  private static final double MODEST_BUSY_FRACTION = 0.1;
  private static final double SATURATED_BUSY_FRACTION = 0.7;

  /**
   * A task below this load has short epochs, and catches up several times faster than its input.
   */
  private static final double MAX_BUSY_FRACTION = 0.15;

  /** Dividing a task pays only if it is this many times busier than the average worker. */
  private static final double MIN_BUSY_RATIO = 5;

  /**
   * Exchanges cost the square of the task count, so a view that keeps up gets no more for its load.
   */
  private static final int MAX_PARALLELISM_FOR_LOAD = 8;

  private static final long LAGGING_MILLIS = 2000;
  private static final long PERSISTENCE_MILLIS = 15_000;
  private static final long MIN_TERM_AGE_MILLIS = 30_000;
  private static final int MAX_AUTOMATIC_PARALLELISM = 64;

  /** If the largest task exceeds the mean by more, a hot key dominates and cannot be divided. */
  private static final double MAX_SKEW = 1.75;

  /** The measurements of a running view. */
  record Sample(
      long viewId,
      int taskCount,
      boolean isAdjustable,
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
          meter.getAgeMillis(nowMillis),
          (wallMicros - meter.getFreshMicros()) / 1000,
          meter.getMaxBusyFraction(),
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
      // Sizing tasks at half the limit leaves room to grow before the next raise.
      long requiredCount =
          Math.max(
              2L * sample.taskCount(),
              Math.max(
                  Math.ceilDiv(sample.totalBytes(), MAX_TASK_BYTES / 2),
                  Math.min(
                      MAX_PARALLELISM_FOR_LOAD,
                      (long) Math.ceil(sample.totalBusyFraction() / (busyLimit / 2)))));
      int parallelism =
          (int)
              Math.min(
                  requiredCount,
                  Math.min(
                      Math.min(workerCount, MAX_AUTOMATIC_PARALLELISM),
                      sample.taskCount() + spareTaskCount));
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

  private static boolean isTooBusy(Sample sample, double busyLimit) {
    boolean isLagging = sample.lagMillis() > LAGGING_MILLIS;
    boolean isSaturated = isLagging && sample.maxBusyFraction() > SATURATED_BUSY_FRACTION;
    boolean isOutlier =
        sample.maxBusyFraction() > busyLimit && 2 * sample.taskCount() <= MAX_PARALLELISM_FOR_LOAD;
    return (isSaturated || isOutlier)
        && sample.maxBusyFraction() * sample.taskCount() <= MAX_SKEW * sample.totalBusyFraction();
  }

  private static boolean isTooLarge(Sample sample) {
    long limitBytes =
        sample.totalBusyFraction() < MODEST_BUSY_FRACTION ? MAX_IDLE_TASK_BYTES : MAX_TASK_BYTES;
    return sample.maxTaskBytes() > limitBytes
        && (double) sample.maxTaskBytes() * sample.taskCount()
            <= MAX_SKEW * (double) sample.totalBytes();
  }
}
