package io.termflow.connector.postgres.source;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** The driver could not allocate one message of the stream, whose table is therefore unknown. */
final class MessageTooLargeException extends TermflowException {
  private static final long serialVersionUID = 1;

  MessageTooLargeException(long transactionLsn) {
    super(
        SqlState.OUT_OF_MEMORY,
        "a row of the transaction at "
            + SlotPosition.formatLsn(transactionLsn)
            + " does not fit in the frontend's memory");
  }
}
