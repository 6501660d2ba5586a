package io.termflow.worker.runtime;

import static io.termflow.worker.runtime.CreditPool.EXCLUSIVE_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.budget.Budget;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.worker.runtime.CreditPool.Account;
import io.termflow.worker.runtime.CreditPool.Origin;
import io.termflow.worker.runtime.CreditPool.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CreditPoolTest {
  private static final long CAPACITY_BYTES = 64 << 20;
  private static final long OVERSIZED_BYTES = 2 * CAPACITY_BYTES;
  private static final Stage SOURCES = new Stage(0, InputCost.LINEAR);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final Budget budget = Budget.createMemoryBudget("worker-0", 1 << 30);
  private final CreditPool pool =
      new CreditPool(
          cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess(),
          budget,
          CAPACITY_BYTES);
  private final List<String> grantedNames = new ArrayList<>();

  private Account requestBytes(String name, Stage stage, long byteCount) {
    Account account = pool.openAccount(stage, EXCLUSIVE_BYTES);
    account.acquireBytes(byteCount, () -> grantedNames.add(name));
    return account;
  }

  @Test
  void everyInputGetsItsExclusiveCreditAndTheTotalStaysBounded() {
    List<Account> accounts = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      accounts.add(pool.openAccount(SOURCES, EXCLUSIVE_BYTES));
      assertTrue(accounts.getLast().acquireAvailableBytes(OVERSIZED_BYTES) >= EXCLUSIVE_BYTES);
    }
    assertEquals(EXCLUSIVE_BYTES + CAPACITY_BYTES / 8, accounts.getFirst().getHeldBytes());
    assertTrue(budget.getUsedBytes() <= CAPACITY_BYTES + 500 * EXCLUSIVE_BYTES);
    accounts.forEach(Account::close);
    assertEquals(0, budget.getUsedBytes());
  }

  @Test
  void waitingLargeRowsLeaveCreditForSmallerRowsHoweverLongTheyWait() {
    for (int index = 0; index < 30; index++) {
      requestBytes("large", SOURCES, 11 << 20);
    }
    cluster.runFor(600_000);
    // Four rows each fit half of the free bytes, and the fifth takes the overdraft.
    assertEquals(5, grantedNames.size());
    requestBytes("smaller", SOURCES, 5 << 20);
    assertEquals("smaller", grantedNames.getLast());
  }

  @Test
  void borrowedBytesAreChargedWithTheMemoryFactor() {
    Stage stage = new Stage(0, new InputCost(false, 8));
    List<Account> accounts = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      accounts.add(requestBytes("expanded", stage, EXCLUSIVE_BYTES + CAPACITY_BYTES / 32));
    }
    // Three rows each fit half of the free bytes, and the fourth takes the overdraft.
    assertEquals(4, grantedNames.size());
    assertEquals(4 * EXCLUSIVE_BYTES + CAPACITY_BYTES, budget.getUsedBytes());
    accounts.forEach(Account::close);
    assertEquals(0, budget.getUsedBytes());
  }

  @Test
  void overdraftPassesToTheWaitersInOrder() {
    Account first = requestBytes("first", SOURCES, OVERSIZED_BYTES);
    Account closed = requestBytes("closed", SOURCES, OVERSIZED_BYTES);
    Account second = requestBytes("second", SOURCES, OVERSIZED_BYTES);
    assertFalse(first.tryAcquireBytes(1));
    closed.close();
    first.releaseBytes(OVERSIZED_BYTES);
    first.acquireBytes(OVERSIZED_BYTES, () -> grantedNames.add("first again"));
    cluster.runFor(1);
    assertEquals(List.of("first", "second"), grantedNames);
    second.close();
    cluster.runFor(1);
    assertEquals(List.of("first", "second", "first again"), grantedNames);
  }

  @Test
  void stagesDoNotShareAnOverdraft() {
    requestBytes("slow source", new Stage(0, new InputCost(true, 1)), OVERSIZED_BYTES);
    requestBytes("source", SOURCES, OVERSIZED_BYTES);
    requestBytes("exchange", new Stage(1, InputCost.LINEAR), OVERSIZED_BYTES);
    assertEquals(List.of("slow source", "source", "exchange"), grantedNames);
  }

  @Test
  void relationsGetOneOverdraftEachUntilTheirTotalReachesItsLimit() {
    // With a full budget, every large row needs an overdraft.
    budget.createReservation("tasks").setReservedBytes(budget.getCapacityBytes());
    List<Account> accounts = new ArrayList<>();
    for (long relationId : new long[] {1, 1, 2, 2, 3, 4}) {
      Account account = pool.openAccount(SOURCES, EXCLUSIVE_BYTES);
      account.setOrigin(new Origin(Set.of(relationId)));
      account.acquireBytes(CAPACITY_BYTES / 10, () -> grantedNames.add("table " + relationId));
      accounts.add(account);
    }
    assertEquals(List.of("table 1", "table 2", "table 3"), grantedNames);
    requestBytes("exchange", new Stage(1, InputCost.LINEAR), OVERSIZED_BYTES).close();
    accounts.get(4).close();
    cluster.runFor(1);
    assertEquals(List.of("table 1", "table 2", "table 3", "exchange", "table 4"), grantedNames);
  }

  @Test
  void rowsOfOneTableGetOneOverdraftEachAndLeaveSomeToOtherTables() {
    budget.createReservation("tasks").setReservedBytes(budget.getCapacityBytes());
    for (long[] row : new long[][] {{1, 10}, {1, 10}, {1, 11}, {1, 12}, {2, 10}}) {
      Account account = pool.openAccount(SOURCES, EXCLUSIVE_BYTES);
      account.setOrigin(new Origin(Set.of(row[0]), 0, row[1]));
      account.acquireBytes(CAPACITY_BYTES / 10, () -> grantedNames.add(row[0] + "@" + row[1]));
    }
    assertEquals(List.of("1@10", "1@11", "2@10"), grantedNames);
  }

  @Test
  void fullBudgetLeavesOnlyTheExclusiveCredit() {
    budget.createReservation("tasks").setReservedBytes(budget.getCapacityBytes());
    Account account = pool.openAccount(SOURCES, EXCLUSIVE_BYTES);
    assertEquals(EXCLUSIVE_BYTES, account.acquireAvailableBytes(1 << 20));
    assertFalse(account.tryAcquireBytes(1));
  }
}
