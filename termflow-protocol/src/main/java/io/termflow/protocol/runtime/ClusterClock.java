package io.termflow.protocol.runtime;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.TimeBounds;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * One node's estimate of the cluster's time. It runs on the monotonic clock, and moves only as far
 * as new bounds require. While the machine's own clock agrees, it is that clock. Thread-safe.
 */
public final class ClusterClock {
  private final EventLoop loop;
  private final SteadyClock localClock;
  private long offsetMicros;
  private boolean isSynchronized;

  public ClusterClock(EventLoop loop) {
    this(loop, new SteadyClock(loop));
  }

  public ClusterClock(EventLoop loop, SteadyClock localClock) {
    this.loop = loop;
    this.localClock = localClock;
    offsetMicros = localClock.readTime().timeMicros() - loop.getMonotonicMillis() * 1000;
  }

  public SteadyClock getLocalClock() {
    return localClock;
  }

  public synchronized long getMicros() {
    long localMicros = localClock.readTime().timeMicros();
    long estimatedMicros = loop.getMonotonicMillis() * 1000 + offsetMicros;
    return Math.abs(localMicros - estimatedMicros) <= SteadyClock.TOLERANCE_MICROS
        ? localMicros
        : estimatedMicros;
  }

  /** Returns whether the estimate has ever had an upper bound. */
  public synchronized boolean isSynchronized() {
    return isSynchronized;
  }

  /** {@code bounds} held at some instant since the monotonic time {@code sinceMillis}. */
  public synchronized void applyBounds(TimeBounds bounds, long sinceMillis) {
    long nowMillis = loop.getMonotonicMillis();
    long latestMicros = bounds.latestMicros() + (nowMillis - sinceMillis) * 1000;
    offsetMicros =
        Math.clamp(nowMillis * 1000 + offsetMicros, bounds.earliestMicros(), latestMicros)
            - nowMillis * 1000;
    isSynchronized |= bounds.latestMicros() != TimeBounds.UNBOUNDED;
  }

  /** Returns this clock's loop, with this clock in place of the machine's wall clock. */
  public EventLoop createLoop() {
    return new EventLoop() {
      @Override
      public long getWallMicros() {
        return getMicros();
      }

      @Override
      public long getMonotonicMillis() {
        return loop.getMonotonicMillis();
      }

      @Override
      public RandomGenerator getRandom() {
        return loop.getRandom();
      }

      @Override
      public Timer schedule(long delayMillis, Runnable action) {
        return loop.schedule(delayMillis, action);
      }

      @Override
      public <T> CompletableFuture<T> runBlocking(Callable<T> operation) {
        return loop.runBlocking(operation);
      }

      @Override
      public Connection connect(Address address, Connection.Handler handler) {
        return loop.connect(address, handler);
      }

      @Override
      public void execute(Runnable action) {
        loop.execute(action);
      }
    };
  }
}
