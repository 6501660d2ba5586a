package io.termflow.log;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.Checksums;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.Disk;
import io.termflow.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery, corruption, retention and limits of a single server. */
class LogStorageTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, 10_000);

  private final SimulatedLog log = new SimulatedLog(1, 1);
  private final SimulatedMachine server = log.servers.getFirst();

  @Test
  void treatsAnUnwrittenTableAsEmptyAndRefusesOffsetsBeyondTheEnd() {
    assertEquals(
        new PartitionData(0, 0, true, 0, List.of(List.of())),
        log.fetchOnce(SimulatedLog.createRead(TABLE, 0, -1, -1)));
    assertEquals(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, awaitReadError(1, -1));
    log.insertRows(TABLE, 0, 5);
    assertEquals(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, awaitReadError(6, -1));
    assertEquals(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, awaitReadError(0, 6));
  }

  @Test
  void remembersWriteIdsThroughRetentionAndRestart() {
    Mutation insert = SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(0, 3));
    CompletableFuture<WriteResult> concurrent =
        log.createClient().write(TABLE, insert, new WriteId("p", 5));
    WriteResult original = log.await(log.client.write(TABLE, insert, new WriteId("p", 5)));
    assertEquals(original, log.await(concurrent));
    long endOffset = insertStatements(30);
    log.setRetention(TABLE, Long.MAX_VALUE, Long.MAX_VALUE);
    log.cluster.runFor(13_000);
    log.restartAfterPowerLoss();
    assertEquals(original, log.await(log.client.write(TABLE, insert, new WriteId("p", 5))));
    assertEquals(
        SqlState.INVALID_PARAMETER_VALUE,
        log.awaitError(log.client.write(TABLE, insert, new WriteId("p", 4))));
    assertEquals(new PartitionRange(1, 0, endOffset, endOffset), log.getRange(TABLE, 0));
    assertEquals(List.of(), listFiles(".segment"));
    assertEquals(List.of(), listFiles(".rows"));
    assertEquals(
        endOffset + 3, log.await(log.client.write(TABLE, insert, new WriteId("p", 6))).endOffset());
    assertEquals(
        SimulatedLog.createRows(0, 3), SimulatedLog.listRows(log.fetchPartition(TABLE, 0)));
  }

  @Test
  void repeatsTheResultOfAWriteThatNoLongerFitsInMemory() {
    byte[] label = new byte[8 << 20];
    var rows =
        List.of(
            List.of(Value.of(1), Value.of(label), Value.NULL),
            List.of(Value.of(2), Value.of(label), Value.NULL));
    Mutation insert = SimulatedLog.createInsert(TABLE, rows);
    WriteResult original = log.await(log.client.write(TABLE, insert, new WriteId("p", 1)));
    server.setMemoryBytes(8 << 20);
    log.restartAfterPowerLoss();
    assertEquals(original, log.await(log.client.write(TABLE, insert, new WriteId("p", 1))));
    assertEquals(
        SqlState.OUT_OF_MEMORY,
        log.awaitError(log.client.write(TABLE, insert, new WriteId("p", 2))));
  }

  @Test
  void acceptsOneOfTwoContinuationsOfASequence() {
    Mutation insert = SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(0, 3));
    WriteId first = new WriteId("p", 3, new Continuation(0, 0));
    WriteResult original = log.await(log.client.write(TABLE, insert, first));
    log.restartAfterPowerLoss();
    assertEquals(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        log.awaitError(
            log.client.write(TABLE, insert, new WriteId("p", 5, new Continuation(0, 0)))));
    assertEquals(original, log.await(log.client.write(TABLE, insert, first)));
    assertEquals(
        6,
        log.await(log.client.write(TABLE, insert, new WriteId("p", 9, new Continuation(3, 0))))
            .endOffset());
    assertEquals(Map.of("p", 9L), log.await(log.client.getSequences(TABLE)));
  }

  /** The client cannot know that the attempt on its old connection never reached a server. */
  @Test
  void reportsAnUnknownOutcomeIfARefusalFollowsAnUnansweredAttempt() {
    Mutation insert = SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(0, 3));
    log.await(log.client.write(TABLE, insert, new WriteId("p", 3, new Continuation(0, 0))));
    server.losePower();
    log.startServer(server);
    WriteId conflicting = new WriteId("p", 5, new Continuation(0, 0));
    assertEquals(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        log.awaitError(log.client.write(TABLE, insert, conflicting)));
    assertEquals(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        log.awaitError(log.client.write(TABLE, insert, conflicting)));
    assertEquals(3, log.getRange(TABLE, 0).endOffset());
  }

  @Test
  void storesAStatementOfSeveralUploadsAtomically() {
    Random random = new Random(1);
    List<List<Value>> rows =
        IntStream.range(0, 300)
            .mapToObj(
                id -> {
                  byte[] label = new byte[id == 7 ? 4 << 20 : 5_000];
                  random.nextBytes(label);
                  return List.of(Value.of(id), Value.of(label), Value.NULL);
                })
            .toList();
    CompletableFuture<WriteResult> write =
        log.client.write(TABLE, SimulatedLog.createInsert(TABLE, rows), null);
    log.cluster.runUntil(() -> !listFiles(".rows").isEmpty(), 10_000);
    assertFalse(write.isDone());
    log.restartAfterPowerLoss();
    while (!write.isDone()) {
      assertEquals(0, log.getRange(TABLE, 0).endOffset() % 300);
    }
    assertEquals(new WriteResult(0, 300, 300), write.join());
    assertTrue(rows.equals(SimulatedLog.listRows(log.fetchPartition(TABLE, 0))));
  }

  @Test
  void keepsRowsThatAreRecentOrUncommittedByAView() {
    insertStatements(10);
    log.setRetention(TABLE, 6_000, Long.MAX_VALUE);
    log.cluster.runFor(8_000);
    assertEquals(0, log.getRange(TABLE, 0).startOffset());
    log.cluster.runFor(5_000);
    assertEquals(6_000, log.getRange(TABLE, 0).startOffset());
    assertEquals(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, awaitReadError(0, -1));
    assertEquals(
        SimulatedLog.createRows(6_000, 24_000),
        SimulatedLog.listRows(log.fetchPartition(TABLE, 0)));

    server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes() + (3 << 19));
    log.cluster.runFor(3_000);
    assertEquals(6_000, log.getRange(TABLE, 0).startOffset(), "the disk is small, but mostly free");

    server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes() + (17 << 16));
    log.cluster.runFor(3_000);
    assertEquals(30_000, log.getRange(TABLE, 0).startOffset());
  }

  @Test
  void keepsRowsForAViewThatStartedBeforeTheyExpired() {
    insertStatements(3);
    log.setRetention(TABLE, Long.MAX_VALUE, Long.MAX_VALUE);
    while (log.getRange(TABLE, 0).startOffset() == 0) {
      log.cluster.runFor(20);
    }
    log.setRetention(TABLE, 0, 0);
    log.cluster.runFor(5_000);
    assertEquals(
        SimulatedLog.createRows(0, 9_000),
        SimulatedLog.listRows(log.fetchAll(SimulatedLog.createRead(TABLE, 0, 0, 9_000))));
  }

  @Test
  void deletesADroppedTable() {
    insertStatements(10);
    log.retention = new Retention(1, List.of(), 0, true);
    log.cluster.runFor(2_000);
    log.restartAfterPowerLoss();
    assertEquals(List.of(), listFiles(".segment"));
    assertEquals(List.of(), listFiles(".rows"));
    assertEquals(
        SqlState.UNDEFINED_TABLE,
        log.awaitError(
            log.client.write(
                TABLE, SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(0, 1)), null)));
    assertEquals(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, awaitReadError(-1, -1));
  }

  @Test
  void refusesWritesWhileTheDiskIsNearlyFull() {
    log.setRetention(TABLE, 0, 0);
    log.insertRows(TABLE, 0, 5);
    server.getDisk().setCapacityBytes(1 << 20);
    log.cluster.runFor(1_000);
    assertEquals(
        SqlState.DISK_FULL,
        log.awaitError(
            log.client.write(
                TABLE, SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(5, 5)), null)));
    server.getDisk().setCapacityBytes(1 << 30);
    log.cluster.runFor(1_000);
    assertEquals(10, log.insertRows(TABLE, 5, 5).endOffset());
  }

  @Test
  void waitsForSpaceWhenTheDiskFillsAtOnce() {
    log.insertRows(TABLE, 0, 5);
    server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes());
    CompletableFuture<WriteResult> write =
        log.client.write(
            TABLE, SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(5, 5)), null);
    log.cluster.runFor(2_000);
    assertFalse(write.isDone());
    server.getDisk().setCapacityBytes(1 << 30);
    assertEquals(10, log.await(write).endOffset());
  }

  @Test
  void refusesANewerFormat() {
    log.insertRows(TABLE, 0, 5);
    server.killProcess();
    String path = listFiles(".wal").getFirst();
    ByteWriter header = new ByteWriter(64);
    header.writeByte(99);
    header.writeRaw(server.getDisk().readFile(path), 1, 29);
    header.writeInt(Checksums.computeChecksum(header.toByteArray()));
    server.getDisk().replaceFile(path, header.toByteArray());
    server.expectHalt();
    log.startServer(server);
    log.cluster.runFor(1_000);
    String message = requireNonNull(server.getHaltCause()).getMessage();
    assertTrue(String.valueOf(message).contains(path + " has format version 99"), message);
  }

  @Test
  void removesATornJournalTail() {
    log.insertRows(TABLE, 0, 5);
    server.killProcess();
    try (Disk.File file = server.getDisk().openFile(listFiles(".wal").getLast())) {
      file.write(file.getSize(), file.read(0, 20), 0, 20);
    }
    log.startServer(server);
    log.insertRows(TABLE, 5, 5);
    log.restartAfterPowerLoss();
    assertEquals(
        SimulatedLog.createRows(0, 10), SimulatedLog.listRows(log.fetchPartition(TABLE, 0)));
  }

  @ParameterizedTest
  @ValueSource(strings = {".wal", ".segment", ".rows"})
  void losesNothingThroughAFailedSyncAndALaterPowerLoss(String suffix) {
    log.insertRows(TABLE, 0, 5);
    log.cluster.runFor(1_000);
    server.getDisk().failNextSync(suffix);
    server.expectHalt();
    // Enough rows for a new segment, which syncs the previous one.
    int rowCount = suffix.equals(".wal") ? 5 : 20_000;
    var write =
        log.client.write(
            TABLE, SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(5, rowCount)), null);
    log.cluster.runUntil(() -> !server.isRunning(), 10_000);
    log.startServer(server);
    log.await(write);
    log.insertRows(TABLE, 5L + rowCount, rowCount);
    log.cluster.runFor(1_000);
    log.restartAfterPowerLoss();
    assertEquals(
        SimulatedLog.createRows(0, 5 + 2 * rowCount),
        SimulatedLog.listRows(log.fetchPartition(TABLE, 0)));
  }

  @Test
  void reportsCorruptionOfTheLastAcknowledgedJournalEntry() {
    log.insertRows(TABLE, 0, 5);
    log.cluster.runFor(1_000);
    assertStopsAfterCorrupting(listFiles(".wal").getLast(), 50);
  }

  @Test
  void reportsCorruptionOfAJournalEntryDirectlyAfterItsAcknowledgement() {
    log.insertRows(TABLE, 0, 5);
    assertStopsAfterCorrupting(listFiles(".wal").getLast(), 50);
  }

  @Test
  void reportsCorruptionOfTheLastSyncedSegment() {
    log.insertRows(TABLE, 0, 100);
    // Writes to another table cause snapshots, after which the journal no longer has these rows.
    for (int statement = 0; statement < 100; statement++) {
      log.insertRows(SimulatedLog.createTable(2, 1, false, -1), 0, 500);
    }
    log.cluster.runFor(1_000);
    assertStopsAfterCorrupting(listFiles(".segment").getFirst(), 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".rows"})
  void reportsCorruptionOfAnOldFileToItsReadersOnly(String suffix) {
    long endOffset = insertStatements(10);
    String path = listFiles(suffix).getFirst();
    // Byte 36 is in the payload of the first frame.
    flipByte(path, server.getDisk().readFile(path).length - 36);
    log.restartAfterPowerLoss();
    assertEquals(SqlState.DATA_CORRUPTED, awaitReadError(0, -1));
    assertEquals(
        SimulatedLog.createRows(6_000, 24_000),
        SimulatedLog.listRows(log.fetchAll(SimulatedLog.createRead(TABLE, 0, 6_000, endOffset))));
  }

  private long insertStatements(int statementCount) {
    long endOffset = 0;
    for (int statement = 0; statement < statementCount; statement++) {
      endOffset = log.insertRows(TABLE, statement * 3_000L, 3_000).endOffset();
    }
    return endOffset;
  }

  private SqlState awaitReadError(long fromOffset, long toOffset) {
    return log.awaitError(
        log.client.fetch(List.of(SimulatedLog.createRead(TABLE, 0, fromOffset, toOffset))));
  }

  private List<String> listFiles(String suffix) {
    return server.getDisk().getPaths().stream()
        .filter(path -> path.endsWith(suffix))
        .sorted()
        .toList();
  }

  private void flipByte(String path, int distanceFromEnd) {
    try (Disk.File file = server.getDisk().openFile(path)) {
      long position = file.getSize() - distanceFromEnd;
      file.write(position, new byte[] {(byte) ~file.read(position, 1)[0]}, 0, 1);
      file.sync();
    }
  }

  private void assertStopsAfterCorrupting(String path, int distanceFromEnd) {
    server.killProcess();
    flipByte(path, distanceFromEnd);
    byte[] content = server.getDisk().readFile(path);
    server.expectHalt();
    log.startServer(server);
    log.cluster.runFor(1_000);
    TermflowException cause = TermflowException.from(requireNonNull(server.getHaltCause()));
    assertEquals(SqlState.DATA_CORRUPTED, cause.getSqlState());
    assertTrue(String.valueOf(cause.getMessage()).contains(path), cause.getMessage());
    assertArrayEquals(content, server.getDisk().readFile(path));
  }
}
