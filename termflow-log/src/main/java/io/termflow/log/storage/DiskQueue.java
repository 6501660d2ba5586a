package io.termflow.log.storage;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs disk operations one at a time, in order, off the event loop. An operation that finds the
 * disk full is repeated until there is space, so it must be repeatable.
 */
public final class DiskQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskQueue.class);
  private static final long RETRY_MILLIS = 500;

  private record Operation(Runnable action, CompletableFuture<Done> result) {}

  private final EventLoop loop;
  private final Consumer<Throwable> failureHandler;
  private final Deque<Operation> waiting = new ArrayDeque<>();
  private final Queue<Runnable> urgent = new ConcurrentLinkedQueue<>();
  private boolean isRunning;

  /** After any other failure, {@code failureHandler} is called and nothing more runs. */
  public DiskQueue(EventLoop loop, Consumer<Throwable> failureHandler) {
    this.loop = loop;
    this.failureHandler = failureHandler;
  }

  public CompletableFuture<?> submitOperation(Runnable action) {
    Operation operation = new Operation(action, new CompletableFuture<>());
    waiting.add(operation);
    runWaiting();
    return operation.result();
  }

  /** Runs {@code action} once, before the next attempt of an operation that waits for space. */
  void submitUrgentOperation(Runnable action) {
    urgent.add(action);
    var _ = submitOperation(() -> {});
  }

  /**
   * Syncs a file. After a failure, Linux keeps the unwritten pages in its cache and reports the
   * next sync as successful. So a failure is never retried, and the bytes from {@code syncedBytes}
   * on are removed, which a restart would otherwise take for durable.
   */
  static void syncFile(Disk.File file, String path, long syncedBytes) {
    try {
      file.sync();
    } catch (TermflowException failure) {
      try {
        file.truncate(syncedBytes);
      } catch (TermflowException secondFailure) {
        LOGGER.error("cannot truncate log file {}: {}", path, secondFailure.getMessage());
      }
      throw new TermflowException(
          SqlState.IO_ERROR, "cannot sync log file " + path + ": " + failure.getMessage(), failure);
    }
  }

  private void runWaiting() {
    if (!isRunning && !waiting.isEmpty()) {
      isRunning = true;
      List<Operation> group = List.copyOf(waiting);
      waiting.clear();
      runGroup(group, new ArrayDeque<>(group));
    }
  }

  private void runGroup(List<Operation> group, Deque<Operation> remaining) {
    var _ =
        loop.runBlocking(
                () -> {
                  while (!urgent.isEmpty()) {
                    urgent.remove().run();
                  }
                  while (!remaining.isEmpty()) {
                    remaining.getFirst().action().run();
                    remaining.removeFirst();
                  }
                  return Message.DONE;
                })
            .whenComplete(
                (_, thrown) -> {
                  if (thrown == null) {
                    group.forEach(operation -> operation.result().complete(Message.DONE));
                    isRunning = false;
                    runWaiting();
                    return;
                  }
                  TermflowException failure = TermflowException.from(thrown);
                  if (failure.getSqlState() == SqlState.DISK_FULL) {
                    LOGGER.warn("The log disk is full; retrying in {} ms", RETRY_MILLIS);
                    loop.schedule(RETRY_MILLIS, () -> runGroup(group, remaining));
                  } else {
                    failureHandler.accept(failure);
                  }
                });
  }
}
