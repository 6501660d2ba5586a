package io.termflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.WarmUpView;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.InputCost;
import io.termflow.worker.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a view's plan for a few seconds on new input and an empty state, and discards all results.
 * The JVM thereby compiles the view's code before this worker has to recover one of its tasks. The
 * run also restores its own chain and rolls back, because no other work uses that code before a
 * failure.
 */
final class WarmUpRun implements Scheduler.Job, TaskProgram.ExchangeOutput {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpRun.class);
  private static final int EPOCH_COUNT = 24;
  private static final long MAX_BUSY_MICROS = 2_000_000;
  private static final int EPOCHS_PER_RESTORE = 4;

  private final WorkerServices services;
  private final long maxStateBytes;
  private final WarmUpView request;
  private final Deque<byte[]> chain = new ArrayDeque<>();

  /** The parts of a restore or rollback; each is called until it returns true. */
  private final Queue<BooleanSupplier> recoverySteps = new ArrayDeque<>();

  private final SourceReader sources;
  private final JobEvaluator evaluator;
  private final int sourceCount;
  private final Runnable onEnd;
  private TaskProgram program;
  private long epoch;
  private long timeMicros;
  private long previousTimeMicros;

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
    this.request = request;
    evaluator = new JobEvaluator(services, this);
    program = createProgram();
    recoverySteps.add(() -> program.finishRestore(0, 0));
    sources =
        new SourceReader(
            services,
            input,
            new RestoreMode.WarmUp(requireNonNull(input.restoredEpoch()).offsets()),
            InputCost.fromProgram(program),
            evaluator::isEvaluating,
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
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      // The query can fail on a part of its input, and only the view's own tasks report errors.
      LOGGER.debug("view {}: the warm-up run failed", request.input().viewName(), failure);
      endRun();
      return false;
    }
  }

  @Override
  public void finishSlice(long sliceMicros) {
    busyMicros += sliceMicros + evaluator.takeBusyMicros();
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

  private TaskProgram createProgram() {
    return services.programs().createProgram(request.input().plan(), 0, request.taskCount(), this);
  }

  private boolean advanceEpoch() {
    if (!recoverySteps.isEmpty()) {
      if (recoverySteps.element().getAsBoolean()) {
        recoverySteps.remove();
      }
      return true;
    }
    if (!isInEpoch) {
      return isEpochDue && beginEpoch();
    }
    if (!program.isEpochComplete()) {
      if (program.runStep()) {
        return true;
      }
      if (!evaluator.isEvaluating()) {
        sources.releaseConsumedInput();
      }
      return sources.feedProgram(program, true) || program.isEpochComplete();
    }
    isInEpoch = false;
    sources.releaseConsumedInput();
    StateDelta delta = program.takeDelta();
    if (epoch == EPOCH_COUNT
        || busyMicros > MAX_BUSY_MICROS / 2
        || program.getStateBytes() > maxStateBytes / 2) {
      program = requireNonNull(program.createSuccessor(epoch - 1, this));
      recoverySteps.add(() -> program.finishRestore(epoch - 1, previousTimeMicros));
      recoverySteps.add(
          () -> {
            endRun();
            return true;
          });
    } else {
      extendChain(delta);
      services
          .loop()
          .schedule(
              WorkerTiming.WARM_UP_INTERVAL.getMillis(),
              () -> {
                isEpochDue = true;
                wakeJob();
              });
    }
    return !recoverySteps.isEmpty();
  }

  private void extendChain(StateDelta delta) {
    List<byte[]> chunks = delta.chunks().stream().map(StateDelta.Chunk::bytes).toList();
    if (epoch % EPOCHS_PER_RESTORE == 2) {
      // Loads the previous epoch, follows the last one as a standby does, and is promoted.
      program = createProgram();
      addLoadSteps(chain, epoch - 1, previousTimeMicros);
      addLoadSteps(chunks, epoch, timeMicros);
      recoverySteps.add(() -> program.finishRestore(epoch, timeMicros));
    }
    chain.addAll(chunks);
    while (chain.size() > delta.chainLength()) {
      chain.removeFirst();
    }
  }

  private void addLoadSteps(Collection<byte[]> chunks, long loadedEpoch, long loadedTimeMicros) {
    for (byte[] chunk : chunks) {
      recoverySteps.add(
          () -> {
            program.restoreChunk(chunk);
            return true;
          });
      recoverySteps.add(() -> !program.runStep());
    }
    recoverySteps.add(() -> program.publishRestoredEpoch(loadedEpoch, loadedTimeMicros));
  }

  private boolean beginEpoch() {
    program.createSavepoint(epoch);
    program.getResult().releaseEpochsBefore(epoch);
    previousTimeMicros = timeMicros;
    timeMicros = services.loop().getWallMicros() / 1_000_000 * 1_000_000;
    isEpochDue = false;
    isInEpoch = true;
    evaluator.attachProgram(program);
    sources.beginEpoch(EpochInput.UNBOUNDED, Long.MAX_VALUE);
    program.beginEpoch(++epoch, timeMicros);
    return true;
  }

  private void wakeJob() {
    services.scheduler().wakeJob(this);
  }

  private void endRun() {
    if (!isEnded) {
      isEnded = true;
      LOGGER.debug(
          "view {}: warmed up for {} epochs, busy for {} ms",
          request.input().viewName(),
          epoch,
          busyMicros / 1000);
      evaluator.close();
      sources.close();
      onEnd.run();
    }
  }
}
