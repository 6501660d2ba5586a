package io.termflow.log.scan;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the fetches of one loop in time slices. The loop reads its sockets between two slices, so a
 * write or a replicated block waits for one slice, and not for every fetch that arrived before it.
 */
public final class FetchScheduler {
  private static final long SLICE_MILLIS = 2;

  private final EventLoop loop;
  private final Deque<CompletableFuture<Done>> waitingFetches = new ArrayDeque<>();
  private boolean isSliceOpen;
  private long sliceEndMillis;

  public FetchScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Completes when the fetch may run; at once while the loop is not busy with fetches. */
  public CompletableFuture<Done> scheduleFetch() {
    CompletableFuture<Done> started = new CompletableFuture<>();
    waitingFetches.add(started);
    runFetches();
    return started;
  }

  private void runFetches() {
    if (!isSliceOpen && !waitingFetches.isEmpty()) {
      isSliceOpen = true;
      sliceEndMillis = loop.getMonotonicMillis() + SLICE_MILLIS;
      loop.schedule(
          0,
          () -> {
            isSliceOpen = false;
            runFetches();
          });
    }
    while (!waitingFetches.isEmpty() && loop.getMonotonicMillis() < sliceEndMillis) {
      waitingFetches.remove().complete(Message.DONE);
    }
  }
}
