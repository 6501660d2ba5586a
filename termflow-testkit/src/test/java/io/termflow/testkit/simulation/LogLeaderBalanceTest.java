package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.coordinator.CoordinatorNode;
import io.termflow.log.LogNode;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.worker.WorkerNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three log groups, each with a member on every one of three hosts. */
final class LogLeaderBalanceTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void leadersSpreadOverTheHostsAndLeaveADrainedOne(long seed) {
    var world = new SimulatedCluster(seed, 1, 9);
    CoordinatorNode.start(
        world.addMachine("coordinator-0", Role.COORDINATOR, "other").startProcess(),
        world.getConsensus());
    for (int index = 0; index < 9; index++) {
      LogNode.start(
          world.addMachine("log-" + index, Role.LOG, "host-" + index % 3).startProcess(),
          world.getConsensus());
    }
    for (int index = 0; index < 4; index++) {
      WorkerNode.start(
          world.addMachine("worker-" + index, Role.WORKER, "host-" + index).startProcess());
    }
    var client =
        new SimulatedClient(
            world.addMachine("client", Role.FRONTEND, "other").startProcess(), new History());
    world.runFor(15_000);
    assertEquals(List.of("host-0", "host-1", "host-2"), listLeaderHosts(world, client));
    world.await(client.changeCatalog(new SetDraining("host-0", true)), 10_000);
    world.runFor(35_000);
    assertEquals(List.of("host-1", "host-2"), listLeaderHosts(world, client));
  }

  private static List<String> listLeaderHosts(SimulatedCluster world, SimulatedClient client) {
    return world.await(client.callCoordinator(new GetClusterStatus()), 10_000).nodes().stream()
        .filter(status -> status.isLeader() && status.node().role() == Role.LOG)
        .map(status -> status.node().hostId())
        .distinct()
        .sorted()
        .toList();
  }
}
