package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.ViewState;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The disks of some workers fill while a view that spills keeps growing, and then have space again.
 */
class FullDiskTest {
  private static final long MEMORY_BYTES = 32 << 20;
  private static final long LARGE_DISK_BYTES = 1L << 40;

  enum FullWorkers {
    MEMBERS,
    OTHERS,
    ALL
  }

  enum Fault {
    NONE,
    RESET,
    KILL
  }

  /** At {@code capacityPercent} of the used space, 150 leaves only the reserve free. */
  @ParameterizedTest
  @CsvSource({
    "MEMBERS, NONE, 100",
    "OTHERS, NONE, 100",
    "OTHERS, RESET, 150",
    "OTHERS, KILL, 150",
    "ALL, RESET, 100",
    "ALL, KILL, 150",
  })
  void viewRunsOrIsSuspendedAndThenResumes(
      FullWorkers fullWorkers, Fault fault, int capacityPercent) {
    ScenarioCluster cluster =
        new ScenarioCluster(1, 1, 5, 5, machine -> machine.setMemoryBytes(MEMORY_BYTES));
    cluster.createView(Workload.PADDED_SHAPE, 1);
    cluster.writer.setLargeStatementCount(1);
    while (cluster.listViews().getFirst().stateBytes() < 10 << 20) {
      cluster.world.runFor(250);
    }
    SimulatedMachine member =
        cluster.world.getMachine(cluster.listViews().getFirst().taskNodeIds().getFirst());
    List<SimulatedDisk> disks =
        cluster.workers.stream()
            .filter(
                worker ->
                    fullWorkers == FullWorkers.ALL
                        || (worker == member) == (fullWorkers == FullWorkers.MEMBERS))
            .map(SimulatedMachine::getDisk)
            .toList();
    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() * capacityPercent / 100));
    cluster.writer.setLargeStatementCount(1);
    switch (fault) {
      case NONE -> {}
      case RESET -> cluster.changeCatalog(new ResetView(cluster.views.getFirst().id()));
      case KILL -> member.killProcess();
    }

    cluster.world.runFor(20_000);
    // A suspended view is tried again from time to time, which takes a moment.
    int stalledSecondCount = 0;
    for (int second = 0; second < 50; second++) {
      cluster.world.runFor(1000);
      ViewStatus view = cluster.listViews().getFirst();
      boolean isSettled =
          view.state() == ViewState.SUSPENDED
              ? String.valueOf(view.lastError()).contains("disk")
              : view.state() == ViewState.RUNNING && view.stalenessMillis() < 2000;
      stalledSecondCount = isSettled ? 0 : stalledSecondCount + 1;
      assertTrue(stalledSecondCount <= 5, view::toString);
    }

    disks.forEach(disk -> disk.setCapacityBytes(LARGE_DISK_BYTES));
    cluster.world.runFor(10_000);
    assertEquals(
        ViewState.RUNNING, cluster.listViews().getFirst().state(), cluster.listViews()::toString);
    cluster.checkViewsAreCurrent();
  }
}
