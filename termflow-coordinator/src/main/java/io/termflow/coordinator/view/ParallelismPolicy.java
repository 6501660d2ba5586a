package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.runtime.SchedulingSettings;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Comparator;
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

  /**
   * Well below 1, because a task shares its worker, and waits for its input and its peers. A busier
   * task is divided however busy the average worker is.
   */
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

  /** A view that lags gets further tasks until each needs at most this much of a worker. */
  private static final double MAX_DEMAND_PER_TASK = 0.5;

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
   * smallest worker, and {@code demand} is that of {@link DemandMeter}.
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
      long totalBytes,
      double demand,
      long latencyMillis) {
    static Sample create(
        ViewSupervisor supervisor, NodeTable nodes, long nowMillis, long wallMicros) {
      ViewRecord view = supervisor.getView();
      LoadMeter meter = supervisor.getMeter();
      long maxTaskBytes =
          requireNonNull(view.committed()).checkpoints().stream()
              .mapToLong(Checkpoint::stateBytes)
              .max()
              .orElse(0);
      return new Sample(
          view.viewId(),
          view.members().size(),
          supervisor.isRunning() && !view.isParallelismFixed(),
          view.getMemberIds().stream()
              .mapToLong(
                  nodeId ->
                      MemoryShares.getAdmissionLimitBytes(
                          nodes.getNode(nodeId).info().memoryBytes()))
              .min()
              .orElse(0),
          meter.getAgeMillis(nowMillis),
          meter.getLagMillis(wallMicros),
          meter.getSustainedBusyFraction(),
          meter.getTotalBusyFraction(),
          maxTaskBytes,
          view.getStateBytes(),
          meter.getDemand(),
          meter.getLatencyMillis());
    }

    boolean isLagging() {
      return lagMillis > CoordinatorTiming.LAGGING_STALENESS.getMillis();
    }

    /** A view that only catches up has a high busy time too, but a low demand. */
    boolean isFallingBehind() {
      return (isLagging() || latencyMillis > CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis())
          && demand / taskCount > SATURATED_BUSY_FRACTION;
    }

    /** Returns the processing time per elapsed time that the tasks together are sized for. */
    double getLoad() {
      return isFallingBehind() ? Math.max(demand, totalBusyFraction) : totalBusyFraction;
    }
  }

  record Decision(long viewId, int parallelism, String cause) {}

  private final int minTaskCount;
  private Map<Long, Long> needStartMillis = new HashMap<>();
  private Map<Long, Long> urgentStartMillis = new HashMap<>();
  private Map<Long, Long> surplusStartMillis = new HashMap<>();
  private long lastDistortionMillis = Long.MIN_VALUE / 2;
  private int dormantViewCount;
  private int dormantTaskCount;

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

  /** Returns whether a view keeps its parallelism for as long as it has no load. */
  boolean isFinalWithoutLoad(ViewRecord view) {
    return view.isParallelismFixed()
        || (view.members().size() <= minTaskCount && view.getStateBytes() <= MAX_TASK_BYTES);
  }

  /** Sets the totals of the views that have no sample, but count towards the task budget. */
  void setDormantViews(int viewCount, int taskCount) {
    dormantViewCount = viewCount;
    dormantTaskCount = taskCount;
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
        && !sample.isLagging()
        && MERGE_MARGIN_FACTOR * sample.totalBusyFraction() / taskCount <= MAX_BUSY_FRACTION
        && MERGE_MARGIN_FACTOR * sample.totalBytes() / taskCount
            <= Math.min(MAX_TASK_BYTES, sample.minWorkerBytes());
  }

  /**
   * Returns the raises that are due, the most urgent first.
   *
   * @param areSamplesDistorted whether a recovery or a general overload inflates the busy times
   * @param workerCount the workers that accept tasks
   */
  List<Decision> decideIncreases(
      List<Sample> samples, boolean areSamplesDistorted, int workerCount, long nowMillis) {
    Map<Long, Long> previousNeedStartMillis = needStartMillis;
    Map<Long, Long> previousUrgentStartMillis = urgentStartMillis;
    needStartMillis = new HashMap<>();
    urgentStartMillis = new HashMap<>();
    if (areSamplesDistorted) {
      lastDistortionMillis = nowMillis;
      return List.of();
    }
    double meanWorkerLoad =
        samples.stream().mapToDouble(Sample::totalBusyFraction).sum() / Math.max(1, workerCount);
    // Without idle workers, more tasks only add overhead.
    boolean hasIdleTime = meanWorkerLoad <= ClusterLoad.MAX_MEAN_BUSY_FRACTION;
    double busyLimit =
        Math.clamp(MIN_BUSY_RATIO * meanWorkerLoad, MAX_BUSY_FRACTION, SATURATED_BUSY_FRACTION);
    List<Sample> dueViews = new ArrayList<>();
    for (Sample sample : samples) {
      long viewId = sample.viewId();
      boolean isDivisible = sample.isAdjustable() && hasIdleTime && !hasHotKey(sample);
      if ((isDivisible && isTooBusy(sample, busyLimit))
          || (sample.isAdjustable() && isTooLarge(sample))) {
        needStartMillis.put(viewId, previousNeedStartMillis.getOrDefault(viewId, nowMillis));
      }
      if (isDivisible && sample.isFallingBehind()) {
        urgentStartMillis.put(viewId, previousUrgentStartMillis.getOrDefault(viewId, nowMillis));
      }
      if (isDue(sample, nowMillis)) {
        dueViews.add(sample);
      }
    }
    dueViews.sort(
        Comparator.comparing(Sample::isFallingBehind)
            .thenComparingDouble(sample -> sample.getLoad() / sample.taskCount())
            .reversed());
    return chooseIncreases(dueViews, samples, workerCount, busyLimit);
  }

  private boolean isDue(Sample sample, long nowMillis) {
    long needMillis = nowMillis - needStartMillis.getOrDefault(sample.viewId(), nowMillis);
    long urgentMillis = nowMillis - urgentStartMillis.getOrDefault(sample.viewId(), nowMillis);
    return (needMillis >= CoordinatorTiming.OVERLOAD_PERSISTENCE.getMillis()
            && sample.termAgeMillis() >= CoordinatorTiming.MIN_TERM_AGE.getMillis())
        || (urgentMillis >= CoordinatorTiming.URGENT_OVERLOAD_PERSISTENCE.getMillis()
            && Math.min(sample.termAgeMillis(), nowMillis - lastDistortionMillis)
                >= CoordinatorTiming.URGENT_SETTLING_PERIOD.getMillis());
  }

  private List<Decision> chooseIncreases(
      List<Sample> dueViews, List<Sample> samples, int workerCount, double busyLimit) {
    // The budget keeps the number of views that one worker's death resets small.
    int spareTaskCount =
        Math.max(4 * workerCount, 3 * (samples.size() + dormantViewCount))
            - dormantTaskCount
            - samples.stream().mapToInt(Sample::taskCount).sum();
    List<Decision> decisions = new ArrayList<>();
    for (Sample sample : dueViews) {
      int availableCount =
          Math.min(
              Math.min(workerCount, MAX_AUTOMATIC_PARALLELISM),
              sample.taskCount() + spareTaskCount);
      int parallelism = Math.min(availableCount, computeRequiredCount(sample, busyLimit));
      if (2 * parallelism >= 3 * sample.taskCount()) {
        spareTaskCount -= parallelism - sample.taskCount();
        decisions.add(
            new Decision(
                sample.viewId(),
                parallelism,
                "parallelism raised from %d to %d: %s"
                    .formatted(sample.taskCount(), parallelism, describeNeed(sample))));
      }
    }
    return decisions;
  }

  private static String describeNeed(Sample sample) {
    if (sample.isFallingBehind()) {
      return "its input needs " + Math.round(100 * sample.demand()) + "% of a worker";
    }
    return isTooLarge(sample)
        ? "a task has " + (sample.maxTaskBytes() >> 20) + " MiB of state"
        : "a task is busy " + Math.round(100 * sample.maxBusyFraction()) + "% of the time";
  }

  /** Sizes tasks at half of the limits. Doubling keeps the partitions evenly divided. */
  private static int computeRequiredCount(Sample sample, double busyLimit) {
    int count = 2 * sample.taskCount();
    while (sample.totalBytes() / count > MAX_TASK_BYTES / 2
        || sample.getLoad() / count
            > (2 * count <= MAX_PARALLELISM_FOR_LOAD ? busyLimit / 2 : MAX_DEMAND_PER_TASK)) {
      count *= 2;
    }
    return count;
  }

  private boolean isTooBusy(Sample sample, double busyLimit) {
    boolean isSaturated = sample.isLagging() && sample.maxBusyFraction() > SATURATED_BUSY_FRACTION;
    boolean isOutlier =
        sample.maxBusyFraction() > busyLimit && 2 * sample.taskCount() <= MAX_PARALLELISM_FOR_LOAD;
    boolean needsDefaultCount =
        sample.taskCount() < minTaskCount
            && sample.maxBusyFraction() > MAX_SINGLE_TASK_BUSY_FRACTION;
    return isSaturated || isOutlier || needsDefaultCount;
  }

  private static boolean hasHotKey(Sample sample) {
    return sample.maxBusyFraction() * sample.taskCount() > MAX_SKEW * sample.totalBusyFraction();
  }

  private static boolean isTooLarge(Sample sample) {
    return sample.maxTaskBytes() > MAX_TASK_BYTES
        && (double) sample.maxTaskBytes() * sample.taskCount()
            <= MAX_SKEW * (double) sample.totalBytes();
  }
}
