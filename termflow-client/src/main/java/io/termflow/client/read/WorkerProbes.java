package io.termflow.client.read;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a silent worker from a busy one, with at most one ping to each in flight. The timeout
 * follows the slowest recent answers: on an overloaded machine, asking holders would make them load
 * checkpoints, and slow every worker further.
 */
final class WorkerProbes {
  static final long MIN_TIMEOUT_MILLIS = 50;
  private static final long MAX_TIMEOUT_MILLIS = 600;

  /** A later answer indicates a pause of that one worker, and not overload. */
  private static final long MAX_PING_MILLIS = 1000;

  private static final double HALF_LIFE_MILLIS = 3000;

  private final EventLoop loop;

  /** By node id, the results of the pings in flight. */
  private final Map<String, CompletableFuture<Boolean>> pingResults = new HashMap<>();

  private double peakAnswerMillis;
  private long peakTimeMillis;

  WorkerProbes(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a ping to the worker is overdue. */
  boolean isSilent(String nodeId) {
    CompletableFuture<Boolean> pingResult = pingResults.get(nodeId);
    return pingResult != null && !pingResult.getNow(true);
  }

  /**
   * Pings the worker while {@code call} is late, and fails that call if a ping is not answered in
   * time.
   */
  void failCallOnSilence(String nodeId, Connection connection, CompletableFuture<?> call) {
    EventLoop.Timer timer =
        loop.schedule(
            isSilent(nodeId) ? 0 : MIN_TIMEOUT_MILLIS,
            () ->
                loop.observe(
                    probeWorker(nodeId, connection),
                    isResponsive -> {
                      if (isResponsive) {
                        failCallOnSilence(nodeId, connection, call);
                      } else {
                        call.completeExceptionally(
                            new TermflowException(
                                SqlState.CONNECTION_FAILURE,
                                "worker " + nodeId + " does not answer a ping"));
                      }
                    },
                    _ -> {}));
    var _ = call.whenComplete((_, _) -> timer.cancel());
  }

  /** Completes with whether the worker answers a ping in time. */
  CompletableFuture<Boolean> probeWorker(String nodeId, Connection connection) {
    CompletableFuture<Boolean> pending = pingResults.get(nodeId);
    if (pending != null) {
      return pending;
    }
    CompletableFuture<Boolean> pingResult = new CompletableFuture<>();
    pingResults.put(nodeId, pingResult);
    long startMillis = loop.getMonotonicMillis();
    EventLoop.Timer timer =
        loop.schedule(
            Math.clamp(2 * (long) getPeakAnswerMillis(), MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS),
            () -> pingResult.complete(false));
    loop.observe(
        connection
            .call(new Message.Ping(), MAX_PING_MILLIS)
            .handle((_, failure) -> failure == null),
        isAnswered -> {
          long nowMillis = loop.getMonotonicMillis();
          if (isAnswered && nowMillis - startMillis <= MAX_PING_MILLIS) {
            peakAnswerMillis = Math.max(getPeakAnswerMillis(), (double) (nowMillis - startMillis));
            peakTimeMillis = nowMillis;
          }
          timer.cancel();
          pingResults.remove(nodeId);
          pingResult.complete(isAnswered);
        },
        _ -> {});
    return pingResult;
  }

  private double getPeakAnswerMillis() {
    return peakAnswerMillis == 0
        ? 0
        : peakAnswerMillis
            * Math.pow(0.5, (loop.getMonotonicMillis() - peakTimeMillis) / HALF_LIFE_MILLIS);
  }
}
