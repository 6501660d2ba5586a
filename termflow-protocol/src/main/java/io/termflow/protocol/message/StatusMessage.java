package io.termflow.protocol.message;

import io.termflow.dataflow.operator.RowDescriber;
import io.termflow.dataflow.task.NodeStatistics;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Requests for the dashboard and the metrics. Nodes send nothing of this unless they are asked. */
public sealed interface StatusMessage extends Message {
  /** To the coordinator leader. */
  record GetClusterProgress() implements StatusMessage, Request<ClusterProgress> {}

  /**
   * {@code views} is in the order of {@code status.views()}; {@code wallMicros} is the leader's.
   */
  record ClusterProgress(
      long wallMicros,
      long catalogVersion,
      MembershipMessage.ClusterStatus status,
      List<ViewProgress> views,
      ClusterHistory history)
      implements StatusMessage {}

  /**
   * @param removedResets the resets of dropped and replaced views
   * @param deathMicros by node id, when the node was last declared dead
   * @param firstViewIds by the id of a replacement, the id of the first view that it succeeds
   */
  record ClusterHistory(
      List<MembershipMessage.ResetStatus> removedResets,
      Map<String, Long> deathMicros,
      Map<Long, Long> firstViewIds) {}

  /**
   * @param commitMicros from the barrier to the commit of the latest epoch; 0 if it is unknown
   * @param busyFraction the share of time in which the busiest task computes
   * @param busyCores the sum of that share over all tasks
   * @param committedOffsets by input, the sum of the committed end offsets of its partitions
   * @param laggingInput the upstream view that accounts for most of the staleness
   */
  record ViewProgress(
      long commitMicros,
      double busyFraction,
      double busyCores,
      Map<Long, Long> committedOffsets,
      @Nullable OpenBarrier barrier,
      @Nullable String laggingInput,
      List<RowDescriber.Description> failedRows) {}

  /** The oldest uncommitted epoch; {@code pendingTasks} have not acknowledged it. */
  record OpenBarrier(long epoch, long startMicros, List<Integer> pendingTasks) {}

  /** To a worker. */
  record GetTaskActivity(TaskMessage.TaskId task) implements StatusMessage, Request<TaskActivity> {}

  /** To a worker. */
  record ProfileTask(TaskMessage.TaskId task) implements StatusMessage, Request<TaskProfile> {}

  /** {@code nodes} is in the plan's pre-order, and empty if the worker does not run the task. */
  record TaskProfile(long monotonicMillis, long stateBytes, List<NodeStatistics> nodes)
      implements StatusMessage {}

  enum TaskPhase {
    ABSENT,
    STOPPED,
    RESTORING,
    READING_LOG,
    READING_VIEW,
    AWAITING_EXCHANGE,
    COMPUTING,
    WRITING_CHECKPOINT,
    IDLE
  }

  /** What a task does for its oldest unacknowledged epoch. */
  record TaskActivity(TaskPhase phase, @Nullable AwaitedExchange exchange)
      implements StatusMessage {}

  /** Exchanges are numbered in the plan's post-order. {@code sourceTasks} owe their barriers. */
  record AwaitedExchange(int exchangeIndex, List<Integer> sourceTasks) {}

  /** Answered by the transport of any node. */
  record GetProcessUsage() implements StatusMessage, Request<ProcessUsage> {}

  /**
   * Totals since the process or its machine started, except for the memory.
   *
   * @param memoryBytes the resident memory that no file backs
   * @param sentBytes the messages to other nodes, without Raft traffic
   * @param interfaceSentBytes all traffic of the network interface on which the node answers
   * @param reservedBytes by consumer, the use of the memory budget of {@code budgetBytes}
   */
  record ProcessUsage(
      long cpuMillis,
      long memoryBytes,
      long sentBytes,
      long interfaceSentBytes,
      long budgetBytes,
      Map<String, Long> reservedBytes)
      implements StatusMessage {}

  /** To a worker or log server. */
  record GetDiskUsage() implements StatusMessage, Request<DiskUsage> {}

  record DiskUsage(long usedBytes, long freeBytes) implements StatusMessage {}
}
