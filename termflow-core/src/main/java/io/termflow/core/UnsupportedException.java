package io.termflow.core;

/** The refusal of a construct, with SQLSTATE 0A000 and the hint that a client shows below it. */
public final class UnsupportedException extends TermflowException {
  private static final long serialVersionUID = 1;

  private final String hint;

  /** {@code hint} says what to write instead; it is empty if nothing replaces the construct. */
  public UnsupportedException(String message, String hint) {
    super(SqlState.FEATURE_NOT_SUPPORTED, message);
    this.hint = hint;
  }

  public String getHint() {
    return hint;
  }
}
