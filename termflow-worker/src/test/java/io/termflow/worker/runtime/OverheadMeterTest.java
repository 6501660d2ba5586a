package io.termflow.worker.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class OverheadMeterTest {
  private final OverheadMeter meter = new OverheadMeter();

  @Test
  void timeBetweenTheSlicesOfReadyJobsIsOverhead() {
    meter.recordFirstReadyJob(0);
    for (long nowMicros = 3000; nowMicros < 3_000_000; nowMicros += 3000) {
      meter.recordSlice(2000, nowMicros);
    }
    assertEquals(1.5, meter.getFactor(), 0.01);
  }

  @Test
  void idleTimeIsNoOverhead() {
    for (long nowMicros = 0; nowMicros < 3_000_000; nowMicros += 100_000) {
      meter.recordFirstReadyJob(nowMicros);
      meter.recordSlice(2000, nowMicros + 2000);
    }
    assertEquals(1, meter.getFactor(), 0.01);
  }
}
