package io.termflow.client.read;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.RowSlice;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.RequestIndex;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads committed epochs of views from the workers, on one event loop. */
public final class ViewReader {
  /**
   * A read of some tasks of one epoch, which {@link EpochClient#getEpochs} returned earlier.
   *
   * @param retryMillis for how long to retry while no worker can serve the epoch; the read then
   *     fails with {@code SERIALIZATION_FAILURE}
   * @param isBulk whether the rows are so many that the pages of abandoned reads can congest a
   *     worker's link
   */
  public record ViewRead(
      long viewId,
      String viewName,
      CommittedEpoch epoch,
      List<Integer> taskIndexes,
      ScanSpec scan,
      long retryMillis,
      RowSlice slice,
      boolean isBulk) {
    public ViewRead(
        long viewId,
        String viewName,
        CommittedEpoch epoch,
        List<Integer> taskIndexes,
        ScanSpec scan,
        long retryMillis) {
      this(viewId, viewName, epoch, taskIndexes, scan, retryMillis, RowSlice.ALL, false);
    }
  }

  /** {@code isWhole} tells that {@code batches} have all rows and columns, whatever the scan. */
  public record TaskRows(List<Batch> batches, boolean isWhole) {}

  private static final long INDEX_REQUEST_TIMEOUT_MILLIS = 5000;

  /** Workers that recently did not answer a request for changes. */
  final Set<String> silentNodeIds = new HashSet<>();

  /** By node id, the pages that a worker is still sending to bulk reads that have ended. */
  final Map<String, Integer> abandonedPageCounts = new HashMap<>();

  final EventLoop loop;
  final EpochClient epochClient;
  final WorkerProbes probes;
  final Function<WorkerEndpoint, Connection> connector;

  public ViewReader(EventLoop loop, EpochClient epochClient) {
    this(loop, epochClient, createConnector(new ConnectionPool(loop, Connection.Handler.NONE)));
  }

  public ViewReader(
      EventLoop loop, EpochClient epochClient, Function<WorkerEndpoint, Connection> connector) {
    this.loop = loop;
    this.epochClient = epochClient;
    this.connector = connector;
    probes = new WorkerProbes(loop);
  }

  private static Function<WorkerEndpoint, Connection> createConnector(ConnectionPool connections) {
    return worker -> connections.getConnection(worker);
  }

  static ReadResult createRequest(ViewRead read, int taskIndex) {
    CommittedEpoch epoch = read.epoch();
    return new ReadResult(
        read.viewId(),
        epoch.term(),
        epoch.getTaskEpoch(),
        taskIndex,
        epoch.checkpoints().get(taskIndex),
        read.scan(),
        read.slice());
  }

  /**
   * Makes the tasks and standbys of a view keep the ordered index on {@code keys}. Returns whether
   * a worker that answers is still building it.
   */
  public CompletableFuture<Boolean> requestIndex(long viewId, List<SortKey> keys) {
    return epochClient
        .getEpochs(List.of(viewId))
        .thenCompose(
            _ -> {
              CommittedEpoch epoch = epochClient.findLatestEpoch(viewId);
              CompletableFuture<Boolean> isBuilding = CompletableFuture.completedFuture(false);
              for (String nodeId :
                  epoch == null ? Set.<String>of() : EpochClient.getWorkerIds(epoch)) {
                WorkerEndpoint worker = epochClient.findLiveWorker(nodeId);
                if (worker != null) {
                  isBuilding =
                      connector
                          .apply(worker)
                          .call(new RequestIndex(viewId, keys), INDEX_REQUEST_TIMEOUT_MILLIS)
                          .handle((status, failure) -> failure == null && status.isBuilding())
                          .thenCombine(isBuilding, Boolean::logicalOr);
                }
              }
              return isBuilding;
            });
  }

  /** Makes the owners and holders of older epochs known, for later reads. */
  public void addWorkers(List<WorkerEndpoint> workers) {
    epochClient.addWorkers(workers);
  }

  /**
   * Returns the rows of the tasks, in task order, and charges them to {@code memory}. Failing the
   * future on the loop abandons the read.
   */
  public CompletableFuture<List<Batch>> readView(ViewRead read, MemoryAccount memory) {
    CompletableFuture<List<Batch>> result = new CompletableFuture<>();
    CompletableFuture<List<TaskRows>> tasks = readTasks(read, 0, memory);
    loop.observe(
        tasks,
        rows -> {
          List<Batch> batches = rows.stream().flatMap(task -> task.batches().stream()).toList();
          // Timers and abandoned requests keep a TaskRead reachable.
          rows.forEach(task -> task.batches().clear());
          result.complete(batches);
        },
        result::completeExceptionally);
    loop.observe(result, _ -> {}, tasks::completeExceptionally);
    return result;
  }

  /**
   * Like {@link #readView}, but a task with at most {@code maxWholeValueCount} values returns all
   * of them.
   */
  public CompletableFuture<List<TaskRows>> readTasks(
      ViewRead read, int maxWholeValueCount, MemoryAccount memory) {
    CompletableFuture<List<TaskRows>> result = new CompletableFuture<>();
    List<CompletableFuture<TaskRows>> taskResults = new ArrayList<>();
    for (int taskIndex : read.taskIndexes()) {
      taskResults.add(
          read.epoch().checkpoints().get(taskIndex).ranges().isEmpty()
              ? CompletableFuture.completedFuture(new TaskRows(new ArrayList<>(), false))
              : new TaskRead(this, read, taskIndex, maxWholeValueCount, memory).start());
    }
    taskResults.forEach(
        taskResult -> loop.observe(taskResult, _ -> {}, result::completeExceptionally));
    loop.observe(
        CompletableFuture.allOf(taskResults.toArray(CompletableFuture<?>[]::new)),
        _ -> result.complete(taskResults.stream().map(CompletableFuture::join).toList()),
        _ -> {});
    loop.observe(
        result,
        _ -> {},
        failure -> taskResults.forEach(taskResult -> taskResult.completeExceptionally(failure)));
    return result;
  }
}
