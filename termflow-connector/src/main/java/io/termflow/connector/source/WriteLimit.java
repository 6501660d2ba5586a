package io.termflow.connector.source;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.time.Duration;

/**
 * The most changes in one write of a source. A small change can replace a large row, so only the
 * log's refusal shows that a write is too large. Any thread may call its methods.
 */
public final class WriteLimit {
  private static final int FIRST_LIMIT = 4096;
  private static final int STEP_FACTOR = 8;
  private static final Duration RAISE_INTERVAL = Duration.ofSeconds(10);

  private volatile int maxChangeCount = Integer.MAX_VALUE;
  private long lastChangeNanos;

  public int getMaxChangeCount() {
    return maxChangeCount;
  }

  static boolean isTooLarge(TermflowException failure) {
    return failure.getSqlState() == SqlState.OUT_OF_MEMORY
        || failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
  }

  /** Returns false if writes already have only one change. */
  synchronized boolean tryLower() {
    int previous = maxChangeCount;
    maxChangeCount = Math.clamp(previous / STEP_FACTOR, 1, FIRST_LIMIT);
    lastChangeNanos = System.nanoTime();
    return previous > 1;
  }

  /** Follows a transaction whose writes have all succeeded. */
  public synchronized void recordSuccess() {
    if (System.nanoTime() - lastChangeNanos >= RAISE_INTERVAL.toNanos()) {
      maxChangeCount =
          maxChangeCount >= FIRST_LIMIT ? Integer.MAX_VALUE : maxChangeCount * STEP_FACTOR;
      lastChangeNanos = System.nanoTime();
    }
  }
}
