package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.RequestBatcher;
import io.termflow.simulation.SimulatedCluster;
import org.junit.jupiter.api.Test;

class RequestBatcherTest {
  private static final long INTERVAL_MILLIS = 10;

  private final SimulatedCluster simulation = new TestCluster(1, 1, 2, 2, 1).simulation;
  private final EventLoop loop =
      simulation.addMachine("caller", Role.FRONTEND, "caller").startProcess();
  private int requestCount;
  private int responseCount;
  private boolean isSenderThrowing;
  private final RequestBatcher<Integer> batcher =
      new RequestBatcher<>(
          loop,
          () -> INTERVAL_MILLIS,
          () -> {
            int requestNumber = ++requestCount;
            if (isSenderThrowing) {
              throw new IllegalStateException("request " + requestNumber + " was not sent");
            }
            return loop.createDelay(1).thenApply(_ -> requestNumber);
          });

  private void submitCall(Runnable continuation) {
    int earlierRequestCount = requestCount;
    loop.observe(
        batcher.submitCall(),
        requestNumber -> {
          assertEquals(earlierRequestCount + 1, requestNumber);
          responseCount++;
          continuation.run();
        },
        failure -> {
          throw failure;
        });
  }

  private void repeatCall() {
    submitCall(this::repeatCall);
  }

  @Test
  void manyCallersShareFewRequests() {
    for (int index = 0; index < 1000; index++) {
      loop.schedule(index, () -> submitCall(() -> {}));
      loop.schedule(index - index % 100, () -> submitCall(() -> {}));
    }
    simulation.runFor(1100);
    assertEquals(2000, responseCount);
    assertTrue(requestCount < 2 * 1000 / INTERVAL_MILLIS, requestCount + " requests");
  }

  @Test
  void senderExceptionFailsOnlyItsOwnCalls() {
    loop.execute(
        () -> {
          isSenderThrowing = true;
          assertTrue(batcher.submitCall().isCompletedExceptionally());
          isSenderThrowing = false;
          submitCall(() -> {});
        });
    simulation.runFor(100);
    assertEquals(1, responseCount);
  }

  @Test
  void fewCallersDoNotWaitForTheInterval() {
    for (int index = 0; index < 3; index++) {
      loop.execute(this::repeatCall);
    }
    simulation.runFor(1000);
    assertTrue(requestCount > 4 * 1000 / INTERVAL_MILLIS, requestCount + " requests");
  }
}
