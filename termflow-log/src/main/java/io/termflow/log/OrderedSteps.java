package io.termflow.log;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs steps on a loop, each after the previous has completed, and at once if none is waiting. */
final class OrderedSteps {
  private final EventLoop loop;
  private final Consumer<Throwable> failureHandler;
  private final Deque<Supplier<CompletableFuture<?>>> steps = new ArrayDeque<>();
  private boolean isRunning;

  /** After a failure, {@code failureHandler} is called and nothing more runs. */
  OrderedSteps(EventLoop loop, Consumer<Throwable> failureHandler) {
    this.loop = loop;
    this.failureHandler = failureHandler;
  }

  void addAction(Runnable action) {
    var _ =
        addStep(
            () -> {
              action.run();
              return CompletableFuture.completedFuture(Message.DONE);
            });
  }

  <T> CompletableFuture<T> addStep(Supplier<CompletableFuture<T>> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    steps.add(() -> step.get().thenAccept(result::complete));
    if (!isRunning) {
      runSteps();
    }
    return result;
  }

  private void runSteps() {
    isRunning = true;
    while (!steps.isEmpty()) {
      CompletableFuture<?> step = steps.remove().get();
      if (!step.isDone() || step.isCompletedExceptionally()) {
        loop.observe(step, _ -> runSteps(), failureHandler::accept);
        return;
      }
    }
    isRunning = false;
  }
}
