package io.termflow.worker.checkpoint;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The candidates for a task's checkpoint copies, and how each has been responding. */
final class HolderSet {

  private final EventLoop loop;
  private final Peers peers;
  private final Map<WorkerEndpoint, Long> failureTimes = new HashMap<>();
  private final Set<WorkerEndpoint> slowWorkers = new HashSet<>();
  private HolderPolicy policy;
  private Freshness freshness = Freshness.DEFAULT;
  private long responseCount;

  HolderSet(EventLoop loop, Peers peers, HolderPolicy policy) {
    this.loop = loop;
    this.peers = peers;
    this.policy = policy;
  }

  void setPolicy(HolderPolicy newPolicy) {
    policy = newPolicy;
    failureTimes.keySet().retainAll(policy.candidates());
    slowWorkers.retainAll(policy.candidates());
  }

  void setFreshness(Freshness newFreshness) {
    freshness = newFreshness;
  }

  /** Returns for how long an epoch waits for a failure domain that has no substitute. */
  long getSilentDomainTimeoutMillis() {
    return freshness.getSilenceTimeoutMillis(WorkerTiming.SILENT_DOMAIN_TIMEOUT.getMillis());
  }

  /**
   * Returns whether a view with a short freshness does not wait for {@code worker}, because earlier
   * requests of any task have waited for the whole timeout. Each level of dependent views would
   * otherwise wait again.
   */
  boolean isKnownSilent(WorkerEndpoint worker) {
    long timeoutMillis = getSilentDomainTimeoutMillis();
    return timeoutMillis < WorkerTiming.SILENT_DOMAIN_TIMEOUT.getMillis()
        && peers.getHolderSilence().getSilentMillis(worker) >= timeoutMillis;
  }

  List<WorkerEndpoint> getCandidates() {
    return policy.candidates();
  }

  /** Returns the number of copies that other workers must have. */
  int getRemoteCopyCount() {
    return policy.copyCount() - 1;
  }

  /** Returns the candidates that should have the whole chain. */
  List<WorkerEndpoint> selectLongTermHolders() {
    List<WorkerEndpoint> holders = new ArrayList<>();
    for (WorkerEndpoint worker : policy.candidates()) {
      if (holders.size() < getRemoteCopyCount() && !hasFailed(worker)) {
        holders.add(worker);
      }
    }
    return holders;
  }

  /** Returns the most responsive candidate that is not {@code excluded}. */
  @Nullable WorkerEndpoint selectTarget(Predicate<WorkerEndpoint> excluded) {
    WorkerEndpoint fallback = null;
    for (WorkerEndpoint worker : policy.candidates()) {
      if (!excluded.test(worker)) {
        if (!hasFailed(worker) && !isSlow(worker)) {
          return worker;
        }
        fallback = fallback == null ? worker : fallback;
      }
    }
    return fallback;
  }

  /** Returns the number of calls that have succeeded. */
  long getResponseCount() {
    return responseCount;
  }

  boolean isSlow(WorkerEndpoint worker) {
    return slowWorkers.contains(worker);
  }

  /** The mark lasts until the worker's next response. */
  void markSlow(WorkerEndpoint worker) {
    slowWorkers.add(worker);
  }

  /** Sends a request to {@code worker}, and records the outcome. */
  <R extends Message> CompletableFuture<R> callHolder(
      WorkerEndpoint worker, Request<R> request, boolean isBulk) {
    peers.getHolderSilence().recordRequest(worker);
    return (isBulk ? peers.getBulkConnection(worker) : peers.getConnection(worker))
        .call(request, WorkerTiming.HOLDER_STORE_TIMEOUT.getMillis())
        .whenComplete(
            (_, failure) -> {
              peers.getHolderSilence().recordCompletion(worker);
              slowWorkers.remove(worker);
              if (failure != null) {
                failureTimes.put(worker, loop.getMonotonicMillis());
              } else {
                responseCount++;
              }
            });
  }

  private boolean hasFailed(WorkerEndpoint worker) {
    Long failureTime = failureTimes.get(worker);
    return failureTime != null
        && loop.getMonotonicMillis() - failureTime
            < WorkerTiming.HOLDER_FAILURE_RETENTION.getMillis();
  }
}
