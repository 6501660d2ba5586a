package io.termflow.log;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.IndexRead;
import io.termflow.protocol.message.LogMessage.IndexResults;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.PauseWrites;
import io.termflow.protocol.message.LogMessage.ReadIndex;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.Disk;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The index of a table with a primary key through failovers, restarts and wrong files. */
class IndexRecoveryTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, true, -1);
  private static final int ROW_COUNT = 1_000;
  private static final String PAGES = "pages/1";
  private static final String CHECKPOINT = "indexes/1";

  enum Fault {
    MISSING_PAGES,
    MISSING_CHECKPOINT,
    SHORT_PAGES,
    SHORT_CHECKPOINT,
    ZEROED_PAGES,
    OLDER_PAGES,
    OLDER_CHECKPOINT,
    OLDER_FILES,
    FILES_OF_OTHER_CLUSTER,
    FILES_OF_DIVERGED_COPY
  }

  private SimulatedLog log;

  @Test
  void restartNeedsNoRowBeforeTheCheckpoint() {
    log = new SimulatedLog(1, 1);
    List<String> rowFiles = storeUncachedTable();
    log.servers.getFirst().losePower();
    damageFiles(log.servers.getFirst().getDisk(), rowFiles);
    log.restartAfterPowerLoss();
    assertIndex(1);
    log.await(storeRows(0, 10, 2));
    assertLogIsUnreadable();
  }

  @Test
  void newLeaderNeedsNoRowThatItHasFollowed() {
    log = new SimulatedLog(1, 3);
    List<String> rowFiles = storeUncachedTable();
    log.servers.forEach(server -> damageFiles(server.getDisk(), rowFiles));
    log.findLeader().killProcess();
    log.await(storeRows(0, 1, 1));
    assertIndex(1);
    assertLogIsUnreadable();
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void wrongFilesGiveNoWrongRow(Fault fault) {
    log = new SimulatedLog(2, 1);
    storeTable(7);
    storeTable(8);
    SimulatedDisk otherCluster = stopServer();

    log = new SimulatedLog(1, 1);
    storeTable(1);
    SimulatedDisk older = stopServer();
    log.restartAfterPowerLoss();
    storeTable(9);
    SimulatedDisk diverged = stopServer();
    log.servers.getFirst().replaceDisk(older.copyDisk());
    log.restartAfterPowerLoss();
    storeTable(2);
    stopServer();

    Disk disk = log.servers.getFirst().getDisk();
    switch (fault) {
      case MISSING_PAGES -> disk.deleteFile(PAGES);
      case MISSING_CHECKPOINT -> disk.deleteFile(CHECKPOINT);
      case SHORT_PAGES -> disk.replaceFile(PAGES, new byte[5_000]);
      case SHORT_CHECKPOINT -> disk.replaceFile(CHECKPOINT, new byte[20]);
      case ZEROED_PAGES -> disk.replaceFile(PAGES, new byte[disk.readFile(PAGES).length]);
      case OLDER_PAGES -> copyFiles(older, disk, PAGES);
      case OLDER_CHECKPOINT -> copyFiles(older, disk, CHECKPOINT);
      case OLDER_FILES -> copyFiles(older, disk, PAGES, CHECKPOINT);
      case FILES_OF_OTHER_CLUSTER -> copyFiles(otherCluster, disk, PAGES, CHECKPOINT);
      case FILES_OF_DIVERGED_COPY -> copyFiles(diverged, disk, PAGES, CHECKPOINT);
    }
    disk.syncDirectory("pages");
    disk.syncDirectory("indexes");
    log.restartAfterPowerLoss();
    assertIndex(2);
    storeTable(3);
    assertEquals(
        Set.copyOf(createRows(0, ROW_COUNT, 3)), sumLog(log.getRange(TABLE, 0).endOffset()));
  }

  @Test
  void readOmitsAStatementThatIsNotCommitted() {
    log = new SimulatedLog(1, 3);
    storeTable(1);
    SimulatedMachine leader = log.findLeader();
    log.await(log.callServer(leader, new PauseWrites(1_000)));
    CompletableFuture<WriteResult> write = storeRows(ROW_COUNT - 5, 10, 2);
    log.cluster.runFor(100);
    var request = new ReadIndex(TABLE, List.of(createRead(ROW_COUNT - 5, 10)));
    IndexResults results = log.await(log.callServer(leader, request));
    assertFalse(write.isDone());
    assertEquals(createRows(ROW_COUNT - 5, 5, 1), listRows(results));
    log.await(write);
    assertEquals(
        createRows(ROW_COUNT - 5, 10, 2), listRows(log.await(log.callServer(leader, request))));
  }

  /** Each read has the rows that the log has at its offset, which follows every earlier write. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 3", "3, 3", "4, 3", "5, 5"})
  void readsMatchTheLogUnderFaults(long seed, int serverCount) {
    log = new SimulatedLog(seed, serverCount);
    var random = new SplittableRandom(seed);
    var faults = new FaultInjector(log, random);
    log.setRetention(TABLE, 0, 0);
    storeTable(0);
    int answeredCount = 0;
    for (int round = 1; round <= 60; round++) {
      long acknowledgedOffset =
          log.await(storeRows(random.nextInt(ROW_COUNT), 50, round)).endOffset();
      List<CompletableFuture<?>> writes = new ArrayList<>();
      for (int count = 0; count < 5; count++) {
        writes.add(storeRows(random.nextInt(ROW_COUNT + 200), 1 + random.nextInt(60), -round));
      }
      log.cluster.runFor(random.nextInt(4));
      var read = log.client.readIndex(TABLE, createRead(0, 2 * ROW_COUNT));
      if (round % 3 == 0) {
        faults.runFault();
      }
      IndexResults results = log.await(read);
      writes.forEach(log::await);
      if (results.range() != null) {
        answeredCount++;
        assertTrue(results.range().endOffset() >= acknowledgedOffset);
        assertTrue(sumLog(results.range().endOffset()).equals(Set.copyOf(listRows(results))));
      }
    }
    assertTrue(answeredCount >= 40, answeredCount + " reads used the index");
  }

  @Test
  void dropDeletesTheFilesOfEveryReplica() {
    log = new SimulatedLog(1, 3);
    storeTable(1);
    log.cluster.runFor(5_000);
    log.servers.forEach(server -> assertTrue(server.getDisk().exists(CHECKPOINT)));
    log.setRetention(SimulatedLog.createTable(2, 1, false, -1), 0, 0);
    log.cluster.runFor(5_000);
    for (SimulatedMachine server : log.servers) {
      assertFalse(server.getDisk().exists(CHECKPOINT) || server.getDisk().exists(PAGES));
      assertEquals(
          0, requireNonNull(server.getProcess()).getMemoryBudget().getUsedBytes("keyed_tables"));
    }
  }

  /** Waits for a checkpoint, and returns a copy of the disk. */
  private SimulatedDisk stopServer() {
    log.cluster.runFor(5_000);
    SimulatedMachine server = log.servers.getFirst();
    server.losePower();
    assertTrue(server.getDisk().exists(CHECKPOINT));
    return server.getDisk().copyDisk();
  }

  private static void copyFiles(Disk source, Disk target, String... paths) {
    for (String path : paths) {
      target.replaceFile(path, source.readFile(path));
    }
  }

  /** Returns the row files of the table, whose blocks another table has evicted from the cache. */
  private List<String> storeUncachedTable() {
    storeTable(1);
    List<String> rowFiles = log.findLeader().getDisk().listFiles("rows");
    log.cluster.runFor(1_000);
    // Small statements also cause snapshots, so that no restart replays the table's entries.
    for (int count = 0; count < 500; count++) {
      log.insertRows(SimulatedLog.createTable(2, 1, false, -1), 0, 700);
    }
    log.cluster.runFor(5_000);
    return rowFiles;
  }

  /** Damages the first block of each file, without which no index can be built. */
  private static void damageFiles(SimulatedDisk disk, List<String> rowFiles) {
    for (String name : rowFiles) {
      try (Disk.File file = disk.openFile("rows/" + name)) {
        file.write(100, new byte[] {(byte) ~file.read(100, 1)[0]}, 0, 1);
        file.sync();
      }
    }
  }

  private void assertLogIsUnreadable() {
    assertThrows(TermflowException.class, () -> log.fetchPartition(TABLE, 0));
  }

  private void storeTable(long amount) {
    for (int firstId = 0; firstId < ROW_COUNT; firstId += 100) {
      log.await(storeRows(firstId, 100, amount));
    }
  }

  private CompletableFuture<WriteResult> storeRows(long firstId, int rowCount, long amount) {
    Batch rows = Batch.fromRows(TABLE.getColumnTypes(), createRows(firstId, rowCount, amount));
    var step = new MutationStep(MergeRows.STORE, rowCount, -1);
    return log.client.write(TABLE, new MutationSequence(List.of(rows), List.of(step)), null);
  }

  private static List<List<Value>> createRows(long firstId, int rowCount, long amount) {
    return LongStream.range(firstId, firstId + rowCount)
        .mapToObj(id -> List.of(Value.of(id), Value.of((id + "-").repeat(30)), Value.of(amount)))
        .toList();
  }

  private static IndexRead createRead(long firstId, int keyCount) {
    return new IndexRead(
        LongStream.range(firstId, firstId + keyCount)
            .mapToObj(id -> List.of(Value.of(id)))
            .toList(),
        0,
        List.of(0, 1, 2));
  }

  private static List<List<Value>> listRows(IndexResults results) {
    return SimulatedLog.listRows(
        results.results().getFirst().rows().stream().map(EncodedBatches::decodeBatch).toList());
  }

  private Set<List<Value>> sumLog(long endOffset) {
    Map<List<Value>, Long> weights =
        SimulatedLog.sumWeights(
            new HashMap<>(), log.fetchAll(SimulatedLog.createRead(TABLE, 0, -1, endOffset)));
    assertEquals(Set.of(1L), Set.copyOf(weights.values()));
    return weights.keySet();
  }

  /** The index may first be unavailable, but never has other rows. */
  private void assertIndex(long amount) {
    IndexResults results = IndexResults.UNAVAILABLE;
    for (int attempt = 0; attempt < 50 && results.range() == null; attempt++) {
      results = log.await(log.client.readIndex(TABLE, createRead(0, ROW_COUNT)));
      log.cluster.runFor(100);
    }
    assertTrue(results.range() != null, "the index is unavailable");
    assertTrue(createRows(0, ROW_COUNT, amount).equals(listRows(results)), "the rows differ");
  }
}
