package io.termflow.client.read;

/** Receives the size of the rows that a read buffers. */
public interface MemoryAccount {
  /** For reads whose size is bounded in another way. */
  MemoryAccount UNLIMITED = _ -> {};

  /** {@code byteCount} is negative to release memory. A thrown exception fails the read. */
  void reserveBytes(long byteCount);

  /** Returns the size that the page of the next request may have. */
  default long acquirePageCredit() {
    return Long.MAX_VALUE;
  }

  /** A page of {@code byteCount} has exceeded its credit and was not sent, so the read fails. */
  default void recordRefusedPage(long byteCount) {}
}
