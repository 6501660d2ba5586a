package io.termflow.connector.sink;

import static java.util.Objects.requireNonNull;

/** A retry cannot succeed until a user has removed the cause, and has resumed the sink. */
public final class SinkStoppedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code message} names the cause and the way to continue. */
  public SinkStoppedException(String message) {
    super(message, null, false, false);
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
