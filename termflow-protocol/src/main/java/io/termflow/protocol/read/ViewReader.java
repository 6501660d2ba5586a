package io.termflow.protocol.read;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.task.RowSlice;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
   */
  public record ViewRead(
      long viewId,
      String viewName,
      CommittedEpoch epoch,
      List<Integer> taskIndexes,
      ScanSpec scan,
      long retryMillis,
      RowSlice slice) {
    public ViewRead(
        long viewId,
        String viewName,
        CommittedEpoch epoch,
        List<Integer> taskIndexes,
        ScanSpec scan,
        long retryMillis) {
      this(viewId, viewName, epoch, taskIndexes, scan, retryMillis, RowSlice.ALL);
    }
  }

  /** Workers that recently did not answer a request for changes. */
  final Set<String> silentNodeIds = new HashSet<>();

  final EventLoop loop;
  final EpochClient epochClient;
  final Function<WorkerEndpoint, Connection> connector;

  public ViewReader(EventLoop loop, EpochClient epochClient) {
    this(loop, epochClient, createConnector(new ConnectionPool(loop, Connection.Handler.NONE)));
  }

  public ViewReader(
      EventLoop loop, EpochClient epochClient, Function<WorkerEndpoint, Connection> connector) {
    this.loop = loop;
    this.epochClient = epochClient;
    this.connector = connector;
  }

  private static Function<WorkerEndpoint, Connection> createConnector(ConnectionPool connections) {
    return worker -> connections.getConnection(worker.address());
  }

  static ReadResult createRequest(ViewRead read, int taskIndex) {
    CommittedEpoch epoch = read.epoch();
    return new ReadResult(
        read.viewId(),
        epoch.term(),
        epoch.epoch(),
        taskIndex,
        epoch.checkpoints().get(taskIndex),
        read.scan(),
        read.slice());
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
    List<CompletableFuture<List<Batch>>> taskResults = new ArrayList<>();
    for (int taskIndex : read.taskIndexes()) {
      if (!read.epoch().checkpoints().get(taskIndex).ranges().isEmpty()) {
        taskResults.add(
            new TaskRead(loop, epochClient, connector, read, taskIndex, memory).start());
      }
    }
    taskResults.forEach(
        taskResult -> loop.observe(taskResult, _ -> {}, result::completeExceptionally));
    loop.observe(
        CompletableFuture.allOf(taskResults.toArray(CompletableFuture<?>[]::new)),
        _ -> {
          List<Batch> batches = new ArrayList<>();
          taskResults.forEach(taskResult -> batches.addAll(taskResult.join()));
          result.complete(batches);
        },
        _ -> {});
    loop.observe(
        result,
        _ -> {},
        failure -> taskResults.forEach(taskResult -> taskResult.completeExceptionally(failure)));
    return result;
  }
}
