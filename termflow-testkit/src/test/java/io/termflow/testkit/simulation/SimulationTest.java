package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SimulationTest {
  /** The range includes one cluster of 400 workers. */
  @Test
  void keepsEveryPromiseUnderFaults() {
    assertEquals(Map.of(), SimulationRunner.runSeeds(1000, 600));
  }

  @Test
  void keepsEveryPromiseWithMixedFreshness() {
    assertEquals(Map.of(), SimulationRunner.runSeeds(Simulation.FIRST_FRESHNESS_SEED + 1, 200));
  }

  @Test
  void keepsEveryPromiseWithIdleViews() {
    assertEquals(Map.of(), SimulationRunner.runSeeds(Simulation.FIRST_IDLE_SEED + 1, 200));
  }

  @Test
  void keepsEveryPromiseWithIdleViewsOnBusyTables() {
    assertEquals(Map.of(), SimulationRunner.runSeeds(Simulation.FIRST_SELECTIVE_SEED + 1, 200));
  }

  @Test
  void repeatsARunFromItsSeed() {
    for (long seed = 1; seed <= 5; seed++) {
      assertEquals(
          Simulation.runSeed(seed, _ -> {}).computeDigest(),
          Simulation.runSeed(seed, _ -> {}).computeDigest());
    }
  }
}
