package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.Checkpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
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
  private static final long LAGGING_MILLIS = 2000;
  private static final long PERSISTENCE_MILLIS = 30_000;
  private static final long MIN_TERM_AGE_MILLIS = 60_000;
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
   * @param workerCounter counts the workers that accept tasks
   */
  @Nullable Decision decideRaise(
      List<Sample> samples, boolean isRecovering, IntSupplier workerCounter, long nowMillis) {
    long laggingCount =
        samples.stream().filter(sample -> sample.lagMillis() > LAGGING_MILLIS).count();
    // If many views lag, the machines or the log are saturated, and more tasks only add overhead.
    boolean isClusterSaturated = laggingCount > Math.max(3, samples.size() / 10);
    Map<Long, Long> previousStartMillis = needStartMillis;
    needStartMillis = new HashMap<>();
    if (isRecovering || isClusterSaturated) {
      return null;
    }
    List<Sample> dueViews = new ArrayList<>();
    for (Sample sample : samples) {
      if (sample.isAdjustable() && (isTooSlow(sample) || isTooLarge(sample))) {
        long startMillis = previousStartMillis.getOrDefault(sample.viewId(), nowMillis);
        needStartMillis.put(sample.viewId(), startMillis);
        if (nowMillis - startMillis >= PERSISTENCE_MILLIS
            && sample.termAgeMillis() >= MIN_TERM_AGE_MILLIS) {
          dueViews.add(sample);
        }
      }
    }
    return dueViews.isEmpty() ? null : chooseRaise(dueViews, samples, workerCounter.getAsInt());
  }

  private static @Nullable Decision chooseRaise(
      List<Sample> dueViews, List<Sample> samples, int workerCount) {
    // The budget keeps the number of views that one worker's death resets small.
    int spareTaskCount =
        Math.max(4 * workerCount, 3 * samples.size())
            - samples.stream().mapToInt(Sample::taskCount).sum();
    for (Sample sample : dueViews) {
      // Sizing tasks at half the limit leaves room to grow before the next raise.
      long requiredCount =
          Math.max(2L * sample.taskCount(), Math.ceilDiv(sample.totalBytes(), MAX_TASK_BYTES / 2));
      int parallelism =
          (int)
              Math.min(
                  requiredCount,
                  Math.min(
                      Math.min(workerCount, MAX_AUTOMATIC_PARALLELISM),
                      sample.taskCount() + spareTaskCount));
      if (2 * parallelism >= 3 * sample.taskCount()) {
        String reason =
            isTooSlow(sample)
                ? "the view lags by " + sample.lagMillis() + " ms"
                : "a task has " + (sample.maxTaskBytes() >> 20) + " MiB of state";
        return new Decision(
            sample.viewId(),
            parallelism,
            "parallelism raised from " + sample.taskCount() + " to " + parallelism + ": " + reason);
      }
    }
    return null;
  }

  private static boolean isTooSlow(Sample sample) {
    return sample.lagMillis() > LAGGING_MILLIS
        && sample.maxBusyFraction() > SATURATED_BUSY_FRACTION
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
