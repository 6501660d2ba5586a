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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

  private final CoordinatorClient coordinator;
  private final WorkerDirectory directory;
  private final Set<Long> queuedViewIds = new LinkedHashSet<>();
  private final RequestBatcher<Epochs> batcher;

  public EpochClient(EventLoop loop, CoordinatorClient coordinator) {
    this(loop, coordinator, new WorkerDirectory());
  }

  /** Creates a client that knows the workers of all responses to {@code other}, on any loop. */
  public EpochClient(EventLoop loop, CoordinatorClient coordinator, EpochClient other) {
    this(loop, coordinator, other.directory);
  }

  private EpochClient(EventLoop loop, CoordinatorClient coordinator, WorkerDirectory directory) {
    this.directory = directory;
    this.coordinator = coordinator;
    batcher = new RequestBatcher<>(loop, () -> BATCH_INTERVAL_MILLIS, this::requestEpochs);
  }

  /** The response can include other views than {@code viewIds}. */
  public CompletableFuture<Epochs> getEpochs(List<Long> viewIds) {
    queuedViewIds.addAll(viewIds);
    return batcher.submitCall();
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
    return coordinator
        .call(new GetEpochs(viewIds), TIMEOUT_MILLIS)
        .thenApply(
            epochs -> {
              directory.recordEpochs(viewIds, epochs);
              return epochs;
            });
  }

  void addWorkers(List<WorkerEndpoint> workers) {
    directory.addWorkers(workers);
  }
}
