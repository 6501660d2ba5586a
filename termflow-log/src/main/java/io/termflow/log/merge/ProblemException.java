package io.termflow.log.merge;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.protocol.message.LogMessage.MergeProblem;

/** Refuses an event before it has changed a row. */
final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final transient MergeProblem problem;

  ProblemException(MergeProblem.Kind kind, Origin origin, String message) {
    this(new MergeProblem(kind, origin.partition(), origin.offset(), -1, message));
  }

  ProblemException(MergeProblem problem) {
    super(problem.message(), null, false, false);
    this.problem = problem;
  }

  TermflowException toStatementError() {
    return new TermflowException(SqlState.INTEGRITY_CONSTRAINT_VIOLATION, problem.message());
  }
}
