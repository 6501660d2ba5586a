package io.termflow.dataflow.paging;

/**
 * The temporary file of a {@link BufferPool}. Its content need not survive the process. Calls
 * block, and report failures as {@link io.termflow.core.TermflowException}.
 */
public interface SpillFile {
  byte[] readBytes(long position, int length);

  /** Hints that a range will be read soon, without waiting for it. */
  default void prefetchRange(long position, int length) {}

  /** Writes {@code bytes[0..length)}, possibly beyond the end of the file. */
  void writeBytes(long position, byte[] bytes, int length);

  /** Discards the bytes from {@code size} on, if there are any. */
  void truncateFile(long size);
}
