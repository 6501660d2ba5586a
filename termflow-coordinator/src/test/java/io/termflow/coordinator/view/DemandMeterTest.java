package io.termflow.coordinator.view;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class DemandMeterTest {
  private final DemandMeter meter = new DemandMeter();
  private DemandMeter.Epoch epoch = new DemandMeter.Epoch(0, 0, 0, 1_000_000);

  /** Records epochs of one second, in each of which the view is busy for half of the time. */
  private void recordEpochs(int epochCount, long consumedCount, long arrivedCount) {
    for (int index = 0; index < epochCount; index++) {
      epoch =
          new DemandMeter.Epoch(
              epoch.startMicros() + 1_000_000,
              500_000,
              epoch.endOffset() + consumedCount,
              epoch.backlogRowCount() + arrivedCount - consumedCount);
      meter.recordEpoch(epoch);
    }
  }

  @Test
  void demandIsTheBusyTimeScaledToTheArrivingRows() {
    recordEpochs(10, 1000, 1000);
    assertEquals(0.5, meter.getDemand(), 0.01);
    recordEpochs(10, 1000, 6000);
    assertEquals(3, meter.getDemand(), 0.01);
    recordEpochs(10, 1000, 100);
    assertEquals(0.05, meter.getDemand(), 0.01);
  }

  @Test
  void backlogOfOneLargeStatementIsNoDemand() {
    recordEpochs(1, 1000, 0);
    recordEpochs(1, 1000, 1_000_000);
    recordEpochs(1, 1000, 0);
    assertEquals(0, meter.getDemand());
  }

  @Test
  void viewWithoutNewRowsNeedsItsBusyTime() {
    recordEpochs(10, 0, 0);
    assertEquals(0.5, meter.getDemand(), 0.01);
  }
}
