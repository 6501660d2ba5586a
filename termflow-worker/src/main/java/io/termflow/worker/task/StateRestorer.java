package io.termflow.worker.task;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.worker.checkpoint.ChunkFetcher;
import java.util.function.Consumer;

/** Takes a task's state to exactly the committed epoch of its deployment. */
final class StateRestorer {
  /** In order; a restore may skip the first. */
  enum Phase {
    LOADING,
    /** Rolls back if the mode requires it, and rebuilds the indexes. */
    PREPARING_PROGRAM,
    FINISHED
  }

  private final Deploy deployment;
  private final RestoreMode mode;
  private final TaskState state;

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
          case RestoreMode.FromState load -> {
            state.beginLoad(
                load.epoch(),
                _ -> fetcher,
                // A local copy lets a restore that is superseded continue without fetching again.
                fetched -> {
                  var _ = fetcher.storeLocalCopy(fetched);
                },
                onReady,
                onUnavailable);
            yield Phase.LOADING;
          }
        };
  }

  boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  /** Returns false while it waits for chunks. */
  boolean runStep() {
    if (!isFinished() && !state.isLoading()) {
      phase = Phase.PREPARING_PROGRAM;
    }
    return switch (phase) {
      case LOADING -> state.runLoadStep();
      case PREPARING_PROGRAM -> {
        prepareProgram();
        yield true;
      }
      case FINISHED -> false;
    };
  }

  private void prepareProgram() {
    state.startTerm(deployment);
    TaskProgram program = state.getProgram();
    if (mode instanceof RestoreMode.FromState restore
        ? program.finishRestore(restore.epoch().epoch(), restore.epoch().timeMicros())
        : program.finishRestore(0, 0)) {
      phase = Phase.FINISHED;
      if (mode instanceof RestoreMode.FromState restore) {
        state.createSavepoint(restore.epoch().epoch());
      }
    }
  }
}
