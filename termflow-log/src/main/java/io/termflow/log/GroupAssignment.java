package io.termflow.log;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.LogAssignment;
import io.termflow.protocol.model.EntryPosition;
import org.jspecify.annotations.Nullable;

/** What the coordinator has told this process about its log group. Thread-safe. */
final class GroupAssignment {
  private final boolean hasSession;
  private volatile int group = LogAssignment.NONE.group();
  private volatile @Nullable EntryPosition recordedPosition;
  private volatile boolean isRecordIndependent;
  private volatile @Nullable Long recordedHistoryId;

  /** A server without a session accepts the requests for any group. */
  GroupAssignment(boolean hasSession) {
    this.hasSession = hasSession;
    recordedPosition = hasSession ? null : EntryPosition.NONE;
  }

  /** A removed group keeps its id, because its seals redirect the clients. */
  void updateAssignment(LogAssignment assignment) {
    if (assignment.group() != LogAssignment.NONE.group()) {
      group = assignment.group();
    }
    isRecordIndependent = assignment.isRecordIndependent();
    recordedHistoryId = assignment.findHistoryId();
    recordedPosition = assignment.recordedPosition();
  }

  boolean isRegistered() {
    return recordedPosition != null;
  }

  boolean isRecordIndependent() {
    return isRecordIndependent;
  }

  /** Returns null before the first registration. */
  @Nullable EntryPosition getRecordedPosition() {
    return recordedPosition;
  }

  /** Returns null while the group may begin a new history. */
  @Nullable Long getRecordedHistoryId() {
    return recordedHistoryId;
  }

  /** The error is retryable, because either the client's layout or this assignment is outdated. */
  void checkGroup(int expectedGroup) {
    if (hasSession && expectedGroup != group) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "the log server is not registered as a member of log group " + expectedGroup);
    }
  }
}
