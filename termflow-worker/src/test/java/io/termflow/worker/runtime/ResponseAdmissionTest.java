package io.termflow.worker.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.Role;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.worker.runtime.ResponseAdmission.Account;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseAdmissionTest {
  private static final long MAX_BYTES = 100;
  private static final long IDLE_TIMEOUT_MILLIS = WorkerTiming.INPUT_IDLE_TIMEOUT.getMillis();

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final ResponseAdmission admission =
      new ResponseAdmission(
          cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess(), MAX_BYTES);
  private final Account first = admission.openAccount();
  private final Account second = admission.openAccount();
  private final Account third = admission.openAccount();
  private final List<Account> admittedAccounts = new ArrayList<>();

  private boolean offerResponse(Account account, long byteCount) {
    return account.retainOrAwait(byteCount, () -> admittedAccounts.add(account));
  }

  @Test
  void admitsWaitersInOrderWhateverTheirSize() {
    assertTrue(offerResponse(first, 60));
    assertFalse(offerResponse(second, 2 * MAX_BYTES));
    assertFalse(offerResponse(third, 10));
    cluster.runFor(50);
    assertEquals(List.of(), admittedAccounts);
    first.releaseBytes(60);
    cluster.runFor(50);
    assertEquals(List.of(second), admittedAccounts);
    assertTrue(offerResponse(second, 2 * MAX_BYTES));
    second.close();
    cluster.runFor(50);
    assertEquals(List.of(second, third), admittedAccounts);
  }

  @Test
  void stalledTaskDoesNotBlockItsOwnReadAhead() {
    assertTrue(offerResponse(first, 60));
    assertFalse(offerResponse(first, 60));
    cluster.runFor(IDLE_TIMEOUT_MILLIS + 50);
    assertEquals(List.of(first), admittedAccounts);
    assertTrue(offerResponse(first, 60));
  }

  @Test
  void lateRepeatedFetchBlocksNobodyAndIsCheckedAgain() {
    assertTrue(offerResponse(first, 60));
    assertFalse(offerResponse(second, 60));
    assertFalse(offerResponse(third, 60));
    first.close();
    cluster.runFor(IDLE_TIMEOUT_MILLIS + 50);
    assertEquals(List.of(second, third), admittedAccounts);
    assertTrue(offerResponse(third, 60));
    assertFalse(offerResponse(second, 60));
    second.close();
    third.close();
    cluster.runFor(50);
    assertEquals(List.of(second, third), admittedAccounts);
  }
}
