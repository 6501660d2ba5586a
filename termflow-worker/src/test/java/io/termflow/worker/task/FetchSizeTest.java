package io.termflow.worker.task;

import static io.termflow.worker.runtime.CreditPool.EXCLUSIVE_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FetchSizeTest {
  private final FetchSize size = new FetchSize();

  @Test
  void slowTaskWithABacklogBorrowsNothing() {
    size.recordResponse(EXCLUSIVE_BYTES, true);
    assertEquals(EXCLUSIVE_BYTES, size.getDesiredBytes());
    size.recordConsumption(EXCLUSIVE_BYTES, 5000);
    assertEquals(EXCLUSIVE_BYTES, size.getDesiredBytes());
  }

  @Test
  void fastTaskBorrowsOnlyWhileItHasABacklog() {
    size.recordResponse(EXCLUSIVE_BYTES, true);
    size.recordConsumption(EXCLUSIVE_BYTES, 2);
    assertEquals(8 << 20, size.getDesiredBytes());
    for (int fetch = 0; fetch < 5; fetch++) {
      size.recordResponse(1000, false);
    }
    assertEquals(EXCLUSIVE_BYTES, size.getDesiredBytes());
  }
}
