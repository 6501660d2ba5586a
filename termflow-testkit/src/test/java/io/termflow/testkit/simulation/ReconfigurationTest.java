package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetLogServers;
import io.termflow.protocol.message.ReconfigurationMessage.MembershipOperation;
import io.termflow.protocol.model.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Set the system property termflow.reconfiguration.seeds to run more seeds. */
class ReconfigurationTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("termflow.reconfiguration.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void partitionsLeaveAndReturnWhileMachinesFail(long seed) {
    var cluster = new ChangingCluster(seed, seed % 4 == 0 ? 1 : 3, true);
    cluster.startJoiningNodes(Role.LOG, true, "log-3", "log-4", "log-5");
    cluster.runCommand(MembershipOperation.ADD_LOG_GROUP, "log-3");
    assertEquals(Set.of(0, 1), listGroups(cluster));
    cluster.runCommand(MembershipOperation.REMOVE_LOG_GROUP, "log-4");
    cluster.discardMachines("log-3", "log-4", "log-5");
    assertEquals(Set.of(0), listGroups(cluster));
    cluster.startJoiningNodes(Role.LOG, true, "log-6", "log-7", "log-8");
    cluster.runCommand(MembershipOperation.ADD_LOG_GROUP, "log-8");
    cluster.runCommand(MembershipOperation.REMOVE_LOG_GROUP, "log-0");
    cluster.discardMachines(
        seed % 4 == 0 ? new String[] {"log-0"} : new String[] {"log-0", "log-1", "log-2"});
    assertEquals(Set.of(2), listGroups(cluster));
    cluster.checkPromises();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void runningViewsReadAddedPartitions(long seed) {
    var cluster = new ChangingCluster(seed, 3, true);
    for (int partitionCount : List.of(7, 2, 9)) {
      cluster.setPartitionCount(partitionCount);
      int writeCount = cluster.history.listPartitions().size();
      cluster.world.runFor(4000);
      assertEquals(
          partitionCount - 1,
          cluster.history.listPartitions().stream()
              .skip(writeCount)
              .max(Integer::compare)
              .orElseThrow());
    }
    cluster.checkPromises();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void allMembersAreReplacedWhileMachinesFail(long seed) {
    var cluster = new ChangingCluster(seed, 3, true);
    for (int index = 0; index < 3; index++) {
      String coordinator = "coordinator-" + (index + 3);
      String logServer = "log-" + (index + 3);
      cluster.startJoiningNodes(Role.COORDINATOR, false, coordinator);
      cluster.startJoiningNodes(Role.LOG, false, logServer);
      cluster.runCommand(MembershipOperation.ADD_COORDINATORS, coordinator);
      cluster.runCommand(MembershipOperation.ADD_LOG_SERVERS, "log-" + index, logServer);
      cluster.runCommand(MembershipOperation.REMOVE_COORDINATORS, "coordinator-" + index);
      cluster.discardMachines("coordinator-" + index);
      cluster.runCommand(MembershipOperation.REMOVE_LOG_SERVERS, "log-" + index);
      cluster.discardMachines("log-" + index);
    }
    cluster.checkPromises();
    assertEquals(9, cluster.callCoordinator(new GetClusterStatus()).nodes().size());
  }

  @Test
  void invalidCommandsAreRefused() {
    var cluster = new ChangingCluster(1, 3, false);
    assertRefused(cluster, "at least 3", MembershipOperation.REMOVE_LOG_SERVERS, "log-0");
    cluster.startJoiningNodes(Role.LOG, true, "log-3", "log-4", "log-5");
    assertRefused(cluster, "another group", MembershipOperation.ADD_LOG_SERVERS, "log-0", "log-3");
    assertRefused(cluster, "no other group", MembershipOperation.REMOVE_LOG_GROUP, "log-0");
    assertRefused(cluster, "no node with role log", MembershipOperation.ADD_LOG_GROUP, "worker-0");
    assertRefused(cluster, "one server", MembershipOperation.ADD_LOG_GROUP, "log-0", "log-1");
    cluster.checkPromises();
  }

  private static void assertRefused(
      ChangingCluster cluster, String expected, MembershipOperation operation, String... nodeIds) {
    String message =
        assertThrows(TermflowException.class, () -> cluster.runCommand(operation, nodeIds))
            .getMessage();
    assertTrue(message.contains(expected), message);
  }

  private static Set<Integer> listGroups(ChangingCluster cluster) {
    return Set.copyOf(
        cluster.callCoordinator(new GetLogServers()).tables().get(Workload.EVENTS.id()).groups());
  }
}
