package io.termflow.log;

import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.LogState;
import io.termflow.protocol.message.LogMessage.LogProgress;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells whether this replica may serve reads: it must have applied everything that the leader had
 * applied a moment ago. This bounds how long a lagging or isolated replica can present its own end
 * as the end of the log. The rows that it serves are committed either way.
 */
final class ReadLease {
  private static final long RENEW_INTERVAL_MILLIS = 150;
  private static final long EARLY_RENEW_INTERVAL_MILLIS = 20;
  private static final long DURATION_MILLIS = LogLimits.READ_LEASE_MILLIS;

  private record Grant(long entryCount, long expiryMillis, long receivedMillis) {}

  private final EventLoop loop;
  private final LogState state;
  private final Deque<Grant> pendingGrants = new ArrayDeque<>();
  private Supplier<List<CompletableFuture<LogProgress>>> askLeader = List::of;
  private long nextEarlyRenewalMillis = Long.MIN_VALUE;
  private volatile long expiryMillis = Long.MIN_VALUE;

  /** When this replica learned of the oldest entry that it lacks. */
  private volatile long laggingSinceMillis = Long.MAX_VALUE;

  ReadLease(EventLoop loop, LogState state) {
    this.loop = loop;
    this.state = state;
  }

  /** May be called from any thread. */
  boolean isValid() {
    return loop.getMonotonicMillis() < expiryMillis;
  }

  /** Returns whether this process has ever held the lease. May be called from any thread. */
  boolean wasGranted() {
    return expiryMillis != Long.MIN_VALUE;
  }

  /** Includes the time for which a renewal is overdue. May be called from any thread. */
  long getLagMillis() {
    long sinceMillis = laggingSinceMillis;
    long renewalDueMillis =
        wasGranted()
            ? expiryMillis - DURATION_MILLIS + 3 * RENEW_INTERVAL_MILLIS / 2
            : Long.MAX_VALUE;
    long nowMillis = loop.getMonotonicMillis();
    return nowMillis - Math.min(nowMillis, Math.min(sinceMillis, renewalDueMillis));
  }

  /** For a single server, which cannot fall behind. */
  void grantPermanently() {
    expiryMillis = Long.MAX_VALUE;
  }

  /** {@code newAskLeader} asks every server that could be the leader. */
  void startRenewing(Supplier<List<CompletableFuture<LogProgress>>> newAskLeader) {
    askLeader = newAskLeader;
    loop.scheduleRepeating(RENEW_INTERVAL_MILLIS, this::requestGrants);
  }

  /** An entry that follows unanswered renewals is from a new leader, which is asked at once. */
  void handleEntryApplied() {
    activateGrants();
    long nowMillis = loop.getMonotonicMillis();
    if (expiryMillis < nowMillis + DURATION_MILLIS / 2
        && pendingGrants.isEmpty()
        && nowMillis >= nextEarlyRenewalMillis) {
      nextEarlyRenewalMillis = nowMillis + EARLY_RENEW_INTERVAL_MILLIS;
      requestGrants();
    }
  }

  private void requestGrants() {
    long grantExpiryMillis = loop.getMonotonicMillis() + DURATION_MILLIS;
    for (CompletableFuture<LogProgress> response : askLeader.get()) {
      var _ =
          response.thenAccept(
              progress -> {
                pendingGrants.add(
                    new Grant(
                        progress.appliedEntryCount(),
                        grantExpiryMillis,
                        loop.getMonotonicMillis()));
                activateGrants();
              });
    }
  }

  private void activateGrants() {
    while (!pendingGrants.isEmpty()) {
      Grant grant = pendingGrants.getFirst();
      if (grant.entryCount() <= state.getEntryCount()) {
        expiryMillis = Math.max(expiryMillis, grant.expiryMillis());
      } else if (grant.expiryMillis() > loop.getMonotonicMillis()) {
        laggingSinceMillis = grant.receivedMillis();
        return;
      }
      pendingGrants.removeFirst();
    }
    laggingSinceMillis = Long.MAX_VALUE;
  }
}
