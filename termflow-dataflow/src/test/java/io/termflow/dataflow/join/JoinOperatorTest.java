package io.termflow.dataflow.join;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.operator.EvaluationQueue;
import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.operator.FailureTable;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JoinOperatorTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);

  private final ArrayDeque<Batch> output = new ArrayDeque<>();
  private final Map<List<Value>, Long> result = new HashMap<>();

  @Test
  void everyKindEqualsNestedLoopsAndEmitsNoIntermediateRow() {
    for (JoinKind kind : JoinKind.values()) {
      for (int seed = 0; seed < 8; seed++) {
        checkRandomChanges(kind, seed % 2 == 0, seed % 4 < 2, new Random(seed));
      }
    }
  }

  @Test
  void hotKeyIsEmittedInBoundedSteps() {
    int leftCount = 3 * Batch.TARGET_ROW_COUNT;
    JoinOperator join = createJoin(JoinKind.INNER, false, false);
    join.beginEpoch(1, 0);
    for (int start = 0; start < leftCount; start += Batch.TARGET_ROW_COUNT) {
      join.addInput(
          0,
          Batch.fromRows(
              TYPES,
              IntStream.range(start, start + Batch.TARGET_ROW_COUNT)
                  .mapToObj(value -> List.of(Value.of(1), Value.of(value)))
                  .toList()));
    }
    join.addInput(
        1,
        Batch.fromRows(
            TYPES, List.of(List.of(Value.of(1), Value.of(1)), List.of(Value.of(1), Value.of(2)))));
    finishEpoch(join);
    assertEquals(2 * leftCount, result.size());
  }

  @Test
  void wideSealedRowsAreMatchedAndExpiredInStepsOfBoundedSize() {
    PlanNode scan = new PlanNode.Scan(0, List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT));
    var expiry = new Expression.Column(1, DataType.TIMESTAMPTZ);
    var rows =
        new SealedRows(
            createContext(new StateStore(0, 1), scan),
            new PlanNode.JoinInput(scan, List.of(0), expiry, List.of(0), true),
            null);
    Batch input =
        Batch.fromRows(
            scan.getOutputTypes(),
            IntStream.range(0, 500)
                .mapToObj(
                    key ->
                        List.of(
                            Value.of(key), Value.of(1_000_000), Value.of(key + "x".repeat(40_000))))
                .toList());
    rows.addRows(input);
    rows.sealRows();
    assertEquals(500, countRowsOfSmallBatches(rows::readInsertedRows));
    assertEquals(
        500,
        countRowsOfSmallBatches(
            rows.startLookup(input.selectColumns(List.of(0)), List.of())::readMatches));
    rows.beginEpoch(2_000_000);
    assertEquals(500, countRowsOfSmallBatches(rows::readExpiredRows));
  }

  private static int countRowsOfSmallBatches(Supplier<Batch> reader) {
    int rowCount = 0;
    for (Batch batch = reader.get(); batch != null; batch = reader.get()) {
      assertTrue(
          batch.estimateBytes() < 5 << 20, "a batch has " + batch.estimateBytes() + " bytes");
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  /** A row that is a small share of the input must not be stored, and paired, once per copy. */
  @Test
  void rareDuplicatesOfAppendOnlyInputsAreMerged() {
    StateStore state = new StateStore(0, 1);
    PlanNode scan = new PlanNode.Scan(0, TYPES);
    KeyedRows rows =
        new KeyedRows(
            createContext(state, scan),
            new PlanNode.JoinInput(scan, List.of(0), null, List.of(0), true),
            false);
    for (int start = 0; start < 20_000; start += 1000) {
      rows.addChanges(
          Batch.fromRows(
              TYPES,
              IntStream.range(start, start + 1000)
                  .mapToObj(value -> List.of(Value.of(value % 500 == 0 ? 0 : value), Value.of(1)))
                  .toList()));
    }
    assertEquals(20_000 - 39, rows.getTouchedRows().size());
  }

  /** Large batches without duplicates suspend merging, so the later duplicates are stored apart. */
  @Test
  void expiringAppendOnlyInputsEqualNestedLoops() {
    PlanNode.JoinInput input =
        new PlanNode.JoinInput(
            new PlanNode.Scan(0, TYPES),
            List.of(0),
            new Expression.Column(1, DataType.TIMESTAMPTZ),
            List.of(0),
            true);
    for (JoinKind kind : JoinKind.values()) {
      result.clear();
      Random random = new Random(1);
      StateStore state = new StateStore(0, 1);
      PlanNode.Join node = new PlanNode.Join(kind, input, input, List.of(false), null);
      JoinOperator join = createOperator(state, node);
      List<List<List<Value>>> sides = List.of(new ArrayList<>(), new ArrayList<>());
      for (long second = 1; second <= 25; second++) {
        long timeMicros = second * 1_000_000;
        join.beginEpoch(second, timeMicros);
        while (join.hasPendingWork()) {
          join.runStep();
        }
        for (int side = 0; side < 2; side++) {
          List<List<Value>> rows = new ArrayList<>();
          for (int index = 0; index < (second == 1 ? StateTable.SAMPLE_ROW_COUNT : 40); index++) {
            rows.add(
                List.of(
                    Value.of(second == 1 ? index : random.nextInt(60)),
                    Value.of(timeMicros + random.nextInt(1, 3) * 1_000_000L)));
          }
          join.addInput(side, Batch.fromRows(TYPES, rows));
          sides.get(side).removeIf(row -> row.get(1).getLong() <= timeMicros);
          sides.get(side).addAll(rows);
        }
        finishEpoch(join);
        state.beginCheckpoint();
        assertEquals(
            joinRows(
                kind,
                sides.get(0),
                sides.get(1),
                (left, right) -> left.get(0).equals(right.get(0))),
            result,
            kind + " in second " + second);
      }
    }
  }

  private void checkRandomChanges(
      JoinKind kind, boolean areNullsEqual, boolean hasResidual, Random random) {
    result.clear();
    JoinOperator join = createJoin(kind, areNullsEqual, hasResidual);
    List<List<List<Value>>> sides = List.of(new ArrayList<>(), new ArrayList<>());
    Map<List<Value>, Long> previous = Map.of();
    for (int epoch = 1; epoch <= 30; epoch++) {
      join.beginEpoch(epoch, 0);
      List<Runnable> deliveries = new ArrayList<>();
      for (int count = random.nextInt(8); count > 0; count--) {
        int side = random.nextInt(2);
        List<List<Value>> rows = sides.get(side);
        boolean isRetraction = random.nextInt(12) < rows.size();
        List<Value> row =
            isRetraction
                ? rows.remove(random.nextInt(rows.size()))
                : List.of(
                    random.nextInt(4) == 0 ? Value.NULL : Value.of(random.nextInt(3)),
                    Value.of(random.nextInt(3)));
        if (!isRetraction) {
          rows.add(row);
        }
        deliveries.add(
            () ->
                join.addInput(
                    side,
                    new Batch(
                        1,
                        Batch.fromRows(TYPES, List.of(row)).columns(),
                        new long[] {isRetraction ? -1 : 1})));
      }
      Collections.shuffle(deliveries, random);
      deliveries.forEach(Runnable::run);
      Set<List<Value>> emitted = finishEpoch(join);
      Map<List<Value>, Long> expected =
          joinRows(
              kind,
              sides.get(0),
              sides.get(1),
              (left, right) ->
                  left.get(0).equals(right.get(0))
                      && (areNullsEqual || !left.get(0).isNull())
                      && (!hasResidual || left.get(1).getLong() <= right.get(1).getLong()));
      assertEquals(expected, result, kind + " in epoch " + epoch);
      emitted.removeAll(expected.keySet());
      assertTrue(previous.keySet().containsAll(emitted), kind + " emitted a row of neither epoch");
      previous = expected;
    }
  }

  private static Map<List<Value>, Long> joinRows(
      JoinKind kind,
      List<List<Value>> leftRows,
      List<List<Value>> rightRows,
      BiFunction<List<Value>, List<Value>, Boolean> condition) {
    Map<List<Value>, Long> rows = new HashMap<>();
    BiConsumer<List<Value>, List<Value>> addRow =
        (left, right) ->
            rows.merge(Stream.concat(left.stream(), right.stream()).toList(), 1L, Long::sum);
    List<Value> nulls = List.of(Value.NULL, Value.NULL);
    for (List<Value> left : leftRows) {
      List<List<Value>> matches =
          rightRows.stream().filter(right -> condition.apply(left, right)).toList();
      List<List<Value>> suffixes =
          switch (kind) {
            case INNER, RIGHT -> matches;
            case LEFT, FULL -> matches.isEmpty() ? List.of(nulls) : matches;
            case SEMI, ANTI ->
                matches.isEmpty() == (kind == JoinKind.ANTI) ? List.of(List.of()) : List.of();
            case MARK -> List.of(List.of(Value.of(!matches.isEmpty())));
          };
      suffixes.forEach(suffix -> addRow.accept(left, suffix));
    }
    rightRows.stream()
        .filter(
            right ->
                kind.isRightPreserved()
                    && leftRows.stream().noneMatch(left -> condition.apply(left, right)))
        .forEach(right -> addRow.accept(nulls, right));
    return rows;
  }

  private JoinOperator createJoin(JoinKind kind, boolean areNullsEqual, boolean hasResidual) {
    PlanNode.JoinInput input =
        new PlanNode.JoinInput(new PlanNode.Scan(0, TYPES), List.of(0), null, List.of(0));
    Expression residual =
        Expressions.createCall(
            "<=",
            DataType.BOOLEAN,
            new Expression.Column(1, DataType.BIGINT),
            new Expression.Column(3, DataType.BIGINT));
    PlanNode.Join node =
        new PlanNode.Join(
            kind, input, input, List.of(areNullsEqual), hasResidual ? residual : null);
    return createOperator(new StateStore(0, 1), node);
  }

  private JoinOperator createOperator(StateStore state, PlanNode.Join node) {
    OperatorContext context = createContext(state, node);
    JoinOperator join = new JoinOperator(context, node);
    context.failures().getTable().createTables();
    return join;
  }

  private OperatorContext createContext(StateStore state, PlanNode root) {
    return new OperatorContext(
        state,
        new FailureSites(root, "UTC", 1, new FailureTable(state)),
        0,
        "UTC",
        output,
        new EvaluationQueue(),
        null,
        null);
  }

  /** Applies the output to {@code result}, and returns the distinct emitted rows. */
  private Set<List<Value>> finishEpoch(JoinOperator join) {
    Set<List<Value>> emitted = new HashSet<>();
    join.finishInputs();
    while (join.hasPendingWork()) {
      join.runStep();
      assertTrue(output.stream().mapToInt(Batch::rowCount).sum() <= Batch.TARGET_ROW_COUNT);
      for (Batch batch = output.poll(); batch != null; batch = output.poll()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          emitted.add(batch.getRow(row));
          result.merge(
              batch.getRow(row),
              batch.getWeight(row),
              (first, second) -> first + second == 0 ? null : first + second);
        }
      }
    }
    return emitted;
  }
}
