package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.LeaderClient;
import io.termflow.client.read.EpochClient;
import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedNetwork;
import io.termflow.simulation.SimulatedProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Reads of epochs against production coordinators, in the simulator. */
class EpochReadTest {
  /** Reads a view every few milliseconds, and checks each result against all earlier ones. */
  private final class Reader {
    final SimulatedProcess loop;
    final EpochClient epochs;
    int readCount;

    Reader(String name) {
      loop = cluster.simulation.addMachine(name, Role.FRONTEND, name).startProcess();
      LeaderClient leader = new LeaderClient(loop, cluster.simulation.getCoordinators());
      epochs = new EpochClient(loop, leader);
      loop.execute(this::readView);
    }

    void readView() {
      loop.schedule(4, this::readView);
      long viewId = cluster.viewIds.get(loop.getRandom().nextInt(cluster.viewIds.size()));
      long minEpoch = highestEpochs.getOrDefault(viewId, 0L);
      long minCatalogVersion = highestCatalogVersion;
      loop.observe(
          epochs.getEpochs(List.of(viewId)),
          result -> {
            readCount++;
            long epoch = getEpoch(result, viewId);
            assertTrue(epoch >= minEpoch, "epoch " + epoch + " was read after epoch " + minEpoch);
            assertTrue(
                result.catalogVersion() >= minCatalogVersion,
                "catalog version "
                    + result.catalogVersion()
                    + " was read after "
                    + minCatalogVersion);
            highestEpochs.merge(viewId, epoch, Math::max);
            highestCatalogVersion = Math.max(highestCatalogVersion, result.catalogVersion());
          },
          _ -> {});
    }
  }

  private final Map<Long, Long> highestEpochs = new HashMap<>();
  private long highestCatalogVersion;
  private TestCluster cluster;

  /** A dropped view is later than any epoch. */
  private static long getEpoch(Epochs epochs, long viewId) {
    ViewEpoch view = EpochClient.findView(epochs, viewId);
    return view == null ? Long.MAX_VALUE : view.committed().epoch();
  }

  private List<Reader> startReaders(long seed, int coordinatorCount) {
    highestEpochs.clear();
    highestCatalogVersion = 0;
    cluster = new TestCluster(seed, coordinatorCount, 4, 4, 6);
    List<Reader> readers = List.of(new Reader("reader-0"), new Reader("reader-1"));
    cluster.simulation.runFor(2000);
    return readers;
  }

  /** Returns the longest time in which the first view committed nothing. */
  private long measureCommitGapMillis(long durationMillis) {
    long viewId = cluster.viewIds.getFirst();
    long maxGapMillis = 0;
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; ) {
      long epoch = cluster.getView(viewId).committedEpoch();
      long gapMillis = cluster.waitUntil(() -> cluster.getView(viewId).committedEpoch() > epoch);
      maxGapMillis = Math.max(maxGapMillis, gapMillis);
      elapsedMillis += gapMillis;
    }
    return maxGapMillis;
  }

  @Test
  void failedReaderDelaysNoCommit() {
    for (int seed = 0; seed < 6; seed++) {
      startReaders(seed, 3);
      long normalGapMillis = measureCommitGapMillis(2000);
      switch (seed % 3) {
        case 0 -> cluster.getMachine("reader-0").setPaused(true);
        case 1 -> cluster.getMachine("reader-0").killProcess();
        default -> cluster.simulation.getNetwork().isolateMachine("reader-0");
      }
      long gapMillis = measureCommitGapMillis(3000);
      assertTrue(gapMillis <= normalGapMillis + 40, "seed " + seed + ": " + gapMillis + " ms");
      cluster.getMachine("reader-0").setPaused(false);
      cluster.simulation.getNetwork().healPartitions();
      cluster.simulation.runFor(2000);
    }
  }

  @Test
  void readsNeverGoBackwardsThroughFaults() {
    for (int seed = 0; seed < 24; seed++) {
      List<Reader> readers = startReaders(seed, seed % 3 == 0 ? 1 : 3);
      RandomGenerator random = cluster.simulation.getRandom();
      for (int round = 0; round < 16; round++) {
        injectFault(random.nextInt(7), "reader-" + random.nextInt(2), random.nextLong(20, 900));
        cluster.simulation.runFor(random.nextLong(1200));
      }
      cluster.changeCatalog(new DropRelations(List.of(cluster.viewIds.getFirst()), false));
      highestEpochs.put(cluster.viewIds.getFirst(), Long.MAX_VALUE);
      cluster.simulation.runFor(1000);
      assertTrue(readers.getFirst().readCount > 0, "seed " + seed);
    }
  }

  private void injectFault(int kind, String reader, long durationMillis) {
    String leader = cluster.getLeaderName();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    switch (kind) {
      case 0 -> cluster.getMachine(reader).setPaused(true);
      case 1 -> network.blockLink(leader, reader);
      case 2 -> cluster.getMachine(leader).setPaused(true);
      case 3 -> {
        // The deposed leader can still reach one reader.
        for (SimulatedMachine machine : cluster.simulation.getMachines()) {
          if (!machine.getName().equals(reader) && !machine.getName().equals(leader)) {
            network.blockLink(leader, machine.getName());
            network.blockLink(machine.getName(), leader);
          }
        }
      }
      case 4 -> {
        network.isolateMachine(reader);
        cluster.getMachine(leader).killProcess();
        cluster.startNode(leader);
      }
      case 5 -> cluster.getMachine(reader).getProcess().breakConnections();
      default -> {
        network.isolateMachine(reader);
        highestCatalogVersion =
            cluster
                .call(
                    new ChangeCatalog(
                        cluster.simulation.getRandom().nextLong(),
                        new SetRetention(cluster.tableId, 1000 * durationMillis)))
                .version();
      }
    }
    cluster.simulation.runFor(durationMillis);
    cluster.getMachine(reader).setPaused(false);
    cluster.getMachine(leader).setPaused(false);
    network.healPartitions();
  }
}
