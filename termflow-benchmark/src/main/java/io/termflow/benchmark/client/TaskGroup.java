package io.termflow.benchmark.client;

import io.termflow.cli.command.CommandException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs tasks on daemon threads, and rethrows a failure in the thread that waits for them. */
public final class TaskGroup implements AutoCloseable {
  /** A task that may fail. */
  public interface Job {
    void run() throws Exception;
  }

  private final ExecutorService executor;
  private final Queue<Future<?>> futures = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> firstFailure = new CompletableFuture<>();

  /** Creates a group that runs at most {@code threadCount} tasks at once. */
  public TaskGroup(String name, int threadCount) {
    executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name(name + "-", 0).factory());
  }

  public void submit(Job job) {
    futures.add(
        CompletableFuture.runAsync(
            () -> {
              try {
                job.run();
              } catch (Exception failure) {
                firstFailure.completeExceptionally(failure);
              }
            },
            executor));
  }

  /** Waits until every task has ended, or one has failed. */
  public void awaitAll() {
    try {
      for (Future<?> future = futures.poll(); future != null; future = futures.poll()) {
        CompletableFuture.anyOf(firstFailure, (CompletableFuture<?>) future).get();
      }
      if (firstFailure.isDone()) {
        firstFailure.get();
      }
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException unchecked
          ? unchecked
          : new CommandException(String.valueOf(failure.getMessage()), failure);
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new CommandException("the command was interrupted", failure);
    }
  }

  /** Interrupts the remaining tasks, without waiting for them. */
  @Override
  public void close() {
    executor.shutdownNow();
  }
}
