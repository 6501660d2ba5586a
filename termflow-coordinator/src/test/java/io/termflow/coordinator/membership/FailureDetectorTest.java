package io.termflow.coordinator.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.model.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c", "d", "e", "f");

  private final FailureDetector detector = new FailureDetector();

  private ProcessState reportedState = ProcessState.UNKNOWN;

  private boolean isDegraded;

  private void addNodes(boolean isNewProcess) {
    addNodes(isNewProcess, nodeId -> nodeId);
  }

  private void addNodes(boolean isNewProcess, UnaryOperator<String> machineOfNode) {
    for (String nodeId : NODE_IDS) {
      detector.addNode(
          new NodeInfo(
              nodeId,
              Role.WORKER,
              nodeId,
              new Address(machineOfNode.apply(nodeId), 1),
              1,
              "/",
              1,
              1,
              1),
          isNewProcess,
          0);
    }
  }

  /** Returns when node "a" is found dead if it falls silent at {@code startMillis}. */
  private long measureDetectionMillis(long startMillis) {
    for (long nowMillis = startMillis; ; nowMillis += 100) {
      for (String nodeId : NODE_IDS.subList(1, NODE_IDS.size())) {
        detector.recordHeartbeat(nodeId, 0, nowMillis);
      }
      for (FailureDetector.Inspection inspection : detector.planInspections(nowMillis)) {
        detector.recordInspection(inspection, reportedState, nowMillis);
      }
      if (!detector.findFailedNodes(_ -> isDegraded, nowMillis).isEmpty()) {
        assertEquals(Set.of("a"), detector.findFailedNodes(_ -> isDegraded, nowMillis).keySet());
        return nowMillis - startMillis;
      }
    }
  }

  @Test
  void timeoutIsTwoSecondsForADegradedWorker() {
    isDegraded = true;
    addNodes(false);
    assertEquals(2100, measureDetectionMillis(0));
  }

  @Test
  void inspectionOverridesEverySignOfOverload() {
    Map.of(
            ProcessState.STOPPED,
            2100L,
            ProcessState.IDLE,
            2100L,
            ProcessState.BUSY,
            8100L,
            ProcessState.UNKNOWN,
            4100L)
        .forEach(
            (state, expectedMillis) -> {
              addNodes(true, _ -> "machine");
              detector.setHeapSize("a", 2000L << 20);

              reportedState = state;
              assertEquals(expectedMillis, measureDetectionMillis(0), state.name());
            });
  }

  @Test
  void inspectionThatPrecedesAHeartbeatIsIgnored() {
    addNodes(false, _ -> "machine");
    NODE_IDS.subList(1, 6).forEach(nodeId -> detector.recordHeartbeat(nodeId, 0, 200));
    FailureDetector.Inspection inspection = detector.planInspections(600).getFirst();
    detector.recordHeartbeat("a", 0, 600);
    detector.recordInspection(inspection, ProcessState.STOPPED, 650);
    assertEquals(Map.of(), detector.findFailedNodes(_ -> isDegraded, 2900));
  }

  @Test
  void timeoutIsThreeSecondsWithoutEvidence() {
    addNodes(true);
    assertEquals(3100, measureDetectionMillis(0));
  }

  @Test
  void timeoutGrowsWithTheHeap() {
    addNodes(false);
    detector.setHeapSize("a", 2000L << 20);
    assertEquals(4100, measureDetectionMillis(0));
  }

  @Test
  void stalledEventLoopCountsAsDeadDespiteHeartbeats() {
    addNodes(false);
    detector.recordHeartbeat("a", 5000, 100);
    detector.recordHeartbeat("b", 20_000, 100);
    assertEquals(Set.of("b"), detector.findFailedNodes(_ -> isDegraded, 100).keySet());
  }

  @Test
  void pauseOfTheLeaderIsNotSilence() {
    addNodes(false);
    ActiveClock clock = new ActiveClock(500);
    clock.advanceTo(60_000);
    assertEquals(Map.of(), detector.findFailedNodes(_ -> isDegraded, clock.getMillis()));
  }
}
