package io.termflow.worker.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.budget.Budget;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ViewInputMemoryTest {
  private static final long MEMORY_BYTES = 512 << 20;
  private static final long PART_BYTES = MEMORY_BYTES / 64;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final Budget budget = Budget.createMemoryBudget("worker-0", MEMORY_BYTES);
  private final ViewInputMemory memory =
      new ViewInputMemory(
          cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess(),
          budget,
          MEMORY_BYTES);
  private final List<ViewInputMemory.Account> accounts = new ArrayList<>();
  private int evictionCount;

  /** Requests a part that its task then never processes. */
  private CompletableFuture<?> requestPart(long byteCount) {
    int index = accounts.size();
    accounts.add(
        memory.openAccount(
            () -> {
              evictionCount++;
              accounts.get(index).close();
            }));
    return accounts
        .get(index)
        .awaitBytes(byteCount)
        .thenRun(() -> accounts.get(index).finishPart(byteCount));
  }

  @Test
  void largePartsTakeTurnsAndSmallOnesDoNotWait() {
    for (int index = 0; index < 4; index++) {
      assertTrue(requestPart(PART_BYTES).isDone());
    }
    assertTrue(requestPart(1000).isDone());
    accounts.getLast().close();
    CompletableFuture<?> waiting = requestPart(PART_BYTES);
    cluster.runFor(100);
    assertFalse(waiting.isDone());
    accounts.getFirst().releaseInput(PART_BYTES);
    cluster.runFor(10);
    assertTrue(waiting.isDone());
    accounts.forEach(ViewInputMemory.Account::close);
    assertEquals(0, budget.getUsedBytes());
  }

  @Test
  void stalledTasksNeitherExceedTheLimitNorBlockOthersForGood() {
    for (int index = 0; index < 30; index++) {
      var _ = requestPart(PART_BYTES);
    }
    CompletableFuture<?> last = requestPart(PART_BYTES);
    for (int step = 0; step < 400; step++) {
      cluster.runFor(100);
      assertTrue(budget.getUsedBytes() <= MEMORY_BYTES / 6);
      assertTrue(step >= 95 || evictionCount == 0);
    }
    assertTrue(last.isDone());
  }
}
