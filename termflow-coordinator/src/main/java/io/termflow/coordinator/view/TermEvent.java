package io.termflow.coordinator.view;

import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import org.jspecify.annotations.Nullable;

/** An input of a {@link TermController}. */
sealed interface TermEvent {
  /** The task's worker has a session; {@code task} is null if it does not run the task. */
  record MemberReported(int taskIndex, @Nullable RunningTask task) implements TermEvent {}

  /** The view's timer fired, or a client waits for its input. */
  record EpochDue() implements TermEvent {}

  /** Like {@link EpochDue}, but it starts no epoch. */
  record ProgressCheckDue() implements TermEvent {}

  /** A message from the worker that runs the task that it names, in any term. */
  record TaskAcknowledged(Acknowledge acknowledgement) implements TermEvent {}

  record TaskAdvanced(TaskId task) implements TermEvent {}

  record TaskStopped(TaskFailed failure) implements TermEvent {}

  /**
   * The replicated state has applied the commit that the controller proposed last but not yet saw.
   */
  record CommitDecided(boolean isAccepted) implements TermEvent {}

  /** A reason outside the term, such as the death of a member, ends it. */
  record ResetRequired(String cause) implements TermEvent {}
}
