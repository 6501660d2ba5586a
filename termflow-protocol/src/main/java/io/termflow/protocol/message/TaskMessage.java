package io.termflow.protocol.message;

import io.termflow.core.SqlState;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One-way messages on the session between the coordinator leader and a worker. All are idempotent.
 * The session belongs to one leader term and one incarnation, which fences both ends. Epochs have
 * their {@linkplain CommittedEpoch#getTaskEpoch numbers for workers}; the messages that carry a
 * {@link CommittedEpoch} convert it themselves.
 */
public sealed interface TaskMessage extends Message {
  /** Task {@code taskIndex} of a view in one term. */
  record TaskId(long viewId, long term, int taskIndex) {
    // The generated methods use method handles, which are slow in C1 code.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof TaskId task
          && viewId == task.viewId
          && term == task.term
          && taskIndex == task.taskIndex;
    }

    @Override
    public int hashCode() {
      return 31 * (31 * Long.hashCode(viewId) + Long.hashCode(term)) + taskIndex;
    }
  }

  /**
   * Fences the view's older terms, restores {@code restoredEpoch} and opens the channels. Barriers
   * may follow at once. Partition {@code p} of the n-th table is read by task {@code (n + p) %
   * members.size()}.
   *
   * @param members by task index; all different workers
   * @param tables the inputs
   * @param restoredEpoch null for a view that has never committed. If it has no checkpoints, they
   *     are lost: the task starts empty, and its first epoch reads all input up to these offsets
   *     again
   * @param checkpointWorkers those of the restored epoch's holders that are alive
   * @param exceededLimitBytes the view's state limit if its last attempt exceeded that, or 0. The
   *     first epoch then applies the net changes of all input, because older prefixes may not fit
   */
  record Deploy(
      TaskId task,
      String viewName,
      DataflowPlan plan,
      List<Relation.Table> tables,
      List<WorkerEndpoint> members,
      @Nullable CommittedEpoch restoredEpoch,
      List<WorkerEndpoint> checkpointWorkers,
      HolderPolicy holders,
      long exceededLimitBytes)
      implements TaskMessage {
    public Deploy {
      restoredEpoch = restoredEpoch == null ? null : restoredEpoch.toTaskEpoch();
    }

    public Deploy(
        TaskId task,
        String viewName,
        DataflowPlan plan,
        List<Relation.Table> tables,
        List<WorkerEndpoint> members,
        @Nullable CommittedEpoch restoredEpoch,
        List<WorkerEndpoint> checkpointWorkers,
        HolderPolicy holders) {
      this(task, viewName, plan, tables, members, restoredEpoch, checkpointWorkers, holders, 0);
    }

    public long estimateStateBytes() {
      return restoredEpoch == null
          ? 0
          : restoredEpoch.estimateTaskBytes(task.taskIndex, members.size());
    }
  }

  /**
   * Where a task stores its checkpoint, besides on its own worker.
   *
   * @param candidates live workers, preferred first, each in a different failure domain that is not
   *     the task's own; includes a few substitutes. In a cluster with one domain, each worker
   *     counts as a domain. With two live domains, all are in the other one
   * @param copyCount the copies that an acknowledgement needs, the task's own included
   */
  record HolderPolicy(List<WorkerEndpoint> candidates, int copyCount) {}

  /** Sent when a candidate fails or returns, or the number of live failure domains changes. */
  record UpdateHolders(TaskId task, HolderPolicy holders) implements TaskMessage {}

  /**
   * Makes a holder keep task {@code taskIndex} of a committed epoch applied in memory, as a
   * standby. Sent after each commit; a standby that receives none for a minute is dropped.
   *
   * @param isRescale whether the standby is the one that {@link PrepareRescale} has created
   * @param indexes the columns of each index of the view
   */
  record AdvanceStandby(
      long viewId,
      int taskIndex,
      CommittedEpoch epoch,
      boolean isRescale,
      List<List<SortKey>> indexes)
      implements TaskMessage, Request<StandbyStatus> {
    public AdvanceStandby(long viewId, int taskIndex, CommittedEpoch epoch, boolean isRescale) {
      this(viewId, taskIndex, epoch, isRescale, List.of());
    }

    public AdvanceStandby {
      epoch = epoch.toTaskEpoch();
    }
  }

  /**
   * Creates a standby for a task of the next term, which has another parallelism. It writes the
   * task's chain, from {@code firstSequence} on, and only a deployment of that task can use it. It
   * is never sent twice.
   */
  record PrepareRescale(Deploy deployment, long firstSequence)
      implements TaskMessage, Request<StandbyStatus> {}

  /**
   * @param isAccepted false if the worker has no such standby, usually for lack of memory
   * @param loadedEpoch the last epoch that the standby has applied, or 0
   * @param stepCount rises while it makes progress
   */
  record StandbyStatus(boolean isAccepted, long loadedEpoch, long stepCount)
      implements TaskMessage {
    public static final StandbyStatus REFUSED = new StandbyStatus(false, 0, 0);
  }

  /**
   * Asks a new standby's worker to warm up the view's code for {@code taskCount} tasks.
   *
   * @param input describes one task that reads all partitions; it is not deployed
   */
  record WarmUpView(Deploy input, int taskCount) implements TaskMessage {}

  record DropStandby(long viewId, int taskIndex, boolean isRescale) implements TaskMessage {}

  /** Stops the view's tasks of terms below {@code term}; {@code Long.MAX_VALUE} after a drop. */
  record FenceView(long viewId, long term) implements TaskMessage {}

  /**
   * Starts an epoch: the task reads {@code input}, and then emits the barrier. Epochs are
   * consecutive, and at most two are uncommitted.
   *
   * @param minRowLimit the task's row limit for this epoch is at least this
   * @param hasSubscribers whether the task should keep the recent changes of its result
   * @param unrecordedEpoch no change log reads an earlier epoch
   * @param freshness applies to the task from this barrier on
   * @param mayBeLast whether the view can become idle after this epoch, so that no barrier follows
   * @param indexes the columns of each index of the view
   * @param skippedOffsets no unread row before these end offsets passes the view's filters, and
   *     idle epochs can have committed them, so the task continues from there
   */
  record Barrier(
      TaskId task,
      long epoch,
      long timeMicros,
      long committedEpoch,
      EpochInput input,
      long minRowLimit,
      boolean hasSubscribers,
      long unrecordedEpoch,
      Freshness freshness,
      boolean mayBeLast,
      List<List<SortKey>> indexes,
      List<PartitionRange> skippedOffsets)
      implements TaskMessage {
    public Barrier(
        TaskId task, long epoch, long timeMicros, long committedEpoch, EpochInput input) {
      this(
          task,
          epoch,
          timeMicros,
          committedEpoch,
          input,
          0,
          false,
          Long.MAX_VALUE,
          Freshness.DEFAULT,
          false,
          List.of(),
          List.of());
    }

    /** Adds what is no part of the epoch's plan, and can differ when the barrier is repeated. */
    public Barrier withSettings(
        Map<Long, Integer> partitionCounts,
        long rowCount,
        boolean isSubscribed,
        long oldestEpoch,
        Freshness newFreshness,
        boolean canBeLast,
        List<List<SortKey>> newIndexes,
        List<PartitionRange> newSkippedOffsets) {
      return new Barrier(
          task,
          epoch,
          timeMicros,
          committedEpoch,
          partitionCounts.isEmpty() ? input : input.withPartitionCounts(partitionCounts),
          rowCount,
          isSubscribed,
          oldestEpoch,
          newFreshness,
          canBeLast,
          newIndexes,
          newSkippedOffsets);
    }
  }

  /**
   * The task's state at {@code epoch} is synced on its holders. Sent in epoch order, and again
   * after each registration while the worker does not know the epoch to be committed.
   *
   * @param offsets of the partitions that this task reads
   * @param busyMicros processing time that the task spent on the epoch
   * @param rowCount the rows that the task fetched from the log, up to its row limit
   * @param deltaBytes stored size of the chunks that the epoch added
   * @param diskIntervalMillis the time that those take at the view's share of a congested disk, or
   *     0
   * @param hasBacklog whether the task ended the epoch before the end of its input
   * @param unreadRanges the input of the barrier that the task left unread. An end offset is -1 if
   *     the task has not asked the log for it
   */
  record Acknowledge(
      TaskId task,
      long epoch,
      long timeMicros,
      List<PartitionRange> offsets,
      Checkpoint checkpoint,
      long busyMicros,
      long rowCount,
      long deltaBytes,
      long diskIntervalMillis,
      boolean hasBacklog,
      List<PartitionRange> unreadRanges,
      FailureReport failures)
      implements TaskMessage {}

  /**
   * Sent about once a second while a restore or an epoch takes longer than that, if it has advanced
   * or is waiting for the log or for holders, which a reset would not help.
   */
  record TaskProgress(TaskId task) implements TaskMessage {}

  /** The space that the worker's checkpoints and spilled pages may still take; can be negative. */
  record AvailableDisk(long byteCount) implements TaskMessage {
    /** Any view may take this much of the reserve, so that small and new views can commit. */
    public static final long MIN_VIEW_BYTES = 8 << 20;
  }

  enum FailureKind {
    /** The query fails on its data: suspend the view. */
    QUERY,
    /** Worker {@code peerNodeId} has not answered this worker for over a second. */
    PEER_UNREACHABLE,
    /** No reachable holder has a chunk of the restored epoch. */
    CHECKPOINT_UNAVAILABLE,
    /** The task does not fit its worker's memory or disk. */
    CAPACITY,
    /** This task, or all tasks together, exceed the view's own limit. */
    STATE_LIMIT,
    /** A failure of this worker, such as a disk error: reset, preferably elsewhere. */
    WORKER
  }

  /**
   * The task has stopped. Sent again after each registration until its term is fenced.
   *
   * @param requiredBytes for {@code MEMORY}, the size that the task had or would have had
   */
  record TaskFailed(
      TaskId task,
      FailureKind kind,
      SqlState sqlState,
      String error,
      @Nullable String peerNodeId,
      long requiredBytes)
      implements TaskMessage {
    public TaskFailed(
        TaskId task,
        FailureKind kind,
        SqlState sqlState,
        String error,
        @Nullable String peerNodeId) {
      this(task, kind, sqlState, error, peerNodeId, 0);
    }
  }

  /**
   * Part of a registration. A new leader repeats open barriers unchanged, so that one epoch never
   * has two times or inputs.
   *
   * @param openBarriers the received barriers that the worker does not know to be committed
   * @param isRebuilding whether the task was deployed with an empty state, although its view had
   *     committed an epoch
   */
  record RunningTask(TaskId task, List<Barrier> openBarriers, boolean isRebuilding) {
    /** A task that was deployed with its view's committed state. */
    public RunningTask(TaskId task, List<Barrier> openBarriers) {
      this(task, openBarriers, false);
    }
  }
}
