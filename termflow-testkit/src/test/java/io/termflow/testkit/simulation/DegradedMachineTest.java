package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One host of six is lost or degraded, or all are overloaded. Times are simulated. */
final class DegradedMachineTest {
  private static final int HOST_COUNT = 6;
  private static final int SEED_COUNT = 3;
  private static final long MAX_OTHER_STALENESS_MILLIS = 2250;

  enum Fault {
    SILENT_LOSS,
    SILENT_LOSS_WITH_LEADER,
    SLOW_DISK,
    SLOW_LINK,
    PACKET_LOSS,
    SLOW_PROCESSOR,
    PARTITION_FROM_ONE_HOST,
    PARTITION_FROM_ALL_WORKERS
  }

  private ScenarioCluster cluster;

  private void startCluster(long seed) {
    cluster = new ScenarioCluster(seed, 3, 2 * HOST_COUNT, HOST_COUNT);
    for (int index = 0; index < 12; index++) {
      cluster.createView(Workload.PADDED_SHAPE, index % 4 == 0 ? 1 : 2);
    }
    cluster.world.runFor(10_000);
  }

  @ParameterizedTest
  @CsvSource({
    "SILENT_LOSS, 2500",
    "SILENT_LOSS_WITH_LEADER, 3500",
    "SLOW_DISK, 1000",
    "SLOW_LINK, 3000",
    "PACKET_LOSS, 3000",
    "SLOW_PROCESSOR, 3000",
    "PARTITION_FROM_ONE_HOST, 3000",
    "PARTITION_FROM_ALL_WORKERS, 3000"
  })
  void viewsLeaveOrBypassAFaultyHost(Fault fault, long maxStalenessMillis) {
    List<Long> worstMillis = new ArrayList<>();
    List<Long> laterMillis = new ArrayList<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      startCluster(seed);
      List<ViewStatus> before = cluster.listViews();
      List<String> memberIds = before.getLast().taskNodeIds();
      List<String> faultyIds = listHostWorkerIds(memberIds.getFirst());
      List<Long> otherViewIds =
          before.stream()
              .filter(view -> Collections.disjoint(view.taskNodeIds(), faultyIds))
              .map(ViewStatus::viewId)
              .toList();
      injectFault(fault, faultyIds, listHostWorkerIds(memberIds.getLast()));
      worstMillis.add(measureStalenessMillis(5000, otherViewIds));
      laterMillis.add(measureStalenessMillis(15_000, otherViewIds));
      List<ViewStatus> after = cluster.listViews();
      for (int index = 0; index < before.size(); index++) {
        if (Collections.disjoint(before.get(index).taskNodeIds(), faultyIds)) {
          assertEquals(
              before.get(index).term(), after.get(index).term(), "P4: " + after.get(index));
        }
      }
      cluster.checkViewsAreCurrent();
    }
    String description =
        fault
            + ": staleness "
            + worstMillis
            + " ms in the first 5 s, and "
            + laterMillis
            + " ms later";
    System.out.println(description);
    assertTrue(
        Collections.max(worstMillis) <= maxStalenessMillis && Collections.max(laterMillis) <= 1000,
        description);
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW_DISK", "SLOW_PROCESSOR"})
  void overloadResetsNothing(Fault fault) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      startCluster(seed);
      List<Long> terms = cluster.listViews().stream().map(ViewStatus::term).toList();
      for (SimulatedMachine worker : cluster.workers) {
        injectFault(fault, List.of(worker.getName()), List.of());
        cluster.world.runFor(23);
      }
      cluster.world.runFor(30_000);
      assertEquals(terms, cluster.listViews().stream().map(ViewStatus::term).toList());
    }
  }

  private List<String> listHostWorkerIds(String nodeId) {
    String hostId = cluster.world.getMachine(nodeId).getConfig().hostId();
    return cluster.workers.stream()
        .filter(worker -> worker.getConfig().hostId().equals(hostId))
        .map(SimulatedMachine::getName)
        .toList();
  }

  private void injectFault(Fault fault, List<String> faultyIds, List<String> peerIds) {
    SimulatedNetwork network = cluster.world.getNetwork();
    if (fault == Fault.SILENT_LOSS_WITH_LEADER) {
      cluster.callCoordinator(new GetClusterStatus()).nodes().stream()
          .filter(node -> node.isLeader() && node.node().role() == Role.COORDINATOR)
          .forEach(node -> cluster.world.getMachine(node.node().nodeId()).losePower());
    }
    for (String nodeId : faultyIds) {
      SimulatedMachine machine = cluster.world.getMachine(nodeId);
      switch (fault) {
        case SILENT_LOSS, SILENT_LOSS_WITH_LEADER -> machine.losePower();
        case SLOW_DISK -> machine.setMaxDiskDelayMicros(3_000_000);
        case SLOW_LINK -> network.setLinkBytesPerSecond(nodeId, 2000);
        case PACKET_LOSS -> network.setLossProbability(nodeId, 0.2);
        case SLOW_PROCESSOR -> machine.throttleProcessor(10, 250);
        case PARTITION_FROM_ONE_HOST ->
            peerIds.forEach(peerId -> network.blockLink(nodeId, peerId));
        case PARTITION_FROM_ALL_WORKERS ->
            cluster.workers.forEach(peer -> network.blockLink(nodeId, peer.getName()));
      }
    }
  }

  /** Staleness cannot grow faster than time; a new leader's estimate is up to a second too high. */
  private long measureStalenessMillis(long durationMillis, List<Long> otherViewIds) {
    Map<Long, Long> freshMillis = new HashMap<>();
    long maxMillis = 0;

    for (long endMicros = cluster.world.getTimeMicros() + durationMillis * 1000;
        cluster.world.getTimeMicros() < endMicros;
        cluster.world.runFor(20)) {
      for (ViewStatus view : cluster.listViews()) {
        long nowMillis = cluster.world.getTimeMicros() / 1000;
        long stalenessMillis =
            nowMillis
                - freshMillis.merge(view.viewId(), nowMillis - view.stalenessMillis(), Math::max);
        assertTrue(
            stalenessMillis <= MAX_OTHER_STALENESS_MILLIS || !otherViewIds.contains(view.viewId()),
            () -> "P4: " + view);
        maxMillis = Math.max(maxMillis, stalenessMillis);
      }
    }
    return maxMillis;
  }
}
