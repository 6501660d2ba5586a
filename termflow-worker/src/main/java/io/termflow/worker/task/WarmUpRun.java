package io.termflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.WarmUpView;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.Scheduler;

/**
 * Runs a view's plan for a few seconds on new input and an empty state, and discards all results.
 * The JVM thereby compiles the view's code before this worker has to replace one of its tasks.
 */
final class WarmUpRun implements Scheduler.Job, TaskProgram.ExchangeOutput {
  private static final int EPOCH_COUNT = 30;
  private static final long MAX_BUSY_MICROS = 3_000_000;

  private final WorkerServices services;
  private final long maxStateBytes;
  private final TaskProgram program;
  private final SourceReader sources;
  private final int sourceCount;
  private final Runnable onEnd;
  private long epoch;
  private long busyMicros;
  private boolean isInEpoch;
  private boolean isEpochDue = true;
  private boolean isEnded;

  WarmUpRun(WorkerServices services, WarmUpView request, long maxStateBytes, Runnable onEnd) {
    this.services = services;
    this.maxStateBytes = maxStateBytes;
    this.onEnd = onEnd;
    Deploy input = request.input();
    sourceCount = input.plan().sources().size();
    program = services.programs().createProgram(input.plan(), 0, request.taskCount(), this);
    sources =
        new SourceReader(
            services,
            input,
            new RestoreMode.WarmUp(requireNonNull(input.restoredEpoch()).offsets()),
            this::wakeJob,
            _ -> endRun());
    wakeJob();
  }

  @Override
  public boolean isBackground() {
    return true;
  }

  @Override
  public boolean runStep() {
    try {
      return !isEnded && advanceEpoch();
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError _) {
      // The query can fail on a part of its input, and only the view's own tasks report errors.
      endRun();
      return false;
    }
  }

  @Override
  public void finishSlice(long sliceMicros) {
    busyMicros += sliceMicros;
    if (busyMicros > MAX_BUSY_MICROS || program.getStateBytes() > maxStateBytes) {
      endRun();
    }
  }

  @Override
  public boolean hasCapacity(int exchangeIndex) {
    return program.canAcceptInput(sourceCount + exchangeIndex);
  }

  /** The rows of all tasks return to this one. */
  @Override
  public void sendBatch(int exchangeIndex, int targetTask, Batch batch) {
    program.addInput(sourceCount + exchangeIndex, batch);
  }

  @Override
  public void sendBarrier(int exchangeIndex) {
    program.finishInput(sourceCount + exchangeIndex);
  }

  private boolean advanceEpoch() {
    if (!isInEpoch) {
      return isEpochDue && beginEpoch();
    }
    if (!program.isEpochComplete()) {
      return program.runStep() || sources.feedProgram(program, true) || program.isEpochComplete();
    }
    isInEpoch = false;
    program.takeDelta();
    program.createSavepoint(epoch);
    program.getResult().releaseEpochsBefore(epoch);
    if (epoch == EPOCH_COUNT) {
      endRun();
    } else {
      services
          .loop()
          .schedule(
              WorkerTiming.WARM_UP_INTERVAL.getMillis(),
              () -> {
                isEpochDue = true;
                wakeJob();
              });
    }
    return false;
  }

  private boolean beginEpoch() {
    if (epoch == 0 && !program.finishRestore(0, 0)) {
      return true;
    }
    isEpochDue = false;
    isInEpoch = true;
    sources.beginEpoch(EpochInput.UNBOUNDED);
    program.beginEpoch(++epoch, services.loop().getWallMicros() / 1_000_000 * 1_000_000);
    return true;
  }

  private void wakeJob() {
    services.scheduler().wakeJob(this);
  }

  private void endRun() {
    if (!isEnded) {
      isEnded = true;
      sources.close();
      onEnd.run();
    }
  }
}
