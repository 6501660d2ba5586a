package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.CatalogMessage.TableRetention;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.Disk;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables with a primary key through compactions in pieces, full disks and damaged files. */
class KeyedRecoveryTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, true, -1);
  private static final Relation.Table STREAM = SimulatedLog.createTable(2, 1, false, -1);
  private static final Expression ID = new Expression.Column(0, DataType.BIGINT);
  private static final Expression LABEL = new Expression.Column(1, DataType.TEXT);

  private final Map<Long, List<Value>> expectedRows = new TreeMap<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private SimulatedLog log;

  @Test
  void statementThatNoFollowerStoresLeavesTheIndex() {
    log = new SimulatedLog(1, 3);
    storeRows(0, 200, 100);
    List<SimulatedMachine> followers = listFollowers();
    followers.forEach(follower -> setFreeBytes(follower, 200 << 10));
    assertEquals(SqlState.DISK_FULL, log.awaitError(startUpdate(200, 1)));
    followers.forEach(follower -> setFreeBytes(follower, 1 << 30));
    updateRows(200, 2);
    assertContent();
  }

  @Test
  void statementsBehindARefusedOneDoNotKeepItsChanges() {
    log = new SimulatedLog(1, 3);
    storeRows(0, 200, 100);
    listFollowers().forEach(follower -> setFreeBytes(follower, 200 << 10));
    CompletableFuture<WriteResult> refused = startUpdate(200, 1);
    var delete =
        new DeleteRows(ScanTest.compare("=", new Expression.Column(2, DataType.BIGINT), 1), "UTC");
    CompletableFuture<WriteResult> deletion = log.client.write(TABLE, delete, null);
    CompletableFuture<WriteResult> small = startUpdate(2, 2);
    assertEquals(SqlState.DISK_FULL, log.awaitError(refused));
    assertEquals(0, log.await(deletion).rowCount());
    assertEquals(2, log.await(small).rowCount());
    updateRows(2, 2);
    assertContent();
  }

  @Test
  void statementWhoseEntryIsTooLargeLeavesTheIndex() {
    log = new SimulatedLog(1, 3);
    storeRows(0, 2, 10);
    var block =
        new MutationSequence(
            List.of(),
            List.of(new MutationStep(new DeleteRows(null, "UTC"), 0, -1)),
            Collections.nCopies(1 << 19, new StatementOutcome(Long.MAX_VALUE, null)));
    assertEquals(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        log.awaitError(log.client.write(TABLE, block, new WriteId("p", 1))));
    updateRows(2, 1);
    assertContent();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 3", "3, 3", "4, 3", "5, 5"})
  void compactsATableBeyondItsMemoryUnderWritesAndFaults(long seed, int serverCount) {
    log = new SimulatedLog(seed, serverCount);
    log.servers.forEach(server -> server.setMemoryBytes(4 << 20));
    log.restartAfterPowerLoss();
    FaultInjector faults = new FaultInjector(log, new SplittableRandom(seed));
    Map<List<Value>, Long> readerRows = new HashMap<>();
    long readerOffset = 0;
    Set<Long> startOffsets = new HashSet<>();
    log.setRetention(TABLE, 0, 0);
    for (int firstId = 0; firstId < 6_000; firstId += 200) {
      storeRows(firstId, 200, 300);
    }
    for (int statement = 0; statement < 400; statement++) {
      long endOffset = storeRows(random.nextInt(6_200), 1 + random.nextInt(200), 300).endOffset();
      if (random.nextInt(4) == 0) {
        long id = random.nextInt(6_200);
        expectedRows.remove(id);
        var delete = new DeleteRows(ScanTest.compare("=", ID, id), "UTC");
        endOffset = log.await(log.client.write(TABLE, delete, null)).endOffset();
      }
      if (startOffsets.add(log.getRange(TABLE, 0).startOffset())) {
        assertContent();
        SimulatedLog.sumWeights(
            readerRows, log.fetchAll(SimulatedLog.createRead(TABLE, 0, readerOffset, endOffset)));
        assertEquals(expectedRows.size(), readerRows.size());
        assertTrue(readerRows.keySet().containsAll(expectedRows.values()));
        readerOffset = endOffset;
        log.setRetention(TABLE, readerOffset, readerOffset);
      }
      if (random.nextInt(40) == 0) {
        faults.runFault();
      }
    }
    assertTrue(startOffsets.size() > 2, "the bases start at " + startOffsets);
    log.restartAfterPowerLoss();
    storeRows(0, 1, 1);
    assertContent();
  }

  @Test
  void compactsFewLargeVersions() {
    log = new SimulatedLog(1, 1);
    for (int version = 0; version < 5; version++) {
      storeRows(0, 1, 20_000);
    }
    assertTrue(log.getRange(TABLE, 0).startOffset() > 0);
    assertContent();
  }

  @Test
  void concurrentUpdatesLeaveTheReserve() {
    log = new SimulatedLog(1, 3);
    storeRows(0, 200, 1_000);
    log.servers.forEach(server -> setFreeBytes(server, 2 << 20));
    List<CompletableFuture<WriteResult>> updates =
        IntStream.range(0, 20).mapToObj(amount -> startUpdate(200, amount)).toList();
    log.cluster.runUntil(() -> updates.stream().allMatch(CompletableFuture::isDone), 10_000);
    assertFalse(updates.getFirst().isCompletedExceptionally());
    assertEquals(SqlState.DISK_FULL, log.awaitError(updates.getLast()));
    assertTrue(log.findLeader().getDisk().getFreeBytes() > 400 << 10);
  }

  @Test
  void compactsAnIdleTableOnAFullDisk() {
    log = new SimulatedLog(1, 1);
    storeRows(0, 200, 1_000);
    storeRows(0, 90, 1_000);
    log.restartAfterPowerLoss();
    assertEquals(0, log.getRange(TABLE, 0).startOffset());
    log.setRetention(TABLE, Long.MAX_VALUE, Long.MAX_VALUE);
    setFreeBytes(log.servers.getFirst(), 1_020 << 10);
    log.cluster.runFor(5_000);
    assertTrue(log.getRange(TABLE, 0).startOffset() > 0);
    assertContent();
  }

  @Test
  void loadsTheIndexAgainAfterAPageIsDamaged() {
    log = new SimulatedLog(1, 1);
    storeRows(0, 2_000, 100);
    damageFiles(log.servers.getFirst(), "pages/");
    updateRows(2_000, 1);
    assertContent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows/", "partitions/1-0/"})
  void leaderLoadsTheIndexFromAPeerIfItsCopyIsDamaged(String directory) {
    log = new SimulatedLog(1, 3);
    for (int firstId = 0; firstId < 1_000; firstId += 100) {
      storeRows(firstId, 100, 100);
    }
    log.insertRows(STREAM, 0, 200_000);
    log.restartAfterPowerLoss();
    log.insertRows(STREAM, 0, 200_000);
    log.cluster.runFor(2_000);
    damageFiles(log.findLeader(), directory);
    updateRows(1_000, 1);
    assertContent();
  }

  @Test
  void keepsReplacedRowsForAReader() {
    log = new SimulatedLog(1, 3);
    log.setRetention(TABLE, Long.MAX_VALUE, Long.MAX_VALUE);
    storeRows(0, 200, 100);
    PartitionRange range = log.getRange(TABLE, 0);
    var read = SimulatedLog.createRead(TABLE, 0, range.startOffset(), range.endOffset());
    for (int round = 0; round < 20; round++) {
      log.await(log.client.retainRows(List.of(range)));
      updateRows(200, round);
      log.cluster.runFor(500);
    }
    assertEquals(200, SimulatedLog.listRows(log.fetchAll(read)).size());
    log.cluster.runFor(12_000);
    assertEquals(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, log.awaitError(log.client.fetch(List.of(read))));
  }

  /** The follower is stuck at rows that stay, and a later entry removes the others. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fullFollowerCatchesUpAfterARemoval(boolean isDropped) {
    log = new SimulatedLog(1, 3);
    log.insertRows(STREAM, 0, 300_000);
    SimulatedMachine follower = listFollowers().getFirst();
    setFreeBytes(follower, 300 << 10);
    storeRows(0, 400, 1_000);
    log.cluster.runFor(3_000);
    assertFalse(log.isServingReads(follower));
    assertTrue(follower.getDisk().getFreeBytes() > 128 << 10);

    long[] offsets = {Long.MAX_VALUE};
    var kept = new TableRetention(TABLE, offsets, offsets);
    var expired = new TableRetention(STREAM.withRetention(1), offsets, offsets);
    log.retention = new Retention(2, isDropped ? List.of(kept) : List.of(kept, expired), 0, true);
    log.cluster.runFor(10_000);
    assertTrue(log.isServingReads(follower));
  }

  @Test
  void dropFreesADiskThatIsCompletelyFull() {
    log = new SimulatedLog(1, 1);
    log.insertRows(STREAM, 0, 600_000);
    setFreeBytes(log.servers.getFirst(), 0);
    log.retention =
        new Retention(2, List.of(new TableRetention(TABLE, new long[1], new long[1])), 0, true);
    log.cluster.runFor(5_000);
    storeRows(0, 1, 1);
    assertContent();
  }

  private List<SimulatedMachine> listFollowers() {
    SimulatedMachine leader = log.findLeader();
    return log.servers.stream().filter(server -> !server.equals(leader)).toList();
  }

  private void setFreeBytes(SimulatedMachine server, long freeBytes) {
    server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes() + freeBytes);
    log.cluster.runFor(1_200);
  }

  /** Changes one byte of the first file in {@code directory}. */
  private static void damageFiles(SimulatedMachine server, String directory) {
    String path =
        server.getDisk().getPaths().stream()
            .filter(candidate -> candidate.startsWith(directory))
            .sorted()
            .findFirst()
            .orElseThrow();
    try (Disk.File file = server.getDisk().openFile(path)) {
      file.write(40, new byte[] {(byte) ~file.read(40, 1)[0]}, 0, 1);
    }
  }

  private WriteResult storeRows(long firstId, int rowCount, int labelBytes) {
    List<List<Value>> rows = new ArrayList<>();
    for (long id = firstId; id < firstId + rowCount; id++) {
      byte[] label = new byte[labelBytes];
      random.nextBytes(label);
      rows.add(List.of(Value.of(id), Value.of(label), Value.NULL));
      expectedRows.put(id, rows.getLast());
    }
    var merge =
        new MutationSequence(
            List.of(Batch.fromRows(TABLE.getColumnTypes(), rows)),
            List.of(new MutationStep(MergeRows.STORE, rowCount, -1)));
    return log.await(log.client.write(TABLE, merge, null));
  }

  private CompletableFuture<WriteResult> startUpdate(long endId, long amount) {
    return log.client.write(
        TABLE,
        new UpdateRows(
            ScanTest.compare("<", ID, endId),
            List.of(ID, LABEL, Expressions.createBigint(amount)),
            "UTC"),
        null);
  }

  private void updateRows(long endId, long amount) {
    assertEquals(endId, log.await(startUpdate(endId, amount)).rowCount());
    expectedRows.replaceAll(
        (id, row) -> id < endId ? List.of(row.get(0), row.get(1), Value.of(amount)) : row);
  }

  private void assertContent() {
    Map<List<Value>, Long> expectedWeights = new HashMap<>();
    expectedRows.values().forEach(row -> expectedWeights.put(row, 1L));
    assertTrue(
        expectedWeights.equals(
            SimulatedLog.sumWeights(new HashMap<>(), log.fetchPartition(TABLE, 0))),
        "the log does not sum to the expected rows");
  }
}
