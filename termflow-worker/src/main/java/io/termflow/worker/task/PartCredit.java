package io.termflow.worker.task;

import io.termflow.client.read.PartMemory;
import io.termflow.worker.runtime.CreditPool;
import java.util.concurrent.CompletableFuture;

/** The credit for the part of an input view that a task is reading. */
final class PartCredit implements PartMemory {
  /** Twice the usual size of a page. */
  private static final long MAX_PAGE_CREDIT_BYTES = 4 << 20;

  private final CreditPool.Account account;
  private final long maxPartBytes;
  private long grantedBytes;
  private long receivedBytes;

  /** The size of the recent parts, which predicts that of the next. */
  private long recentPartBytes;

  PartCredit(CreditPool.Account account, long maxPartBytes) {
    this.account = account;
    this.maxPartBytes = maxPartBytes;
  }

  @Override
  public long getMaxPartBytes() {
    return maxPartBytes;
  }

  @Override
  public CompletableFuture<?> awaitBytes(long byteCount) {
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    if (tryGrowCredit(byteCount)) {
      grant.complete(true);
    } else {
      // A waiting part keeps no credit, or else the waiting parts could exhaust the pool.
      account.releaseBytes(grantedBytes);
      grantedBytes = 0;
      account.acquireBytes(
          byteCount,
          () -> {
            grantedBytes = byteCount;
            grant.complete(true);
          });
    }
    return grant;
  }

  @Override
  public boolean tryReserveBytes(long byteCount) {
    if (byteCount > 0 && !tryGrowCredit(receivedBytes + byteCount)) {
      return false;
    }
    receivedBytes += byteCount;
    return true;
  }

  @Override
  public long acquirePageCredit() {
    long pageBytes =
        Math.clamp(
            2 * Math.max(receivedBytes, recentPartBytes),
            CreditPool.EXCLUSIVE_BYTES,
            MAX_PAGE_CREDIT_BYTES);
    if (receivedBytes + pageBytes > grantedBytes) {
      grantedBytes += account.acquireAvailableBytes(receivedBytes + pageBytes - grantedBytes);
    }
    return grantedBytes - receivedBytes;
  }

  /** Ends the part. The account keeps {@code retainedBytes}, which the caller must release. */
  void finishPart(long retainedBytes) {
    account.setHeldBytes(account.getHeldBytes() - grantedBytes + retainedBytes);
    grantedBytes = 0;
    receivedBytes = 0;
    recentPartBytes = Math.max(recentPartBytes / 2, retainedBytes);
  }

  private boolean tryGrowCredit(long byteCount) {
    if (byteCount > grantedBytes && account.tryAcquireBytes(byteCount - grantedBytes)) {
      grantedBytes = byteCount;
    }
    return byteCount <= grantedBytes;
  }
}
