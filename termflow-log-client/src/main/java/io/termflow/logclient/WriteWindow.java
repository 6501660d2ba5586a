package io.termflow.logclient;

import io.termflow.protocol.message.LogMessage.WriteResponse;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds a client's writes in progress to one group, and starts the others in order. Without it, a
 * slow server's ping would queue behind the writes and time out, and every one of them would be
 * sent again.
 */
final class WriteWindow {
  private static final int MAX_WRITE_COUNT = 1024;
  private static final long MAX_BYTES = 16 << 20;

  /** A larger statement is sent one piece at a time, and counts as this much. */
  private static final long MAX_BYTES_PER_WRITE = 1 << 20;

  private static final long MAX_REMEMBERED_MILLIS = 500;
  private static final long DECAY_DIVISOR = 20;

  private final EventLoop loop;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int writeCount;
  private long byteCount;

  /** The submission times of the unfinished writes, in order. */
  private final LinkedHashMap<CompletableFuture<?>, Long> submissionMillis = new LinkedHashMap<>();

  private long lastLatencyMillis;
  private long previousLatencyMillis;
  private long lastFinishMillis;

  WriteWindow(EventLoop loop) {
    this.loop = loop;
  }

  CompletableFuture<WriteResponse> submitWrite(
      long payloadBytes, Supplier<CompletableFuture<WriteResponse>> write) {
    long writeBytes = Math.min(payloadBytes, MAX_BYTES_PER_WRITE);
    CompletableFuture<WriteResponse> result = new CompletableFuture<>();
    submissionMillis.put(result, loop.getMonotonicMillis());
    waiting.add(
        () -> {
          writeCount++;
          byteCount += writeBytes;
          loop.observe(
              write
                  .get()
                  .whenComplete(
                      (_, _) -> {
                        previousLatencyMillis = lastLatencyMillis;
                        lastFinishMillis = loop.getMonotonicMillis();
                        lastLatencyMillis =
                            lastFinishMillis
                                - Objects.requireNonNull(submissionMillis.remove(result));
                        writeCount--;
                        byteCount -= writeBytes;
                        if (!waiting.isEmpty()) {
                          loop.execute(this::startWrites);
                        }
                      }),
              response -> {
                result.complete(response);
              },
              result::completeExceptionally);
        });
    startWrites();
    return result;
  }

  /**
   * Returns how long the group is expected to take for a write. The latest latency decays, so that
   * a group that was slow is tried again.
   */
  long estimateLatencyMillis() {
    long nowMillis = loop.getMonotonicMillis();
    // One slow write, such as the first after an election, predicts nothing.
    long recentMillis = Math.min(lastLatencyMillis, previousLatencyMillis);
    return submissionMillis.isEmpty()
        ? Math.max(
            0,
            Math.min(recentMillis, MAX_REMEMBERED_MILLIS)
                - (nowMillis - lastFinishMillis) / DECAY_DIVISOR)
        : Math.max(recentMillis, nowMillis - submissionMillis.firstEntry().getValue());
  }

  /** Returns when a write last succeeded. */
  private void startWrites() {
    while (!waiting.isEmpty() && writeCount < MAX_WRITE_COUNT && byteCount < MAX_BYTES) {
      waiting.remove().run();
    }
  }
}
