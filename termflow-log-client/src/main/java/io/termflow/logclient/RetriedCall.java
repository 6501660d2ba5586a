package io.termflow.logclient;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Ping;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/** One operation on the log, repeated until it succeeds, fails permanently or times out. */
abstract class RetriedCall<R> {
  static final long TIMEOUT_MILLIS = 30_000;
  private static final long PROBE_DELAY_MILLIS = 200;
  private static final long PROBE_TIMEOUT_MILLIS = 400;
  private static final long MAX_BACKOFF_MILLIS = 60;

  /** With no other server to turn to, probes only have to notice a connection that is dead. */
  private static final int SINGLE_SERVER_PROBE_SCALE = 8;

  final EventLoop loop;
  ServerDirectory servers;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final long layoutVersion;
  private int failureCount;
  private int failedProbeCount;
  private long deadlineMillis;

  RetriedCall(EventLoop loop, ServerDirectory servers) {
    this.loop = loop;
    this.servers = servers;
    layoutVersion = servers.getLayoutVersion();
  }

  /** Returns whether the operation may belong to another group by now. */
  final boolean needsRouting(TermflowException failure) {
    return failure.getSqlState() == SqlState.PARTITION_MOVED
        || servers.getLayoutVersion() != layoutVersion;
  }

  abstract CompletableFuture<R> startAttempt();

  /** Returns whether another attempt follows {@code failure}. */
  boolean handleFailure(TermflowException failure) {
    return failure.getSqlState().isRetryable();
  }

  /** Returns the error that the caller sees after the last attempt. */
  TermflowException describeFailure(TermflowException failure) {
    return failure;
  }

  final CompletableFuture<R> runAttempts() {
    long startMillis = loop.getMonotonicMillis();
    var _ =
        startAttempt()
            .whenComplete(
                (value, thrown) -> {
                  if (thrown == null) {
                    result.complete(value);
                    return;
                  }
                  if (failureCount++ == 0) {
                    deadlineMillis = startMillis + TIMEOUT_MILLIS;
                  }
                  TermflowException failure = TermflowException.from(thrown);
                  if (handleFailure(failure) && loop.getMonotonicMillis() < deadlineMillis) {
                    long backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 5L * (failureCount - 1));
                    loop.schedule(
                        backoffMillis + loop.getRandom().nextLong(backoffMillis / 2 + 1),
                        () -> {
                          var _ = runAttempts();
                        });
                  } else {
                    result.completeExceptionally(describeFailure(failure));
                  }
                });
    return result;
  }

  /**
   * Sends a request. A late response makes the client ping the server and close the connection if
   * that goes unanswered, so a frozen server is left quickly while a slow request is not
   * interrupted.
   */
  final <T extends Message> CompletableFuture<T> callServer(
      Connection connection, Request<T> request) {
    CompletableFuture<T> response = connection.call(request, TIMEOUT_MILLIS);
    scheduleProbe(connection, response);
    return response.whenComplete(
        (_, failure) -> {
          if (failure != null
              && TermflowException.from(failure).getSqlState() == SqlState.CONNECTION_FAILURE) {
            connection.close();
          }
        });
  }

  /** Like {@link #callServer}, and also fails as soon as another server leads. */
  final <T extends Message> CompletableFuture<T> callLeader(Connection leader, Request<T> request) {
    CompletableFuture<T> response = callServer(leader, request);
    servers.watchForSuccessor(leader, response);
    return response;
  }

  private void scheduleProbe(Connection connection, CompletableFuture<?> response) {
    int scale = servers.getServerCount() > 1 ? 1 : SINGLE_SERVER_PROBE_SCALE;
    EventLoop.Timer timer =
        loop.schedule(
            scale * PROBE_DELAY_MILLIS,
            () -> {
              long timeoutMillis = scale * PROBE_TIMEOUT_MILLIS * (1 + failedProbeCount);
              var _ =
                  connection
                      .call(new Ping(), timeoutMillis)
                      .whenComplete(
                          (_, failure) -> {
                            if (response.isDone()) {
                              return;
                            }
                            if (failure == null) {
                              scheduleProbe(connection, response);
                            } else {
                              failedProbeCount++;
                              connection.close();
                            }
                          });
            });
    var _ = response.whenComplete((_, _) -> timer.cancel());
  }
}
