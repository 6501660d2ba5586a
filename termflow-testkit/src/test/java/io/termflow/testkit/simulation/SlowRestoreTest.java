package io.termflow.testkit.simulation;

import io.termflow.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Many tasks restore together from slow disks, so each receives two barriers before it runs, and
 * memory for fetches is short at the first. {@link History} checks every commit.
 */
final class SlowRestoreTest {
  private static final long MEMORY_BYTES = 64 << 20;
  private static final long MAX_DISK_DELAY_MICROS = 500_000;
  private static final int WORKER_COUNT = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void dependentViewsKeepOnePrefixOfEachTable(long seed) {
    ScenarioCluster cluster =
        new ScenarioCluster(
            seed, 1, WORKER_COUNT, WORKER_COUNT, machine -> machine.setMemoryBytes(MEMORY_BYTES));
    cluster.createUpstreamViews();
    for (Workload.Shape shape : List.of(Workload.SHAPES.get(1), Workload.VIEW_AND_TABLE_SHAPE)) {
      for (int count = 0; count < 12; count++) {
        cluster.createView(shape, WORKER_COUNT - 1);
      }
    }
    for (SimulatedMachine worker : cluster.workers) {
      cluster.workers.forEach(machine -> machine.setMaxDiskDelayMicros(MAX_DISK_DELAY_MICROS));
      // The first fetches keep their memory until the log server answers.
      cluster.world.getMachine("log-0").setPaused(true);
      worker.killProcess();
      cluster.world.runFor(100);
      cluster.world.getMachine("log-0").setPaused(false);
      cluster.world.runFor(4000);
      cluster.workers.forEach(machine -> machine.setMaxDiskDelayMicros(1000));
      ScenarioCluster.startWorker(worker);
      cluster.world.runFor(3000);
    }
    cluster.checkViewsAreCurrent();
  }
}
