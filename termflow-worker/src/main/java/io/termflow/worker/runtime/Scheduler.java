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
  }

  private final EventLoop loop;
  private final LinkedHashSet<Job> readyJobs = new LinkedHashSet<>();
  private long microsSinceYield;
  private boolean isScheduled;

  public Scheduler(EventLoop loop) {
    this.loop = loop;
  }

  public void wakeJob(Job job) {
    readyJobs.add(job);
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
    if (isScheduled || readyJobs.isEmpty()) {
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
    runSlice(readyJobs.removeFirst());
    isScheduled = false;
    scheduleSlice();
  }
}
