package io.termflow.client.read;

/** Receives the size of the rows that a read buffers. */
public interface MemoryAccount {
  /** For reads whose size is bounded in another way. */
  MemoryAccount UNLIMITED = _ -> {};

  /** {@code byteCount} is negative to release memory. A thrown exception fails the read. */
  void reserveBytes(long byteCount);
}
