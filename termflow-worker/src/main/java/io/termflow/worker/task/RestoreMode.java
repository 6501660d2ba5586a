package io.termflow.worker.task;

import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import java.util.List;

/** How a task obtains the state and the offsets at which its first epoch starts. */
sealed interface RestoreMode {
  /** A mode that ends with the state of the committed {@code epoch}. */
  sealed interface FromState extends RestoreMode {
    CommittedEpoch epoch();
  }

  /** A mode at an unchanged parallelism, so the task's deltas continue the chain of its index. */
  sealed interface FromOwnChain extends FromState {}

  /** The view has never committed: an empty state at the oldest retained offsets. */
  record NewView() implements RestoreMode {}

  /** The checkpoint is lost: an empty state, whose first epoch reads at least {@code offsets}. */
  record Rebuild(List<PartitionRange> offsets) implements RestoreMode {}

  /** A {@link WarmUpRun}: an empty state at {@code offsets}. It never commits. */
  record WarmUp(List<PartitionRange> offsets) implements RestoreMode {}

  /** Translates the chains of another parallelism, or their last epochs if {@code isPrepared}. */
  record Rescale(CommittedEpoch epoch, boolean isPrepared) implements FromState {}

  /** Loads its chain, or the rest of it after an interrupted load. */
  record LoadCheckpoint(CommittedEpoch epoch) implements FromOwnChain {}

  /** Takes over a state that holds a committed epoch, and applies the chunks after that. */
  record Standby(CommittedEpoch epoch) implements FromOwnChain {}

  /** Takes over the state of an earlier term, and undoes its uncommitted epochs. */
  record Rollback(CommittedEpoch epoch) implements FromOwnChain {}

  /** Returns the mode of a task that finds no state in memory. */
  static RestoreMode selectForEmptyState(Deploy deployment) {
    CommittedEpoch restored = deployment.restoredEpoch();
    if (restored == null) {
      return new NewView();
    } else if (restored.checkpoints().isEmpty()) {
      return new Rebuild(restored.offsets());
    }
    return restored.checkpoints().size() == deployment.members().size()
        ? new LoadCheckpoint(restored)
        : new Rescale(restored, false);
  }

  /** Returns the name in the log. */
  default String getName() {
    return switch (this) {
      case NewView _ -> "start";
      case Rebuild _ -> "rebuild";
      case WarmUp _ -> "warm-up";
      case Rescale rescale -> rescale.isPrepared() ? "prepared rescale" : "rescale";
      case LoadCheckpoint _ -> "checkpoint";
      case Standby _ -> "standby";
      case Rollback _ -> "rollback";
    };
  }
}
