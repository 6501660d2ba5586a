package io.termflow.coordinator.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.runtime.Address;
import io.termflow.protocol.runtime.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c", "d", "e", "f");

  private final FailureDetector detector = new FailureDetector();

  private void addNodes(boolean isNewProcess) {
    for (String nodeId : NODE_IDS) {
      detector.addNode(
          new NodeInfo(
              nodeId, NodeConfig.Role.WORKER, nodeId, new Address(nodeId, 1), 1, "/", 1, 1, 1),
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
      if (!detector.findFailedNodes(nowMillis).isEmpty()) {
        assertEquals(Set.of("a"), detector.findFailedNodes(nowMillis).keySet());
        return nowMillis - startMillis;
      }
    }
  }

  @Test
  void timeoutIsOneSecondInACalmCluster() {
    addNodes(false);
    assertEquals(1100, measureDetectionMillis(0));
  }

  @Test
  void startingProcessGetsMoreTime() {
    addNodes(true);
    assertEquals(2600, measureDetectionMillis(0));
  }

  @Test
  void timeoutGrowsWithTheHeap() {
    addNodes(false);
    detector.setHeapSize("a", 2000L << 20);
    assertEquals(4100, measureDetectionMillis(0));
  }

  @Test
  void timeoutGrowsWhileCommitsAreSlow() {
    addNodes(false);
    detector.setCommitLatency(250);
    assertEquals(2700, measureDetectionMillis(0));
  }

  @Test
  void timeoutGrowsWithTheGapsThatOtherNodesSurvived() {
    addNodes(false);
    for (long nowMillis = 200; nowMillis <= 800; nowMillis += 200) {
      detector.recordHeartbeat("a", 0, nowMillis);
    }
    assertEquals(3100, measureDetectionMillis(800));
  }

  @Test
  void stalledEventLoopCountsAsDeadDespiteHeartbeats() {
    addNodes(false);
    detector.recordHeartbeat("a", 5000, 100);
    detector.recordHeartbeat("b", 20_000, 100);
    assertEquals(Set.of("b"), detector.findFailedNodes(100).keySet());
  }

  @Test
  void pauseOfTheLeaderIsNotSilence() {
    addNodes(false);
    ActiveClock clock = new ActiveClock(500);
    clock.advanceTo(60_000);
    assertEquals(Map.of(), detector.findFailedNodes(clock.getMillis()));
  }
}
