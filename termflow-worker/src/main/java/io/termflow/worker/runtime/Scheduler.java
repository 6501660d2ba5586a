package io.termflow.worker.runtime;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.runtime.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * Gives each slice of the worker's thread to the ready job that has the lowest recent usage, and
 * handles network events between slices. A light job thus waits for one slice, however many heavy
 * ones there are, and those share the rest by their weights.
 *
 * <p>A burst on one table makes all of its views ready at once, and for a while none of them has a
 * high usage. So every fourth slice goes to the input whose ready jobs together have the lowest.
 *
 * <p>Reads have a queue of their own, because clients choose their number. All reads together get a
 * quarter of the time while other jobs, except background ones, are ready.
 */
public final class Scheduler {
  private static final long SLICE_MICROS = 2000;
  private static final int MAX_STEPS_PER_SLICE = 512;

  /** A longer slice usually contains a pause of the process, which is not the job's cost. */
  private static final long MAX_CHARGED_MICROS = 4 * SLICE_MICROS;

  /** How much time other jobs get for each unit of time that reads take. */
  private static final long OTHER_TIME_PER_READ_TIME = 3;

  /** Among this many jobs, each gets a quarter of the slices anyway. */
  private static final int MAX_UNGROUPED_JOB_COUNT = 4;

  /** Work that proceeds in steps of about a millisecond at most. */
  public interface Job {
    /** Returns false if the job can do nothing until it is woken. */
    boolean runStep();

    default void finishSlice(long busyMicros) {}

    /** A job that is woken repeatedly returns the same object, so that waking does not reset it. */
    default Usage getUsage() {
      return new Usage();
    }

    /** Such jobs together get three quarters of the slices while other jobs are ready. */
    default boolean isUrgent() {
      return false;
    }

    /** Such jobs together get an eighth of the slices while other jobs are ready. */
    default boolean isBackground() {
      return false;
    }

    /** See {@link ReadQueue}. */
    default boolean isRead() {
      return false;
    }
  }

  /** The processing time of a job, which halves every {@link #HALF_LIFE_MILLIS}. */
  public static final class Usage {
    private static final long HALF_LIFE_MILLIS = 250;

    private long micros;
    private long period;
    private double weight = 1;
    private int inputKey;

    /** Jobs with equal keys read the same relations. */
    public void setInputKey(int key) {
      inputKey = key;
    }

    /**
     * Later processing time counts {@code newWeight} times, so that a busy job's share is inversely
     * proportional to that.
     */
    public void setWeight(double newWeight) {
      weight = newWeight;
    }

    private long getMicros(long nowMillis) {
      return micros >> Math.clamp(nowMillis / HALF_LIFE_MILLIS - period, 0, Long.SIZE - 1);
    }

    private void addMicros(long addedMicros, long nowMillis) {
      micros = getMicros(nowMillis) + (long) (weight * addedMicros);
      period = nowMillis / HALF_LIFE_MILLIS;
    }
  }

  private final EventLoop loop;
  private final Map<Job, Usage> readyJobs = new LinkedHashMap<>();
  private final LinkedHashSet<Job> backgroundJobs = new LinkedHashSet<>();
  private final ReadQueue reads = new ReadQueue();

  /** The time that is due to other jobs, for the reads that ran while they were ready. */
  private long readDebtMicros;

  private int sliceCount;
  private long microsSinceYield;
  private boolean isScheduled;

  public Scheduler(EventLoop loop) {
    this.loop = loop;
  }

  public void wakeJob(Job job) {
    enqueueJob(job, job.getUsage());
  }

  private void enqueueJob(Job job, Usage usage) {
    if (job.isRead()) {
      reads.addStartedRead(job);
    } else if (job.isBackground()) {
      backgroundJobs.add(job);
    } else {
      readyJobs.putIfAbsent(job, usage);
    }
    scheduleSlice();
  }

  /**
   * Gives a new job its first slice at once, unless it is a read and reads have had their share.
   */
  public void startJob(Job job) {
    if (job.isRead() && (reads.hasNewReads() || !canRunRead())) {
      reads.addNewRead(job);
      scheduleSlice();
    } else {
      runSlice(job);
    }
  }

  private boolean canRunRead() {
    return readyJobs.isEmpty() || readDebtMicros < SLICE_MICROS;
  }

  private void runSlice(Job job) {
    runSlice(job, job.getUsage());
  }

  private void runSlice(Job job, Usage usage) {
    long startMicros = loop.getWallMicros();
    long elapsedMicros = 0;
    boolean hasWork = true;
    for (int step = 0;
        hasWork && step < MAX_STEPS_PER_SLICE && elapsedMicros < SLICE_MICROS;
        step++) {
      hasWork = job.runStep();
      elapsedMicros = Math.abs(loop.getWallMicros() - startMicros);
    }
    job.finishSlice(elapsedMicros);
    long sliceMicros = hasWork ? Math.max(SLICE_MICROS, elapsedMicros) : elapsedMicros;
    microsSinceYield += sliceMicros;
    long chargedMicros = Math.min(sliceMicros, MAX_CHARGED_MICROS);
    usage.addMicros(chargedMicros, loop.getMonotonicMillis());
    if (!job.isRead()) {
      readDebtMicros = Math.max(0, readDebtMicros - chargedMicros);
    } else {
      readDebtMicros =
          readyJobs.isEmpty() ? 0 : readDebtMicros + OTHER_TIME_PER_READ_TIME * chargedMicros;
    }
    if (hasWork) {
      enqueueJob(job, usage);
    }
  }

  private void scheduleSlice() {
    if (isScheduled || (readyJobs.isEmpty() && backgroundJobs.isEmpty() && reads.isEmpty())) {
      return;
    }
    isScheduled = true;
    if (microsSinceYield < SLICE_MICROS) {
      loop.execute(this::runNextSlice);
    } else {
      microsSinceYield = 0;
      loop.schedule(0, this::runNextSlice);
    }
  }

  /**
   * Returns the ready job with the lowest usage, among those of the given urgency if possible. With
   * {@code comparesInputs}, the usage of all ready jobs on its input counts first.
   */
  private Job chooseJob(boolean isUrgent, boolean comparesInputs) {
    long nowMillis = loop.getMonotonicMillis();
    Comparator<Map.Entry<Job, Usage>> order =
        Comparator.comparing(entry -> entry.getKey().isUrgent() != isUrgent);
    if (comparesInputs) {
      Map<Integer, Long> inputMicros = new HashMap<>();
      for (Usage usage : readyJobs.values()) {
        inputMicros.merge(usage.inputKey, usage.getMicros(nowMillis), Long::sum);
      }
      order =
          order.thenComparingLong(entry -> inputMicros.getOrDefault(entry.getValue().inputKey, 0L));
    }
    return Collections.min(
            readyJobs.entrySet(),
            order.thenComparingLong(entry -> entry.getValue().getMicros(nowMillis)))
        .getKey();
  }

  private void runNextSlice() {
    if (!reads.isEmpty() && canRunRead() && !isBackgroundDue()) {
      sliceCount += readyJobs.isEmpty() ? 1 : 0;
      runSlice(reads.removeNextRead());
    } else {
      runOtherSlice();
    }
    isScheduled = false;
    scheduleSlice();
  }

  /** While only reads and background jobs are ready, the reads take the place of other jobs. */
  private boolean isBackgroundDue() {
    return readyJobs.isEmpty() && !backgroundJobs.isEmpty() && (sliceCount + 1) % 8 == 0;
  }

  private void runOtherSlice() {
    sliceCount++;
    boolean isBackground =
        !backgroundJobs.isEmpty() && (readyJobs.isEmpty() || sliceCount % 8 == 0);
    if (isBackground) {
      runSlice(backgroundJobs.removeFirst());
    } else {
      Job job =
          chooseJob(
              sliceCount % 4 != 0,
              sliceCount % 4 == 2 && readyJobs.size() > MAX_UNGROUPED_JOB_COUNT);
      runSlice(job, requireNonNull(readyJobs.remove(job)));
    }
  }
}
