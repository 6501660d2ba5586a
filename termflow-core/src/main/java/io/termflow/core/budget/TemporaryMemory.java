package io.termflow.core.budget;

import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the intermediate values of one step of a statement, such as the vectors of an expression,
 * before they are allocated. The code that builds them is far below the statement, so the account
 * is bound to the thread. Outside a step, nothing is charged.
 */
public final class TemporaryMemory {
  /** The account is shared among threads, so it is charged in units of at least this size. */
  private static final long CHARGE_UNIT_BYTES = 256 << 10;

  private static final ScopedValue<TemporaryMemory> CURRENT = ScopedValue.newInstance();

  private final LongConsumer account;
  private long chargedBytes;
  private long pendingBytes;

  private TemporaryMemory(LongConsumer account) {
    this.account = account;
  }

  /**
   * Runs {@code step}, and then releases what it reserved; the caller accounts for the result.
   * {@code account} receives positive and negative byte counts, and throws to refuse one.
   */
  public static <T extends @Nullable Object> T runStep(LongConsumer account, Supplier<T> step) {
    TemporaryMemory memory = new TemporaryMemory(account);
    try {
      return ScopedValue.where(CURRENT, memory).call(step::get);
    } finally {
      if (memory.chargedBytes > 0) {
        account.accept(-memory.chargedBytes);
      }
    }
  }

  /** Runs a part of the current step, and then releases what that part reserved. */
  public static <T> T runPart(Supplier<T> part) {
    return CURRENT.isBound() ? runStep(CURRENT.get().account, part) : part.get();
  }

  /** Precedes an allocation of {@code byteCount} bytes whose size depends on the data. */
  public static void reserveBytes(long byteCount) {
    if (CURRENT.isBound()) {
      CURRENT.get().chargeBytes(byteCount);
    }
  }

  private void chargeBytes(long byteCount) {
    pendingBytes += byteCount;
    if (pendingBytes >= CHARGE_UNIT_BYTES) {
      long requestedBytes = pendingBytes;
      pendingBytes = 0;
      account.accept(requestedBytes);
      chargedBytes += requestedBytes;
    }
  }
}
