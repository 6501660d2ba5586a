package io.termflow.formats;

/** The limits on decoded input. docs/clients.md lists them. */
public final class InputLimits {
  public static final int MAX_COPY_ROW_BYTES = 16 << 20;

  /** The decoded size of one atomic write; it must fit in one message to a log server. */
  public static final long MAX_WRITE_BYTES = 192L << 20;

  /** Parsed rows are in arrays of up to twice their size, and are held with their encoding. */
  public static final int WRITTEN_ROW_COPY_COUNT = 3;

  private InputLimits() {}
}
