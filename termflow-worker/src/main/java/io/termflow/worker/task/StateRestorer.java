package io.termflow.worker.task;

import static java.util.Objects.requireNonNull;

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
import org.jspecify.annotations.Nullable;

/** Takes a task's state to exactly the committed epoch of its deployment. */
final class StateRestorer {
  private final Deploy deployment;
  private final TaskState state;
  private final @Nullable CommittedEpoch restored;
  private final boolean continuesChain;

  /** After a change of parallelism, the chains of all earlier tasks that have yet to be applied. */
  private final Queue<ChainReader> foreignChains = new ArrayDeque<>();

  private boolean isFinished;

  StateRestorer(
      WorkerServices services,
      Deploy deployment,
      TaskState state,
      ChunkFetcher fetcher,
      Runnable onReady,
      Consumer<TermflowException> onUnavailable) {
    this.deployment = deployment;
    this.state = state;
    restored = deployment.restoredEpoch();
    continuesChain =
        restored != null && restored.checkpoints().size() == deployment.members().size();
    if (restored == null || state.hasTerm()) {
      return;
    }
    if (continuesChain) {
      state.beginLoad(
          restored,
          fetcher,
          fetched -> {
            // A local copy lets a restore that is superseded continue without fetching again.
            var _ = fetcher.storeLocalCopy(fetched);
            onReady.run();
          },
          onUnavailable);
      return;
    }
    // No later term can continue a state that has a part of other tasks' chains.
    state.startTerm(deployment);
    for (Checkpoint checkpoint : restored.checkpoints()) {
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
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns false while it waits for chunks. */
  boolean runStep() {
    if (state.isLoading()) {
      return state.runLoadStep();
    }
    if (!foreignChains.isEmpty()) {
      return applyForeignChunk();
    }
    state.startTerm(deployment);
    TaskProgram program = state.getProgram();
    isFinished =
        (restored == null || restored.checkpoints().isEmpty())
            ? program.finishRestore(0, 0)
            : program.finishRestore(restored.epoch(), restored.timeMicros());
    if (isFinished && continuesChain) {
      state.createSavepoint(requireNonNull(restored).epoch());
    }
    return true;
  }

  private boolean applyForeignChunk() {
    int writerCount = requireNonNull(restored).checkpoints().size();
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
