package io.termflow.protocol.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers concurrent calls with one request, which is sent after all of them. One request is in
 * flight at a time. Confined to one event loop.
 *
 * <p>Many callers would otherwise cause requests back to back, and so take all the processor time
 * that the receiver offers. A request therefore waits for the end of an interval since the previous
 * one, unless it has half of the recent peak of concurrent calls. Up to three callers never wait.
 */
public final class RequestBatcher<T> {
  /** A peak of concurrent calls counts for this long. */
  static final long PEAK_WINDOW_MILLIS = 200;

  private final EventLoop loop;
  private final LongSupplier intervalMillis;
  private final Supplier<? extends CompletableFuture<? extends T>> sender;
  private List<CompletableFuture<T>> queuedCalls = new ArrayList<>();
  private int inFlightCallCount;
  private int peakCallCount;
  private long peakMillis;
  private long lastSendMillis = Long.MIN_VALUE / 2;
  private EventLoop.@Nullable Timer timer;

  public RequestBatcher(
      EventLoop loop,
      LongSupplier intervalMillis,
      Supplier<? extends CompletableFuture<? extends T>> sender) {
    this.loop = loop;
    this.intervalMillis = intervalMillis;
    this.sender = sender;
  }

  /** Completes with the outcome of the next request. */
  public CompletableFuture<T> submitCall() {
    CompletableFuture<T> call = new CompletableFuture<>();
    queuedCalls.add(call);
    scheduleRequest();
    return call;
  }

  private void scheduleRequest() {
    long nowMillis = loop.getMonotonicMillis();
    int callCount = inFlightCallCount + queuedCalls.size();
    if (callCount >= peakCallCount || nowMillis - peakMillis >= PEAK_WINDOW_MILLIS) {
      peakCallCount = callCount;
      peakMillis = nowMillis;
    }
    if (inFlightCallCount > 0 || queuedCalls.isEmpty()) {
      return;
    }
    long delayMillis = lastSendMillis + intervalMillis.getAsLong() - nowMillis;
    if (delayMillis <= 0 || queuedCalls.size() >= peakCallCount / 2) {
      sendRequest();
    } else if (timer == null) {
      timer = loop.schedule(delayMillis, this::sendRequest);
    }
  }

  private void sendRequest() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    List<CompletableFuture<T>> calls = queuedCalls;
    queuedCalls = new ArrayList<>();
    inFlightCallCount = calls.size();
    lastSendMillis = loop.getMonotonicMillis();
    loop.observe(
        invokeSender(),
        response -> {
          finishRequest();
          calls.forEach(call -> call.complete(response));
        },
        failure -> {
          finishRequest();
          calls.forEach(call -> call.completeExceptionally(failure));
        });
  }

  private CompletableFuture<? extends T> invokeSender() {
    try {
      return sender.get();
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private void finishRequest() {
    inFlightCallCount = 0;
    scheduleRequest();
  }
}
