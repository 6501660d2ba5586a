package io.termflow.frontend.session;

/** The running simple query, or the messages of the extended protocol up to the next Sync. */
public interface StatementBatch {
  /**
   * Returns whether no statement follows the running one. It can wait for the client's next
   * message.
   */
  boolean isLastStatement();

  /** Like {@link #isLastStatement}, but returns false instead of waiting. */
  boolean isKnownLastStatement();

  boolean isFirstStatement();

  /**
   * Stops withholding the responses of the earlier statements. Throws the error of the first one
   * that fails.
   */
  void releaseResponses();

  /** Commits the implicit transaction of {@code session}, and then releases the responses. */
  void commitWrites(Session session);
}
