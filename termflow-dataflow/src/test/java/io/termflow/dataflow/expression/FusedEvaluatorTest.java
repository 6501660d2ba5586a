package io.termflow.dataflow.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.ExpressionCompiler.Fusion;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares generated loops with the shared kernels, on ordinary values and on boundaries. */
final class FusedEvaluatorTest {
  private static final FunctionResolver RESOLVER = new FunctionResolver(ZoneOffset.UTC);
  private static final List<DataType> TYPES =
      List.of(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT, DataType.DOUBLE);
  private static final double[] DOUBLES = {
    0.0,
    -0.0,
    0.5,
    -0.5,
    1.5,
    2.5,
    -1,
    1e-300,
    -1e-300,
    Double.MIN_VALUE,
    1e300,
    Double.MAX_VALUE,
    32767.5,
    0x1p31 - 0.5,
    -0x1p31,
    0x1p50,
    0x1p52 + 1,
    0x1p63,
    Double.NaN,
    Double.NEGATIVE_INFINITY
  };

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void generatedLoopsMatchKernels() {
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 600; iteration++) {
      Expression expression =
          Expressions.foldConstants(
              random.nextBoolean() ? createNumber(3) : createPredicate(), ZoneOffset.UTC);
      if (FusedEvaluator.countFusibleCalls(expression) < 1) {
        continue;
      }
      CompiledExpression kernels =
          ExpressionCompiler.compile(expression, ZoneOffset.UTC, Fusion.NEVER);
      List<Integer> columns = Expressions.collectColumns(expression).stream().boxed().toList();
      FusedLoop loop = FusedLoopGenerator.generateLoop(expression, columns);
      for (int attempt = 0; attempt < 100; attempt++) {
        Batch batch =
            Batch.fromRows(TYPES, List.of(TYPES.stream().map(this::createValue).toList()));
        long[][] arrays =
            columns.stream()
                .map(column -> ((LongVector) batch.getColumn(column)).values())
                .toArray(long[][]::new);
        long[] result = new long[1];
        if (loop.computeRows(arrays, result) >= 0) {
          acceptedCount++;
          assertEquals(
              kernels.evaluate(batch, 0).getValue(0),
              Value.of(result[0]),
              () -> expression + " on " + batch.getRow(0));
        }
      }
    }
    assertTrue(acceptedCount > 20_000, "accepted rows: " + acceptedCount);
  }

  @Test
  void kernelsHandleNullsAndOverflows() {
    Expression column = new Expression.Column(0, DataType.INTEGER);
    Expression expression = resolveCall("+", resolveCall("*", column, column), column);
    assertEquals(Value.of(12), evaluateFused(expression, Value.of(3)));
    assertEquals(Value.NULL, evaluateFused(expression, Value.NULL));
    TermflowException failure =
        assertThrows(TermflowException.class, () -> evaluateFused(expression, Value.of(1 << 16)));
    assertEquals("integer out of range", failure.getMessage());
  }

  private static Value evaluateFused(Expression expression, Value value) {
    return ExpressionCompiler.compile(expression, ZoneOffset.UTC, new Fusion(1, 0, true))
        .evaluate(Batch.fromRows(List.of(DataType.INTEGER), List.of(List.of(value))), 0)
        .getValue(0);
  }

  private Expression createPredicate() {
    return resolveCall(
        chooseItem(List.of("=", "<>", "<", "<=", ">", ">=")), createNumber(1), createOperand(1));
  }

  private Expression createNumber(int depth) {
    int column = random.nextInt(TYPES.size());
    if (depth == 0) {
      return new Expression.Column(column, TYPES.get(column));
    }
    Expression operand = createNumber(random.nextInt(depth));
    return switch (random.nextInt(5)) {
      case 0 -> RESOLVER.resolveCast(operand, TYPES.get(column));
      case 1 ->
          RESOLVER.resolveCast(
              resolveCall("floor", RESOLVER.resolveCast(operand, DataType.DOUBLE)),
              TYPES.get(random.nextInt(3)));
      default -> resolveCall(chooseItem(List.of("+", "-", "*")), operand, createOperand(depth - 1));
    };
  }

  private Expression createOperand(int depth) {
    DataType type = chooseItem(TYPES);
    return random.nextBoolean()
        ? createNumber(depth)
        : new Expression.Literal(createValue(type), type);
  }

  private Value createValue(DataType type) {
    boolean isOrdinary = random.nextInt(3) > 0;
    if (type.equals(DataType.DOUBLE)) {
      return Value.of(
          Double.doubleToLongBits(
              isOrdinary ? random.nextDouble(-9, 9) : DOUBLES[random.nextInt(DOUBLES.length)]));
    }
    int unusedBitCount = Long.SIZE - (16 << TYPES.indexOf(type));
    long boundary = (random.nextBoolean() ? 1L : -1L) << random.nextInt(Long.SIZE - unusedBitCount);
    return Value.of(
        isOrdinary
            ? random.nextInt(-3, 9)
            : (boundary + random.nextInt(-1, 2)) << unusedBitCount >> unusedBitCount);
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static Expression resolveCall(String name, Expression... arguments) {
    return RESOLVER.resolveCall(name, List.of(arguments));
  }
}
