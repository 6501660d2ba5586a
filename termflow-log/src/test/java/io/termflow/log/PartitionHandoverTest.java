package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.state.ProducerTable.LastWrite;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.GetSequences;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.LogMessage.WriteStatement;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.MembershipMessage.TableGroups;
import io.termflow.protocol.message.ReconfigurationMessage.AdoptPartition;
import io.termflow.protocol.message.ReconfigurationMessage.CopyPartition;
import io.termflow.protocol.message.ReconfigurationMessage.DescribePartition;
import io.termflow.protocol.message.ReconfigurationMessage.ExpectPartition;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionDescription;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionGeneration;
import io.termflow.protocol.message.ReconfigurationMessage.PreloadIndex;
import io.termflow.protocol.message.ReconfigurationMessage.ReleasePartition;
import io.termflow.protocol.message.ReconfigurationMessage.SealPartition;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ConsensusGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes the coordinator's steps of a move by hand, between two groups. */
final class PartitionHandoverTest {
  private static final long TABLE_ID = 2;

  private final SimulatedLog log = new SimulatedLog(1, 6);
  private final List<List<Address>> groups =
      LogGroups.splitServers(log.servers.getFirst().getConfig().logServers());
  private int generation;
  private final RemoteLogClient client =
      new RemoteLogClient(
          log.cluster.addMachine("mover", Role.FRONTEND, "mover").startProcess(),
          () ->
              CompletableFuture.completedFuture(
                  new LogServers(
                      generation,
                      groups,
                      Map.of(TABLE_ID, new TableGroups(1, List.of(generation % 2))),
                      TABLE_ID)));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesInProgressAtTheSealAreAppliedOnce(boolean hasKey) {
    Relation.Table table = SimulatedLog.createTable(TABLE_ID, 1, hasKey, -1);
    int rowCount = 0;
    while (generation < 6) {
      expectPartition();
      List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
      for (int index = 0; index < 30; index++) {
        List<List<Value>> rows = SimulatedLog.createRows(rowCount, index % 10 == 0 ? 3000 : 2);
        writes.add(client.write(table, SimulatedLog.createInsert(table, rows), null));
        rowCount += rows.size();
      }
      log.cluster.runFor(generation);
      movePartition();
      writes.forEach(log::await);
    }
    log.restartAfterPowerLoss();
    assertRows(table, rowCount);
  }

  @Test
  void stepsOfAnEarlierMoveChangeNothing() {
    Relation.Table table = SimulatedLog.createTable(TABLE_ID, 1, true, -1);
    var insert = SimulatedLog.createInsert(table, SimulatedLog.createRows(0, 5));
    WriteResult original = log.await(client.write(table, insert, new WriteId("p", 1)));
    List<Runnable> repeats = new ArrayList<>();
    while (generation < 3) {
      PartitionGeneration moved = expectPartition();
      PartitionDescription sealed = movePartition();
      int source = moved.generation() % 2;
      repeats.add(
          () -> {
            log.await(client.callLeader(1 - source, new ExpectPartition(moved)));
            log.await(client.callLeader(source, new SealPartition(moved)));
            log.await(
                client.callLeader(1 - source, new CopyPartition(moved, groups.get(source), 1000)));
            log.await(client.callLeader(1 - source, new AdoptPartition(sealed.handover())));
            log.await(client.callLeader(source, new ReleasePartition(moved)));
          });
    }
    log.await(
        client.write(table, SimulatedLog.createInsert(table, SimulatedLog.createRows(5, 5)), null));
    repeats.forEach(Runnable::run);
    assertEquals(original, log.await(client.write(table, insert, new WriteId("p", 1))));
    assertEquals(SqlState.UNIQUE_VIOLATION, log.awaitError(client.write(table, insert, null)));
    assertEquals(Map.of("p", 1L), log.await(client.getSequences(table)));
    assertRows(table, 10);
  }

  /** Has the encoding of a {@link PartitionDescription}'s handover. */
  private record Handover(
      PartitionBounds bounds,
      List<LastWrite> writes,
      long writeFence,
      List<LogCommand.RecordClockLag> clockLags) {}

  /** Long producer names give the records the size that many statement outcomes would. */
  @Test
  void adoptsWriteRecordsThatExceedOneEntry() {
    Map<String, Long> expectedSequences = new HashMap<>();
    List<LastWrite> writes = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      var producer = new LogCommand.ProducerKey(TABLE_ID, index + "p".repeat(20_000));
      writes.add(
          new LastWrite(producer, 1, new WriteResult(0, 0, 0), null, List.of(), null, null, null));
      expectedSequences.put(producer.name(), 1L);
    }
    PartitionDescription sealed =
        log.await(client.callLeader(0, new SealPartition(expectPartition())));
    var handover =
        new Handover(
            RecordCodec.decode(Handover.class, sealed.handover()).bounds(), writes, 0, List.of());

    log.await(
        client.callLeader(1, new AdoptPartition(RecordCodec.encode(Handover.class, handover))));

    var adopted = log.await(client.callLeader(1, new GetSequences(TABLE_ID)));
    assertTrue(expectedSequences.equals(adopted.sequences()), "the target lacks write records");
  }

  @Test
  void adoptsTheLargestWriteRecordThatALeaderAdmits() {
    Relation.Table table = SimulatedLog.createTable(TABLE_ID, 1, false, -1);
    // The write's record gains an end offset, whose encoding grows with its value.
    log.await(
        client.write(
            table, SimulatedLog.createInsert(table, SimulatedLog.createRows(0, 10_000)), null));
    var largeOutcome = new StatementOutcome(Long.MAX_VALUE, null);
    int largeCount =
        (ConsensusGroup.MAX_ENTRY_BYTES - 1000)
            / RecordCodec.encode(StatementOutcome.class, largeOutcome).length;

    // A binary search for the highest admitted number of additional small outcomes.
    int admittedCount = 0;
    int refusedCount = 1024;
    long sequence = 0;
    while (admittedCount + 1 < refusedCount) {
      int smallCount = (admittedCount + refusedCount) / 2;
      var outcomes = new ArrayList<>(Collections.nCopies(largeCount, largeOutcome));
      outcomes.addAll(Collections.nCopies(smallCount, new StatementOutcome(1, null)));
      var write =
          client.write(table, new RecordWriteId(0, outcomes), new WriteId("p", sequence + 1));
      if (log.await(write.handle((_, failure) -> failure == null))) {
        admittedCount = smallCount;
        sequence++;
      } else {
        assertEquals(SqlState.PROGRAM_LIMIT_EXCEEDED, log.awaitError(write));
        refusedCount = smallCount;
      }
    }
    assertTrue(admittedCount > 0 && refusedCount < 1024, "the search ended at " + admittedCount);

    expectPartition();
    movePartition();
    assertEquals(Map.of("p", sequence), log.await(client.getSequences(table)));
    assertRows(table, 10_000);
  }

  @Test
  void adoptsConcurrentKafkaPositionsThatExceedOneEntry() {
    Relation.Table table = SimulatedLog.createTable(TABLE_ID, 1, false, -1);
    var position = new ConnectorPosition(2, new byte[250_000]);
    log.await(client.getOffsets(List.of(table)));

    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      writes.add(
          client.write(
              table,
              SimulatedLog.createInsert(table, SimulatedLog.createRows(index, 1)),
              new WriteId("reader-" + index, 1, new Continuation(0, 0, position))));
    }
    writes.forEach(log::await);

    expectPartition();
    movePartition();
    assertEquals(
        40,
        log.await(client.getPositions(List.of(table))).producers().stream()
            .filter(producer -> position.equals(producer.position()))
            .count());
    assertRows(table, 40);
  }

  @Test
  void preloadOfAnotherPartitionKeepsTheIndex() {
    Relation.Table table = SimulatedLog.createTable(TABLE_ID, 1, true, -1);
    var insert = SimulatedLog.createInsert(table, SimulatedLog.createRows(0, 5));
    log.await(client.write(table, insert, null));
    var errors = SimulatedLog.createTable(TABLE_ID, 2, false, -1);
    var errorRows =
        EncodedBatches.encodeRows(
            SimulatedLog.createInsert(errors, SimulatedLog.createRows(100, 5)).rows());
    log.await(
        client.callLeader(
            1,
            new WriteStatement(
                errors,
                1,
                new WriteId("p", 1),
                false,
                false,
                0,
                new InsertRows(List.of(), null, "UTC"),
                0,
                errorRows,
                null)));
    var moved = new PartitionGeneration(TABLE_ID, 1, 0);
    log.await(client.callLeader(0, new ExpectPartition(moved)));
    log.cluster.runFor(1000);
    PartitionDescription other = log.await(client.callLeader(1, new DescribePartition(moved)));
    assertEquals(5, other.endOffset());
    log.await(client.callLeader(0, new CopyPartition(moved, groups.get(1), other.endOffset())));
    log.await(client.callLeader(0, new PreloadIndex(table, other.handover())));
    assertEquals(SqlState.UNIQUE_VIOLATION, log.awaitError(client.write(table, insert, null)));
    assertRows(table, 5);
  }

  @Test
  void preloadedIndexFollowsChangesAcrossBases() {
    Relation.Table table = SimulatedLog.createTable(TABLE_ID, 1, true, -1);
    PartitionGeneration moved = expectPartition();
    for (int round = 0; round < 4; round++) {
      PartitionDescription current = log.await(client.callLeader(0, new DescribePartition(moved)));
      log.await(
          client.callLeader(1, new CopyPartition(moved, groups.getFirst(), current.endOffset())));
      assertTrue(
          log.await(client.callLeader(1, new PreloadIndex(table, current.handover())))
              .isComplete());
      log.await(client.write(table, new DeleteRows(null, "UTC"), null));
      log.await(
          client.write(
              table,
              SimulatedLog.createInsert(table, SimulatedLog.createRows(0, 50 - round)),
              null));
      List<Expression> unchanged =
          IntStream.range(0, 3)
              .<Expression>mapToObj(
                  column -> new Expression.Column(column, table.getColumnTypes().get(column)))
              .toList();
      for (long amount = 0; amount < 3; amount++) {
        var values =
            List.of(
                unchanged.get(0),
                unchanged.get(1),
                new Expression.Literal(Value.of(amount), DataType.BIGINT));
        log.await(client.write(table, new UpdateRows(null, values, "UTC"), null));
      }
    }
    assertTrue(log.await(client.getOffsets(List.of(table))).getFirst().startOffset() > 0);
    movePartition();
    assertEquals(47, log.await(client.write(table, new DeleteRows(null, "UTC"), null)).rowCount());
    assertRows(table, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesWithPreviousTableNamePrecedeFirstReadOrAreRefused(boolean hasKey) {
    Relation.Table table = SimulatedLog.createTable(TABLE_ID, 1, hasKey, -1);
    Relation.Table renamed = table.withSchema("renamed", table.columns(), 1);
    var insert = SimulatedLog.createInsert(table, SimulatedLog.createRows(0, 1));
    WriteResult original = log.await(client.write(table, insert, new WriteId("p", 1)));
    List<CompletableFuture<Long>> rowCounts = new ArrayList<>();
    for (int index = 1; index <= 20; index++) {
      rowCounts.add(
          client
              .write(
                  table,
                  SimulatedLog.createInsert(
                      table, SimulatedLog.createRows(index * 5000L, 250 * index)),
                  null)
              .handle(
                  (result, failure) -> {
                    if (failure == null) {
                      return result.rowCount();
                    }
                    assertEquals(
                        SqlState.STALE_CATALOG, TermflowException.from(failure).getSqlState());
                    return 0L;
                  }));
    }

    long endOffset = log.await(client.getOffsets(List.of(renamed))).getFirst().endOffset();
    assertEquals(1 + rowCounts.stream().mapToLong(log::await).sum(), endOffset);

    expectPartition();
    movePartition();
    log.restartAfterPowerLoss();
    assertEquals(original, log.await(client.write(table, insert, new WriteId("p", 1))));
    var lateInsert = SimulatedLog.createInsert(table, SimulatedLog.createRows(1, 1));
    assertEquals(
        SqlState.STALE_CATALOG,
        log.awaitError(client.write(table, lateInsert, new WriteId("p", 2))));
    assertEquals(
        endOffset + 1,
        log.await(client.write(renamed, lateInsert, new WriteId("p", 2))).endOffset());
  }

  private PartitionGeneration expectPartition() {
    var moved = new PartitionGeneration(TABLE_ID, 0, generation);
    log.await(client.callLeader(1 - generation % 2, new ExpectPartition(moved)));
    log.cluster.runFor(1000);
    return moved;
  }

  private PartitionDescription movePartition() {
    var moved = new PartitionGeneration(TABLE_ID, 0, generation);
    int source = generation % 2;
    PartitionDescription sealed = log.await(client.callLeader(source, new SealPartition(moved)));
    // Only the leader copies, so the followers must obtain the rows from it.
    var copy = new CopyPartition(moved, groups.get(source), sealed.endOffset());
    assertTrue(log.await(client.callLeader(1 - source, copy)).isComplete());
    log.await(client.callLeader(1 - source, new AdoptPartition(sealed.handover())));
    generation++;
    log.await(client.callLeader(source, new ReleasePartition(moved)));
    return sealed;
  }

  private void assertRows(Relation.Table table, int rowCount) {
    long endOffset = log.await(client.getOffsets(List.of(table))).getFirst().endOffset();
    Map<List<Value>, Long> weights = new HashMap<>();
    for (long offset = -1; offset < endOffset; ) {
      PartitionData data =
          log.await(client.fetch(List.of(SimulatedLog.createRead(table, 0, offset, endOffset))))
              .getFirst();
      SimulatedLog.sumWeights(weights, data.batches().getFirst());
      offset = data.nextOffset();
    }
    assertEquals(
        SimulatedLog.createRows(0, rowCount).stream()
            .collect(Collectors.toMap(row -> row, _ -> 1L)),
        weights);
  }
}
