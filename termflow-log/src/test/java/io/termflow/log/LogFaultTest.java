package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers and readers run through random faults; the log must equal the acknowledged history. */
class LogFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 6);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void appliesEveryStatementExactlyOnce(int serverCount) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        SimulatedLog log = new SimulatedLog(seed, serverCount);
        RandomGenerator random = new SplittableRandom(seed);
        new WriteHistory(
                log,
                random,
                () ->
                    1
                        + random.nextInt(
                            random.nextInt(100) == 0 ? 20_000 : random.nextInt(4) == 0 ? 500 : 5))
            .runAndCheck(new FaultInjector(log, random)::runFault, 3_000);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOverWithinOneAndAHalfSimulatedSeconds(boolean isFrozen) {
    for (int seed = 0; seed < 12; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      Relation.Table table = SimulatedLog.createTable(1, 1, false, -1);
      log.insertRows(table, 0, 10);
      log.fetchPartition(table, 0);
      if (isFrozen) {
        log.servers.get(seed % 3).setPaused(true);
      } else {
        log.servers.get(seed % 3).killProcess();
      }
      CompletableFuture<?> read =
          log.client.fetch(List.of(SimulatedLog.createRead(table, 0, 0, 10)));
      CompletableFuture<WriteResult> write =
          log.client.write(
              table, SimulatedLog.createInsert(table, SimulatedLog.createRows(10, 5)), null);
      log.cluster.await(CompletableFuture.allOf(read, write), 1_500);
      assertEquals(15, write.join().endOffset());
    }
  }

  @Test
  void fetchBypassesAFrozenFollowerWithinAQuarterSecond() {
    for (int seed = 0; seed < 12; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      Relation.Table table = SimulatedLog.createTable(1, 1, false, -1);
      log.insertRows(table, 0, 10);
      log.cluster.runFor(1000);
      log.fetchPartition(table, 0);
      log.servers.get((log.servers.indexOf(log.findLeader()) + 1 + seed % 2) % 3).setPaused(true);
      assertEquals(
          10,
          log.cluster
              .await(log.client.fetch(List.of(SimulatedLog.createRead(table, 0, 0, 10))), 250)
              .getFirst()
              .nextOffset());
    }
  }

  @Test
  void leavesAReplicaThatIsCutOffFromItsPeers() {
    for (int seed = 0; seed < 9; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      Relation.Table table = SimulatedLog.createTable(1, 1, false, -1);
      log.insertRows(table, 0, 10);
      log.fetchPartition(table, 0);
      String isolated = log.servers.get(seed % 3).getName();
      log.servers.forEach(
          peer ->
              log.cluster
                  .getNetwork()
                  .blockLink(isolated, peer.getName().equals(isolated) ? "" : peer.getName()));
      log.insertRows(table, 10, 5);
      log.cluster.runFor(1_000);
      assertEquals(15, log.fetchOnce(SimulatedLog.createRead(table, 0, 10, -1)).nextOffset());
    }
  }

  @Test
  void followerThatMissedBlocksCopiesThemAfterTheLeaderIsLost() {
    for (int seed = 0; seed < 6; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      Relation.Table table = SimulatedLog.createTable(1, 1, false, -1);
      log.insertRows(table, 0, 10);
      SimulatedMachine leader = log.findLeader();
      SimulatedMachine lagging = log.servers.get((log.servers.indexOf(leader) + 1) % 3);
      SimulatedMachine holder = log.servers.get((log.servers.indexOf(leader) + 2) % 3);
      lagging.losePower();
      log.insertRows(table, 10, 30_000);
      leader.losePower();
      holder.losePower();
      log.startServer(holder);
      log.startServer(lagging);
      log.insertRows(table, 30_010, 5);
      log.cluster.runFor(3_000);

      // Only the copy that the lagging server made can now supply the rows.
      holder.losePower();
      leader.replaceDisk(new SimulatedDisk());
      log.startServer(leader);
      assertTrue(
          SimulatedLog.createRows(0, 30_015)
              .equals(SimulatedLog.listRows(log.fetchPartition(table, 0))));
    }
  }
}
