package io.termflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.state.ChunkTranslator;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.checkpoint.ChainPosition;
import io.termflow.worker.checkpoint.ChainReader;
import io.termflow.worker.checkpoint.CheckpointWriter;
import io.termflow.worker.checkpoint.ChunkFetcher;
import io.termflow.worker.checkpoint.RescaledChain;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state and result of one task index of a view, in this worker's memory. Until a term starts on
 * it, it holds only chunks of committed epochs, and can advance from one to a later one. It
 * outlives tasks: a standby passes it to the task that replaces its owner, and a task to that of
 * the next term.
 */
final class TaskState {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskState.class);

  /** Committed epochs that stay in memory for readers; older ones are read from the checkpoint. */
  private static final int RETAINED_EPOCH_COUNT = 4;

  private static final long MAX_AWAITED_RESTORE_BYTES = 32 << 20;
  private static final long NO_TERM = -1;

  private record Waiter(long epoch, CompletableFuture<Boolean> future) {}

  private final WorkerServices services;
  private final long viewId;
  private final int taskIndex;
  private final int taskCount;
  private final PageSpace space;
  private final long bufferBytes;
  private final List<Waiter> waiters = new ArrayList<>();

  private final IndexBuilder indexBuilder;

  /** Null once closed. */
  private @Nullable TaskProgram currentProgram;

  /** Set by {@link #takeOver}. */
  private @Nullable RestoreMode takeoverMode;

  /** The committed epoch that is being loaded or was restored. */
  private @Nullable CommittedEpoch target;

  private @Nullable ChainReader reader;
  private @Nullable ChainPosition position;

  /** Takes the place of {@code reader} until the first term at a new parallelism starts. */
  private @Nullable RescaledChain rescaledChain;

  private boolean isTranslating;

  /** The epoch that the applied chunks end at, while it is being made readable. */
  private @Nullable CommittedEpoch publishedTarget;

  /** The epochs from the first to the last are committed ones at this parallelism. */
  private long firstCommittedEpoch;

  private long lastCommittedEpoch;

  /** The term that wrote the epochs after {@code lastCommittedEpoch}. */
  private long runningTerm = NO_TERM;

  private boolean hasSavepoints;
  private Freshness freshness = Freshness.DEFAULT;

  /** Whether a failed {@link #takeOver} has left the tables inconsistent. */
  private boolean isDestroyed;

  TaskState(
      WorkerServices services,
      long viewId,
      DataflowPlan plan,
      int taskIndex,
      int taskCount,
      TaskProgram.ExchangeOutput output) {
    this.services = services;
    this.viewId = viewId;
    this.taskIndex = taskIndex;
    this.taskCount = taskCount;
    indexBuilder = new IndexBuilder(viewId, this::findIntactResult);
    bufferBytes = TaskPrograms.estimateBufferBytes(plan);
    space = services.memory().createTaskSpace();
    try {
      currentProgram = services.programs().createProgram(plan, taskIndex, taskCount, output, space);
    } catch (RuntimeException | Error failure) {
      space.releaseSpace();
      throw failure;
    }
  }

  TaskProgram getProgram() {
    return requireNonNull(currentProgram, "the task state is closed");
  }

  /** Returns the mode of the task that was created with this state, or has taken it over. */
  RestoreMode getRestoreMode(Deploy deployment) {
    return takeoverMode != null ? takeoverMode : RestoreMode.selectForEmptyState(deployment);
  }

  /** Returns the memory that the state's owner must reserve for it. */
  long getMemoryBytes() {
    return bufferBytes
        + Math.max(
            space.getUnpagedBytes(),
            MemoryShares.getMinimumMemoryBytes(getProgram().getStateBytes()));
  }

  /**
   * Frees the memory. The last owner calls this, although callbacks may still refer to the state.
   */
  void close() {
    if (currentProgram != null) {
      space.releaseSpace();
    }
    currentProgram = null;
    reader = null;
    if (rescaledChain != null) {
      rescaledChain.cancel();
      rescaledChain = null;
    }
  }

  boolean hasTerm() {
    return runningTerm != NO_TERM;
  }

  boolean isLoading() {
    return reader != null || isTranslating || publishedTarget != null;
  }

  long getLoadedEpoch() {
    return lastCommittedEpoch;
  }

  /** Returns whether an epoch has become readable, so that further ones cost only their changes. */
  boolean hasLoadedEpoch() {
    return lastCommittedEpoch > 0;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /**
   * Returns the writer of the deployment's chain; a new one starts at {@code firstSequence}. After
   * a change of parallelism the load writes to it too, so this precedes {@link #beginLoad}.
   */
  CheckpointWriter obtainWriter(
      Deploy deployment, long firstSequence, Consumer<TermflowException> onFailure) {
    if (rescaledChain != null) {
      rescaledChain.getWriter().startTerm(deployment, onFailure);
      return rescaledChain.getWriter();
    }
    RestoreMode mode = getRestoreMode(deployment);
    List<Checkpoint.ChunkRange> continuedRanges =
        mode instanceof RestoreMode.FromOwnChain restore
            ? restore.epoch().checkpoints().get(taskIndex).ranges()
            : List.of();
    CheckpointWriter writer =
        new CheckpointWriter(
            services.loop(),
            services.peers(),
            deployment,
            continuedRanges,
            firstSequence,
            onFailure);
    if (mode instanceof RestoreMode.Rescale rescale) {
      ChunkTranslator translator =
          getProgram().createTranslator(rescale.epoch().checkpoints().size());
      rescaledChain = new RescaledChain(services.loop(), translator, writer);
      // Readers of the earlier epochs expect the rows of the earlier task with this index.
      firstCommittedEpoch = Long.MAX_VALUE;
    }
    return writer;
  }

  /** Returns whether {@link #beginLoad} can reach {@code epoch}. */
  boolean canLoad(CommittedEpoch epoch) {
    return !hasTerm()
        && (rescaledChain != null
            ? rescaledChain.canReachEpoch(epoch)
            : findMissingChunks(epoch) != null);
  }

  /**
   * Starts or redirects the load; {@link #runLoadStep} continues it. {@code onFetched} receives the
   * chunks of the task's own chain, and {@code onReady} is called whenever the load can continue.
   */
  void beginLoad(
      CommittedEpoch epoch,
      Function<Checkpoint, ChunkFetcher> fetchers,
      Consumer<ChunkFetcher.Fetched> onFetched,
      Runnable onReady,
      Consumer<TermflowException> onFailure) {
    target = epoch;
    if (rescaledChain != null) {
      rescaledChain.beginEpoch(epoch, fetchers, onReady, onFailure);
      isTranslating = true;
      return;
    }
    reader =
        new ChainReader(
            services.loop(),
            fetchers.apply(epoch.checkpoints().get(taskIndex)),
            viewId,
            taskIndex,
            requireNonNull(findMissingChunks(epoch)),
            Selection.ALL,
            onFetched.andThen(_ -> onReady.run()),
            onFailure);
  }

  /** Returns false while it waits for chunks, or if nothing is being loaded. */
  boolean runLoadStep() {
    if (getProgram().runStep()) {
      return true;
    }
    if (publishedTarget != null) {
      if (getProgram()
          .publishRestoredEpoch(publishedTarget.epoch(), publishedTarget.timeMicros())) {
        lastCommittedEpoch = publishedTarget.epoch();
        publishedTarget = null;
        releaseOldEpochs(lastCommittedEpoch);
        List.copyOf(waiters).stream()
            .filter(waiter -> waiter.epoch <= lastCommittedEpoch)
            .forEach(this::resumeWaiter);
      }
      return true;
    }
    if (rescaledChain != null && isTranslating) {
      if (!rescaledChain.hasReachedEpoch()) {
        return rescaledChain.runStep(getProgram()::restoreChunk);
      }
      isTranslating = false;
      publishedTarget = target;
      return true;
    }
    if (reader == null) {
      return false;
    }
    byte[] chunk = reader.pollChunk();
    if (chunk != null) {
      getProgram().restoreChunk(chunk);
      position = reader.getPosition();
    } else if (reader.isFinished()) {
      reader = null;
      publishedTarget = target;
    } else {
      return false;
    }
    return true;
  }

  /** Ends the loading; the program may then finish its restore and run the deployment's epochs. */
  void startTerm(Deploy deployment) {
    CommittedEpoch restored = deployment.restoredEpoch();
    runningTerm = deployment.task().term();
    if (target == null || rescaledChain != null) {
      firstCommittedEpoch = restored == null ? 1 : restored.epoch() + 1;
    }
    if (rescaledChain != null) {
      rescaledChain.finishChain();
      rescaledChain = null;
    }
  }

  /**
   * Gives the state a new program for {@code deployment}, if loading committed chunks or a rollback
   * takes it to exactly the restored epoch. Otherwise it returns false, and the task must load its
   * checkpoint into another state.
   */
  boolean takeOver(Deploy deployment, TaskProgram.ExchangeOutput output) {
    if (!(RestoreMode.selectForEmptyState(deployment) instanceof RestoreMode.FromState mode)
        || space.hasFailed()
        || isDestroyed
        || deployment.task().taskIndex() != taskIndex
        || deployment.members().size() != taskCount
        || (rescaledChain == null
            ? mode instanceof RestoreMode.Rescale
            : !rescaledChain.getWriter().getTask().equals(deployment.task()))) {
      return false;
    }
    CommittedEpoch restored = mode.epoch();
    // An aborted epoch can have the number of one that another term committed.
    boolean isAncestor =
        restored.term() == runningTerm || (target != null && target.epoch() == restored.epoch());
    TaskProgram successor =
        (hasTerm() ? isAncestor : canLoad(restored))
            ? createSuccessor(deployment, restored, output)
            : null;
    if (successor == null) {
      return false;
    }
    currentProgram = successor;
    if (rescaledChain != null) {
      takeoverMode = new RestoreMode.Rescale(restored, hasLoadedEpoch());
      return true;
    }
    takeoverMode =
        hasTerm()
            ? new RestoreMode.Rollback(restored)
            : hasLoadedEpoch()
                ? new RestoreMode.Standby(restored)
                : new RestoreMode.LoadCheckpoint(restored);
    if (hasTerm()) {
      target = restored;
      lastCommittedEpoch = restored.epoch();
      startTerm(deployment);
    }
    return true;
  }

  /** This reads spilled pages, so it can fail although the checkpoint is intact. */
  private @Nullable TaskProgram createSuccessor(
      Deploy deployment, CommittedEpoch restored, TaskProgram.ExchangeOutput output) {
    try {
      return getProgram().createSuccessor(restored.epoch(), output);
    } catch (RuntimeException | OutOfMemoryError failure) {
      LOGGER.warn(
          "view {} term {}: cannot continue the state in memory, and loads the checkpoint: {}",
          deployment.viewName(),
          deployment.task().term(),
          failure.toString());
      isDestroyed = true;
      return null;
    }
  }

  void setFreshness(Freshness newFreshness) {
    freshness = newFreshness;
  }

  /** Between epochs, lets a large state return to the last one without loading it. */
  void createSavepoint(long committedEpoch) {
    hasSavepoints =
        hasSavepoints
            || Checkpoint.computeRestoredBytes(
                    getProgram().getStateBytes(), getProgram().getChainBytes())
                >= freshness.getStandbyThresholdBytes(services.standbyThresholdBytes()) / 2;
    if (hasSavepoints) {
      getProgram().createSavepoint(committedEpoch);
    }
  }

  void declareIndexes(List<List<SortKey>> indexes) {
    ResultStore result = findIntactResult();
    if (result != null) {
      result.declareIndexes(indexes);
      wakeIndexBuilder();
    }
  }

  /** Returns whether the index on {@code keys} is still being built. */
  boolean requestIndex(List<SortKey> keys) {
    ResultStore result = findIntactResult();
    if (result == null) {
      return false;
    }
    boolean isBuilding = !result.requestIndex(keys);
    wakeIndexBuilder();
    return isBuilding;
  }

  private @Nullable ResultStore findIntactResult() {
    return currentProgram == null || isDestroyed || space.hasFailed()
        ? null
        : currentProgram.getResult();
  }

  private void wakeIndexBuilder() {
    if (getProgram().getResult().hasIndexWork()) {
      services.scheduler().wakeJob(indexBuilder);
    }
  }

  void releaseOldEpochs(long committedEpoch) {
    getProgram().getResult().releaseEpochsBefore(committedEpoch - RETAINED_EPOCH_COUNT);
    wakeIndexBuilder();
  }

  /** Returns the rows of a committed epoch, if they are in memory. */
  @Nullable ResultStore findResult(ReadResult read) {
    boolean isPresent =
        !isDestroyed
            && read.taskIndex() == taskIndex
            && read.epoch() >= firstCommittedEpoch
            && (read.epoch() <= lastCommittedEpoch || read.term() == runningTerm)
            && getProgram().getResult().hasEpoch(read.epoch());
    return isPresent ? getProgram().getResult() : null;
  }

  /**
   * If the state is following the commits, or is small and being restored, completes when it has
   * reached {@code epoch} or after a timeout. Loading the result separately would delay both the
   * reader and the restore.
   */
  CompletableFuture<?> awaitEpoch(long epoch) {
    Waiter waiter = new Waiter(epoch, new CompletableFuture<>());
    if (hasTerm()
        || !(hasLoadedEpoch() || isRestoringSmallState(epoch))
        || epoch <= lastCommittedEpoch) {
      resumeWaiter(waiter);
    } else {
      waiters.add(waiter);
      services.loop().schedule(WorkerTiming.MAX_READ_DELAY.getMillis(), () -> resumeWaiter(waiter));
    }
    return waiter.future;
  }

  private boolean isRestoringSmallState(long epoch) {
    return target != null
        && target.epoch() == epoch
        && rescaledChain == null
        && target.checkpoints().get(taskIndex).stateBytes() <= MAX_AWAITED_RESTORE_BYTES;
  }

  private void resumeWaiter(Waiter waiter) {
    waiters.remove(waiter);
    services.loop().execute(() -> waiter.future.complete(true));
  }

  private @Nullable Checkpoint findMissingChunks(CommittedEpoch epoch) {
    if (epoch.checkpoints().size() != taskCount
        || (target != null && epoch.epoch() < target.epoch())) {
      return null;
    }
    Checkpoint checkpoint = epoch.checkpoints().get(taskIndex);
    if (position != null) {
      return position.findRemainder(checkpoint);
    }
    // A chain can update rows that it inserts only later, which indexed tables do not allow.
    return checkpoint.ranges().isEmpty() || (!hasLoadedEpoch() && publishedTarget == null)
        ? checkpoint
        : null;
  }
}
