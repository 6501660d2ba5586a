package io.termflow.worker.task;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.worker.checkpoint.ChainReader;
import io.termflow.worker.checkpoint.ChunkFetcher;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Takes a task's state to exactly the committed epoch of its deployment. */
final class StateRestorer {
  /** A restore has at most one of the first two phases, and then the other two in order. */
  enum Phase {
    LOADING_OWN_CHAIN,
    LOADING_ALL_CHAINS,
    /** Rolls back if the mode requires it, and rebuilds the indexes. */
    PREPARING_PROGRAM,
    FINISHED
  }

  private final Deploy deployment;
  private final RestoreMode mode;
  private final TaskState state;

  /** After a change of parallelism, the chains of all earlier tasks that have yet to be applied. */
  private final Queue<ChainReader> foreignChains = new ArrayDeque<>();

  private final int writerCount;
  private Phase phase;

  StateRestorer(
      WorkerServices services,
      Deploy deployment,
      RestoreMode mode,
      TaskState state,
      ChunkFetcher fetcher,
      Runnable onReady,
      Consumer<TermflowException> onUnavailable) {
    this.deployment = deployment;
    this.mode = mode;
    this.state = state;
    phase =
        switch (mode) {
          case RestoreMode.NewView _,
              RestoreMode.Rebuild _,
              RestoreMode.WarmUp _,
              RestoreMode.Rollback _ ->
              Phase.PREPARING_PROGRAM;
          case RestoreMode.FromOwnChain load -> {
            state.beginLoad(
                load.epoch(),
                fetcher,
                fetched -> {
                  // A local copy lets a restore that is superseded continue without fetching again.
                  var _ = fetcher.storeLocalCopy(fetched);
                  onReady.run();
                },
                onUnavailable);
            yield Phase.LOADING_OWN_CHAIN;
          }
          case RestoreMode.Rescale(CommittedEpoch epoch) -> {
            // No later term can continue a state that has a part of other tasks' chains.
            state.startTerm(deployment);
            for (Checkpoint checkpoint : epoch.checkpoints()) {
              foreignChains.add(
                  new ChainReader(
                      services.loop(),
                      fetcher,
                      deployment.task().viewId(),
                      foreignChains.size(),
                      checkpoint,
                      Selection.ALL,
                      _ -> onReady.run(),
                      onUnavailable));
            }
            yield Phase.LOADING_ALL_CHAINS;
          }
        };
    writerCount = foreignChains.size();
  }

  boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  /** Returns false while it waits for chunks. */
  boolean runStep() {
    if (!isFinished() && !state.isLoading() && foreignChains.isEmpty()) {
      phase = Phase.PREPARING_PROGRAM;
    }
    return switch (phase) {
      case LOADING_OWN_CHAIN -> state.runLoadStep();
      case LOADING_ALL_CHAINS -> applyForeignChunk();
      case PREPARING_PROGRAM -> {
        prepareProgram();
        yield true;
      }
      case FINISHED -> false;
    };
  }

  /** Frees the fetched chunks that no later term can use. */
  void cancel() {
    foreignChains.clear();
  }

  private void prepareProgram() {
    state.startTerm(deployment);
    TaskProgram program = state.getProgram();
    if (mode instanceof RestoreMode.FromState restore
        ? program.finishRestore(restore.epoch().epoch(), restore.epoch().timeMicros())
        : program.finishRestore(0, 0)) {
      phase = Phase.FINISHED;
      if (mode instanceof RestoreMode.FromOwnChain restore) {
        state.createSavepoint(restore.epoch().epoch());
      }
    }
  }

  private boolean applyForeignChunk() {
    byte[] chunk = foreignChains.element().pollChunk();
    if (chunk != null) {
      state.getProgram().restoreChunk(writerCount - foreignChains.size(), writerCount, chunk);
    } else if (foreignChains.element().isFinished()) {
      foreignChains.remove();
    } else {
      return false;
    }
    return true;
  }
}
