package io.termflow.client.node;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import java.util.concurrent.CompletableFuture;

/** Requests to the coordinator leader from one event loop, retried across changes of leader. */
public interface CoordinatorClient {
  /**
   * Sends an idempotent request. Retryable failures are retried for about {@code timeoutMillis},
   * and then fail the future.
   */
  <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMillis);
}
