package io.termflow.worker.runtime;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Connections to workers. This worker reaches itself through the same handler, without encoding.
 */
public final class Peers {
  private final String ownNodeId;
  private final ConnectionPool connections;
  private final ConnectionPool bulkConnections;
  private final Connection loopback;
  private final HolderSilence holderSilence;

  public Peers(EventLoop loop, String ownNodeId, Connection.Handler handler) {
    this.ownNodeId = ownNodeId;
    connections = new ConnectionPool(loop, handler);
    bulkConnections = new ConnectionPool(loop, handler);
    loopback = new LoopbackConnection(loop, handler);
    holderSilence = new HolderSilence(loop);
  }

  public HolderSilence getHolderSilence() {
    return holderSilence;
  }

  public String getOwnNodeId() {
    return ownNodeId;
  }

  public Connection getLoopback() {
    return loopback;
  }

  public Connection getConnection(WorkerEndpoint worker) {
    return selectConnection(connections, worker);
  }

  /**
   * Returns a connection for copying whole checkpoints, so that no epoch's data queues behind them.
   */
  public Connection getBulkConnection(WorkerEndpoint worker) {
    return selectConnection(bulkConnections, worker);
  }

  private Connection selectConnection(ConnectionPool pool, WorkerEndpoint worker) {
    return worker.nodeId().equals(ownNodeId) ? loopback : pool.getConnection(worker);
  }

  /** Never closes, so its calls need no timeout. One-way messages are handled within the send. */
  private static final class LoopbackConnection implements Connection {
    private final EventLoop loop;
    private final Handler handler;

    /** The handler's unfinished futures, by the future that the caller has. */
    private final Map<CompletableFuture<?>, CompletableFuture<?>> responses = new HashMap<>();

    LoopbackConnection(EventLoop loop, Handler handler) {
      this.loop = loop;
      this.handler = handler;
    }

    @Override
    public void send(Message message) {
      handler.handleMessage(this, message);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMillis) {
      CompletableFuture<CompletableFuture<? extends Message>> handled =
          CompletableFuture.supplyAsync(() -> handler.handleRequest(this, request), loop);
      CompletableFuture<R> call = handled.thenCompose(response -> (CompletableFuture<R>) response);
      var _ =
          handled.thenAccept(
              response -> {
                responses.put(call, response);
                var _ = response.whenComplete((_, _) -> responses.remove(call));
              });
      return call;
    }

    @Override
    public void cancelCall(CompletableFuture<?> call) {
      loop.execute(
          () -> {
            if (responses.get(call) instanceof CompletableFuture<?> response) {
              response.completeExceptionally(Connection.createCancellationError());
            }
          });
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
