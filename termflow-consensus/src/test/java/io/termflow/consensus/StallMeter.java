package io.termflow.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures the longest interval in which a thread could not run and sync a file. */
final class StallMeter implements AutoCloseable {
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private long lastSyncNanos = System.nanoTime();
  private volatile long maxStallNanos;

  StallMeter(Path file) {
    var _ = executor.scheduleWithFixedDelay(() -> syncFile(file), 0, 5, TimeUnit.MILLISECONDS);
  }

  private void syncFile(Path file) {
    try {
      Files.write(file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - lastSyncNanos > maxStallNanos) {
      maxStallNanos = nowNanos - lastSyncNanos;
    }
    lastSyncNanos = nowNanos;
  }

  long getMaxStallMillis() {
    return TimeUnit.NANOSECONDS.toMillis(maxStallNanos);
  }

  @Override
  public void close() {
    executor.close();
  }
}
