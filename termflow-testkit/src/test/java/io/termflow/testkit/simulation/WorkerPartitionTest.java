package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.ProcessState;
import io.termflow.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members of a view cannot reach each other, but reach the coordinator. Times are simulated. */
final class WorkerPartitionTest {
  enum Partition {
    ONE_LINK,
    ONE_WORKER
  }

  @ParameterizedTest
  @CsvSource({
    "1, 3, 3, ONE_LINK",
    "1, 4, 2, ONE_LINK",
    "1, 4, 2, ONE_WORKER",
    "15, 4, 2, ONE_WORKER",
    "21, 4, 2, ONE_WORKER"
  })
  void viewsResumeOnWorkersThatReachEachOther(
      long seed, int workerCount, int hostCount, Partition partition) {
    ScenarioCluster cluster = new ScenarioCluster(seed, 1, workerCount, hostCount);
    for (int count = 0; count < 6; count++) {
      cluster.createView(Workload.PADDED_SHAPE, 2);
    }
    cluster.world.runFor(10_000);
    List<String> memberIds = cluster.listViews().getLast().taskNodeIds();
    for (SimulatedMachine peer : cluster.workers) {
      if (partition == Partition.ONE_WORKER || peer.getName().equals(memberIds.getFirst())) {
        cluster.world.getNetwork().blockLink(memberIds.getLast(), peer.getName());
      }
    }
    long maxStalenessMillis = 0;
    for (int count = 0; count < 100; count++) {
      cluster.world.runFor(100);
      for (ViewStatus view : cluster.listViews()) {
        maxStalenessMillis = Math.max(maxStalenessMillis, view.stalenessMillis());
      }
    }
    assertTrue(
        maxStalenessMillis <= 5000,
        maxStalenessMillis + " ms: " + cluster.callCoordinator(new GetClusterStatus()).resets());
    cluster.checkViewsAreCurrent();
  }

  @Test
  void frozenHolderInAClusterOfTwoHostsIsBypassed() {
    ScenarioCluster cluster = new ScenarioCluster(1, 1, 4, 2);
    for (int count = 0; count < 8; count++) {
      cluster.createView(Workload.PADDED_SHAPE, 1);
    }
    SimulatedMachine holder = cluster.workers.getFirst();
    holder.getProcess().setPausedState(ProcessState.BUSY);
    holder.setPaused(true);
    cluster.world.runFor(3000);
    for (ViewStatus view : cluster.listViews()) {
      assertTrue(
          view.taskNodeIds().contains(holder.getName()) || view.stalenessMillis() <= 1000,
          view::toString);
    }
  }
}
