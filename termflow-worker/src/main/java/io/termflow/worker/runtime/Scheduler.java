package io.termflow.worker.runtime;

import io.termflow.protocol.runtime.EventLoop;
import java.util.LinkedHashSet;

/** Shares the worker's thread equally between jobs, and handles network events between slices. */
public final class Scheduler {
  private static final long SLICE_MICROS = 2000;
  private static final int MAX_STEPS_PER_SLICE = 512;

  /** Work that proceeds in steps of about a millisecond at most. */
  public interface Job {
    /** Returns false if the job can do nothing until it is woken. */
    boolean runStep();

    default void finishSlice(long busyMicros) {}

    /** Such jobs together get an eighth of the slices while other jobs are ready. */
    default boolean isBackground() {
      return false;
    }
  }

  private final EventLoop loop;
  private final LinkedHashSet<Job> readyJobs = new LinkedHashSet<>();
  private final LinkedHashSet<Job> backgroundJobs = new LinkedHashSet<>();
  private int sliceCount;
  private long microsSinceYield;
  private boolean isScheduled;

  public Scheduler(EventLoop loop) {
    this.loop = loop;
  }

  public void wakeJob(Job job) {
    (job.isBackground() ? backgroundJobs : readyJobs).add(job);
    scheduleSlice();
  }

  /** Gives {@code job} one slice at once, ahead of the ready jobs. */
  public void runSlice(Job job) {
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
    microsSinceYield += hasWork ? SLICE_MICROS : elapsedMicros;
    if (hasWork) {
      wakeJob(job);
    }
  }

  private void scheduleSlice() {
    if (isScheduled || (readyJobs.isEmpty() && backgroundJobs.isEmpty())) {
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

  private void runNextSlice() {
    boolean isBackground =
        !backgroundJobs.isEmpty() && (readyJobs.isEmpty() || ++sliceCount % 8 == 0);
    runSlice((isBackground ? backgroundJobs : readyJobs).removeFirst());
    isScheduled = false;
    scheduleSlice();
  }
}
