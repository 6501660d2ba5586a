package io.termflow.worker.runtime;

import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the fetch responses that tasks have yet to pass to their programs. A socket delivers them
 * faster than tasks process them, so a response that does not fit is discarded and fetched again.
 *
 * <p>Waiters are admitted in order. An admission or a task without activity is counted only for
 * {@code INPUT_IDLE_TIMEOUT}, and a response of any size fits if nothing is counted. So a stalled
 * task, which may depend on a waiter, cannot block it.
 */
public final class ResponseAdmission {
  private record Waiter(Account account, long byteCount, Runnable onAdmitted) {}

  private final EventLoop loop;
  private final long maxBytes;
  private final Set<Account> nonEmptyAccounts = new LinkedHashSet<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private boolean isPollScheduled;

  ResponseAdmission(EventLoop loop, long maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  public Account openAccount() {
    return new Account();
  }

  private boolean hasMemoryFor(long byteCount, boolean includesAdmissions) {
    long minActivityMillis =
        loop.getMonotonicMillis() - WorkerTiming.INPUT_IDLE_TIMEOUT.getMillis();
    long usedBytes = 0;
    for (Account account : nonEmptyAccounts) {
      if (account.activityMillis > minActivityMillis) {
        usedBytes += account.retainedBytes;
      }
      if (includesAdmissions && account.admissionMillis > minActivityMillis) {
        usedBytes += account.admittedBytes;
      }
    }
    return usedBytes == 0 || usedBytes + byteCount <= maxBytes;
  }

  private void admitWaiters() {
    isPollScheduled = false;
    while (!waiters.isEmpty()
        && hasMemoryFor(waiters.element().byteCount(), /* includesAdmissions= */ true)) {
      Waiter waiter = waiters.remove();
      waiter.account().setAdmittedBytes(waiter.byteCount());
      waiter.onAdmitted().run();
    }
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && !waiters.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(WorkerTiming.MEMORY_POLL_INTERVAL.getMillis(), this::admitWaiters);
    }
  }

  /** The limited responses of one reader, which has at most one fetch in flight or waiting. */
  public final class Account {
    private long admittedBytes;
    private long admissionMillis;
    private long retainedBytes;

    /** An admission is no activity, or else a stalled task could refuse its own read forever. */
    private long activityMillis;

    private Account() {}

    /** Returns whether the fetch in flight repeats a discarded one. */
    public boolean isAdmitted() {
      return admittedBytes > 0;
    }

    /**
     * Counts a response of {@code byteCount} and returns true if it fits. Otherwise the caller must
     * discard it, and {@code onAdmitted} runs when it can be fetched again. A repeated fetch is
     * checked too, because a slow one stops being counted, but it precedes all other fetches.
     */
    public boolean retainOrAwait(long byteCount, Runnable onAdmitted) {
      boolean wasAdmitted = isAdmitted();
      cancelAdmission();
      boolean isRetained =
          (wasAdmitted || waiters.isEmpty())
              && hasMemoryFor(byteCount, /* includesAdmissions= */ !wasAdmitted);
      if (isRetained) {
        setRetainedBytes(retainedBytes + byteCount);
      } else if (wasAdmitted) {
        waiters.addFirst(new Waiter(this, byteCount, onAdmitted));
      } else {
        waiters.addLast(new Waiter(this, byteCount, onAdmitted));
      }
      schedulePoll();
      return isRetained;
    }

    /** Ends the admission, if any, of a fetch whose response has arrived. */
    public void cancelAdmission() {
      if (isAdmitted()) {
        setAdmittedBytes(0);
      }
    }

    /** {@code byteCount} may include input that this account has not counted. */
    public void releaseBytes(long byteCount) {
      if (retainedBytes > 0) {
        setRetainedBytes(Math.max(0, retainedBytes - byteCount));
      }
    }

    public void close() {
      nonEmptyAccounts.remove(this);
      waiters.removeIf(waiter -> waiter.account() == this);
    }

    private void setAdmittedBytes(long byteCount) {
      admittedBytes = byteCount;
      admissionMillis = loop.getMonotonicMillis();
      updateMembership();
    }

    private void setRetainedBytes(long byteCount) {
      retainedBytes = byteCount;
      activityMillis = loop.getMonotonicMillis();
      updateMembership();
    }

    private void updateMembership() {
      if (admittedBytes + retainedBytes > 0) {
        nonEmptyAccounts.add(this);
      } else {
        nonEmptyAccounts.remove(this);
      }
    }
  }
}
