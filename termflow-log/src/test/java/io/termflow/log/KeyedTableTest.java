package io.termflow.log;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.merge.SourceEvent;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange.Operation;
import io.termflow.protocol.model.SourceChange.SnapshotPart;
import io.termflow.protocol.model.SourcePosition;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables with a primary key against a map, through compaction, retention and faults. */
class KeyedTableTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 4);
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, true, -1);
  private static final Expression ID = new Expression.Column(0, DataType.BIGINT);
  private static final Expression LABEL = new Expression.Column(1, DataType.TEXT);
  private static final Expression AMOUNT = new Expression.Column(2, DataType.BIGINT);
  private static final ConflictAction REPLACE_AMOUNT =
      new ConflictAction(List.of(ID, LABEL, new Expression.Column(5, DataType.BIGINT)), null);

  private static final SweepRows TRUNCATE =
      new SweepRows(
          0,
          new SourceEvent(
                  Operation.TRUNCATE, SourcePosition.UNKNOWN, null, null, null, SnapshotPart.NONE)
              .toChange(TABLE, 0),
          new MergeContext(1, false, 0, null, null));

  /** {@code content} is null if the statement must fail. */
  private record Step(Mutation mutation, @Nullable Map<Long, Long> content, long rowCount) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void matchesTheModel(int serverCount) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        checkHistory(seed, serverCount);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  @Test
  void comparesKeysBySqlEquality() {
    SimulatedLog log = new SimulatedLog(1, 1);
    Relation.Table table =
        new Relation.Table(
            1,
            "readings",
            List.of(new Relation.ColumnDefinition("level", DataType.DOUBLE, true, null)),
            List.of(0),
            1,
            -1);
    Function<Double, CompletableFuture<WriteResult>> insert =
        level ->
            log.client.write(
                table,
                SimulatedLog.createInsert(
                    table, List.of(List.of(Value.of(Double.doubleToRawLongBits(level))))),
                null);
    log.await(insert.apply(0.0));
    TermflowException failure =
        assertThrows(TermflowException.class, () -> log.await(insert.apply(-0.0)));
    assertEquals(
        "duplicate key value violates unique constraint \"readings_pkey\": key (level)=(-0) already exists",
        failure.getMessage());
  }

  @Test
  void dryRunReturnsItsRowsAfterALostResponse() {
    SimulatedLog log = new SimulatedLog(1, 1);
    String clientName = log.cluster.getMachines().getLast().getName();
    log.insertRows(TABLE, 7, 1);
    log.cluster.getNetwork().blockLink("log-0", clientName);
    CompletableFuture<WriteResult> dryRun = readColumn(log, 0);
    log.cluster.runFor(500);
    assertFalse(dryRun.isDone());
    log.restartAfterPowerLoss();
    log.cluster.runFor(10_000);
    log.cluster.getNetwork().healPartitions();
    assertEquals(new ReturnedRows(List.of(List.of(Value.of(7)))), log.await(dryRun).returned());
  }

  @Test
  void dryRunReservesMemoryForItsResponse() {
    SimulatedLog log = new SimulatedLog(1, 1);
    log.servers.getFirst().setMemoryBytes(64 << 20);
    log.restartAfterPowerLoss();
    for (int id = 0; id < 4; id++) {
      List<Value> row = List.of(Value.of(id), Value.of(id + "x".repeat(2 << 20)), Value.NULL);
      log.await(log.client.write(TABLE, SimulatedLog.createInsert(TABLE, List.of(row)), null));
    }
    assertEquals(4, log.await(readColumn(log, 0)).rowCount());
    assertEquals(SqlState.OUT_OF_MEMORY, log.awaitError(readColumn(log, 1)));
  }

  @Test
  void failingReturningExpressionChangesNothing() {
    SimulatedLog log = new SimulatedLog(1, 1);
    log.insertRows(TABLE, 0, 1);
    Function<Expression, CompletableFuture<WriteResult>> deleteRows =
        check -> {
          var step =
              new ReturnRows(
                  new DeleteRows(null, "UTC"), List.of(0), null, List.of(check), List.of());
          return log.client.write(
              TABLE, new MutationSequence(List.of(), List.of(new MutationStep(step, 0, -1))), null);
        };
    var quotient = new Expression.Call("/", List.of(ID, ID), DataType.BIGINT);
    assertEquals(SqlState.DIVISION_BY_ZERO, log.awaitError(deleteRows.apply(quotient)));
    assertEquals(
        new ReturnedRows(List.of(List.of(Value.of(0)))),
        log.await(deleteRows.apply(ID)).returned());
  }

  private static CompletableFuture<WriteResult> readColumn(SimulatedLog log, int column) {
    var step =
        new MutationStep(
            new ReturnRows(new DeleteRows(null, "UTC"), List.of(column), null),
            0,
            CheckedMutation.DRY_RUN);
    return log.client.write(
        TABLE,
        new CheckedMutation(
            new MutationSequence(List.of(), List.of(step)), CheckedMutation.DRY_RUN),
        null);
  }

  @Test
  void truncationOfATableBeyondItsMemoryIsOneStatement() {
    SimulatedLog log = new SimulatedLog(1, 3);
    long endOffset = log.insertRows(TABLE, 0, 40_000).endOffset();
    log.servers.forEach(server -> server.setMemoryBytes(4 << 20));
    log.restartAfterPowerLoss();
    var writeId = new WriteId("reader", 1, new Continuation(0, 0));
    CompletableFuture<WriteResult> truncation = log.client.write(TABLE, TRUNCATE, writeId);
    log.cluster.runUntil(
        () ->
            log.servers.stream().anyMatch(server -> server.getDisk().listFiles("rows").size() > 20),
        10_000);
    assertEquals(endOffset, log.getRange(TABLE, 0).endOffset());
    log.restartAfterPowerLoss();
    WriteResult result = log.await(truncation);
    Map<?, Long> truncatedRows =
        SimulatedLog.sumWeights(
            new HashMap<>(),
            log.fetchAll(SimulatedLog.createRead(TABLE, 0, endOffset, result.endOffset())));
    assertEquals(Collections.nCopies(40_000, -1L), List.copyOf(truncatedRows.values()));
    assertEquals(Map.of("reader", 1L), log.await(log.client.getSequences(TABLE)));
    assertEquals(
        Map.of(),
        SimulatedLog.sumWeights(
            new HashMap<>(),
            log.fetchAll(SimulatedLog.createRead(TABLE, 0, 0, result.endOffset()))));

    log.insertRows(TABLE, 1, 1);
    assertEquals(result, log.await(log.client.write(TABLE, TRUNCATE, writeId)));
    assertEquals(
        Map.of(SimulatedLog.createRows(1, 1).getFirst(), 1L),
        SimulatedLog.sumWeights(new HashMap<>(), log.fetchPartition(TABLE, 0)));
  }

  @Test
  void leavesNothingBehindAfterAFailedStatement() {
    SimulatedLog log = new SimulatedLog(1, 1);
    log.await(log.client.write(TABLE, createInsert(List.of(1L, 2L), 5, null), null));
    assertEquals(
        SqlState.CARDINALITY_VIOLATION,
        log.awaitError(
            log.client.write(TABLE, createInsert(List.of(1L, 3L, 3L), 6, REPLACE_AMOUNT), null)));
    assertEquals(
        SqlState.UNIQUE_VIOLATION,
        log.awaitError(log.client.write(TABLE, createInsert(List.of(4L, 4L), 6, null), null)));
    assertEquals(
        SqlState.NOT_NULL_VIOLATION,
        log.awaitError(
            log.client.write(
                TABLE,
                new UpdateRows(
                    null, List.of(Expressions.createNull(DataType.BIGINT), LABEL, AMOUNT), "UTC"),
                null)));
    assertEquals(
        new WriteResult(0, 4, 2),
        log.await(log.client.write(TABLE, new DeleteRows(null, "UTC"), null)));
    assertEquals(Map.of(), SimulatedLog.sumWeights(new HashMap<>(), log.fetchPartition(TABLE, 0)));
  }

  @Test
  void ordersConcurrentUpdatesOfOneRow() {
    SimulatedLog log = new SimulatedLog(1, 3);
    log.await(log.client.write(TABLE, createInsert(List.of(1L), 0, null), null));
    Mutation increment =
        new UpdateRows(ScanTest.compare("=", ID, 1), List.of(ID, LABEL, add(AMOUNT, 1)), "UTC");
    FaultInjector faults = new FaultInjector(log, new SplittableRandom(1));
    for (int round = 0; round < 20; round++) {
      CompletableFuture<?>[] updates =
          Stream.generate(() -> log.client.write(TABLE, increment, null))
              .limit(30)
              .toArray(CompletableFuture<?>[]::new);
      log.cluster.runFor(round % 4);
      faults.runFault();
      log.await(CompletableFuture.allOf(updates));
    }
    assertEquals(
        toWeights(Map.of(1L, 600L)),
        SimulatedLog.sumWeights(new HashMap<>(), log.fetchPartition(TABLE, 0)));
  }

  @Test
  void keepsRowsThatExceedItsMemoryOnDisk() {
    SimulatedLog log = new SimulatedLog(1, 1);
    Map<Long, Long> expected = new HashMap<>();
    for (long firstId = 0; firstId < 10; firstId++) {
      List<Long> ids = LongStream.iterate(firstId, id -> id + 10).limit(2_000).boxed().toList();
      log.await(log.client.write(TABLE, createInsert(ids, 5, null), null));
      ids.forEach(id -> expected.put(id, id > 9_999 ? 6L : 5L));
    }
    assertEquals(1, log.servers.getFirst().getDisk().listFiles("pages").size());
    assertEquals(
        SqlState.UNIQUE_VIOLATION,
        log.awaitError(log.client.write(TABLE, createInsert(List.of(3L), 5, null), null)));
    log.restartAfterPowerLoss();
    Mutation update =
        new UpdateRows(ScanTest.compare(">", ID, 9_999), List.of(ID, LABEL, add(AMOUNT, 1)), "UTC");
    assertEquals(10_000, log.await(log.client.write(TABLE, update, null)).rowCount());
    Mutation delete = new DeleteRows(ScanTest.compare("<", ID, 5_000), "UTC");
    assertEquals(5_000, log.await(log.client.write(TABLE, delete, null)).rowCount());
    expected.keySet().removeIf(id -> id < 5_000);
    assertEquals(
        toWeights(expected),
        SimulatedLog.sumWeights(new HashMap<>(), log.fetchPartition(TABLE, 0)));
  }

  @Test
  void addsAColumnToRowsInMemoryAndOnDisk() {
    SimulatedLog log = new SimulatedLog(1, 1);
    List<Long> ids = LongStream.range(0, 20_000).boxed().toList();
    for (int start = 0; start < ids.size(); start += 2_000) {
      log.await(
          log.client.write(TABLE, createInsert(ids.subList(start, start + 2_000), 5, null), null));
    }
    List<String> pageFiles = log.servers.getFirst().getDisk().listFiles("pages");
    Relation.ColumnDefinition added =
        new Relation.ColumnDefinition("added", DataType.BIGINT, false, null)
            .withMissingValue(Expressions.createBigint(7));
    Relation.Table altered =
        TABLE.withSchema(
            TABLE.name(), Stream.concat(TABLE.columns().stream(), Stream.of(added)).toList());
    Expression hasDefault = ScanTest.compare("=", new Expression.Column(3, DataType.BIGINT), 7);
    for (long limit : List.of(5_000L, 10_000L)) {
      Mutation delete =
          new DeleteRows(
              Expressions.joinConjuncts(List.of(hasDefault, ScanTest.compare("<", ID, limit))),
              "UTC");
      assertEquals(5_000, log.await(log.client.write(altered, delete, null)).rowCount());
    }
    assertEquals(
        pageFiles,
        log.servers.getFirst().getDisk().listFiles("pages"),
        "the index was loaded again");
  }

  @Test
  void refusesAnUpdateThatExceedsTheMemoryBudget() {
    SimulatedLog log = new SimulatedLog(1, 3);
    log.servers.forEach(server -> server.setMemoryBytes(24 << 20));
    log.restartAfterPowerLoss();
    log.insertRows(TABLE, 0, 10_000);
    Expression largeLabel = new Expression.Literal(Value.of("x".repeat(3_000)), DataType.TEXT);
    for (int attempt = 0; attempt < 3; attempt++) {
      assertEquals(
          SqlState.OUT_OF_MEMORY,
          log.awaitError(
              log.client.write(
                  TABLE, new UpdateRows(null, List.of(ID, largeLabel, AMOUNT), "UTC"), null)));
    }
    assertEquals(
        SimulatedLog.createRows(0, 10_000), SimulatedLog.listRows(log.fetchPartition(TABLE, 0)));
    assertEquals(
        10_000, log.await(log.client.write(TABLE, new DeleteRows(null, "UTC"), null)).rowCount());
  }

  private static void checkHistory(long seed, int serverCount) {
    SimulatedLog log = new SimulatedLog(seed, serverCount);
    RandomGenerator random = new SplittableRandom(seed);
    FaultInjector faults = new FaultInjector(log, random);
    Map<Long, Long> content = Map.of();
    Map<List<Value>, Long> followerRows = new HashMap<>();
    long followerOffset = 0;
    log.setRetention(TABLE, 0, 0);
    for (int statement = 0; statement < 400; statement++) {
      Step step = createStep(random, content);
      CompletableFuture<WriteResult> write = log.client.write(TABLE, step.mutation(), null);
      Map<Long, Long> expected = step.content();

      if (random.nextInt(25) == 0) {
        log.cluster.runFor(random.nextInt(4));
        faults.runFault();
      }
      if (expected == null) {
        assertEquals(SqlState.UNIQUE_VIOLATION, log.awaitError(write));
        continue;
      }
      WriteResult result = log.await(write);
      content = expected;
      assertEquals(step.rowCount(), result.rowCount());
      if (random.nextInt(10) == 0) {
        SimulatedLog.sumWeights(
            followerRows,
            log.fetchAll(SimulatedLog.createRead(TABLE, 0, followerOffset, result.endOffset())));
        followerOffset = result.endOffset();
        log.setRetention(TABLE, followerOffset, followerOffset);
        assertEquals(toWeights(content), followerRows);
        assertEquals(
            toWeights(content),
            SimulatedLog.sumWeights(new HashMap<>(), log.fetchPartition(TABLE, 0)));
      }
    }
    log.cluster.runFor(2_000);
    PartitionRange range = log.getRange(TABLE, 0);
    assertTrue(range.endOffset() - range.startOffset() < 300, "not compacted: " + range);
    assertEquals(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        log.awaitError(log.client.fetch(List.of(SimulatedLog.createRead(TABLE, 0, 0, -1)))));
  }

  private static Step createStep(RandomGenerator random, Map<Long, Long> before) {
    Map<Long, Long> after = new HashMap<>(before);
    List<Long> ids = random.longs(1 + random.nextInt(6), 0, 40).distinct().boxed().toList();
    long amount = random.nextInt(4);
    long bound = random.nextInt(40);
    boolean isByKey = random.nextInt(3) > 0;
    Expression filter = ScanTest.compare(isByKey ? "=" : ">", ID, bound);
    List<Long> matches =
        before.keySet().stream().filter(id -> isByKey ? id == bound : id > bound).toList();
    return switch (random.nextInt(6)) {
      case 0, 1 -> {
        ids.forEach(id -> after.putIfAbsent(id, amount));
        int insertedCount = after.size() - before.size();
        yield random.nextBoolean()
            ? new Step(
                createInsert(ids, amount, null),
                insertedCount == ids.size() ? after : null,
                insertedCount)
            : new Step(
                createInsert(ids, amount, new ConflictAction(List.of(), null)),
                after,
                insertedCount);
      }
      case 2, 3 -> {
        ids.forEach(id -> after.put(id, amount));
        yield new Step(createInsert(ids, amount, REPLACE_AMOUNT), after, ids.size());
      }
      case 4 -> {
        long shift = -random.nextInt(2);
        matches.forEach(after::remove);
        matches.forEach(id -> after.put(id + shift, requireNonNull(before.get(id)) + amount));
        yield new Step(
            new UpdateRows(filter, List.of(add(ID, shift), LABEL, add(AMOUNT, amount)), "UTC"),
            after.size() == before.size() ? after : null,
            matches.size());
      }
      default -> {
        matches.forEach(after::remove);
        yield new Step(new DeleteRows(filter, "UTC"), after, matches.size());
      }
    };
  }

  private static Expression add(Expression left, long right) {
    return Expressions.createCall("+", DataType.BIGINT, left, Expressions.createBigint(right));
  }

  private static List<Value> createRow(long id, long amount) {
    return List.of(Value.of(id), Value.of("label"), Value.of(amount));
  }

  private static InsertRows createInsert(
      List<Long> ids, long amount, @Nullable ConflictAction onConflict) {
    return new InsertRows(
        List.of(
            Batch.fromRows(
                TABLE.getColumnTypes(), ids.stream().map(id -> createRow(id, amount)).toList())),
        onConflict,
        "UTC");
  }

  private static Map<List<Value>, Long> toWeights(Map<Long, Long> content) {
    Map<List<Value>, Long> weights = new HashMap<>();
    content.forEach((id, amount) -> weights.put(createRow(id, amount), 1L));
    return weights;
  }
}
