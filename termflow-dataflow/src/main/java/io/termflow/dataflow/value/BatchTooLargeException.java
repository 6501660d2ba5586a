package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** The values that an expression computes for one batch exceed a limit; fewer rows may succeed. */
public final class BatchTooLargeException extends TermflowException {
  private static final long serialVersionUID = 1;

  BatchTooLargeException(String message) {
    super(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
  }
}
