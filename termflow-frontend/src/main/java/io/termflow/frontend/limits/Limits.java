package io.termflow.frontend.limits;

import io.termflow.formats.InputLimits;

/** The limits on what one client can send or hold. docs/clients.md lists them. */
public final class Limits {
  /** Sockets that are not sessions yet. Further clients wait in the listener's backlog. */
  public static final int MAX_PENDING_CONNECTIONS = 1500;

  public static final int MAX_STARTUP_BYTES = 10_000;
  public static final int STARTUP_TIMEOUT_MILLIS = 10_000;

  /** Applies to every message except CopyData, so to statement text and to parameter values. */
  public static final int MAX_MESSAGE_BYTES = 16 << 20;

  public static final long MAX_WRITE_BYTES = InputLimits.MAX_WRITE_BYTES;

  /** For how long a client may accept no output while a result is being sent. */
  public static final int SEND_TIMEOUT_MILLIS = 60_000;

  /** Replaces {@link #SEND_TIMEOUT_MILLIS} once a session is terminated. */
  public static final int TERMINATION_TIMEOUT_MILLIS = 500;

  public static final int MAX_PREPARED_STATEMENTS = 10_000;
  public static final int MAX_PORTALS = 100;
  public static final int MAX_SETTINGS_LENGTH = 64 << 10;

  public static final int MAX_ARRAY_ELEMENTS = 100_000;

  private Limits() {}
}
