package io.termflow.worker.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

final class HeapPressureTest {
  private final HeapPressure pressure = new HeapPressure(1000, 600);

  @Test
  void poolKeepsItsLimitWhileTheHeapHasRoom() {
    assertEquals(0, pressure.computeWithheldBytes(0, 600, 0));
    assertEquals(0, pressure.computeWithheldBytes(750, 100, 1));
  }

  @Test
  void poolYieldsOncePerMeasurementAndLaterGrowsAgain() {
    assertEquals(100, pressure.computeWithheldBytes(850, 600, 0));
    assertEquals(100, pressure.computeWithheldBytes(850, 600, 1));
    assertEquals(150, pressure.computeWithheldBytes(800, 600, 2));
    assertEquals(450, pressure.computeWithheldBytes(990, 200, 3));
    assertEquals(
        225, pressure.computeWithheldBytes(990, 600, 4 + HeapPressure.MEASUREMENT_LIFETIME_MILLIS));
  }
}
