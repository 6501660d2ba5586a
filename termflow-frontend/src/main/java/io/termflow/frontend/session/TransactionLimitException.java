package io.termflow.frontend.session;

import io.termflow.core.TermflowException;

/** A statement exceeds a limit only together with the earlier writes of its transaction. */
final class TransactionLimitException extends TermflowException {
  private static final long serialVersionUID = 1;

  TransactionLimitException(TermflowException cause) {
    super(cause.getSqlState(), cause.getMessage(), cause);
  }
}
