package io.termflow.dataflow.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.ExpressionCompiler.Fusion;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.CompactDecimal;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares arithmetic in 128 bits with the kernels that use BigDecimal. */
final class DecimalEvaluatorTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INTEGER,
          DataType.NUMERIC,
          DataType.NUMERIC,
          DataType.ofNumeric(9, 2),
          DataType.ofNumeric(18, 6),
          DataType.ofNumeric(30, 3),
          DataType.DOUBLE);

  private final FunctionResolver resolver = new FunctionResolver(ZoneOffset.UTC);
  private final Random random = new Random(1);

  @Test
  void randomTreesHaveTheResultsAndErrorsOfTheKernels() {
    for (int treeIndex = 0; treeIndex < 3000; treeIndex++) {
      Expression tree =
          random.nextBoolean() ? createTree(1 + random.nextInt(3)) : createComparison();
      CompiledExpression kernels = ExpressionCompiler.compile(tree, ZoneOffset.UTC, Fusion.NEVER);
      CompiledExpression compact = ExpressionCompiler.compile(tree, ZoneOffset.UTC);
      for (int batchIndex = 0; batchIndex < 30; batchIndex++) {
        List<List<Value>> rows =
            Stream.generate(() -> TYPES.stream().map(this::createValue).toList()).limit(3).toList();
        assertEquals(
            evaluateRows(kernels, rows), evaluateRows(compact, rows), () -> tree + " on " + rows);
      }
    }
  }

  @Test
  void compactEncodingEqualsTheGeneralOne() {
    for (int index = 0; index < 50_000; index++) {
      BigDecimal value = new BigDecimal(createInteger(), random.nextInt(30));
      byte[] actual = Numerics.encode(value);
      assertEquals(value, Numerics.decode(actual, 0, actual.length));
      // This many zeros exceed 128 bits.
      byte[] padded = Numerics.encode(value.setScale(value.scale() + 40));
      assertEquals(
          0, ValueOrder.NUMERIC.compareBytes(actual, 0, actual.length, padded, 0, padded.length));
    }
  }

  @Test
  void ordinaryValuesNeedNoBigDecimal() {
    CompactDecimal value = new CompactDecimal();
    CompactDecimal divisor = new CompactDecimal();
    divisor.setValue(7, 0);
    assertTrue(value.tryConvertDouble(5123.456789012345));
    assertTrue(value.tryDivide(divisor));
    assertTrue(value.tryTakeSquareRoot());
  }

  /** Returns an empty list after an error, because two rows may raise different ones. */
  private static List<Value> evaluateRows(CompiledExpression expression, List<List<Value>> rows) {
    try {
      Vector result = expression.evaluate(Batch.fromRows(TYPES, rows), 0);
      return IntStream.range(0, rows.size()).mapToObj(result::getValue).toList();
    } catch (TermflowException _) {
      return List.of();
    }
  }

  /** Half of the comparisons have equal or nearly equal operands, which no estimate may decide. */
  private Expression createComparison() {
    Expression left = createTree(random.nextInt(3));
    Expression other = createTree(random.nextInt(2));
    Expression right =
        switch (random.nextInt(4)) {
          case 0 -> createCall("*", createCall("/", left, other), other);
          case 1 -> createCall("-", createCall("+", left, other), other);
          default -> other;
        };
    return createCall(chooseName("= <> < <= > >="), left, right);
  }

  private Expression createTree(int depth) {
    int index = random.nextInt(TYPES.size());
    if (depth == 0) {
      return resolver.resolveCast(new Expression.Column(index, TYPES.get(index)), DataType.NUMERIC);
    }
    Expression operand = createTree(depth - 1);
    Expression other = createTree(random.nextInt(depth));
    return switch (random.nextInt(10)) {
      case 0 -> createCall(chooseName("- abs round trunc floor ceil"), operand);
      case 1 ->
          createCall(
              chooseName("round trunc"),
              operand,
              new Expression.Literal(Value.of(random.nextInt(-22, 23)), DataType.INTEGER));
      case 2 ->
          resolver.resolveCast(resolver.resolveCast(operand, TYPES.get(index)), DataType.NUMERIC);
      case 3 -> createCall(Expressions.NULLIF, operand, Expressions.createBigint(0));
      case 4 -> Expressions.canonicalizeKey(operand);
      case 5 -> createCall(Expressions.SQRT_AT_SCALE, createCall("abs", operand));
      case 6 ->
          createCall(
              Expressions.VARIANCE_OF_SUMS,
              new Expression.Column(0, DataType.BIGINT),
              operand,
              other,
              random.nextBoolean() ? Expressions.TRUE : Expressions.FALSE);
      default -> createCall(chooseName("+ - * / /"), operand, other);
    };
  }

  private Expression createCall(String name, Expression... arguments) {
    return resolver.resolveCall(name, List.of(arguments));
  }

  private String chooseName(String names) {
    String[] choices = names.split(" ", -1);
    return choices[random.nextInt(choices.length)];
  }

  private Value createValue(DataType type) {
    BigInteger unscaled = createInteger();
    if (random.nextInt(20) == 0) {
      return Value.NULL;
    }
    return switch (type.kind()) {
      case BIGINT -> Value.of(unscaled.longValue());
      case INTEGER -> Value.of(unscaled.intValue());
      case DOUBLE ->
          Value.of(
              Double.doubleToLongBits(
                  unscaled.longValue()
                      / Math.pow(random.nextBoolean() ? 2 : 10, random.nextInt(20))));
      default ->
          Numerics.toValue(
              type.precision() < 0
                  ? new BigDecimal(unscaled, random.nextInt(1 << random.nextInt(6)))
                  : new BigDecimal(
                      unscaled.remainder(BigInteger.TEN.pow(type.precision())), type.scale()),
              type);
    };
  }

  private BigInteger createInteger() {
    int bitCount = random.nextInt(random.nextBoolean() ? 130 : 40);
    BigInteger magnitude =
        switch (random.nextInt(4)) {
          case 0 -> BigInteger.TEN.pow(bitCount / 3);
          case 1 -> BigInteger.TWO.pow(bitCount);
          default -> new BigInteger(bitCount, random);
        };
    BigInteger value = magnitude.add(BigInteger.valueOf(random.nextLong(-1, 2)));
    return random.nextBoolean() ? value : value.negate();
  }
}
