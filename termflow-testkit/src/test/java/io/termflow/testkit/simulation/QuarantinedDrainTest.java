package io.termflow.testkit.simulation;

import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.worker.WorkerNode;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QuarantinedDrainTest {
  @Test
  void drainFinishesIfItsThirdCopyMustGoToAQuarantinedWorker() {
    ScriptedCluster cluster = new ScriptedCluster(4);
    cluster.createView(Workload.PADDED_SHAPE, 2);
    cluster.startWrites(10);
    SimulatedMachine flapping = cluster.simulation.getMachine("worker-3");
    for (int count = 0; count < 5; count++) {
      flapping.killProcess();
      cluster.runFor(1000);
      WorkerNode.start(flapping.startProcess());
      cluster.runFor(2000);
    }
    for (String workerId : List.of("worker-0", "worker-1", "worker-2")) {
      cluster.changeCatalog(new SetDraining(workerId, true));
      cluster.checkDrainFinishes(workerId, 15);
      cluster.changeCatalog(new SetDraining(workerId, false));
    }
  }
}
