package io.termflow.worker.task;

import io.termflow.client.read.PartMemory;
import io.termflow.worker.runtime.CreditPool;
import java.util.concurrent.CompletableFuture;

/** The credit for the part of an input view that a task is reading. */
final class PartCredit implements PartMemory {
  private final CreditPool.Account account;
  private final long maxPartBytes;
  private long grantedBytes;
  private long receivedBytes;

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

  /** Ends the part. The account keeps {@code retainedBytes}, which the caller must release. */
  void finishPart(long retainedBytes) {
    account.setHeldBytes(account.getHeldBytes() - grantedBytes + retainedBytes);
    grantedBytes = 0;
    receivedBytes = 0;
  }

  private boolean tryGrowCredit(long byteCount) {
    if (byteCount > grantedBytes && account.tryAcquireBytes(byteCount - grantedBytes)) {
      grantedBytes = byteCount;
    }
    return byteCount <= grantedBytes;
  }
}
