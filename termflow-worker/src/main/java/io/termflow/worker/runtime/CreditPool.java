package io.termflow.worker.runtime;

import io.termflow.core.Checks;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The byte credits for the data that a worker's tasks receive and send. An input acquires credit
 * before its sender sends, and releases it when the operators have consumed the data.
 *
 * <p>Credit has three sources:
 *
 * <ol>
 *   <li>Each {@link Account} has an exclusive credit, so divisible input never waits for another
 *       view.
 *   <li>An account borrows at most a fixed share of the pool's free bytes, so some remain free.
 *   <li>Indivisible input that exceeds its share waits for an overdraft. A {@link Stage} without a
 *       holder always grants one, and a holder waits only for later stages, so waits form no cycle,
 *       even across workers. {@code model/credits.pml} checks that. Input of another {@link Origin}
 *       than those of the stage's holders gets one too, while the total of all overdrafts is small.
 * </ol>
 */
public final class CreditPool {
  /** The exclusive credit of a task's tables, of its input views, and of each of its exchanges. */
  public static final long EXCLUSIVE_BYTES = 256 << 10;

  /** Divisible input borrows at most the free bytes divided by this. */
  private static final int DIVISIBLE_SHARE_DIVISOR = 8;

  private static final int INDIVISIBLE_SHARE_DIVISOR = 2;

  /** A stage gets a further holder only while overdrafts total less than capacity / this. */
  private static final int OVERDRAFT_SHARE_DIVISOR = 4;

  /**
   * The inputs that queue for the same overdrafts.
   *
   * @param index 0 for tables and input views, and {@code e + 1} for exchange {@code e} unless that
   *     is final, and the maximum for checkpoints; rows move only to higher indexes
   */
  public record Stage(int index, InputCost cost) {
    /**
     * The exchanges that feed no other. A task can wait for these while its peers have begun the
     * next epoch and wait for it, so they must follow the other exchanges of every plan.
     */
    public static final int FINAL_EXCHANGE_INDEX = Integer.MAX_VALUE - 1;
  }

  /**
   * Where indivisible input comes from. Many views receive the same large row, and together get one
   * overdraft per stage. {@code partition} and {@code offset} are -1 except for a table's row.
   */
  public record Origin(Set<Long> relationIds, int partition, long offset) {
    public Origin(Set<Long> relationIds) {
      this(relationIds, -1, -1);
    }
  }

  private record Request(long byteCount, Runnable onGranted) {}

  private final EventLoop loop;
  private final Budget budget;
  private final Reservation reservation;
  private final long maxOverdrawnBytes;
  private final Set<Account> overdrawnAccounts = new LinkedHashSet<>();
  private final Map<Account, Request> requests = new LinkedHashMap<>();
  private long freeBytes;
  private boolean isGrantScheduled;

  /** {@code capacityBytes} limits the borrowed credit. All credit is reserved in {@code budget}. */
  public CreditPool(EventLoop loop, Budget budget, long capacityBytes) {
    this.loop = loop;
    this.budget = budget;
    reservation = budget.createReservation("input credits");
    freeBytes = capacityBytes;
    maxOverdrawnBytes = capacityBytes / OVERDRAFT_SHARE_DIVISOR;
  }

  public Account openAccount(Stage stage, long exclusiveBytes) {
    return new Account(stage, exclusiveBytes);
  }

  /** Grants run in a later turn of the loop, so that a release calls no other task's code. */
  private void scheduleGrants() {
    if (!isGrantScheduled && !requests.isEmpty()) {
      isGrantScheduled = true;
      loop.execute(this::grantRequests);
    }
  }

  private void grantRequests() {
    isGrantScheduled = false;
    for (Account account : List.copyOf(requests.keySet())) {
      Request request = requests.get(account);
      if (request != null && account.tryGrant(request.byteCount())) {
        requests.remove(account);
        request.onGranted().run();
      }
    }
  }

  /** The credit of one input. After {@link #close}, it holds nothing and grants nothing. */
  public final class Account {
    private final Stage stage;
    private final long exclusiveBytes;
    private Origin origin = new Origin(Set.of());
    private long heldBytes;
    private boolean hasOverdraft;
    private boolean isClosed;

    private Account(Stage stage, long exclusiveBytes) {
      this.stage = stage;
      this.exclusiveBytes = exclusiveBytes;
    }

    public void setOrigin(Origin origin) {
      this.origin = origin;
    }

    public long getHeldBytes() {
      return heldBytes;
    }

    /** Returns the total that the account may hold for divisible input now. */
    public long getLimitBytes() {
      return computeLimitBytes(DIVISIBLE_SHARE_DIVISOR);
    }

    /** Acquires up to {@code maxBytes} for divisible input, and returns the acquired bytes. */
    public long acquireAvailableBytes(long maxBytes) {
      long byteCount = Math.min(maxBytes, getLimitBytes() - heldBytes);
      if (!fitsBudget(byteCount)) {
        byteCount = exclusiveBytes - heldBytes;
      }
      if (isClosed || byteCount <= 0) {
        return 0;
      }
      setHeldBytes(heldBytes + byteCount);
      return byteCount;
    }

    /** Acquires {@code byteCount} for indivisible input if that needs no overdraft. */
    public boolean tryAcquireBytes(long byteCount) {
      if (isClosed
          || heldBytes + byteCount > computeLimitBytes(INDIVISIBLE_SHARE_DIVISOR)
          || !fitsBudget(byteCount)) {
        return false;
      }
      setHeldBytes(heldBytes + byteCount);
      return true;
    }

    /**
     * Acquires {@code byteCount} for indivisible input, and then runs {@code onGranted}, possibly
     * within this call. The input must already exist at its sender, or else the holder of an
     * overdraft could wait for an earlier stage.
     */
    public void acquireBytes(long byteCount, Runnable onGranted) {
      Checks.checkState(!isWaiting(), "the account already has a waiting request");
      // A scheduled grant has precedence for an overdraft that has just been released.
      if (isGrantScheduled ? tryAcquireBytes(byteCount) : tryGrant(byteCount)) {
        onGranted.run();
      } else if (!isClosed) {
        requests.put(this, new Request(byteCount, onGranted));
      }
    }

    public boolean isWaiting() {
      return requests.containsKey(this);
    }

    public void releaseBytes(long byteCount) {
      setHeldBytes(heldBytes - byteCount);
    }

    /** Records data that already exists. Unlike the acquiring methods, it applies no limit. */
    public void setHeldBytes(long byteCount) {
      if (isClosed || byteCount == heldBytes) {
        return;
      }
      Checks.checkState(byteCount >= 0, "the account released more credit than it held");
      long releasedBytes = computeChargedBytes(heldBytes) - computeChargedBytes(byteCount);
      freeBytes += getBorrowedBytes();
      heldBytes = byteCount;
      if (hasOverdraft && heldBytes <= exclusiveBytes) {
        hasOverdraft = false;
        overdrawnAccounts.remove(this);
      }
      freeBytes -= getBorrowedBytes();
      reservation.releaseBytes(releasedBytes);
      if (releasedBytes > 0) {
        scheduleGrants();
      }
    }

    public void close() {
      requests.remove(this);
      setHeldBytes(0);
      isClosed = true;
    }

    private boolean tryGrant(long byteCount) {
      if (tryAcquireBytes(byteCount)) {
        return true;
      }
      if (isClosed || !canOverdraw()) {
        return false;
      }
      overdrawnAccounts.add(this);
      freeBytes += getBorrowedBytes();
      hasOverdraft = true;
      setHeldBytes(heldBytes + byteCount);
      return true;
    }

    /** Further rows of one relation leave half of {@code maxOverdrawnBytes} to other relations. */
    private boolean canOverdraw() {
      long limitBytes = Long.MAX_VALUE;
      long overdrawnBytes = 0;
      for (Account holder : overdrawnAccounts) {
        if (holder.stage.equals(stage)) {
          if (holder.origin.equals(origin)) {
            return false;
          }
          boolean hasSameRelations = holder.origin.relationIds().equals(origin.relationIds());
          limitBytes = Math.min(limitBytes, maxOverdrawnBytes / (hasSameRelations ? 2 : 1));
        }
        overdrawnBytes += holder.computeChargedBytes(holder.heldBytes);
      }
      return overdrawnBytes < limitBytes;
    }

    /** The holder of an overdraft borrows nothing, so that it must release the overdraft. */
    private long computeLimitBytes(int shareDivisor) {
      return exclusiveBytes
          + (hasOverdraft
              ? 0
              : Math.max(0, freeBytes) / shareDivisor / stage.cost().memoryFactor());
    }

    private boolean fitsBudget(long byteCount) {
      return byteCount <= 0
          || heldBytes + byteCount <= exclusiveBytes
          || budget.ensureAvailableBytes(
              computeChargedBytes(heldBytes + byteCount) - computeChargedBytes(heldBytes));
    }

    private long getBorrowedBytes() {
      return hasOverdraft ? 0 : Math.max(0, computeChargedBytes(heldBytes) - exclusiveBytes);
    }

    private long computeChargedBytes(long byteCount) {
      return byteCount
          + Math.max(0, byteCount - exclusiveBytes) * (stage.cost().memoryFactor() - 1);
    }
  }
}
