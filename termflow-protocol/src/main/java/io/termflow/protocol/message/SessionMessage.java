package io.termflow.protocol.message;

import java.util.List;

/** Requests from one frontend to another about the sessions of its clients. */
public sealed interface SessionMessage extends Message {
  /**
   * Returns up to {@code maxCount} sessions, in the order of their pids, from {@code firstPid} on.
   */
  record ListSessions(int firstPid, int maxCount) implements SessionMessage, Request<Sessions> {}

  record Sessions(List<SessionStatus> sessions) implements SessionMessage {}

  /**
   * A row of pg_stat_activity. A time is 0 if it is absent.
   *
   * @param roleId of the role that logged in
   */
  record SessionStatus(
      int pid,
      String nodeId,
      long roleId,
      String applicationName,
      String clientAddress,
      int clientPort,
      long startMicros,
      long transactionStartMicros,
      long queryStartMicros,
      long stateChangeMicros,
      String state,
      String query,
      String backendType) {}

  /**
   * Cancels a session's statement, or with {@code terminates} ends the session. The sender has
   * checked the privileges. {@code startMicros} excludes a later session with the same pid.
   */
  record SignalSession(int pid, long startMicros, boolean terminates)
      implements SessionMessage, Request<Done> {}

  /** Forwards a client's CancelRequest, which has no effect unless {@code secretKey} matches. */
  record CancelStatement(int pid, int secretKey) implements SessionMessage, Request<Done> {}
}
