package io.termflow.dataflow.expression;

import static io.termflow.dataflow.value.DateTimes.MICROS_PER_DAY;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.dataflow.value.ValueOrder;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks the vector loops on batches of different rows against models of one row. */
class ExpressionCompilerTest {
  private static final int ROW_COUNT = 300;
  private static final Column LEFT = new Column(0, DataType.BIGINT);
  private static final Column RIGHT = new Column(1, DataType.BIGINT);

  private final FunctionResolver resolver = new FunctionResolver(ZoneOffset.UTC);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void comparesAndSelectsOverTheWholeRange() {
    Map<String, IntPredicate> models =
        new TreeMap<>(
            Map.of(
                "=",
                sign -> sign == 0,
                "<>",
                sign -> sign != 0,
                "<",
                sign -> sign < 0,
                "<=",
                sign -> sign <= 0,
                ">",
                sign -> sign > 0,
                ">=",
                sign -> sign >= 0));
    for (int round = 0; round < 200; round++) {
      Batch batch = createBatch(this::drawLong);
      long constant = drawLong();
      models.forEach(
          (name, model) -> {
            Expression withConstant =
                resolver.resolveCall(name, Expressions.createBigint(constant), LEFT);
            checkRows(
                resolver.resolveCall(name, LEFT, RIGHT),
                batch,
                (left, right) ->
                    left == null || right == null
                        ? null
                        : model.test(left.compareTo(right)) ? 1L : 0L);
            checkRows(
                withConstant,
                batch,
                (left, _) ->
                    left == null ? null : model.test(Long.compare(constant, left)) ? 1L : 0L);
            Expression conjunction =
                resolver.resolveCall("and", Expressions.createIsNotNull(RIGHT), withConstant);
            checkRows(
                conjunction,
                batch,
                (left, right) ->
                    right == null
                        ? Long.valueOf(0)
                        : left == null
                            ? null
                            : Long.valueOf(model.test(Long.compare(constant, left)) ? 1 : 0));
          });
    }
  }

  @Test
  void dividesByConstants() {
    for (int round = 0; round < 500; round++) {
      Batch batch = createBatch(this::drawLong);
      long divisor = Math.max(1, drawLong() & Long.MAX_VALUE);
      checkRows(
          resolver.resolveCall("/", LEFT, Expressions.createBigint(divisor)),
          batch,
          (left, _) -> left == null ? null : left / divisor);
      checkRows(
          resolver.resolveCall("%", LEFT, Expressions.createBigint(divisor)),
          batch,
          (left, _) -> left == null ? null : left % divisor);
    }
  }

  @Test
  void binsTimestamps() {
    for (int round = 0; round < 200; round++) {
      long stride = 1 + random.nextLong(1L << random.nextInt(52));
      long origin = random.nextLong(DateTimes.MIN_MICROS, DateTimes.MAX_MICROS);
      Expression bin =
          resolver.resolveCall(
              "date_bin",
              new Literal(Intervals.toValue(new Interval(0, 0, stride)), DataType.INTERVAL),
              new Column(0, DataType.TIMESTAMP),
              new Literal(Value.of(origin), DataType.TIMESTAMP));
      checkRows(
          bin,
          createBatch(
              () ->
                  random.nextBoolean()
                      ? origin - random.nextInt(2)
                      : random.nextLong(DateTimes.MIN_MICROS, DateTimes.MAX_MICROS)),
          (time, _) -> time == null ? null : time - Math.floorMod(time - origin, stride));
    }
  }

  @Test
  void guardedAndNullRowsRaiseNoError() {
    Batch batch = createBatch(() -> random.nextInt(-3, 4));
    Expression zero = Expressions.createBigint(0);
    Expression isZero = resolver.resolveCall("=", RIGHT, zero);
    Expression quotient = resolver.resolveCall("/", LEFT, RIGHT);
    Expression isPositive = resolver.resolveCall(">", quotient, zero);
    assertEquals(
        SqlState.DIVISION_BY_ZERO,
        assertThrows(
                TermflowException.class,
                () -> ExpressionCompiler.compile(quotient, ZoneOffset.UTC).evaluate(batch, 0))
            .getSqlState());
    checkRows(
        resolver.resolveCall("*", LEFT, RIGHT),
        batch,
        (left, right) -> left == null || right == null ? null : left * right);
    checkRows(
        resolver.resolveCall("case", isZero, LEFT, quotient),
        batch,
        (left, right) -> left == null || right == null ? null : right == 0 ? left : left / right);
    checkRows(
        resolver.resolveCall("or", isZero, isPositive),
        batch,
        (left, right) ->
            right != null && right == 0
                ? Long.valueOf(1)
                : left == null || right == null ? null : Long.valueOf(left / right > 0 ? 1 : 0));
    checkRows(
        resolver.resolveCall("coalesce", LEFT, RIGHT, zero, resolver.resolveCall("/", zero, zero)),
        batch,
        (left, right) -> left != null ? left : right != null ? right : 0);
  }

  @Test
  void mergesTextBranchesAndSkipsUnusedEntries() {
    Batch batch = createBatch(() -> random.nextInt(20));
    Expression text =
        resolver.resolveCall(
            "case",
            resolver.resolveCall("<", LEFT, RIGHT),
            resolver.resolveCast(LEFT, DataType.TEXT),
            resolver.resolveCast(RIGHT, DataType.TEXT));
    checkRows(
        resolver.resolveCast(text, DataType.BIGINT),
        batch,
        (left, right) -> left != null && right != null && left < right ? left : right);

    Batch words =
        Batch.fromRows(
            List.of(DataType.TEXT),
            IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> List.of(Value.of(row % 3 == 0 ? "none" : "" + row % 3)))
                .toList());
    Column word = new Column(0, DataType.TEXT);
    Expression predicate =
        resolver.resolveCall(
            "and",
            resolver.resolveCall("<>", word, Expressions.createText("none")),
            resolver.resolveCall(
                "=", resolver.resolveCast(word, DataType.BIGINT), Expressions.createBigint(2)));
    assertEquals(
        ROW_COUNT / 3,
        ExpressionCompiler.compilePredicate(predicate, ZoneOffset.UTC)
            .filterBatch(words, 0)
            .rowCount());
  }

  @Test
  void recomputesConstantsWhenNowChanges() {
    CompiledExpression date =
        ExpressionCompiler.compile(resolver.resolveCall("current_date"), ZoneOffset.UTC);
    Batch batch = new Batch(2, List.of(), null);
    assertEquals(Value.of(0), date.evaluate(batch, 0).getValue(1));
    assertEquals(Value.of(3), date.evaluate(batch, 3 * MICROS_PER_DAY).getValue(1));
  }

  @Test
  void canonicalKeysAreEqualExactlyForEqualValues() {
    Map<DataType, List<String>> samples =
        Map.of(
            DataType.DOUBLE, List.of("0", "-0", "NaN", "1"),
            DataType.NUMERIC, List.of("0", "0.00", "1.5", "1.500", "100", "1e2"),
            DataType.INTERVAL,
                List.of(
                    "1 mon",
                    "30 days",
                    "720:00",
                    "1 day -1 hour",
                    "23 hours",
                    "-23 hours",
                    "-1 day 1 hour"),
            DataType.JSONB, List.of("[1.0]", "[1]", "[10]", "[1e1]"));
    samples.forEach(
        (type, texts) -> {
          List<Value> values =
              texts.stream()
                  .map(
                      text ->
                          ValueFormat.create(type, ZoneOffset.UTC)
                              .parseValue(Utf8.encode(text), false))
                  .toList();
          Function<Value, Value> toKey =
              value ->
                  ExpressionCompiler.evaluateConstant(
                      Expressions.canonicalizeKey(new Literal(value, type)), ZoneOffset.UTC, 0);
          for (Value left : values) {
            for (Value right : values) {
              assertEquals(
                  ValueOrder.of(type).compareValues(left, right) == 0,
                  toKey.apply(left).equals(toKey.apply(right)),
                  type.toString());
            }
          }
        });
  }

  @Test
  void refusesUnboundedAndNonDeterministicCalls() {
    Expression text = Expressions.createText("ab");
    Expression count = Expressions.createNumber("2000000000");
    assertEquals(SqlState.FEATURE_NOT_SUPPORTED, findError("random"));
    assertEquals(SqlState.PROGRAM_LIMIT_EXCEEDED, findError("repeat", text, count));
    assertEquals(SqlState.PROGRAM_LIMIT_EXCEEDED, findError("lpad", text, count));
    assertEquals(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        findError("power", Expressions.createNumber("1.5"), count));
    assertEquals(
        SqlState.INVALID_REGULAR_EXPRESSION,
        findError("~", text, Expressions.createText("(((a{200}){200}){200}){200}")));
    assertEquals(
        SqlState.FEATURE_NOT_SUPPORTED, findError("~", text, Expressions.createText("(a)\\1")));
  }

  private SqlState findError(String name, Expression... arguments) {
    return assertThrows(
            TermflowException.class,
            () ->
                ExpressionCompiler.evaluateConstant(
                    resolver.resolveCall(name, arguments), ZoneOffset.UTC, 0))
        .getSqlState();
  }

  private long drawLong() {
    return random.nextInt(4) == 0
        ? Long.MAX_VALUE + random.nextInt(-1, 3)
        : random.nextLong() >> random.nextInt(64);
  }

  /** Returns two columns whose NULL rows hold arbitrary values. */
  private Batch createBatch(LongSupplier source) {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < 2; column++) {
      long[] values = new long[ROW_COUNT];
      boolean[] nulls = new boolean[ROW_COUNT];
      for (int row = 0; row < ROW_COUNT; row++) {
        nulls[row] = random.nextInt(5) == 0;
        values[row] = nulls[row] ? random.nextLong() : source.getAsLong();
      }
      columns.add(new LongVector(values, nulls));
    }
    return new Batch(ROW_COUNT, columns, null);
  }

  private static void checkRows(Expression expression, Batch batch, BinaryOperator<Long> model) {
    Vector result = ExpressionCompiler.compile(expression, ZoneOffset.UTC).evaluate(batch, 0);
    String text = Expressions.formatExpression(expression, index -> "c" + index);
    for (int row = 0; row < ROW_COUNT; row++) {
      assertEquals(
          model.apply(getLong(batch.getColumn(0), row), getLong(batch.getColumn(1), row)),
          getLong(result, row),
          text);
    }
    if (expression.type().equals(DataType.BOOLEAN)) {
      int[] selected = new int[ROW_COUNT];
      int count =
          ExpressionCompiler.compilePredicate(expression, ZoneOffset.UTC)
              .selectRows(batch, 0, selected);
      assertArrayEquals(
          IntStream.range(0, ROW_COUNT)
              .filter(row -> result.getValue(row).equals(Value.of(true)))
              .toArray(),
          Arrays.copyOf(selected, count),
          text);
    }
  }

  private static Long getLong(Vector vector, int row) {
    return vector.isNull(row) ? null : vector.getValue(row).getLong();
  }
}
