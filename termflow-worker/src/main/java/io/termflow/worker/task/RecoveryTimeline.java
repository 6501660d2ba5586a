package io.termflow.worker.task;

import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.runtime.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs one line with the durations of a task's recovery, when it has caught up. */
final class RecoveryTimeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryTimeline.class);

  /** A longer recovery is bounded by its own work, and must not delay the other views further. */
  private static final long MAX_URGENT_MILLIS = 1000;

  private final EventLoop loop;
  private final Deploy deployment;
  private final long startMillis;
  private final RestoreMode mode;
  private long restoredBytes;
  private long restoreEndMillis;
  private long epochEndMillis = -1;
  private long acknowledgementMillis;
  private long busyMicros;
  private int epochCount;
  private boolean isFinished;

  RecoveryTimeline(EventLoop loop, Deploy deployment, RestoreMode mode) {
    this.mode = mode;
    this.loop = loop;
    this.deployment = deployment;
    startMillis = loop.getMonotonicMillis();
    isFinished = mode instanceof RestoreMode.NewView;
  }

  boolean isRecoveryUrgent() {
    return !isFinished && getElapsedMillis() < MAX_URGENT_MILLIS;
  }

  void recordRestore(TaskState state) {
    restoredBytes = state.getProgram().getStateBytes();
    restoreEndMillis = getElapsedMillis();
  }

  void recordEpoch() {
    if (epochEndMillis < 0) {
      epochEndMillis = getElapsedMillis();
    }
  }

  void recordAcknowledgement(Acknowledge acknowledgement) {
    if (isFinished) {
      return;
    }
    if (epochCount++ == 0) {
      acknowledgementMillis = getElapsedMillis();
      busyMicros = acknowledgement.busyMicros();
    }
    isFinished = !acknowledgement.hasBacklog();
    if (isFinished) {
      LOGGER.info(
          "view {} term {}: task {} recovered {} MiB by {}: restore {} ms, first epoch {} ms, its checkpoint {} ms, busy for {} ms of these; caught up after {} ms and {} epochs",
          deployment.viewName(),
          deployment.task().term(),
          deployment.task().taskIndex(),
          restoredBytes >> 20,
          mode.getName(),
          restoreEndMillis,
          epochEndMillis - restoreEndMillis,
          acknowledgementMillis - epochEndMillis,
          busyMicros / 1000,
          getElapsedMillis(),
          epochCount);
    }
  }

  private long getElapsedMillis() {
    return loop.getMonotonicMillis() - startMillis;
  }
}
