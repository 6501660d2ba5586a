package io.termflow.connector.source;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/**
 * The log has refused a write, which the source must repeat within its lower {@link WriteLimit}.
 */
public final class WriteTooLargeException extends TermflowException {
  private static final long serialVersionUID = 1;

  WriteTooLargeException(TermflowException refusal) {
    super(SqlState.CANNOT_CONNECT_NOW, refusal.getMessage(), refusal);
  }
}
