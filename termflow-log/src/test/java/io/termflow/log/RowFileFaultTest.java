package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.LogMessage.CopiedBlocks;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Faults of the path that replicates the rows of large statements beside Raft. */
class RowFileFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 2);
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, -1);

  @Test
  void statementSurvivesTheLeaderAfterEachFollowerMissedAPartOfIt() {
    int rowCount = 200_000;
    SimulatedLog log = new SimulatedLog(1, 3);
    log.insertRows(TABLE, 0, 10);
    List<SimulatedMachine> servers = listLeaderFirst(log);
    SimulatedMachine leader = servers.getFirst();
    SimulatedNetwork network = log.cluster.getNetwork();
    network.setLinkBytesPerSecond(leader.getName(), 1 << 20);
    servers.get(2).killProcess();
    var write = startWrite(log, 10, rowCount);
    log.cluster.runUntil(() -> servers.get(1).getDisk().getUsedBytes() > 200_000, 10_000);
    log.startServer(servers.get(2));
    servers.get(1).killProcess();
    log.await(write);
    leader.losePower();
    log.startServer(servers.get(1));
    log.insertRows(TABLE, 10 + rowCount, 5);
    assertRows(log, 15 + rowCount);
  }

  @Test
  void emptyFollowerRecoversOnlyWithTheRowsThatItHadAcknowledged() {
    SimulatedLog log = new SimulatedLog(1, 3);
    log.insertRows(TABLE, 0, 2_000);
    List<SimulatedMachine> servers = listLeaderFirst(log);
    SimulatedMachine leader = servers.getFirst();
    leader.getDisk().setFullPath("rows/" + leader.getDisk().listFiles("rows").getFirst());
    servers.get(2).killProcess();
    var write = startWrite(log, 2_000, 2_000);
    log.cluster.runFor(200);
    log.startServer(servers.get(2));
    restartEmpty(log, servers.get(1));
    log.cluster.runFor(3_000);
    assertFalse(write.isDone());
    assertFalse(log.isServingReads(servers.get(1)));
    leader.getDisk().setFullPath(null);
    log.await(write);
    waitForRecovery(log, servers.get(1));
    restartEmpty(log, leader);
    assertRows(log, 4_000);
  }

  @Test
  void electedFollowerWithoutTheRowsDoesNotStopWrites() {
    for (int seed = 0; seed < 6; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      log.insertRows(TABLE, 0, 10);
      List<SimulatedMachine> servers = listLeaderFirst(log);
      servers.get(1).killProcess();
      log.insertRows(TABLE, 10, 100_000);
      log.cluster.getNetwork().setLinkBytesPerSecond(servers.get(1).getName(), 50_000);
      log.startServer(servers.get(1));
      log.cluster.runFor(300);
      servers.getFirst().killProcess();
      log.cluster.await(startWrite(log, 100_010, 1), 2_000);
    }
  }

  @Test
  void followerWithoutTheRowsDoesNotWaitForTheSilentLeader() {
    for (int seed = 0; seed < 6; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      log.insertRows(TABLE, 0, 10);
      List<SimulatedMachine> servers = listLeaderFirst(log);
      SimulatedMachine follower = servers.get(1 + seed % 2);
      // The simulated Raft entries do not use this link, so only the blocks are delayed.
      log.cluster.getNetwork().setLinkBytesPerSecond(follower.getName(), 500_000);
      log.insertRows(TABLE, 10, 30_000);
      log.cluster.runFor(50);
      log.cluster.getNetwork().isolateMachine(servers.getFirst().getName());
      log.cluster.getNetwork().setLinkBytesPerSecond(follower.getName(), 0);
      log.cluster.runFor(2_000);
      assertFalse(
          log.await(log.callServer(follower, new CopyBlocks(TABLE.id(), 0, 0, 30_009)))
              .blocks()
              .isEmpty(),
          "seed " + seed);
    }
  }

  @Test
  void peerSuppliesTheRowsOfItsOpenTail() {
    SimulatedLog log = new SimulatedLog(1, 3);
    log.insertRows(TABLE, 0, 10);
    log.cluster.runFor(200);
    CopiedBlocks copied =
        log.await(log.callServer(listLeaderFirst(log).get(1), new CopyBlocks(TABLE.id(), 0, 0, 0)));
    assertEquals(List.of(10L), copied.blocks().stream().map(StoredBlock::getEndOffset).toList());
  }

  @Test
  void largeStatementsSurviveRandomFaults() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedLog log = new SimulatedLog(seed, seed % 4 == 3 ? 5 : 3);
      RandomGenerator random = new SplittableRandom(seed);

      WriteHistory history =
          new WriteHistory(
              log, random, () -> 1 + random.nextInt(random.nextInt(12) == 0 ? 30_000 : 1_500));
      FaultInjector faults = new FaultInjector(log, random);
      assertDoesNotThrow(
          () ->
              history.runAndCheck(
                  () -> {
                    // On slow links, a fault is likely to interrupt a statement.
                    limitLinks(log, 1 << 20);
                    switch (random.nextInt(4)) {
                      case 0 -> faults.runFault();
                      case 1 -> fillDisk(log, random);
                      default -> loseLeader(log, history, random);
                    }
                    limitLinks(log, 0);
                    log.servers.forEach(server -> waitForRecovery(log, server));
                    history.waitForWrites();
                  },
                  10_000),
          "seed " + seed);
    }
  }

  /** Each follower misses blocks in turn. The followers must then continue without the leader. */
  private static void loseLeader(SimulatedLog log, WriteHistory history, RandomGenerator random) {
    history.waitForWrites();
    List<SimulatedMachine> servers = listLeaderFirst(log);
    for (SimulatedMachine follower : servers.subList(1, servers.size())) {
      follower.losePower();
      log.cluster.runFor(random.nextInt(150));
      log.startServer(follower);
    }
    servers.getFirst().losePower();
    history.waitForWrites();
    servers.getFirst().replaceDisk(new SimulatedDisk());
    log.startServer(servers.getFirst());
  }

  private static void limitLinks(SimulatedLog log, long bytesPerSecond) {
    log.servers.forEach(
        server -> log.cluster.getNetwork().setLinkBytesPerSecond(server.getName(), bytesPerSecond));
  }

  private static void fillDisk(SimulatedLog log, RandomGenerator random) {
    SimulatedDisk disk = log.servers.get(random.nextInt(log.servers.size())).getDisk();
    disk.listFiles("rows").forEach(name -> disk.setFullPath("rows/" + name));
    log.cluster.runFor(random.nextInt(1_000));
    disk.setFullPath(null);
  }

  private static void waitForRecovery(SimulatedLog log, SimulatedMachine server) {
    for (int attempt = 0; !log.isServingReads(server); attempt++) {
      assertTrue(attempt < 600, server.getName() + " did not recover");
      log.cluster.runFor(100);
    }
  }

  private static void restartEmpty(SimulatedLog log, SimulatedMachine server) {
    server.losePower();
    server.replaceDisk(new SimulatedDisk());
    log.startServer(server);
  }

  private static List<SimulatedMachine> listLeaderFirst(SimulatedLog log) {
    List<SimulatedMachine> servers = new ArrayList<>(log.servers);
    Collections.rotate(servers, -servers.indexOf(log.findLeader()));
    return servers;
  }

  private static CompletableFuture<WriteResult> startWrite(
      SimulatedLog log, long firstId, int rowCount) {
    return log.client.write(
        TABLE, SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(firstId, rowCount)), null);
  }

  private static void assertRows(SimulatedLog log, int expectedRowCount) {
    assertTrue(
        SimulatedLog.createRows(0, expectedRowCount)
            .equals(SimulatedLog.listRows(log.fetchPartition(TABLE, 0))));
  }
}
