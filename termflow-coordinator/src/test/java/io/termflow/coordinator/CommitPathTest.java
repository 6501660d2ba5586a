package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** {@link WorkerScript} checks every deployment, barrier and read of these tests. */
class CommitPathTest {
  @Test
  void slowLogLengthensTheEpochsOf300ViewsWithoutABacklog() {
    TestCluster cluster = new TestCluster(1, 3, 40, 10, 300);
    Map<Long, Long> terms = cluster.getTerms();
    cluster.simulation.setEntrySyncMicros(400_000);
    cluster.simulation.runFor(20_000);
    for (ViewStatus view : cluster.getStatus().views()) {
      assertTrue(view.stalenessMillis() < 3000, view.toString());
    }
    assertEquals(Set.of(), cluster.findResetViews(terms));
  }

  /** The entry of the new term, or of a commit, is lost, inherited or applied with its leader. */
  @Test
  void deathOfTheLeaderAtEachMomentOfAResetIssuesNoTermTwice() {
    for (int delayMillis = 0; delayMillis < 400; delayMillis += 10) {
      TestCluster cluster = new TestCluster(delayMillis, 3, 5, 5, 2);
      long viewId = cluster.viewIds.getFirst();
      String leaderName = cluster.getLeaderName();
      cluster.simulation.setEntrySyncMicros(30_000);
      cluster.getMachine(cluster.getView(viewId).taskNodeIds().getFirst()).killProcess();
      cluster.simulation.runFor(delayMillis);
      cluster.getMachine(leaderName).losePower();
      cluster.waitUntilRunning();
      assertEquals(2, cluster.getView(viewId).term(), "delayMillis " + delayMillis);
    }
  }
}
