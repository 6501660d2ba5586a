package io.termflow.dataflow.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import java.util.List;
import org.junit.jupiter.api.Test;

final class InputLimitTest {
  private static final Batch BATCH =
      new Batch(4096, List.of(new LongVector(new long[4096], null)), null);

  private final InputLimit limit = new InputLimit();

  /** Returns the largest row count of {@code callCount} calls. */
  private int runCalls(int callCount, long rowNanos) {
    int maxRowCount = 0;
    for (int call = 0; call < callCount; call++) {
      int rowCount = limit.admitRows(BATCH, 0, BATCH.rowCount());
      limit.recordCall(rowCount * rowNanos);
      maxRowCount = Math.max(maxRowCount, rowCount);
    }
    return maxRowCount;
  }

  @Test
  void followsTheCostOfTheRows() {
    assertTrue(runCalls(100, 1_000_000) <= 160);
    assertEquals(4096, runCalls(5, 100));
    runCalls(1, 100_000_000);
    assertEquals(1, runCalls(100, 100_000_000));
    assertEquals(4096, runCalls(8, 100));
  }
}
