package io.termflow.frontend.events;

import io.termflow.frontend.limits.Limits;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Disconnects HTTP clients that accept no output. The JDK's server can only limit the duration of a
 * whole response, and closes a connection whose writing thread is interrupted. Thread-safe.
 */
public final class WriteTimeouts implements AutoCloseable {
  private static final long CHECK_INTERVAL_MILLIS = 500;
  private static final long NOT_WRITING = Long.MIN_VALUE;

  /** Writes to the client. */
  public interface Write {
    void run() throws IOException;
  }

  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("http-timeouts").factory());

  public WriteTimeouts() {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> watches.forEach(Watch::interruptIfExpired),
            CHECK_INTERVAL_MILLIS,
            CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Watches the writes of the calling thread. */
  public Watch createWatch() {
    Watch watch = new Watch();
    watches.add(watch);
    return watch;
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  /** The writes of one response. */
  public final class Watch implements AutoCloseable {
    private final Thread thread = Thread.currentThread();
    private volatile long timeoutMillis = Limits.SEND_TIMEOUT_MILLIS;
    private volatile long writeStartNanos = NOT_WRITING;

    private Watch() {}

    public void runWrite(Write write) throws IOException {
      writeStartNanos = System.nanoTime();
      try {
        write.run();
      } finally {
        writeStartNanos = NOT_WRITING;
      }
    }

    /** For a terminated session. May be called from any thread. */
    void shortenTimeout() {
      timeoutMillis = Limits.TERMINATION_TIMEOUT_MILLIS;
      interruptIfExpired();
    }

    private void interruptIfExpired() {
      long startNanos = writeStartNanos;
      if (startNanos != NOT_WRITING
          && (System.nanoTime() - startNanos) / 1_000_000 > timeoutMillis) {
        thread.interrupt();
      }
    }

    @Override
    public void close() {
      watches.remove(this);
    }
  }
}
