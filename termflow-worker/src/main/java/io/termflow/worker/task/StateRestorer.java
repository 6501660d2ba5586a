package io.termflow.worker.task;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.worker.checkpoint.ChainReader;
import io.termflow.worker.checkpoint.ChunkFetcher;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Loads exactly the committed epoch of a deployment into a new program. */
final class StateRestorer {
  private final TaskProgram program;
  private final @Nullable CommittedEpoch restored;
  private final Queue<Integer> writerIndexes = new ArrayDeque<>();
  private final IntFunction<ChainReader> readerFactory;
  private @Nullable ChainReader reader;
  private boolean isFinished;

  StateRestorer(
      WorkerServices services,
      Deploy deployment,
      TaskProgram program,
      ChunkFetcher fetcher,
      Runnable onReady,
      Consumer<TermflowException> onUnavailable) {
    this.program = program;
    restored = deployment.restoredEpoch();
    List<Checkpoint> checkpoints = restored == null ? List.of() : restored.checkpoints();
    boolean continuesChain = checkpoints.size() == deployment.members().size();
    for (int writer = 0; writer < checkpoints.size(); writer++) {
      if (!continuesChain || writer == deployment.task().taskIndex()) {
        writerIndexes.add(writer);
      }
    }
    Consumer<ChunkFetcher.Fetched> onFetched =
        fetched -> {
          // A local copy lets a restore that is superseded continue without fetching again.
          if (fetched.isRemote() && continuesChain) {
            services
                .peers()
                .getLoopback()
                .call(
                    new StoreChunks(
                        fetched.writer(), fetched.firstSequence(), fetched.response().chunks()),
                    0);
          }
          onReady.run();
        };
    readerFactory =
        writer ->
            new ChainReader(
                services.loop(),
                fetcher,
                deployment.task().viewId(),
                writer,
                checkpoints.get(writer),
                Selection.ALL,
                onFetched,
                onUnavailable);
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns false while it waits for chunks. */
  boolean runStep() {
    if (restored == null || writerIndexes.isEmpty()) {
      isFinished =
          restored == null
              ? program.finishRestore(0, 0)
              : program.finishRestore(restored.epoch(), restored.timeMicros());
      return true;
    }
    if (reader == null) {
      reader = readerFactory.apply(writerIndexes.element());
    }
    byte[] chunk = reader.pollChunk();
    if (chunk != null) {
      program.restoreChunk(writerIndexes.element(), restored.checkpoints().size(), chunk);
    } else if (reader.isFinished()) {
      reader = null;
      writerIndexes.remove();
    } else {
      return false;
    }
    return true;
  }
}
