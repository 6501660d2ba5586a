package io.termflow.frontend.write;

import io.termflow.core.TermflowException;

/** A statement exceeds a limit only together with the earlier writes of its transaction. */
public final class TransactionLimitException extends TermflowException {
  private static final long serialVersionUID = 1;

  TransactionLimitException(TermflowException cause) {
    super(cause.getSqlState(), cause.getMessage(), cause);
  }
}
