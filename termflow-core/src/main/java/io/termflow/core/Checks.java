package io.termflow.core;

/** Invariant checks that stay enabled in production. */
public final class Checks {
  private Checks() {}

  /** Throws an internal error with {@code message} unless {@code condition} holds. */
  public static void checkState(boolean condition, String message) {
    if (!condition) {
      throw new TermflowException(SqlState.INTERNAL_ERROR, message);
    }
  }
}
