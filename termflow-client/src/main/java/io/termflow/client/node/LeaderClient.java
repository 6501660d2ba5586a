package io.termflow.client.node;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.GetLeader;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.CoordinatorList;
import io.termflow.protocol.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A {@link CoordinatorClient}. A slow response starts a search for a newer leader, so a frozen or
 * cut-off leader delays requests only until its successor is elected.
 */
public final class LeaderClient implements CoordinatorClient {
  private static final long SUSPICION_MILLIS = 300;
  private static final long RETRY_DELAY_MILLIS = 20;

  private final EventLoop loop;
  private final LeaderFinder finder;
  private final Set<PendingCall<?>> pendingCalls = new LinkedHashSet<>();
  private LeaderFinder.@Nullable Leader leader;
  private boolean isCheckScheduled;

  public LeaderClient(EventLoop loop, List<Address> coordinators) {
    this(loop, new CoordinatorList(coordinators));
  }

  public LeaderClient(EventLoop loop, CoordinatorList coordinators) {
    this.loop = loop;
    this.finder =
        new LeaderFinder(
            loop, coordinators, Connection.Handler.NONE, GetLeader::new, this::useLeader, _ -> {});
  }

  @Override
  public <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMillis) {
    PendingCall<R> call = new PendingCall<>(request, timeoutMillis);
    pendingCalls.add(call);
    call.send();
    scheduleCheck();
    return call.future;
  }

  private void useLeader(LeaderFinder.Leader found) {
    LeaderFinder.Leader previous = leader;
    leader = found;
    if (previous != null && previous.connection() != found.connection()) {
      previous.connection().close();
    }
    for (PendingCall<?> call : List.copyOf(pendingCalls)) {
      call.send();
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !pendingCalls.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(SUSPICION_MILLIS / 2, this::checkCalls);
    }
  }

  private void checkCalls() {
    isCheckScheduled = false;
    long nowMillis = loop.getMonotonicMillis();
    for (PendingCall<?> call : List.copyOf(pendingCalls)) {
      if (nowMillis >= call.startMillis + call.timeoutMillis) {
        call.failCall(
            new TermflowException(
                SqlState.CANNOT_CONNECT_NOW,
                "no coordinator leader answered in "
                    + call.timeoutMillis
                    + " ms: "
                    + (call.lastError != null ? call.lastError : finder.getLastError())));
      } else if (nowMillis >= call.startMillis + SUSPICION_MILLIS) {
        finder.startSearch();
      }
    }
    scheduleCheck();
  }

  private final class PendingCall<R extends Message> {
    private final Request<R> request;
    private final long timeoutMillis;
    private final long startMillis = loop.getMonotonicMillis();
    private final CompletableFuture<R> future = new CompletableFuture<>();
    private boolean isInFlight;
    private @Nullable String lastError;

    PendingCall(Request<R> request, long timeoutMillis) {
      this.request = request;
      this.timeoutMillis = timeoutMillis;
    }

    void send() {
      LeaderFinder.Leader target = leader;
      if (isInFlight || future.isDone()) {
        return;
      }
      if (target == null || !target.connection().isOpen()) {
        finder.startSearch();
        return;
      }
      isInFlight = true;
      loop.observe(
          target.connection().call(request, timeoutMillis),
          response -> {
            pendingCalls.remove(this);
            future.complete(response);
          },
          failure -> {
            isInFlight = false;
            lastError = failure.getMessage();
            if (!failure.getSqlState().isRetryable()) {
              failCall(failure);
            } else if (target.equals(leader)) {
              target.connection().close();
              finder.startSearch();
            } else {
              loop.schedule(RETRY_DELAY_MILLIS, this::send);
            }
          });
    }

    void failCall(TermflowException failure) {
      pendingCalls.remove(this);
      future.completeExceptionally(failure);
    }
  }
}
