package io.termflow.frontend.write;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.StatementNode;
import java.util.function.Supplier;

/** Replaces an error that means "not applied" by 40003 where a change may have been applied. */
public final class UnknownOutcomes {
  private UnknownOutcomes() {}

  /** {@code description} tells the client what may have been applied. */
  public static TermflowException createError(String description, TermflowException cause) {
    return new TermflowException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN, description + ": " + cause.getMessage(), cause);
  }

  /**
   * Runs {@code action}, which applies {@code node}. The log client reports the outcome of a write
   * itself. A catalog change takes several requests, and an unanswered one can still be applied.
   */
  public static <T> T applyStatement(StatementNode node, Supplier<T> action) {
    try {
      return action.get();
    } catch (TermflowException failure) {
      throw convertFailure(node, failure);
    }
  }

  /** Returns the error to report for a {@code failure} while {@code node} was being applied. */
  public static TermflowException convertFailure(StatementNode node, TermflowException failure) {
    SqlState state = failure.getSqlState();
    boolean isUnanswered = state.isRetryable() && !state.getCode().startsWith("40");
    boolean isUnknown =
        switch (node) {
          case StatementNode.Query _,
              StatementNode.CopyTo _,
              StatementNode.Subscribe _,
              StatementNode.DeclareCursor _,
              StatementNode.Truncate _,
              StatementNode.Explain _,
              StatementNode.ExplainView _,
              StatementNode.Insert _,
              StatementNode.Update _,
              StatementNode.Delete _,
              StatementNode.CopyFrom _ ->
              false;
          // A change of parallelism continues after its statement is canceled.
          case StatementNode.AlterRelation _ -> isUnanswered || state == SqlState.QUERY_CANCELED;
          default -> isUnanswered;
        };
    return isUnknown ? createError("the statement may have been applied", failure) : failure;
  }
}
