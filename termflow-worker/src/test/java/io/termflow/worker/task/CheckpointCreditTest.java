package io.termflow.worker.task;

import static io.termflow.worker.runtime.CreditPool.EXCLUSIVE_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.budget.Budget;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.worker.runtime.CreditPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckpointCreditTest {
  private static final long CAPACITY_BYTES = 32 << 20;
  private static final long MAX_UPLOAD_BYTES = 8 << 20;
  private static final long VALUE_BYTES = 3 << 20;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final Budget budget = Budget.createMemoryBudget("worker-0", 1 << 30);
  private final CreditPool pool =
      new CreditPool(
          cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess(),
          budget,
          CAPACITY_BYTES);

  private CheckpointCredit createCredit() {
    return new CheckpointCredit(pool, MAX_UPLOAD_BYTES, Set.of(1L), () -> {});
  }

  @Test
  void deltasWithLargeValuesAreEncodedInTurns() {
    List<CheckpointCredit> waitingCredits =
        new ArrayList<>(Stream.generate(this::createCredit).limit(50).toList());
    while (!waitingCredits.isEmpty()) {
      List<CheckpointCredit> admittedCredits =
          waitingCredits.stream().filter(credit -> credit.admitStep(VALUE_BYTES)).toList();
      assertFalse(admittedCredits.isEmpty());
      assertTrue(admittedCredits.size() * VALUE_BYTES <= CAPACITY_BYTES + VALUE_BYTES);
      admittedCredits.forEach(credit -> credit.finishDelta(VALUE_BYTES));
      assertEquals(admittedCredits.size() * VALUE_BYTES, budget.getUsedBytes());
      admittedCredits.forEach(credit -> credit.setUploadBytes(0));
      waitingCredits.removeAll(admittedCredits);
      cluster.runFor(1);
    }
    assertEquals(0, budget.getUsedBytes());
  }

  @Test
  void exhaustedPoolDelaysTaskOnlyForItsOwnUploads() {
    createCredit().setUploadBytes(CAPACITY_BYTES + EXCLUSIVE_BYTES);
    CheckpointCredit credit = createCredit();
    credit.setUploadBytes(EXCLUSIVE_BYTES);
    assertTrue(credit.admitStep(EXCLUSIVE_BYTES));
    credit.setUploadBytes(EXCLUSIVE_BYTES + 1);
    assertFalse(credit.admitStep(0));
    credit.setUploadBytes(0);
    assertTrue(credit.admitStep(0));
  }
}
