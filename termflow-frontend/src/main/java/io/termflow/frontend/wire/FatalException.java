package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** A failure that ends the client's connection. */
final class FatalException extends TermflowException {
  private static final long serialVersionUID = 1;

  FatalException(SqlState sqlState, String message) {
    super(sqlState, message);
  }
}
