package io.termflow.cli.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for the reads and writes of objects that run on other threads. */
final class Transfers {
  private Transfers() {}

  /** Throws the failure of {@code transfer} itself. */
  static <T> T awaitResult(Future<T> transfer) throws IOException {
    try {
      return transfer.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during the transfer of an object");
    } catch (ExecutionException failure) {
      switch (failure.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IOException(failure);
      }
    }
  }
}
