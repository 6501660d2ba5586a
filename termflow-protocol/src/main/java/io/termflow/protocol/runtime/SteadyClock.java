package io.termflow.protocol.runtime;

import io.termflow.protocol.model.ClockReading;
import org.jspecify.annotations.Nullable;

/**
 * The machine's wall clock without its brief errors. After a step, it continues on the monotonic
 * clock until the new setting has lasted {@link #CONFIRMATION_MILLIS}. A late time can be repaired
 * and an early one cannot, so a step back only has to last as long as the old setting. Thread-safe.
 */
public final class SteadyClock {
  /** Clocks that differ by at most this much agree, and a smaller step is followed at once. */
  public static final long TOLERANCE_MICROS = 500_000;

  public static final long CONFIRMATION_MILLIS = 300_000;

  /**
   * The wall clock has been {@code offsetMicros} ahead of the monotonic one since {@code
   * startMillis}.
   */
  private record Setting(long offsetMicros, long startMillis) {
    boolean agreesWith(long otherOffsetMicros) {
      return Math.abs(otherOffsetMicros - offsetMicros) <= TOLERANCE_MICROS;
    }
  }

  private final EventLoop loop;
  private Setting accepted;
  private @Nullable Setting candidate;

  /** The setting before a step back that is not confirmed yet. A return to it counts at once. */
  private @Nullable Setting previous;

  public SteadyClock(EventLoop loop) {
    this.loop = loop;
    long nowMillis = loop.getMonotonicMillis();
    accepted = new Setting(loop.getWallMicros() - nowMillis * 1000, nowMillis);
  }

  public synchronized ClockReading readTime() {
    long nowMillis = loop.getMonotonicMillis();
    long offsetMicros = loop.getWallMicros() - nowMillis * 1000;
    if (nowMillis - accepted.startMillis() >= CONFIRMATION_MILLIS) {
      previous = null;
    }
    if (accepted.agreesWith(offsetMicros)) {
      accepted = new Setting(offsetMicros, accepted.startMillis());
      candidate = null;
    } else if (previous != null && previous.agreesWith(offsetMicros)) {
      accepted = new Setting(offsetMicros, nowMillis);
      previous = null;
      candidate = null;
    } else if (candidate == null || !candidate.agreesWith(offsetMicros)) {
      candidate = new Setting(offsetMicros, nowMillis);
    } else if (nowMillis - candidate.startMillis() >= getConfirmationMillis(candidate)) {
      previous = previous == null ? accepted : previous;
      accepted = candidate;
      candidate = null;
    }

    return new ClockReading(
        nowMillis * 1000 + accepted.offsetMicros(), nowMillis - accepted.startMillis());
  }

  private long getConfirmationMillis(Setting next) {
    return next.offsetMicros() > accepted.offsetMicros()
        ? CONFIRMATION_MILLIS
        : Math.min(CONFIRMATION_MILLIS, next.startMillis() - accepted.startMillis());
  }
}
