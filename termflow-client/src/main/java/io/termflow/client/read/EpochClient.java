package io.termflow.client.read;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.ChangeMessage.GetHolders;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.RequestBatcher;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Learns committed epochs and the catalog version linearizably, on one event loop.
 *
 * <p>One request is in flight at a time, and calls that arrive meanwhile share the next one. A call
 * never uses a request that was sent before it, whose response could predate a commit that another
 * client has already seen.
 */
public final class EpochClient {
  private static final long TIMEOUT_MILLIS = 30_000;

  /** Each request costs a round of probes among the coordinators. */
  private static final long BATCH_INTERVAL_MILLIS = 1;

  /**
   * After this long, a view has too probably committed another epoch. This limits only wasted
   * requests, because every read is confirmed.
   */
  private static final long MAX_RECENT_EPOCH_AGE_MILLIS = 20;

  private record SubmittedCall(List<Long> viewIds, CompletableFuture<Epochs> response) {}

  private final EventLoop loop;
  private final CoordinatorClient coordinator;
  private final WorkerDirectory directory;
  private final Set<Long> queuedViewIds = new LinkedHashSet<>();
  private final RequestBatcher<Epochs> batcher;
  private final Queue<SubmittedCall> submittedCalls = new ConcurrentLinkedQueue<>();

  /** Whether the loop is going to run {@link #drainSubmittedCalls} without a further wake-up. */
  private final AtomicBoolean isDrainPending = new AtomicBoolean();

  public EpochClient(EventLoop loop, CoordinatorClient coordinator) {
    this(loop, coordinator, new WorkerDirectory());
  }

  /** Creates a client that knows the workers of all responses to {@code other}, on any loop. */
  public EpochClient(EventLoop loop, CoordinatorClient coordinator, EpochClient other) {
    this(loop, coordinator, other.directory);
  }

  private EpochClient(EventLoop loop, CoordinatorClient coordinator, WorkerDirectory directory) {
    this.loop = loop;
    this.directory = directory;
    this.coordinator = coordinator;
    batcher = new RequestBatcher<>(loop, () -> BATCH_INTERVAL_MILLIS, this::requestEpochs);
  }

  /** The response can include other views than {@code viewIds}. */
  public CompletableFuture<Epochs> getEpochs(List<Long> viewIds) {
    queuedViewIds.addAll(viewIds);
    return batcher.submitCall();
  }

  /**
   * Like {@link #getEpochs}, but thread-safe. It does not wake the loop during a request, whose end
   * the call has to await anyway.
   */
  public CompletableFuture<Epochs> submitFromAnyThread(List<Long> viewIds) {
    var call = new SubmittedCall(viewIds, new CompletableFuture<>());
    submittedCalls.add(call);
    if (!isDrainPending.get() && isDrainPending.compareAndSet(false, true)) {
      loop.execute(this::drainSubmittedCalls);
    }
    return call.response;
  }

  private void drainSubmittedCalls() {
    isDrainPending.set(false);
    while (submittedCalls.poll() instanceof SubmittedCall call) {
      loop.observe(
          getEpochs(call.viewIds), call.response::complete, call.response::completeExceptionally);
    }
  }

  /**
   * Returns the view's last reported status with a committed epoch, if that is probably still
   * current. Only a later {@link #getEpochs} can confirm it. Thread-safe.
   */
  public @Nullable ViewEpoch findRecentEpoch(long viewId) {
    return directory.findStatusSince(
        viewId, loop.getMonotonicMillis() - MAX_RECENT_EPOCH_AGE_MILLIS);
  }

  /** Returns the live workers that may have chunks of {@code checkpoint}. */
  CompletableFuture<List<WorkerEndpoint>> findHolders(long viewId, Checkpoint checkpoint) {
    return coordinator
        .call(new GetHolders(viewId, checkpoint), TIMEOUT_MILLIS)
        .thenApply(
            holders -> {
              addWorkers(holders.workers());
              return holders.workers();
            });
  }

  /** Returns the entry of {@code viewId}, or null if the view was dropped. */
  public static @Nullable ViewEpoch findView(Epochs epochs, long viewId) {
    for (ViewEpoch view : epochs.views()) {
      if (view.viewId() == viewId) {
        return view;
      }
    }
    return null;
  }

  /** Returns null if the worker was not alive in the latest response that concerned it. */
  @Nullable WorkerEndpoint findLiveWorker(String nodeId) {
    return directory.findLiveWorker(nodeId);
  }

  @Nullable CommittedEpoch findLatestEpoch(long viewId) {
    return directory.findLatestEpoch(viewId);
  }

  /** Returns the owners of all tasks, followed by the holders of their checkpoints. */
  static Set<String> getWorkerIds(CommittedEpoch epoch) {
    Set<String> nodeIds = new LinkedHashSet<>(epoch.owners());
    for (Checkpoint checkpoint : epoch.checkpoints()) {
      for (Checkpoint.ChunkRange range : checkpoint.ranges()) {
        nodeIds.addAll(range.holders());
      }
    }
    return nodeIds;
  }

  private CompletableFuture<Epochs> requestEpochs() {
    List<Long> viewIds = List.copyOf(queuedViewIds);
    queuedViewIds.clear();
    CompletableFuture<Epochs> response = coordinator.call(new GetEpochs(viewIds), TIMEOUT_MILLIS);
    isDrainPending.set(true);
    // The batcher still counts this request as in flight, so all drained calls share the next one.
    return response
        .whenComplete((_, _) -> drainSubmittedCalls())
        .thenApply(epochs -> directory.recordEpochs(viewIds, epochs, loop.getMonotonicMillis()));
  }

  void addWorkers(List<WorkerEndpoint> workers) {
    directory.addWorkers(workers);
  }
}
