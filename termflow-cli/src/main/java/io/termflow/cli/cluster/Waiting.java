package io.termflow.cli.cluster;

import io.termflow.cli.command.CommandException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Blocking waits, for commands and tests. */
public final class Waiting {
  private Waiting() {}

  /**
   * Tests {@code condition} every {@code interval}. Returns false if {@code timeout} passes first.
   */
  public static boolean waitUntil(Duration timeout, Duration interval, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      sleepFor(interval);
    }
    return true;
  }

  public static void sleepFor(Duration duration) {
    sleepUntil(System.nanoTime() + duration.toNanos());
  }

  /**
   * Returns at {@code deadlineNanos} of {@link System#nanoTime}; fails if the thread is
   * interrupted.
   */
  public static void sleepUntil(long deadlineNanos) {
    for (long remaining = deadlineNanos - System.nanoTime();
        remaining > 0;
        remaining = deadlineNanos - System.nanoTime()) {
      LockSupport.parkNanos(remaining);
      CommandException.check(
          !Thread.currentThread().isInterrupted(), "the command was interrupted");
    }
  }
}
