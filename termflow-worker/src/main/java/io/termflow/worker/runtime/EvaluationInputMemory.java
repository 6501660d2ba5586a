package io.termflow.worker.runtime;

import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Limits the input that tasks with slow expressions retain while evaluations run in the background.
 * The limit applies from when such an evaluation retains a large input until no task waits. An
 * evaluation waits for no task, so the limit cannot cause a deadlock.
 */
public final class EvaluationInputMemory {
  /** Input of this size never waits, so that slow views do not delay light views. */
  private static final long SMALL_INPUT_BYTES = 256 << 10;

  private record Waiter(Account account, long byteCount, Runnable onAdmitted) {}

  private final EventLoop loop;
  private final long maxBytes;

  /** The accounts that exceed {@link #SMALL_INPUT_BYTES}. */
  private final Set<Account> largeAccounts = new LinkedHashSet<>();

  private final Map<Account, Waiter> waiters = new LinkedHashMap<>();
  private boolean isPollScheduled;

  EvaluationInputMemory(EventLoop loop, long maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  /** An account is neither counted nor limited while {@code hasSlowExpressions} is false. */
  public Account openAccount(BooleanSupplier hasSlowExpressions, BooleanSupplier isEvaluating) {
    return new Account(hasSlowExpressions, isEvaluating);
  }

  /** A stalled task does not count, because it may depend on a task that waits for admission. */
  private long countActiveBytes() {
    long minActivityMillis =
        loop.getMonotonicMillis() - WorkerTiming.INPUT_IDLE_TIMEOUT.getMillis();
    boolean isAnyEvaluating = false;
    long activeBytes = 0;
    for (Account account : largeAccounts) {
      boolean isEvaluating = account.isEvaluating.getAsBoolean();
      isAnyEvaluating |= isEvaluating;
      if (isEvaluating || account.activityMillis > minActivityMillis) {
        activeBytes += account.getBytes();
      }
    }
    return isAnyEvaluating || !waiters.isEmpty() ? activeBytes : 0;
  }

  /** An input must fit twice, so that the largest inputs leave memory for smaller ones. */
  private boolean canAdmit(long byteCount, long activeBytes) {
    return activeBytes <= Math.max(maxBytes / 4, maxBytes - 2 * byteCount);
  }

  private void admitWaiters() {
    isPollScheduled = false;
    long activeBytes = countActiveBytes();
    for (Waiter waiter : List.copyOf(waiters.values())) {
      if (canAdmit(waiter.byteCount(), activeBytes) && waiters.remove(waiter.account(), waiter)) {
        activeBytes += waiter.byteCount();
        waiter.account().setAdmittedBytes(waiter.byteCount());
        waiter.onAdmitted().run();
      }
    }
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && !waiters.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(WorkerTiming.MEMORY_POLL_INTERVAL.getMillis(), this::admitWaiters);
    }
  }

  /** One task's input, from its admission until the task's program has processed it. */
  public final class Account {
    private final BooleanSupplier hasSlowExpressions;
    private final BooleanSupplier isEvaluating;
    private long admittedBytes;
    private long retainedBytes;

    /** The part of {@code retainedBytes} that the program has received. */
    private long fedBytes;

    private long activityMillis;

    private Account(BooleanSupplier hasSlowExpressions, BooleanSupplier isEvaluating) {
      this.hasSlowExpressions = hasSlowExpressions;
      this.isEvaluating = isEvaluating;
    }

    /** If this returns false, the caller must discard the input and {@link #awaitAdmission}. */
    public boolean tryRetainInput(long byteCount) {
      // A repeated read also returns the rows that were written meanwhile.
      if (byteCount > Math.max(SMALL_INPUT_BYTES, 2 * admittedBytes)
          && hasSlowExpressions.getAsBoolean()
          && !canAdmit(byteCount, countActiveBytes())) {
        return false;
      }
      retainedBytes += byteCount;
      setAdmittedBytes(0);
      return true;
    }

    /** Runs {@code onAdmitted} when {@code byteCount} bytes of input can be read again. */
    public void awaitAdmission(long byteCount, Runnable onAdmitted) {
      setAdmittedBytes(0);
      waiters.put(this, new Waiter(this, byteCount, onAdmitted));
      schedulePoll();
    }

    public void recordFedInput(long byteCount) {
      fedBytes += byteCount;
    }

    /** Requires that the program has no step to run. Releases nothing during an evaluation. */
    public void releaseProcessedInput() {
      if (fedBytes > 0 && !isEvaluating.getAsBoolean()) {
        retainedBytes -= fedBytes;
        fedBytes = 0;
        recordActivity();
      }
    }

    public void close() {
      retainedBytes = 0;
      fedBytes = 0;
      setAdmittedBytes(0);
      waiters.remove(this);
    }

    private void setAdmittedBytes(long byteCount) {
      admittedBytes = byteCount;
      recordActivity();
    }

    private void recordActivity() {
      if (getBytes() > SMALL_INPUT_BYTES && hasSlowExpressions.getAsBoolean()) {
        activityMillis = loop.getMonotonicMillis();
        largeAccounts.add(this);
      } else {
        largeAccounts.remove(this);
      }
    }

    private long getBytes() {
      return admittedBytes + retainedBytes;
    }
  }
}
