package io.termflow.worker.task;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.ByteSizes;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.StatusMessage.AwaitedExchange;
import io.termflow.protocol.message.StatusMessage.TaskActivity;
import io.termflow.protocol.message.StatusMessage.TaskPhase;
import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.worker.channel.TaskChannels;
import io.termflow.worker.checkpoint.CheckpointWriter;
import io.termflow.worker.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task of one term. It restores the committed epoch, and then for each barrier reads its input,
 * runs the program, and acknowledges when the delta is durable. The next epoch runs meanwhile.
 *
 * <p>A task ends by {@link #stop} when its term is fenced, or by a failure; it never resumes.
 */
final class Task implements Scheduler.Job {
  private static final Logger LOGGER = LoggerFactory.getLogger(Task.class);

  private final WorkerServices services;
  private final Deploy deployment;
  private final Runnable onSliceEnd;
  private final BiConsumer<Task, String> onOutOfMemory;
  private final TaskChannels channels;
  private final TaskState state;
  private final TaskMemory memory;
  private final JobEvaluator evaluator;
  private final Scheduler.Usage usage = new Scheduler.Usage();
  private final RecoveryTimeline timeline;
  private final @Nullable EpochTrace trace;
  private final SourceReader sources;
  private final EpochRowLimit rowLimit = new EpochRowLimit();
  private final ViewSourceReader viewSources;
  private final CheckpointWriter checkpoints;
  private final StateRestorer restorer;
  private final Deque<Barrier> openBarriers = new ArrayDeque<>();
  private final Queue<Barrier> waitingBarriers = new ArrayDeque<>();
  private final Deque<Acknowledge> openAcknowledgements = new ArrayDeque<>();
  private @Nullable Barrier runningBarrier;
  private long lastBarrierEpoch;
  private long committedEpoch;
  private long barrierMillis;

  /** For how long after {@link #barrierMillis} a healthy view can have no further epoch. */
  private long pauseMillis;

  private long acknowledgementMillis;
  private long stepCount;
  private long busyMicros;

  private boolean isStopped;
  private @Nullable TaskFailed failure;

  /** {@code stateSupplier} returns a state whose program sends to the given channels. */
  Task(
      WorkerServices services,
      Deploy deployment,
      Runnable onSliceEnd,
      BiConsumer<Task, String> onOutOfMemory,
      Function<TaskProgram.ExchangeOutput, TaskState> stateSupplier) {
    this.onOutOfMemory = onOutOfMemory;
    this.services = services;
    this.deployment = deployment;
    this.onSliceEnd = onSliceEnd;
    committedEpoch = deployment.restoredEpoch() == null ? 0 : deployment.restoredEpoch().epoch();
    lastBarrierEpoch = committedEpoch;
    trace = EpochTrace.createIfEnabled(services.loop());
    Runnable wake = this::wakeTask;
    evaluator = new JobEvaluator(services, this);
    channels = new TaskChannels(deployment.task(), wake);
    state = stateSupplier.apply(channels);
    evaluator.attachProgram(state.getProgram());
    RestoreMode mode = state.getRestoreMode(deployment);
    timeline = new RecoveryTimeline(services.loop(), deployment, mode);
    sources =
        new SourceReader(
            services,
            deployment,
            mode,
            evaluator.openInputAccount(),
            state.getProgram().hasSuperlinearExpressions(),
            evaluator::isEvaluating,
            wake,
            error -> handleLogFailure(mode, error));
    viewSources =
        new ViewSourceReader(
            services,
            deployment,
            evaluator.openInputAccount(),
            wake,
            error -> failTask(FailureKind.QUERY, error, null),
            () ->
                failTask(
                    FailureKind.CAPACITY,
                    new TermflowException(
                        SqlState.OUT_OF_MEMORY,
                        "a stalled task keeps rows of its input views in memory that other views need"),
                    null));
    checkpoints =
        state.obtainWriter(
            deployment,
            0,
            error ->
                failTask(
                    error.getSqlState() == SqlState.DISK_FULL
                        ? FailureKind.CAPACITY
                        : FailureKind.WORKER,
                    new TermflowException(
                        error.getSqlState(), "cannot write a checkpoint: " + error.getMessage()),
                    null));
    restorer =
        new StateRestorer(
            services,
            deployment,
            mode,
            state,
            checkpoints.getFetcher(),
            wake,
            error -> failTask(FailureKind.CHECKPOINT_UNAVAILABLE, error, null));
    channels.open(
        services.loop(),
        services.peers(),
        deployment.members(),
        state.getProgram().getExchangeCount());
    memory =
        new TaskMemory(
            services.loop(),
            services.memory().getBudget(),
            MemoryShares.getMinimumMemoryBytes(deployment.estimateStateBytes()),
            mode instanceof RestoreMode.NewView);
    wake.run();
  }

  private void wakeTask() {
    if (trace != null) {
      trace.handleWake();
    }
    services.scheduler().wakeJob(this);
  }

  Deploy getDeployment() {
    return deployment;
  }

  TaskChannels getChannels() {
    return channels;
  }

  long getCommittedEpoch() {
    return committedEpoch;
  }

  long getStepCount() {
    return stepCount;
  }

  TaskMemory getMemory() {
    return memory;
  }

  @Nullable TaskFailed getFailure() {
    return failure;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Returns whether the task waits for something that a reset would not speed up. */
  boolean isWaitingForStorage() {
    return !restorer.isFinished()
        || sources.isFetching()
        || viewSources.isFetching()
        || checkpoints.isWriting();
  }

  boolean isEvaluating() {
    return evaluator.isEvaluating();
  }

  TaskActivity describeActivity() {
    TaskPhase phase;
    AwaitedExchange exchange = null;
    if (isStopped) {
      phase = TaskPhase.STOPPED;
    } else if (!restorer.isFinished()) {
      phase = TaskPhase.RESTORING;
    } else if (checkpoints.isWriting()) {
      phase = TaskPhase.WRITING_CHECKPOINT;
    } else if (runningBarrier == null) {
      phase = TaskPhase.IDLE;
    } else if (sources.isFetching()) {
      phase = TaskPhase.READING_LOG;
    } else if (viewSources.isFetching()) {
      phase = TaskPhase.READING_VIEW;
    } else {
      exchange = sources.hasFedEpoch() ? channels.findAwaitedExchange() : null;
      phase = exchange == null ? TaskPhase.COMPUTING : TaskPhase.AWAITING_EXCHANGE;
    }
    return new TaskActivity(phase, exchange);
  }

  /** Returns whether the task waits for its disk, or for holders that the coordinator can reach. */
  boolean isWaitingForCheckpoint() {
    return !restorer.isFinished() || (checkpoints.isWriting() && checkpoints.hasEnoughCandidates());
  }

  long getHolderResponseCount() {
    return checkpoints.getResponseCount();
  }

  RunningTask describeTask() {
    return new RunningTask(
        deployment.task(),
        List.copyOf(openBarriers),
        RestoreMode.selectForEmptyState(deployment) instanceof RestoreMode.Rebuild);
  }

  TaskState getState() {
    return state;
  }

  /** Returns false if a failure may have interrupted an operation on the state. */
  boolean isStateIntact() {
    return failure == null
        || (failure.kind() != FailureKind.QUERY && failure.kind() != FailureKind.CAPACITY);
  }

  /** Returns whether all epochs are acknowledged, and the next one is not overdue. */
  boolean isPausing() {
    return runningBarrier == null
        && waitingBarriers.isEmpty()
        && !isWaitingForStorage()
        && services.loop().getMonotonicMillis() - barrierMillis < pauseMillis;
  }

  void handleBarrier(Barrier barrier) {
    Freshness freshness = barrier.freshness();
    usage.setWeight(freshness.getCostWeight());
    state.setFreshness(freshness);
    state.declareIndexes(barrier.indexes());
    checkpoints.setFreshness(freshness);
    barrierMillis = services.loop().getMonotonicMillis();
    committedEpoch = Math.max(committedEpoch, barrier.committedEpoch());
    // The task learns of a commit only now, and a pause is no part of that epoch's duration.
    rowLimit.handleCommit(
        committedEpoch,
        barrierMillis - Math.min(pauseMillis, barrierMillis - acknowledgementMillis));
    pauseMillis = barrier.mayBeLast() ? Long.MAX_VALUE : freshness.getPauseMillis();
    openBarriers.removeIf(open -> open.epoch() <= committedEpoch);
    openAcknowledgements.removeIf(open -> open.epoch() <= committedEpoch);
    channels.discardCommittedData(committedEpoch);
    if (barrier.epoch() == lastBarrierEpoch + 1) {
      lastBarrierEpoch++;
      openBarriers.add(barrier);
      waitingBarriers.add(barrier);
      if (!isStopped && !restorer.isFinished()) {
        Barrier first = waitingBarriers.element();
        sources.prefetchEpoch(first.input(), rowLimit.raiseLimit(first.minRowLimit()));
      }
      services.scheduler().wakeJob(this);
    }
  }

  /**
   * Between epochs, does the periodic check of the checkpoint's copies that otherwise follows an
   * epoch.
   */
  void verifyCopiesIfDue() {
    checkpoints.verifyCopiesIfDue();
  }

  void updateHolders(HolderPolicy policy) {
    checkpoints.updateHolders(policy);
  }

  /** Repeats what a leader may have missed. */
  void resendReports() {
    openAcknowledgements.forEach(services.coordinatorOutput());
    if (failure != null) {
      services.coordinatorOutput().accept(failure);
    }
  }

  @Override
  public boolean runStep() {
    try {
      if (trace != null) {
        trace.beginActivity(EpochTrace.Activity.COMPUTING);
      }
      boolean hasProgressed = !isStopped && advanceTask();
      if (trace != null) {
        trace.beginActivity(hasProgressed ? EpochTrace.Activity.AWAITING_THREAD : classifyWait());
      }
      stepCount += hasProgressed ? 1 : 0;
      return hasProgressed;
    } catch (OutOfMemoryError _) {
      // If the worker exited, the view would move on and end one worker after another.
      onOutOfMemory.accept(this, "one step of a task exhausted the heap");
      return false;
    } catch (RuntimeException | StackOverflowError thrown) {
      TermflowException error = TermflowException.from(thrown);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error(
            "view {} term {}: unexpected failure",
            deployment.viewName(),
            deployment.task().term(),
            thrown);
      }
      // The spill file is the only disk that a step uses.
      switch (error.getSqlState()) {
        case DISK_FULL -> onOutOfMemory.accept(this, "a task's state fills the memory and disk");
        case IO_ERROR -> failTask(FailureKind.WORKER, error, null);
        default -> failTask(FailureKind.QUERY, error, null);
      }
      return false;
    }
  }

  private EpochTrace.Activity classifyWait() {
    if (sources.isFetching() || viewSources.isFetching()) {
      return EpochTrace.Activity.AWAITING_INPUT;
    }
    return runningBarrier != null && channels.findAwaitedExchange() != null && sources.hasFedEpoch()
        ? EpochTrace.Activity.AWAITING_EXCHANGE
        : EpochTrace.Activity.AWAITING_OTHER;
  }

  @Override
  public boolean isUrgent() {
    return timeline.isRecoveryUrgent();
  }

  @Override
  public Scheduler.Usage getUsage() {
    return usage;
  }

  @Override
  public void finishSlice(long sliceMicros) {
    busyMicros += sliceMicros;
    if (!isStopped) {
      memory.recordSize(state.getMemoryBytes(), !restorer.isFinished());
    }
    onSliceEnd.run();
  }

  /** An attempt to fit the state limit from an empty state must not end the view for good. */
  private void handleLogFailure(RestoreMode mode, TermflowException error) {
    if (deployment.exceededLimitBytes() == 0 || !(mode instanceof RestoreMode.Rebuild)) {
      failTask(FailureKind.QUERY, error, null);
      return;
    }
    failTask(
        FailureKind.STATE_LIMIT,
        new TermflowException(
            SqlState.OUT_OF_MEMORY,
            "the view's state exceeds its state_limit of %s, and rebuilding it failed: %s"
                .formatted(
                    ByteSizes.formatSize(deployment.exceededLimitBytes()), error.getMessage())),
        null);
  }

  void failTask(FailureKind kind, TermflowException error, @Nullable String peerNodeId) {
    if (!isStopped) {
      stop();
      LOGGER.warn(
          "view {} term {}: task {} failed: {}",
          deployment.viewName(),
          deployment.task().term(),
          deployment.task().taskIndex(),
          error.getMessage());
      failure =
          new TaskFailed(
              deployment.task(),
              kind,
              error.getSqlState(),
              error.getMessage(),
              peerNodeId,
              memory.getReservedBytes());
      services.coordinatorOutput().accept(failure);
    }
  }

  void stop() {
    isStopped = true;
    evaluator.close();
    channels.close();
    sources.close();
    viewSources.close();
    checkpoints.cancel();
  }

  private boolean advanceTask() {
    if (!restorer.isFinished()) {
      boolean hasProgressed = restorer.runStep();
      if (restorer.isFinished()) {
        timeline.recordRestore(state);
      }
      return hasProgressed;
    }
    Barrier barrier = runningBarrier;
    if (barrier == null) {
      return beginEpoch();
    }
    TaskProgram program = state.getProgram();
    program.recordFailingRows();
    if (program.isEpochComplete()) {
      finishEpoch(barrier);
      return true;
    }
    if (isFarOverLimit(barrier)) {
      failTask(
          FailureKind.STATE_LIMIT,
          new TermflowException(
              SqlState.OUT_OF_MEMORY,
              "the view's state of over %s exceeds its state_limit of %s"
                  .formatted(
                      ByteSizes.formatSize(program.getStateBytes()),
                      ByteSizes.formatSize(deployment.exceededLimitBytes()))),
          null);
      return false;
    }
    if (checkpoints.countPendingBytes() > services.memory().getMaxUploadBytes()) {
      return false;
    }
    StateDelta partialDelta = program.pollPartialDelta();
    if (partialDelta != null) {
      checkpoints.writeDelta(partialDelta, 0, _ -> services.scheduler().wakeJob(this));
    }
    if (program.runStep()) {
      return true;
    }
    evaluator.releaseProcessedInput();
    return channels.feedProgram(program, deployment.plan().sources().size())
        || viewSources.feedProgram(program)
        || sources.feedProgram(program, viewSources.isFinished())
        || program.isEpochComplete();
  }

  /**
   * The first epoch after an exceeded limit has no time limit, so this bounds its state. The
   * coordinator applies the exact limit to the finished epoch.
   */
  private boolean isFarOverLimit(Barrier barrier) {
    CommittedEpoch restored = deployment.restoredEpoch();
    return deployment.exceededLimitBytes() > 0
        && barrier.epoch() == (restored == null ? 1 : restored.epoch() + 1)
        && (state.getProgram().getStateBytes() - deployment.estimateStateBytes()) / 2
            > deployment.exceededLimitBytes();
  }

  /** Neither replaced rows nor a reader must keep a view over a limit that its current rows fit. */
  private long measureCheckpointBytes(TaskProgram program) {
    long stateBytes = program.getStateBytes() - program.getResult().getUndeclaredIndexBytes();
    long limitBytes = deployment.exceededLimitBytes();
    return limitBytes > 0 && stateBytes > limitBytes / deployment.members().size()
        ? stateBytes - program.measureObsoleteBytes()
        : stateBytes;
  }

  private boolean beginEpoch() {
    Barrier barrier = waitingBarriers.poll();
    if (barrier == null) {
      return false;
    }
    runningBarrier = barrier;
    if (trace != null) {
      trace.beginEpoch();
    }
    evaluator.attachProgram(state.getProgram());
    rowLimit.raiseLimit(barrier.minRowLimit());
    sources.beginEpoch(barrier.input(), rowLimit.beginEpoch(services.loop().getMonotonicMillis()));
    viewSources.beginEpoch(barrier);
    channels.beginEpoch(barrier.epoch());
    if (barrier.hasSubscribers()) {
      state.getProgram().getResult().retainForSubscribers();
    }
    state
        .getProgram()
        .getResult()
        .retainUnrecordedEpochs(
            barrier.unrecordedEpoch(), services.memory().getUnrecordedLimitBytes());
    state.releaseOldEpochs(committedEpoch);
    state.getProgram().beginEpoch(barrier.epoch(), barrier.timeMicros());
    return true;
  }

  private void finishEpoch(Barrier barrier) {
    runningBarrier = null;
    evaluator.releaseProcessedInput();
    TaskProgram program = state.getProgram();
    StateDelta delta = program.takeDelta();
    state.createSavepoint(committedEpoch);
    timeline.recordEpoch();
    List<PartitionRange> offsets = sources.getOffsets();
    viewSources.collectOffsets(offsets);
    long rowCount = sources.getRowCountWithinLimit();
    boolean hasBacklog = sources.hasBacklog();
    long backlogRowCount = sources.countBacklogRows();
    FailureReport failures = program.getFailureReport();
    long epochBusyMicros = busyMicros + evaluator.takeBusyMicros();
    busyMicros = 0;
    rowLimit.finishEpoch(barrier.epoch(), sources.getFetchedRowCount(), epochBusyMicros);
    EpochTrace.Span span = trace == null ? null : trace.finishEpoch();
    long chainBytes = program.getChainBytes();
    checkpoints.writeDelta(
        delta,
        measureCheckpointBytes(program),
        checkpoint -> {
          long deltaBytes = checkpoints.takeDurableBytes();
          Acknowledge acknowledgement =
              new Acknowledge(
                  deployment.task(),
                  barrier.epoch(),
                  barrier.timeMicros(),
                  offsets,
                  new Checkpoint(checkpoint.ranges(), checkpoint.stateBytes(), chainBytes),
                  epochBusyMicros,
                  rowCount,
                  deltaBytes,
                  services
                      .diskCongestion()
                      .computeIntervalMillis(deltaBytes, services.loop().getMonotonicMillis()),
                  hasBacklog,
                  backlogRowCount,
                  failures);
          timeline.recordAcknowledgement(acknowledgement);
          if (trace != null && span != null) {
            trace.logEpoch(span, acknowledgement);
          }
          if (!hasBacklog) {
            memory.recordCatchUp();
          }
          acknowledgementMillis = services.loop().getMonotonicMillis();
          openAcknowledgements.add(acknowledgement);
          services.coordinatorOutput().accept(acknowledgement);
          if (runningBarrier != null) {
            services.scheduler().wakeJob(this);
          }
        });
  }
}
