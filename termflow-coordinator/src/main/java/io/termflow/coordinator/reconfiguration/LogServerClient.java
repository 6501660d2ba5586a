package io.termflow.coordinator.reconfiguration;

import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/** The coordinator's requests to log groups and to single log servers. */
final class LogServerClient {
  private static final long TIMEOUT_MILLIS = 10_000;

  private final RemoteLogClient log;
  private final ConnectionPool connections;

  LogServerClient(EventLoop loop, RemoteLogClient log) {
    this.log = log;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
  }

  <R extends Message> CompletableFuture<R> callLeader(int group, Request<R> request) {
    return log.callLeader(group, request);
  }

  <R extends Message> CompletableFuture<R> callServer(Address server, Request<R> request) {
    Connection connection = connections.getConnection(server);
    return connection
        .call(request, TIMEOUT_MILLIS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                connection.close();
              }
            });
  }
}
