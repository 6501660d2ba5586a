package io.termflow.logclient;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.FetchPartitions;
import io.termflow.protocol.message.LogMessage.FetchedPartitions;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A fetch, which moves on to the next replica after a failure. */
final class FetchCall extends RetriedCall<FetchedPartitions> {
  /** How long other replicas are tried after one has reported missing or corrupt rows. */
  private static final long FALLBACK_TIMEOUT_MILLIS = 3_000;

  private static final long LATE_FETCH_MILLIS = 75;
  private static final long HEDGE_CHECK_INTERVAL_MILLIS = 40;

  /** A replica with a hung disk still answers pings, so only another one's response exposes it. */
  private static final long TRIAL_DELAY_MILLIS = 750;

  private final FetchPartitions request;
  private final Set<Address> replicasWithoutRows = new HashSet<>();
  private @Nullable Address replica;
  private @Nullable TermflowException storageFailure;
  private long fallbackDeadlineMillis = Long.MAX_VALUE;

  FetchCall(EventLoop loop, ServerDirectory servers, List<PartitionRead> reads) {
    super(loop, servers);
    request = new FetchPartitions(reads);
  }

  @Override
  CompletableFuture<FetchedPartitions> startAttempt() {
    return servers
        .findReplica()
        .thenCompose(
            address -> {
              replica = address;
              return fetchWithHedge(address)
                  .thenApply(
                      fetched -> {
                        servers.handleFetched(fetched.penaltyMillis());
                        return fetched;
                      });
            });
  }

  /** Also asks the next replica if the client leaves {@code address} before that has answered. */
  private CompletableFuture<FetchedPartitions> fetchWithHedge(Address address) {
    CompletableFuture<FetchedPartitions> response =
        callServer(servers.connectToReplica(address), request).copy();
    if (servers.getServerCount() > 1) {
      scheduleHedge(address, response, LATE_FETCH_MILLIS);
      scheduleTrial(address, response, servers.getServerCount() - 1);
    }
    return response;
  }

  /** Repeats a very late fetch on another replica, and leaves {@code address} if that is faster. */
  private void scheduleTrial(
      Address address, CompletableFuture<FetchedPartitions> response, int remainingCount) {
    if (remainingCount == 0) {
      return;
    }
    EventLoop.Timer timer =
        loop.schedule(
            TRIAL_DELAY_MILLIS,
            () -> {
              Address other = servers.chooseTrialReplica();
              if (other != null) {
                var _ =
                    callServer(servers.connectToReplica(other), request)
                        .thenAccept(
                            fetched -> {
                              if (!response.isDone()) {
                                servers.leaveSlowReplica(address);
                                response.complete(fetched);
                              }
                            });
              }
              scheduleTrial(address, response, other == null ? remainingCount : remainingCount - 1);
            });
    var _ = response.whenComplete((_, _) -> timer.cancel());
  }

  private void scheduleHedge(
      Address address, CompletableFuture<FetchedPartitions> response, long delayMillis) {
    EventLoop.Timer timer =
        loop.schedule(
            delayMillis,
            () -> {
              if (servers.isCurrentReplica(address)) {
                servers.checkReplica();
                scheduleHedge(address, response, HEDGE_CHECK_INTERVAL_MILLIS);
              } else {
                var _ =
                    servers
                        .findReplica()
                        .thenCompose(other -> callServer(servers.connectToReplica(other), request))
                        .thenAccept(response::complete);
              }
            });
    var _ = response.whenComplete((_, _) -> timer.cancel());
  }

  @Override
  boolean handleFailure(TermflowException failure) {
    SqlState state = failure.getSqlState();
    boolean isStorageFailure =
        state == SqlState.DATA_CORRUPTED
            || state == SqlState.IO_ERROR
            || state == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
    if (replica == null || !(isStorageFailure || state.isRetryable())) {
      return state.isRetryable();
    }
    servers.handleReplicaFailure(replica, state == SqlState.CONNECTION_FAILURE);
    if (isStorageFailure) {
      replicasWithoutRows.add(replica);
      storageFailure = failure;
      fallbackDeadlineMillis =
          Math.min(fallbackDeadlineMillis, loop.getMonotonicMillis() + FALLBACK_TIMEOUT_MILLIS);
    }
    return !needsRouting(failure)
        && replicasWithoutRows.size() < servers.getServerCount()
        && loop.getMonotonicMillis() < fallbackDeadlineMillis;
  }

  @Override
  TermflowException describeFailure(TermflowException failure) {
    return storageFailure != null && !needsRouting(failure) && failure.getSqlState().isRetryable()
        ? storageFailure
        : failure;
  }
}
