package io.termflow.worker.runtime;

import io.termflow.client.read.PartMemory;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the rows of input views that all tasks of a worker are reading or have yet to process.
 * After a reset of a view, each task of each dependent reads a whole epoch of it twice.
 *
 * <p>Large parts are admitted in order. An account that waits for its input or for other tasks does
 * not count towards the usual limit, because those may need a later part to go on.
 */
public final class ViewInputMemory {
  /** Parts of this size never wait, so that views which catch up do not delay light views. */
  private static final long SMALL_PART_BYTES = 256 << 10;

  private record Waiter(Account account, long byteCount, CompletableFuture<Boolean> admission) {}

  private final EventLoop loop;
  private final Budget budget;
  private final long maxPartBytes;
  private final long maxActiveBytes;
  private final long maxTotalBytes;

  /** The accounts that have any bytes. */
  private final Set<Account> accounts = new LinkedHashSet<>();

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long totalBytes;
  private boolean isPolling;

  public ViewInputMemory(EventLoop loop, Budget budget, long memoryBytes) {
    this.loop = loop;
    this.budget = budget;
    maxPartBytes = memoryBytes / 64;
    maxActiveBytes = memoryBytes / 16;
    maxTotalBytes = memoryBytes / 6;
  }

  /** {@code onEvicted} must close the account: its task has blocked the others for too long. */
  public Account openAccount(Runnable onEvicted) {
    return new Account(onEvicted);
  }

  private void admitWaiters() {
    isPolling = true;
    while (!waiters.isEmpty() && canAdmit(waiters.element().byteCount())) {
      Waiter waiter = waiters.remove();
      waiter.account().setAdmittedBytes(waiter.byteCount());
      waiter.admission().complete(true);
    }
    if (!waiters.isEmpty()) {
      evictStalledAccount();
    }
    isPolling = !waiters.isEmpty();
    if (isPolling) {
      loop.schedule(WorkerTiming.MEMORY_POLL_INTERVAL.getMillis(), this::admitWaiters);
    }
  }

  private boolean canAdmit(long byteCount) {
    long activeBytes =
        accounts.stream()
            .filter(account -> !account.isIdleFor(WorkerTiming.INPUT_IDLE_TIMEOUT))
            .mapToLong(Account::getBytes)
            .sum();
    return activeBytes + byteCount <= maxActiveBytes && totalBytes + byteCount <= maxTotalBytes;
  }

  private void evictStalledAccount() {
    if (totalBytes + waiters.element().byteCount() > maxTotalBytes) {
      accounts.stream()
          .filter(
              account ->
                  account.bufferedBytes > 0 && account.isIdleFor(WorkerTiming.MAX_INPUT_STALL))
          .max(Comparator.comparingLong(Account::getBytes))
          .ifPresent(account -> account.onEvicted.run());
    }
  }

  /** One task's part that is being read, and its earlier parts that are still buffered. */
  public final class Account implements PartMemory {
    private final Runnable onEvicted;
    private final Reservation reservation = budget.createReservation("view inputs");
    private long admittedBytes;
    private long receivedBytes;
    private long bufferedBytes;
    private long activityMillis;

    private Account(Runnable onEvicted) {
      this.onEvicted = onEvicted;
    }

    @Override
    public long getMaxPartBytes() {
      return maxPartBytes;
    }

    @Override
    public CompletableFuture<?> awaitBytes(long byteCount) {
      if (byteCount <= Math.max(SMALL_PART_BYTES, admittedBytes)) {
        return CompletableFuture.completedFuture(null);
      }
      // A waiter that kept its earlier admission could block the waiters before it.
      setAdmittedBytes(0);
      Waiter waiter = new Waiter(this, byteCount, new CompletableFuture<>());
      waiters.add(waiter);
      if (!isPolling) {
        admitWaiters();
      }
      return waiter.admission();
    }

    @Override
    public void reserveBytes(long byteCount) {
      receivedBytes += byteCount;
      updateReservation();
    }

    /** Ends the current part, of which {@code byteCount} stay buffered. */
    public void finishPart(long byteCount) {
      receivedBytes = 0;
      bufferedBytes += byteCount;
      setAdmittedBytes(0);
    }

    public void releaseInput(long byteCount) {
      bufferedBytes -= byteCount;
      updateReservation();
    }

    /** Returns whether the task may read its next part now. */
    public boolean canReadAhead() {
      return bufferedBytes == 0
          || (bufferedBytes < maxPartBytes
              && waiters.isEmpty()
              && totalBytes + maxPartBytes <= maxActiveBytes);
    }

    public void close() {
      accounts.remove(this);
      waiters.removeIf(waiter -> waiter.account() == this);
      totalBytes -= getBytes();
      reservation.close();
    }

    private void setAdmittedBytes(long byteCount) {
      admittedBytes = byteCount;
      updateReservation();
    }

    private void updateReservation() {
      long previousBytes = getBytes();
      reservation.setReservedBytes(bufferedBytes + Math.max(admittedBytes, receivedBytes));
      totalBytes += getBytes() - previousBytes;
      activityMillis = loop.getMonotonicMillis();
      if (getBytes() == 0) {
        accounts.remove(this);
      } else {
        accounts.add(this);
      }
    }

    private long getBytes() {
      return reservation.getReservedBytes();
    }

    private boolean isIdleFor(WorkerTiming duration) {
      return loop.getMonotonicMillis() - activityMillis >= duration.getMillis();
    }
  }
}
