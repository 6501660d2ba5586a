package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** The running simple query, or the messages of the extended protocol up to the next Sync. */
public interface StatementBatch {
  /** Returns the error after which the batch runs its statements again, if it still can. */
  static TermflowException createConflictError() {
    return new TermflowException(
        SqlState.WRITE_CONFLICT, "could not serialize access due to a concurrent write");
  }

  /**
   * Returns whether no statement follows the running one. It can wait for the client's next
   * message.
   */
  boolean isLastStatement();

  /** Like {@link #isLastStatement}, but returns false instead of waiting. */
  boolean isKnownLastStatement();

  boolean isFirstStatement();

  /**
   * Starts a {@link Speculation} if the client has seen nothing of the transaction. A commit, a
   * release or a write conflict ends it.
   */
  boolean tryStartSpeculation();

  boolean isSpeculating();

  /**
   * Stops withholding the responses of the earlier statements. Throws the error of the first one
   * that fails.
   */
  void releaseResponses();

  /** Runs {@code commit}, again after a conflict if it can, and then releases the responses. */
  void commitChanges(Session session, Runnable commit);
}
