package io.termflow.worker.task;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.TaskProgress;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.HashMap;
import java.util.Map;

/**
 * Watches one task while its view does not commit: reports progress to the coordinator, and finds a
 * member that this worker cannot reach. It counts ticks and not time, so a pause of this worker is
 * never attributed to a peer.
 */
final class StallMonitor {

  private static final int STALL_TICK_COUNT = 2;

  /** Long enough for a peer whose machine is saturated; the coordinator finds a dead one sooner. */
  private static final int UNREACHABLE_TICK_COUNT = 16;

  private static final int CHECKPOINT_TIMEOUT_TICK_COUNT = 60;

  private final WorkerServices services;
  private final Task task;

  /** By node id, the ticks since a member last answered a ping. */
  private final Map<String, Integer> silentTickCounts = new HashMap<>();

  private long lastCommittedEpoch = -1;
  private long lastStepCount;
  private int stalledTickCount;
  private long lastActivityCount;
  private int checkpointTickCount;

  StallMonitor(WorkerServices services, Task task) {
    this.services = services;
    this.task = task;
  }

  void handleTick() {
    boolean isPausing = task.isPausing();
    if (isPausing) {
      task.verifyCopiesIfDue();
    }
    if (task.isStopped() || isPausing || task.getCommittedEpoch() != lastCommittedEpoch) {
      lastCommittedEpoch = task.getCommittedEpoch();
      stalledTickCount = 0;
      checkpointTickCount = 0;
      silentTickCounts.clear();
      return;
    }
    if (++stalledTickCount < STALL_TICK_COUNT) {
      return;
    }
    if (stalledTickCount % 2 == 0
        && (task.getStepCount() != lastStepCount
            || task.isWaitingForStorage()
            || task.isEvaluating())) {
      lastStepCount = task.getStepCount();
      services.coordinatorOutput().accept(new TaskProgress(task.getDeployment().task()));
    }
    task.getDeployment().members().forEach(this::checkMember);
    checkCheckpointDeadline();
  }

  /** Moves the task off a worker whose disk hangs, or that reaches none of its holders. */
  private void checkCheckpointDeadline() {
    long activityCount = task.getStepCount() + task.getHolderResponseCount();
    if (activityCount != lastActivityCount || !task.isWaitingForCheckpoint()) {
      lastActivityCount = activityCount;
      checkpointTickCount = 0;
    } else if (++checkpointTickCount >= CHECKPOINT_TIMEOUT_TICK_COUNT) {
      task.failTask(
          FailureKind.WORKER,
          new TermflowException(
              SqlState.IO_ERROR,
              "the disk or the checkpoint holders of worker "
                  + services.peers().getOwnNodeId()
                  + " did not answer for "
                  + CHECKPOINT_TIMEOUT_TICK_COUNT * WorkerTiming.STALL_CHECK_INTERVAL.getMillis()
                  + " ms"),
          null);
    }
  }

  private void checkMember(WorkerEndpoint member) {
    if (member.nodeId().equals(services.peers().getOwnNodeId())) {
      return;
    }
    Connection connection = services.peers().getConnection(member);
    if (silentTickCounts.merge(member.nodeId(), 1, Integer::sum) > UNREACHABLE_TICK_COUNT) {
      connection.close();
      task.failTask(
          FailureKind.PEER_UNREACHABLE,
          new TermflowException(
              SqlState.CONNECTION_FAILURE,
              "worker "
                  + member.nodeId()
                  + " does not answer worker "
                  + services.peers().getOwnNodeId()),
          member.nodeId());
    } else {
      services
          .loop()
          .observe(
              connection.call(
                  new Message.Ping(),
                  WorkerTiming.STALL_CHECK_INTERVAL.getMillis() * UNREACHABLE_TICK_COUNT),
              _ -> silentTickCounts.remove(member.nodeId()),
              _ -> {});
    }
  }
}
