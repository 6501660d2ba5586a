package io.termflow.log.index;

import io.termflow.core.TermflowException;

/** This server cannot read the log at {@code offset}. The index can continue with another copy. */
public final class UnreadableLogException extends TermflowException {
  private static final long serialVersionUID = 1;

  private final long offset;

  UnreadableLogException(long offset, TermflowException cause) {
    super(cause.getSqlState(), cause.getMessage(), cause);
    this.offset = offset;
  }

  public long getOffset() {
    return offset;
  }
}
