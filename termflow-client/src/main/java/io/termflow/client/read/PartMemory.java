package io.termflow.client.read;

import java.util.concurrent.CompletableFuture;

/** The memory of a {@link ChangeReader} that shares its process with many others. */
public interface PartMemory {
  /** Returns the expected size above which a part is divided. */
  long getMaxPartBytes();

  /**
   * Completes when the current part may buffer {@code byteCount}. Without that, it reads only one
   * short page.
   */
  CompletableFuture<?> awaitBytes(long byteCount);

  /**
   * Adds {@code byteCount} to the buffered size of the current part, or returns false if that
   * exceeds the part's credit. A negative {@code byteCount} releases, and always succeeds.
   */
  boolean tryReserveBytes(long byteCount);

  /** Returns the size that the next page of the current part may have. It never waits. */
  default long acquirePageCredit() {
    return Long.MAX_VALUE;
  }

  /** Returns a memory that charges {@code account}, and neither delays nor divides a part. */
  static PartMemory fromAccount(MemoryAccount account) {
    return new PartMemory() {
      @Override
      public long getMaxPartBytes() {
        return Integer.MAX_VALUE;
      }

      @Override
      public CompletableFuture<?> awaitBytes(long byteCount) {
        return CompletableFuture.completedFuture(null);
      }

      @Override
      public boolean tryReserveBytes(long byteCount) {
        account.reserveBytes(byteCount);
        return true;
      }
    };
  }
}
