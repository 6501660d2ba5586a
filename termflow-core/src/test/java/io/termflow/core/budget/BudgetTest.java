package io.termflow.core.budget;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private final Budget budget = Budget.createMemoryBudget("worker-1", 100);
  private final Reservation tasks = budget.createReservation("tasks");

  @Test
  void refusedReservationChangesNothing() {
    tasks.reserveBytes(60);
    assertFalse(tasks.tryReserveBytes(41));
    assertEquals(
        SqlState.OUT_OF_MEMORY,
        assertThrows(TermflowException.class, () -> tasks.reserveBytes(41)).getSqlState());
    assertEquals(60, budget.getUsedBytes());
    assertTrue(tasks.tryReserveBytes(40));
  }

  @Test
  void runsReclaimersInOrderAndOnlyAsNeeded() {
    addReclaimableConsumer("caches", 30);
    addReclaimableConsumer("standbys", 50);
    assertFalse(tasks.tryReserveFreeBytes(21));
    assertFalse(tasks.tryReserveBytes(101));
    assertEquals(80, budget.getUsedBytes());
    tasks.reserveBytes(60);
    assertEquals(
        Map.of("caches", 0L, "standbys", 40L, "tasks", 60L), budget.getUsedBytesByConsumer());
  }

  @Test
  void measuredSizeMayExceedTheCapacity() {
    tasks.setReservedBytes(130);
    assertEquals(-30, budget.getAvailableBytes());
    assertTrue(tasks.tryReserveBytes(-10));
    assertEquals(120, tasks.getReservedBytes());
  }

  @Test
  void closedReservationHoldsNothing() {
    tasks.reserveBytes(60);
    tasks.close();
    tasks.reserveBytes(500);
    tasks.releaseBytes(60);
    assertEquals(0, budget.getUsedBytes());
  }

  private void addReclaimableConsumer(String consumer, long byteCount) {
    Reservation reservation = budget.createReservation(consumer);
    reservation.reserveBytes(byteCount);
    budget.addReclaimer(
        missingBytes ->
            reservation.releaseBytes(Math.min(missingBytes, reservation.getReservedBytes())));
  }
}
