package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.limits.LogLimits;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.logclient.block.BlockScanner;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Filters and column lists against a row-by-row model, from the cache and from disk. */
class ScanTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, -1);
  private static final Expression AMOUNT = new Expression.Column(2, DataType.BIGINT);

  private record Condition(Expression expression, Predicate<List<Value>> model) {}

  @Test
  void returnsTheSelectedRowsAndColumns() {
    Random random = new Random(1);
    SimulatedLog log =
        new SimulatedLog(
            1, 1, new LogLimits(64 << 10, 1 << 20, 2 << 20, 1 << 20, 40, 1 << 24, 0, 0, 500));
    List<Long> ends = new ArrayList<>(List.of(0L));
    for (int statement = 0; statement < 80; statement++) {
      ends.add(
          log.insertRows(
                  TABLE, ends.getLast(), 1 + random.nextInt(random.nextInt(8) == 0 ? 12_000 : 300))
              .endOffset());
    }
    List<List<Value>> rows = SimulatedLog.createRows(0, ends.getLast().intValue());
    for (int round = 0; round < 150; round++) {
      long toOffset = ends.get(random.nextBoolean() ? 80 : 1 + random.nextInt(80));
      long fromOffset = random.nextLong(toOffset + 1);
      List<Condition> conditions =
          Stream.generate(() -> createCondition(random)).limit(random.nextInt(4)).toList();
      List<Integer> columns = random.ints(random.nextInt(4), 0, 3).boxed().toList();
      Expression filter =
          conditions.isEmpty()
              ? null
              : Expressions.joinConjuncts(conditions.stream().map(Condition::expression).toList());
      List<List<Value>> expected =
          rows.subList((int) fromOffset, (int) toOffset).stream()
              .filter(row -> conditions.stream().allMatch(condition -> condition.model().test(row)))
              .map(row -> columns.stream().map(row::get).toList())
              .toList();
      List<Batch> actual =
          log.fetchAll(
              new PartitionRead(
                  1, 0, fromOffset, toOffset, List.of(SimulatedLog.createScan(columns, filter))));
      assertTrue(expected.equals(SimulatedLog.listRows(actual)), "round " + round + ": " + filter);
    }
  }

  @Test
  void returnsTextWithManyDistinctValuesAndCommonPrefixes() {
    Random random = new Random(1);
    SimulatedLog log = new SimulatedLog(1, 1, LogLimits.createDefault(1 << 30));
    List<List<Value>> rows = new ArrayList<>();
    for (int statement = 0; statement < 40; statement++) {
      String prefix = "https://example.org/\u00e9/key-".substring(0, random.nextInt(26));
      int valueCount = 1 + random.nextInt(20_000);
      int nullPercentage = random.nextBoolean() ? 0 : 30;
      int firstRow = rows.size();
      for (int count = 1 + random.nextInt(10_000); count > 0; count--) {
        String suffix = random.nextInt(500) == 0 ? "" : String.valueOf(random.nextInt(valueCount));
        rows.add(
            List.of(
                Value.of((long) rows.size()),
                Value.of(random.nextInt(100) < nullPercentage ? null : prefix + suffix),
                Value.of(random.nextLong(10))));
      }
      log.await(
          log.client.write(
              TABLE, SimulatedLog.createInsert(TABLE, rows.subList(firstRow, rows.size())), null));
    }
    assertTrue(rows.equals(SimulatedLog.listRows(log.fetchPartition(TABLE, 0))));
    for (Condition condition :
        List.of(
            new Condition(compare("=", AMOUNT, 3), row -> row.get(2).getLong() == 3),
            new Condition(compare(">", AMOUNT, 0), row -> row.get(2).getLong() > 0))) {
      var read =
          new PartitionRead(
              1,
              0,
              0,
              rows.size(),
              List.of(SimulatedLog.createScan(List.of(0, 1, 2), condition.expression())));
      assertTrue(
          rows.stream()
              .filter(condition.model())
              .toList()
              .equals(SimulatedLog.listRows(log.fetchAll(read))));
    }
  }

  @Test
  void manyScansOfOneBlockShareItsRows() {
    Random random = new Random(1);
    SimulatedLog log = new SimulatedLog(1, 1, LogLimits.createDefault(1 << 30));
    log.insertRows(TABLE, 0, 7000);
    List<List<Value>> rows = SimulatedLog.createRows(0, 7000);
    List<Condition> conditions = Stream.generate(() -> createCondition(random)).limit(700).toList();
    List<List<Integer>> columns =
        Stream.generate(() -> random.ints(random.nextInt(4), 0, 3).boxed().toList())
            .limit(700)
            .toList();
    List<PartitionRead> reads =
        List.of(
            new PartitionRead(
                1,
                0,
                100,
                7000,
                IntStream.range(0, 700)
                    .mapToObj(
                        scan ->
                            SimulatedLog.createScan(
                                columns.get(scan), conditions.get(scan).expression()))
                    .toList()));
    assertTrue(
        BlockScanner.countBytes(
                log.await(((RemoteLogClient) log.client).fetchEncoded(reads)).getFirst())
            < 100_000);
    var data = log.await(log.client.fetch(reads)).getFirst();
    assertTrue(data.nextOffset() > 4000);
    for (int scan = 0; scan < 700; scan++) {
      List<Integer> scanColumns = columns.get(scan);
      assertTrue(
          rows.subList(100, (int) data.nextOffset()).stream()
              .filter(conditions.get(scan).model())
              .map(row -> scanColumns.stream().map(row::get).toList())
              .toList()
              .equals(SimulatedLog.listRows(data.batches().get(scan))),
          "scan " + scan);
    }
  }

  @Test
  void evaluatesALongChainOfConjuncts() {
    SimulatedLog log = new SimulatedLog(1, 1);
    log.insertRows(TABLE, 0, 20);
    Expression id = new Expression.Column(0, DataType.BIGINT);
    Expression filter =
        Expressions.joinConjuncts(
            IntStream.range(5, 50_000).mapToObj(value -> compare("<>", id, value)).toList());
    assertEquals(5, SimulatedLog.listRows(log.fetchAll(createRead(0, filter))).size());
  }

  @Test
  void mergesSmallStatementsIntoOneBatch() {
    SimulatedLog log = new SimulatedLog(1, 1, LogLimits.createDefault(1 << 30));
    for (int id = 0; id < 100; id++) {
      log.insertRows(TABLE, id, 1);
    }
    assertEquals(List.of(100), log.fetchPartition(TABLE, 0).stream().map(Batch::rowCount).toList());
  }

  @Test
  void reportsAFilterErrorOnlyForRowsThatReachIt() {
    SimulatedLog log = new SimulatedLog(1, 1);
    log.insertRows(TABLE, 90, 20);
    Expression division =
        compare(
            ">",
            Expressions.createCall("/", DataType.BIGINT, Expressions.createBigint(100), AMOUNT),
            0);
    assertEquals(
        SqlState.DIVISION_BY_ZERO,
        log.awaitError(log.client.fetch(List.of(createRead(0, division)))));
    assertEquals(8, SimulatedLog.listRows(log.fetchAll(createRead(11, division))).size());
    assertEquals(
        16,
        SimulatedLog.listRows(
                log.fetchAll(
                    createRead(
                        0, Expressions.joinConjuncts(List.of(compare("<>", AMOUNT, 0), division)))))
            .size());
  }

  private static PartitionRead createRead(long fromOffset, Expression filter) {
    return new PartitionRead(
        1, 0, fromOffset, 20, List.of(SimulatedLog.createScan(List.of(0), filter)));
  }

  static Expression compare(String operator, Expression left, long right) {
    return Expressions.createCall(
        operator, DataType.BOOLEAN, left, Expressions.createBigint(right));
  }

  private static Condition createCondition(Random random) {
    long bound = 30L * random.nextInt(4);
    String label = "label" + random.nextInt(2);
    return switch (random.nextInt(4)) {
      case 0 ->
          new Condition(compare("=", AMOUNT, bound), row -> row.get(2).equals(Value.of(bound)));
      case 1 ->
          new Condition(
              compare(">", AMOUNT, bound),
              row -> !row.get(2).isNull() && row.get(2).getLong() > bound);
      case 2 ->
          new Condition(
              compare(">=", new Expression.Column(0, DataType.BIGINT), bound),
              row -> row.getFirst().getLong() >= bound);
      default ->
          new Condition(
              Expressions.createCall(
                  "=",
                  DataType.BOOLEAN,
                  new Expression.Column(1, DataType.TEXT),
                  Expressions.createText(label)),
              row -> row.get(1).equals(Value.of(label)));
    };
  }
}
