package io.termflow.worker.runtime;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits the input that tasks with slow expressions retain while evaluations run in the background.
 * The limit applies from when such an evaluation retains a large input until no task waits, and
 * always to large rows. An evaluation waits for no task, so the limit cannot cause a deadlock.
 *
 * <p>Whether an input causes a long evaluation is unknown before its admission. So that slow views
 * do not block unrelated ones, there are two reserves of {@code maxBytes / 4}: one for relations
 * and one for row sizes that use little of the memory. Tasks whose expressions are linear in their
 * input release it soon. They can always use {@code maxBytes / 4}, whatever other tasks retain.
 */
public final class EvaluationInputMemory {
  /** Input of this size never waits, so that slow views do not delay light views. */
  private static final long SMALL_INPUT_BYTES = 256 << 10;

  /** Describes one response. Of several relations, {@code relationId} has the largest part. */
  public record InputSummary(long relationId, long rowCount, long byteCount) {
    /** Returns the base-4 logarithm of the mean row size. */
    int getRowSizeClass() {
      return (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount / Math.max(1, rowCount))) / 2;
    }
  }

  private record Waiter(Account account, InputSummary input, Runnable onAdmitted) {}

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
  public Account openAccount(
      BooleanSupplier hasSlowExpressions, BooleanSupplier isLinear, BooleanSupplier isEvaluating) {
    return new Account(hasSlowExpressions, isLinear, isEvaluating);
  }

  /** A stalled task does not count, because it may depend on a task that waits for admission. */
  private Usage measureUsage(ToLongFunction<Account> getBytes) {
    long minActivityMillis =
        loop.getMonotonicMillis() - WorkerTiming.INPUT_IDLE_TIMEOUT.getMillis();
    Usage usage = new Usage();
    for (Account account : largeAccounts) {
      if (account.isEvaluating.getAsBoolean() || account.activityMillis > minActivityMillis) {
        usage.addBytes(
            account, requireNonNull(account.dominantInput), getBytes.applyAsLong(account));
      }
    }
    return usage;
  }

  /** Large rows for many tasks can arrive together, before the first evaluation starts. */
  private boolean isLimited(InputSummary input) {
    return input.byteCount() > SMALL_INPUT_BYTES * input.rowCount()
        || !waiters.isEmpty()
        || largeAccounts.stream().anyMatch(account -> account.isEvaluating.getAsBoolean());
  }

  private void admitWaiters() {
    isPollScheduled = false;
    Usage usage = measureUsage(Account::getBytes);
    for (Waiter waiter : List.copyOf(waiters.values())) {
      InputSummary input = waiter.input();
      if (usage.canAdmit(waiter.account(), input) && waiters.remove(waiter.account(), waiter)) {
        usage.addBytes(waiter.account(), input, input.byteCount());
        waiter.account().updateDominantInput(input);
        waiter.account().setAdmittedBytes(input.byteCount());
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

  /** The bytes of the active accounts. */
  private final class Usage {
    private final Map<Long, Long> bytesByRelationId = new HashMap<>();
    private final Map<Integer, Long> bytesByRowSizeClass = new HashMap<>();
    private long totalBytes;
    private long linearBytes;

    void addBytes(Account account, InputSummary input, long byteCount) {
      bytesByRelationId.merge(input.relationId(), byteCount, Long::sum);
      bytesByRowSizeClass.merge(input.getRowSizeClass(), byteCount, Long::sum);
      totalBytes += byteCount;
      linearBytes += account.isLinear.getAsBoolean() ? byteCount : 0;
    }

    /** An input must fit twice, so that the largest inputs leave memory for smaller ones. */
    boolean canAdmit(Account account, InputSummary input) {
      if (account.isLinear.getAsBoolean()
          && linearBytes <= Math.max(0, maxBytes / 4 - input.byteCount())) {
        return true;
      }
      long limitBytes =
          maxBytes
              + getReserveBytes(bytesByRelationId.getOrDefault(input.relationId(), 0L))
              + getReserveBytes(bytesByRowSizeClass.getOrDefault(input.getRowSizeClass(), 0L));
      return totalBytes <= Math.max(maxBytes / 4, limitBytes - 2 * input.byteCount());
    }

    private long getReserveBytes(long groupBytes) {
      return groupBytes <= maxBytes / 8 ? maxBytes / 4 : 0;
    }
  }

  /**
   * One reader's input, from its admission until the task's program has processed it. An account
   * has at most one waiting read, so readers must not share it.
   */
  public final class Account {
    private final BooleanSupplier hasSlowExpressions;
    private final BooleanSupplier isLinear;
    private final BooleanSupplier isEvaluating;
    private long admittedBytes;
    private long retainedBytes;

    /** The part of {@code retainedBytes} that the program has received. */
    private long fedBytes;

    private long activityMillis;

    /** The input under whose relation and row size all bytes of this account are counted. */
    private @Nullable InputSummary dominantInput;

    private Account(
        BooleanSupplier hasSlowExpressions,
        BooleanSupplier isLinear,
        BooleanSupplier isEvaluating) {
      this.isLinear = isLinear;
      this.hasSlowExpressions = hasSlowExpressions;
      this.isEvaluating = isEvaluating;
    }

    /** If this returns false, the caller must discard the input and {@link #awaitAdmission}. */
    public boolean tryRetainInput(InputSummary input) {
      if (input.byteCount() > SMALL_INPUT_BYTES
          && hasSlowExpressions.getAsBoolean()
          && isLimited(input)
          && !hasMemoryFor(input)) {
        return false;
      }
      updateDominantInput(input);
      retainedBytes += input.byteCount();
      setAdmittedBytes(0);
      return true;
    }

    /** Runs {@code onAdmitted} when {@code input} can be read again. */
    public void awaitAdmission(InputSummary input, Runnable onAdmitted) {
      setAdmittedBytes(0);
      waiters.put(this, new Waiter(this, input, onAdmitted));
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

    /**
     * An admitted read is checked again, because it stops counting when it stalls. It precedes the
     * reads that are still pending, or else slow reads could displace each other forever.
     */
    private boolean hasMemoryFor(InputSummary input) {
      // A repeated read also returns the rows that were written meanwhile.
      boolean isAdmitted = input.byteCount() <= 2 * admittedBytes;
      return measureUsage(account -> isAdmitted ? account.retainedBytes : account.getBytes())
          .canAdmit(this, input);
    }

    private void updateDominantInput(InputSummary input) {
      if (dominantInput == null || input.byteCount() >= retainedBytes / 2) {
        dominantInput = input;
      }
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
